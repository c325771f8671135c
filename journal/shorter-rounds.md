# Shorter rounds for light questions

## The problem, and how we knew

On [the whole farm](the-farm-after-races-and-halos.md) the median look-up took 4 rounds, 49 requests and 0.55 s, and `rural-tls` added 0.7 s. We traced 194 questions of the corpus on a slice:

    apiary-lab farm --size seldom --dense 2h --thinned-to 3h --files 0 --sheds 1 --boards 24 --writers 8 --flush 1s --even \
        --cache-size 64MiB --acts corpus --asked-every 30s --limit 10s --trace FILE

Its link had six times a shed's share of questions, and its table 18 settled files. All 24 boards shared four cores of a machine at a load of 70 to 110. **Trust the counts, and not the waits.**

| what the traces showed | the change |
| --- | --- |
| Level 0 had up to 91 files. A round of compaction waited for its merges, and one of level 1 takes ten seconds | Merges overlap on a table that is written steadily |
| Those files were asked for 30 to 170 ms after the versions, since a plan waited for the id's slot and the open packs | A query that wants most of them asks at once |
| The last look for the id's job followed the check of the floor | They go side by side, once the rows are ready |
| The plan that reads ahead asked for a range, and the real one for parts of it again | A read ahead answers any range within it |
| Ten of 42 look-ups had a round for the footers of files that together had under 768 kB, mostly of level 1 | Such files are fetched whole |
| An open pack followed a merge by 2 to 15 s. The board rested for four times what had mostly been waiting | It rests a second at most after a small one |
| On the farm, a board that had been idle for over five minutes and took the table for quiet read 8 MB ahead, as if there were no open packs | Only a question about the past is planned before those have been read |
| With TLS, a first round found one connection in the node and none in the worker | Polls keep five to eight open, witnesses leave those alone, and the node reads the open packs' description |
| With TLS, a quarter of all the boards' processor time was P-384 | A chain of certificates is verified once a minute, which is one signature of the lab's two |

## Copies of reads

These are simulated questions on `rural`, 600 of each: the median and p99 in ms, and the GETs. A look-up has 38 reads, a routine question 55, and a heavy one 147 of 4 MB.

| | look-up | routine | heavy | two reads of 600 kB |
| --- | --- | --- | --- | --- |
| before | 481, 684; 93 | 559, 757; 127 | 856, 1,169; 338 | 218, 596 |
| four reads at a time are sent three times | 445, 617; 104 | 530, 738; 139 | 826, 1,167; 352 | 210, 642 |
| early copies of up to 1 MiB | the same as before | the same | 845, 1,095; 338 | 213, 361 |
| copies count as awaited bytes, and wait once 600 kB are | the same as before | 558, 731; 125 | 861, 1,149; 318 | the same |
| copies of over 8 kB wait for all awaited bytes | 481, 675; 91 | 569, 781; 120 | 891, 1,233; 305 | the same |
| three at a time are sent three times, reads of 80 kB twice, and up to 1 MiB early | 415, 583; 107 | 511, 688; 143 | 808, 1,020; 360 | 211, 370 |
| **and the first early copy goes after 0.6 of the median** | 415, 583; 107 | 500, 670; 145 | 794, 958; 371 | 198, 312 |

**We expected copies to be jamming the link,** since a loser's reply may be in the modem's queue before the winner's has arrived, and the lab does not count those bytes. Holding them back gained nothing.
`rural` draws each request's luck by itself, so a real link will gain less from the third copy.

## On the slice

One run of each. The new build was e7c77991, which lacks the whole files and the short rests. Its polls kept connections only in a large swarm without jobs, so not here.
It ran on the old build's bucket, which cost each question two more reads in its first round.

| medians | look-up: before | after | routine: before | after | dashboard: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `rural-queued`: s | 0.53 | 0.50 | 0.58 | 0.51 | 0.89 | 0.86 |
| rounds | 4 | 3 | 4 | 4 | 6 | 6 |
| requests | 50 | 53 | 54 | 58 | 169 | 175 |
| MB | 0.65 | 0.59 | 1.00 | 1.12 | 3.8 | 3.9 |
| most files of level 0 | 61 | 30 | 41 | 31 | 66 | 45 |
| `rural-tls`: s | 0.89 | 0.74 | 0.99 | 0.86 | 1.52 | 1.37 |

A second run of the new build, beside a suite of tests, had 0.49, 0.55 and 0.93 s, and 4, 4 and 6 rounds. DuckDB checked 190 answers of the first, and none was wrong.

## Packs after a load

On the farm, 275 packs of the second height were still unlisted twelve minutes after a load, and every long question read 2,100 lower ones. Its trace showed the job alive, with about six tasks unfinished.
Nothing was listed until the last had ended. Each result was 50 to 370 kB of JSON, and was read by some hundred boards that looked for work.

Once three tasks in four have ended, the rest now get half as long again, and are then cancelled and posted anew. Results are compressed. Listing packs while the job goes on would waste no work,
but a round would have to outlive the index that it began from. This has run only in the simulation. One pack is still made by one board.

A quarter of an hour later the two heights above had not been begun, so a routine question took 133 requests where it had taken 72. Two tasks had failed for want of memory, and the lowest packs that are due go first.
By the logs' times, the tending board made those two by itself, for ten minutes, and one failed again. Such leftovers now go in one job with the packs of the next height that do not need them.
We first guessed that one was failing every minute, and c4a3d17c passed over a group that had failed twice. The logs had only three failures.

## What stands in the way

- **Thirty requests.** The ledger of a busy table takes 17 to 19, the id two, and a small table nine. Five of each table's are witnesses of lost versions, which are promised. Level 0 is 8 files on average while it waits for a merge, and 9 more until that is committed.
- **The id costs a round at the end,** of about 60 ms, and a question about the past one at the start.
- **With TLS** a query still opens some 70 connections. The lab's key takes about 1 ms to verify on each, far more than the RSA of S3 would. A reply of over 14 kB then takes a second round trip.
- **One field's raw hour** still takes 140 to 200 requests. [No layout that we know](one-field-in-slices-of-a-minute.md) serves both it and the ragged ends.

| weighed, and not built | why not |
| --- | --- |
| level 0 in the cumulative pack | It would cease to hold at every merge, a third of the time, and serves only the latest rows |
| merging level 0 by rows, so that level 1 stays under 256 KiB | Routine questions would then read all of its columns |
| fetching small tables before the id is known to have no job | A node that joins a job is to read no file outside a task |
| HTTP/2 | [As before](what-connections-cost.md): S3 lacks it, and one window is slower than forty |
