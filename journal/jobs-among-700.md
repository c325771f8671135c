# What a job's own objects cost 700 boards

## The problem

In [the rehearsal](the-whole-farm.md), a quarter of what came down the links was the jobs' own objects. All 70 boards read one manifest of 3 MB, and one task's slot of 2.7 MB.
Both were so large because of the rows that travel in results, to save two round trips. Each task could have 48 KiB of those for each set of rows, and never under 24.

- A manifest copies every result of its stage. It is read by the nodes of all later stages and by those that stand by, most of which only want to know how many tasks come next.
- A task that is taken over is run in up to 63 parts. Each had the allowance of a whole task, and all were published as one result.

## The measure

`crates/swarm/tests/jobs/costs.rs` runs the real job code on the simulated store, with 17.5 boards to a link of 100 and 15 Mbit/s, and 100 ms a request. It runs three jobs at once: a grouping,
a window and a scan that waits for another. Their plans are made up. Every task has 20 kB of rows, which is near the worst for the old limit, and the links carry nothing else.
The slowest board has 14.4 s of work for the first scans, and 4.8 for the last. Each figure is from one seed.

    APIARY_TEST_SHEDS=40 cargo test --release --workspace --test jobs costs:: -- --nocapture

| three jobs on 700 boards | grows with | GETs before | after | MB before | after |
| --- | --- | --- | --- | --- | --- |
| the board | boards, up to a limit | 25,500 | 22,300 | 0.3 | 0.3 |
| the job | boards × boards | 2,100 | 2,100 | 136 | 136 |
| tasks' chains | tasks × those that stand by | 127,100 | 111,500 | 891 | 36 |
| manifests | boards of later stages × 40 relays | 67,600 | 37,200 | 2,534 | 13 |
| outputs | tasks | 0 | 3,900 | 0 | 72 |
| leases and floors | tasks × those that watch | 54,000 | 39,900 | 12 | 9 |
| requests for parts, and progress reports | boards | 30,800 | 32,000 | 0 | 0.3 |
| all, for an ordinary board | | 440 | 360 | 5.1 | 0.38 |
| all, for an asked board | | 1,300 to 1,800 | 1,300 to 1,800 | 13 to 22 | 1.1 to 1.9 |

PUTs rose from 17,600 to 20,800, which is half a cent more for each job. No job makes a listing.

| waits for the three, s | before | after |
| --- | --- | --- |
| 70 boards | 17.5, 29.3, 33.2 | 17.5, 19.1, 24.6 |
| 70, losing a shed | 23.9, 40.6, 64.5 | 28.3, 30.9, 39.1 |
| 700 boards | 18.9, 22.8, 29.6 | 19.2, 20.2, 28.3 |
| 700, losing a shed | 28.2, 31.0, 39.4 | 29.8, 32.2, 39.5 |

We had guessed that these bytes would be ten times worse for each link at 700 boards. They were 89 MB a link, against 169 at 70: relays already keep a manifest to 64 results.

## What changed

- **The job says how much a result may hold,** from how many nodes will fetch it, and a part holds nothing. That is nearly all of the gain in bytes. A stage that answers the job if it is small keeps its 3 MiB,
  so the usual `GROUP BY` on up to 64 nodes still makes one trip. Other stages pay two round trips. A relayed stage has 1 MiB: with 3, its results were inline at 140 boards, and chains took 276 MB where they now take 31.
- **The nodes of all later stages count as a stage's readers.** Those of a second scan used to poll the first one's manifest as quickly as if they were 64. Now all of them make about 1,000 GETs a second. That is the fall in GETs of manifests.
- **Only two nodes watch a task that reports progress.** The third in line and the adopters just read its reports. GETs of leases fell from 3,800 to 2,400 at 70 boards, where tasks gain adopters faster.
- **A sweep keeps only the keys of jobs that it may delete.** It still lists all, about four pages for each scan of 700 tasks. We did not measure this.

## What failed

We first had the later stand-bys follow only the reports in every job of over 32 nodes. A cold scan with four tasks for each of 34 nodes then took 98 s in place of 108, but 65 in place of 63 when four nodes had links of their own,
since those took less of the others' work. So this applies only where nodes have one task each.

## What is left

- The job names each board twice or more, and each board reads it. That is the one term that is quadratic, and half of the bytes that remain: 0.09 s of a link for each job. A reference to the roster could replace it.
- An ordinary board still makes 13 requests a second with three jobs, nearly all of them polls that find nothing.
- The small side of a join is downloaded by every task. A running sum over a million totals is the worst that we know of, and has not been measured.
