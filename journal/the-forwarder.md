# A shed keeps its readings while its link is down

## The problem

A node that is cut off answers 503, and keeping is left to the sender. With Mosquitto and Telegraf as first documented, a cut of four minutes lost 76 to 82% of the readings.
A node's disk must stay a cache, and its 200 must mean committed. So the queue is a client, [`apiary forward`](../docs/forward.md).

## A library for the queue

We looked through the published sources of three. None was run.

| | why not |
| --- | --- |
| `yaque` 0.6.6 | It has no sync and no checksum. |
| `okaywal` 0.3.1 | Its README says not to use it in production. |
| `queue-file` 2.0.0 | The nearest: synced, with checksums, and looked after. But it gives up only its head, so one stuck table would hold the rest. A damaged element is an error, with no way past it. It opens its own file, so no test could cut its power. |

An embedded database was not tried: it adds to a program whose size is limited, and one damaged inner page takes many batches with it. A library would have spared `frame.rs` and a part of `spool.rs`.
The plan, the keys and the times are needed either way, and the crate adds no dependency.

## Exactly once, with gathering

| option | |
| --- | --- |
| Copy the gathered request to disk, then delete its batches | Simple, but writes every reading to the card twice, and has a cursor whose loss would send the whole spool again. |
| Derive the key from the segment alone | Nothing to save. But a refused parcel is halved, one half is committed, the power fails, the table is altered, and the whole is now accepted: that half counts twice. |
| **Save a plan: ranges of the segment, and when each was first sent** | One small file for each flush. A segment that is gone needs no cursor. |

Only the last was built. If a batch of a parcel in doubt is damaged, the rest go under the same key: a node that says "another body" has proved that the parcel was committed.

Gathering must not change what a batch means. A quote left open in one batch could close in the next, and a CSV's rows decide whether `01/02` is in January. So such batches go alone.
A node gives all the untimed lines of a request one time and adds each, but with one *timestamp* they would be one point. So each gets a nanosecond of its own.

One bad batch among 1,000 costs at most 21 requests. A table that has 32 refusals in a segment waits for the next pass, so that one which refuses everything holds up no other.
At first lines that got 400 were set aside unhalved, since bad lines do not keep good ones out. That is not always so: one point of over 8 MiB makes all its table's lines bad.

## A key that the table may have forgotten

The board knows neither the date nor the table's `key_retention`. So a resend says when it was first sent, by the store's clock as a node told it then, and the node judges.

Comparing that with the present would set aside the last parcel before every outage of over a day. But keys are dropped only when later ones are sealed, so the node compares it with the latest seal.
A table that only this shed writes to has then forgotten nothing, however long the cut. In a busy table, rows whose key is not found are set aside: usually one flush, since no new parcel is begun while the nodes are unhealthy.
Points need no key, but a late one could undo a correction, so they are applied with the rights of a token that may only add.

Left open: if `key_retention` is raised during the outage, after keys were dropped under the old value, the node judges by the new one.
A sender's own retry is known to be in doubt only if its key is among the last 256.

## Times

| option | |
| --- | --- |
| The board's date | 1970, or the time of the last shutdown, which looks right and is not. |
| The time of draining | Hours late. |
| Refuse lines until the date is known | Loses them in just the outage that the forwarder is for. |
| **The time since the boot, and the boot's date once any node tells it** | Nothing is known of a boot in which no node answered, and its untimed lines are set aside. |

Telegraf stamps every line, so that alone would let 1970 through. We considered shifting timestamps that are near the board's wrong date. But a sender's retry could be shifted otherwise and count twice, and
a true old reading would be changed without a word. They are set aside with the likely time. The cost: a store whose own clock is wrong has a right board's lines set aside, until `--trust-clock`.
That flag is off because a board without a battery cannot tell that its date is stale.

## Tokens

Checking other tokens needs a node, or a copy of the hashes that goes stale in an outage. And a sender's `write` token would gain the forwarder's `--may-replace`. Taking only its own token has neither problem.

`--answer-204` is off so that a sender can tell queued from committed. The clients in the recipes take 202.

## Measured

By `crates/forward/benchmarks/outage.py`, once each: three nodes of 640 MiB in one site on `rural-queued`, on four cores of a busy machine. The spool was in memory, so a card's syncs are not in these times.
The program was an incremental build, about 33 MiB of whose own pages count in the peak.

**The recipes,** with Mosquitto 2.0.20 and Telegraf 1.37.2 at 62 readings a second each, went through a cut of 20 minutes, 53 kills of the forwarder and 48 of nodes.
Of 90,009 readings for each recipe none was lost or doubled, and no time was off by over 0.11 s. That run was made before bodies were limited to 2 MiB, and records written at their own place.

| backlog, in batches of 620 rows | rows | spool | drained in | peak memory | a light question meanwhile: median, slowest (before) |
| --- | --- | --- | --- | --- | --- |
| six hours of lines | 1,339,200 | 13 MiB | 36 s | 42 MiB | 0.24, 0.53 s (0.24, 0.31) |
| six hours of CSV | 1,339,200 | 13 MiB | 26 s | 42 MiB | 0.21, 0.47 s (0.21, 0.29) |
| three days of lines | 16,070,400 | 161 MiB | 399 s | 44 MiB | 0.26, 0.59 s (0.20, 0.34) |
| twelve minutes of CSV with keys | 44,640 | under 1 MiB | 51 s | 34 MiB | 0.22, 0.43 s (0.22, 0.37) |

Each count and sum was exact. With segments of 6 MiB and the allocator that large nodes use, six hours of lines took 25 s and three days 330 s, but both took 56 MiB. We chose the room.

**Batches with their own keys miss the target.** They keep their keys and their order, so each takes a commit: 0.7 s, or 26 minutes for six hours of one batch every 10 s. Sending them side by side would give up the order.
The cure is a request that carries many keyed batches into one version, which is a change to the committer.

We first took bodies of 4 MiB. Four senders of those during a drain took the process to 74 MiB, and with 2 MiB to 53.

The seeded test kills the forwarder at every call of its disk and network, again during its recovery, and also fails each call by itself. Of eight planted bugs, such as each missing sync, it caught seven.
The eighth dated a resent line anew, and passed because the model's nodes compared lines by key alone, which real ones do not. With the model mended it catches all eight.
