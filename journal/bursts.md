# Bursts: keeping each prefix under S3's limit

S3 allows a prefix 5,500 GETs a second. With [a thousand nodes](a-thousand-nodes.md) the averages were well under that, but `jobs/` reached 9,600 to 17,000 in
single seconds, and a stall of 6 s began with such a second.

## It was no query

We had guessed a shuffle among 64 nodes. But when the lab was made to name the kind of key, 6,585 of 7,242 GETs in the worst second of 200 nodes
were of tasks' chains, and not of rows. Every scan plans a second stage of 64 tasks, in case its first has much output. With stand-bys, that names nearly all
of the 128 nodes in the circle. They left the first stage alone for 1.5 s, and then each read all of it. So any scan that was a little late made thousands of GETs, which made the other two late.

| option | |
| --- | --- |
| spread the keys over prefixes | They already begin with a hash. It does nothing for a farm's own store, where the harm was seen. Not built. |
| wait longer than 1.5 s | Moves the burst to longer scans, and leaves real shuffles as they were. Not built. |
| announce only that the stage is over | Cures the scans, but each consumer and stand-by of a real shuffle still reads each chain. Not built. |
| **a manifest**, `06db68d` | The client's node reads every chain anyway. It copies their endings into one object, unless they answer the job, and the others poll for that. |

On the simulated store, among 256 nodes (`cargo test --test jobs shuffles -- --nocapture`):

| producers x consumers | GETs of `jobs/`, before | after | busiest second, before | after | wait, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 16 x 16 | 3,204 | 2,116 | 1,951 | 1,394 | 2.07 s | 2.22 s |
| 32 x 32 | 6,468 | 2,503 | 3,741 | 1,478 | 2.14 s | 2.18 s |
| 64 x 64 | 15,182 | 3,398 | 10,377 | 1,835 | 2.19 s | 2.11 s |
| 256 x 64, through relays | 27,440 | 9,025 | 10,579 | 4,506 | 2.44 s | 2.44 s |
| three scans, one task of each 2 s late | 26,838 | 5,196 | 14,728 | 1,804 | 4.7 s | 4.3 s |

These tasks pass no rows. A real consumer also makes one ranged GET for each object of each producer, so up to 64 x 64 that part is still the product,
and beyond it [relays](a-job-in-fewer-trips.md) hold it there. Such a shuffle is at least a GiB, and we have not run one on real processes at that width.

With 200 real nodes at peak on eight virtual machines, GETs of jobs fell from 1,601 a second to 1,168, and the busiest second of all requests from 10,011 to 6,740. The p99 of a write went from 1.57 s to 1.20 s,
and the median scan from 0.84 s to 0.90 s. That is one run of each, and the second also had the changes for [a slow store](a-slow-store.md).

Manifests cost two round trips, so they are used only where they save some 500 GETs, and never among eight nodes. A job that has lost its client's node, and that nobody joins, waits
a few seconds at each such stage for another node to write one.

## Then it was the board

With that gone, a thousand processes read `board/` 8,635 times in one second, as the peak began. In the simulation (`a_sudden_run_of_jobs...`):

| | busiest second |
| --- | --- |
| as it was | 7,985 |
| a sleeper that finds a change goes by the hint, and does not search; the wakeful get 3,000 a second and not 3,500 | 6,623 |
| and each node polls at a phase of its own | 5,535 |
| and the wakeful get 2,500 (`a8261af`) | 5,159 |

The second cause was a surprise: nodes that start together, as after a power cut, were polling in step a minute later, since their jitter was only 5%. The median of small jobs went from 812 ms to 816 ms.
Real processes then reached 5,183 on one machine and 5,128 on 27. That is little slack.

It was in fact none. An unrelated change gave that test's one seed another run, of 7,083, and four seeds of eight turned out to be over the limit. The wakeful leave room
for the GETs that changes cost them, but they averaged the rate of changes over 5 s, so for the first seconds of a run of jobs they left too little.

| changes are averaged over | busiest second, in eight seeds | jobs done in 10 s |
| --- | --- | --- |
| 5 s | 5,251 to 7,083 | 86 to 92 |
| **2 s** | 4,741 to 5,184 | 81 to 90 |
| 1 s | 3,988 to 4,794 | 60 to 83 |

The test now runs three seeds. The next unrelated change put one of those at 5,610, and with 1.5 s the one after that put one at 5,813. The average is now over 1 s, which gives 3,750, 5,044 and 5,399, at the
cost in jobs that the table shows. The peak comes in the third second whatever the average is, so the average is not its only cause, and the slack is still small.

## And then the end of an outage

After two minutes without the store, a thousand real nodes made 14,000 to 18,000 requests a second for some 15 s, up to 14,569 of them in `board/` and 6,965 of one key. Every node comes to a job
that has long been open, and each that tried to take it down was then taken to have a client, and polled as if only 128 did. In the simulation (`nodes_that_an_outage_drew...`):

| | busiest second |
| --- | --- |
| as it was | 15,975, and over 12,000 for 22 s |
| only posting or renewing a job makes a node keen | 8,178, in the first second |
| and a node that has lost touch goes by the hint (`207e662`) | 4,499 |

On real nodes, with that change, three seconds had 10,000 to 13,000 requests and no later one over 8,400. **One folder is still over the limit:** `nodes/` had 6,746 GETs in one second, as the store came back. They are
spread over a thousand random ids, so S3 may well take them, but we have not tried S3. That run was short and its caches were cold, and all its waits were about twice those of the run before, look-ups included.
They do not touch the board, so we suspect the machines, but we did not find out. Its lower rates therefore prove less than the simulation's.

## Two small bills

- **An idle node among ten** cost $1.01 a month, counted over ten minutes from four minutes after its tables were loaded, and $1.08 over the first three. One second had 66 GETs of a ledger: a node
  that had once seen a table move took it for busy, and read 64 versions ahead at its next look. Without that (`8d1a67d`) the same ten minutes come to $0.97. The first three were not counted again.
- **The demo's carrier** made 191 GETs a second, since a directory's round trip is near nothing and lanes were probed every 20 ms. They are now probed every 100 ms at most (`850701a`), and it makes 49
  (40 s of each, on a busy machine). A write that comes out of its rhythm may wait 80 ms longer on such a store.
