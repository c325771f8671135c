# The rounds after the ledger

## The problem

On [the whole farm](the-whole-farm.md#the-look-ups-tail) an ordinary look-up took five rounds, where [three are needed](a-look-up-in-three-short-rounds.md#the-roofline), and the slowest took eleven and 7.6 MB.
A critical path shows only one request of each round. So `farm` gained `--trace`, which lists them all, and we read those of a small slice. `FILE` has the 32 look-ups of `tuning.sql` and `farm.sql`.

    apiary-lab farm --dense 2h --thinned-to 4h --files 0 --corpus FILE --sheds 2 --boards 8 --gateways 3 --acts corpus --asked-every 40s --cache-size 128MiB --trace trace.txt

## What the traces of `d81a1c9` showed

| seen | cause | change |
| --- | --- | --- |
| Every query ended with a look for its id's job: a median of 104 ms, and up to 300. | `eb127c9` had put that look after the rows, to mend an id with two answers. | Looks go out while the query runs. See below. |
| Twenty tiny files that had been prefetched were fetched again, a round later. | A prefetched object answers each range once, in case it was garbled. The plan that reads ahead had taken that answer, and was stopped before it had kept it. | Reading ahead does not use the answer up. |
| One station's last hundred rows took 730 kB of each file of 1.26 MB. The farm has up to 16 such files. | A file's inputs had to have 32,768 rows to show that a reading never repeats. So the newest files kept a dictionary of every `battery`, and a page was a quarter of the file. | Small inputs are sampled. Merges of up to 3 MiB have pages of 4,096 rows. |
| `crops`, `fields`, the footers of the newest files and their pages came one after another. | Planning runs the small parts before it comes to the large table, and so does the plan that reads ahead. | Small tables and those footers are fetched without waiting for a plan. |
| The last three rows of each station read the times, and then the readings. | The guess was checked by counting the times alone. | It counts every column that the query reads. |
| Two rounds of old versions came before the manifest list. On 70 boards of separate machines, so did one or two in seven of the twelve slowest look-ups. | The table had last been seen when it was slow, and that pace made a version of half a minute ago seem near the end. | A query's reader whose knowledge is over 5 s old asks for the list beside the versions, and begins anew from it if it is far ahead. That costs a quiet table one GET. |

## The look for a job

| option | |
| --- | --- |
| an earlier look counts for six round trips | tried, and [gave 7 ids of 40 two answers](catching-up.md#options) |
| jobs hold their answers back until any such look has expired | rests on clocks, and slows every job |
| a query that is too light to be a job does not look | another node may be told to spread everything |
| **looks are sent all the while, and the rows wait for the next reply** | chosen |

What the promise needs is that the rows leave at the moment when a look comes back empty. It does not matter whether they were ready when that look was sent, since a client cannot tell.
With three looks each round trip, of which those over 1.5 round trips are ignored, the wait is about 40 ms by arithmetic. It costs ten GETs or so, which is $0.40 a month for 3,000 questions a day.

## What each change gains

**The slice was not run again,** since the machine was at a load of over 200 and an optimised build did not finish in time. So no gain in waits is shown. Before the changes, its 32 look-ups had a median of 0.65 s and a longest wait of 1.4.

| change | shown by a test on the simulated store | expected from the traces |
| --- | --- | --- |
| looks beside the query | the rows leave though no look that is sent after them is answered, and a late job still gives its answer | 60 ms less for each query with an id, and more beside scans |
| prefetched files | one GET where there were two | a round, where the head is found before the plan that reads ahead has ended |
| small merged files | four pages for 16,000 rows, and a dictionary only of rounded readings | about 60 kB of a file for that station, in place of 780, in more requests |
| the list beside the versions | two rounds until the query starts | one or two rounds, for a board's first question after ingest has begun or resumed |
| small tables and new footers | the large table's footer is asked for while the small table is held back | a round for each small table that the card lacks |
| counting every column | only that the answers are the same | a round for the last few rows of several series |

Our first try at the list read on from both the old state and the list, and took whichever ended first. That made 37 GETs where a test allows 30.

## What is left

- An idle node still needs three rounds, and one in use two. The floor can be read only after the end of the ledger, unless clocks are trusted. The query's pages share that last round.
- Guessing the end from the pace, so as to ask for it beside the list, would take some fifty more requests after 90 s. Footers and pages would still take two more rounds. It was not built.
- A look-up makes 60 to 120 requests, against the aim of 25. Most are the tiny files, the versions, and the witnesses of each table.
- A station that has fallen silent is found by rollups, which takes two to four more rounds.
