# A scan in fewer trips, on more nodes, reading less

## The problem

On a billion rows and an idle 32-core machine, one node of 4 threads scanned every row in 5.3 s and DuckDB in 8.9 s. But 8 nodes took 1.50 s with only
20 cores busy, and over the seven shapes of scan they waited 1.53 times as long as DuckDB. A profile of the tasks is flat, and all of it the libraries' kernels:
padding NULLs 15%, dictionaries 11%, comparisons 10%, hashing groups 7%. So we looked for work and waits to leave out, not for a quicker loop.
We had planned an aggregate that hashes each run of equal keys once, and dropped it on seeing that 7%.

## Round trips

The proxy's record of one job on `near`, in milliseconds from the first request:

| | before | after |
| --- | --- | --- |
| the roster, and its floor | 73 to 125 | 0 to 52, beside the ledger |
| the job is posted | 136 | 68 |
| a worker sends its claim | 222 | 132 |

Those two are from different tables on a busy machine, and "before" already had the fourth change below. The changes:

- A node that has lately spread a query reads the roster while it plans the next.
- The check that the job was not swept goes out while the answer's first rows are worked out.
- An output of up to 192 KiB travels in its result. A median's tallies did not fit in 24 KiB, which cost a PUT and a GET.
- A task starts when its claim has landed. It used to wait for its heartbeat and the floor as well, which only publishing needs.
- The client's node polls all of the last 16 tasks each time, rather than two and then the rest.
- A node's two tasks share a heartbeat. The second used to miss it by microseconds, and could not publish for 120 ms.
- Tasks are larger, so a billion rows are one wave of 16 and not two.

Running a task while its claim travels would save one more, and stays rejected for the reason in [scheduling](scheduling-without-a-scheduler.md).

## Reading less

DuckDB was furthest ahead where it prunes and we did not.

- **Floats.** Parquet leaves NaN out of its bounds, so we never believed those of a float. But the ledger states a file's bounds only if it has no NaN,
  and then the footer's are true too. One file with a NaN turns this off for that column in any scan that reads it.
- **Any sort with a limit** reads its most promising row groups first and stops, as only `ORDER BY ts DESC` did.
- **What planning learns from small tables** now travels with the job, so tasks prune by a join's keys. A join on `moisture < wilting_point` adds
  `moisture <` the greatest of those.

CPU seconds for six months of a billion rows on 8 nodes, warm, with equal answers (one run each, a busy machine):

| | before | after |
| --- | --- | --- |
| below the crop's wilting point | 48.9 | 23.9 |
| median by field, for one crop | 17.5 | 10.3 |
| monthly quartiles of a shed | 23.0 | 7.0 |
| sensors in frost | 27.1 | 7.5 |
| the hottest dry readings | 36.9 | 2.5 |

## Cold, over thin links

A cold scan of a billion rows on `rural` read 1,992 MB where 1,767 were needed. The proxy's record showed 136 MB fetched twice by the same node: one request in ten is
hedged, and the copy that loses has begun to arrive before it is dropped. A large download is now hedged twice as late, which leaves 12 MB
of that, and 1,867 MB in all. The waits were 21.6 s before and 22.8 s after, on a busy machine, against 17.7 s for the bytes alone: up to 2.5 s of that is an idle swarm waking.

## More than 64 tasks

A scan has up to 1,024 tasks, and above 64 they are read through relays. Two levels of hashing would spread a huge shuffle over more consumers,
and were not built: nearly every wide scan ends in a partial aggregate or a top-k, which a relay shrinks, and a relay is an ordinary stage with an ordinary proof.
In the test, 8 consumers of 15 outputs made 121 GETs, and 66 with relays.

Most of a job's requests were not its data. On 300 real nodes a scan of 7 tasks made 9,400 GETs, because the next stage is planned at 64 tasks, whose nodes all
polled for inputs that the client's node then merged by itself. Those tasks now go to the nodes that scanned, which can tell from their own output whether they
will be needed, and otherwise do not poll for 1.5 s.
