# Sharing a thin link

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

The boards of a shed share one modem. If a scan fills its queue, every look-up and write of that shed waits in it. So each request to the
store is of one of three kinds. There is nothing to configure. The code is in `crates/bucket/src/pacing`, `hedge.rs`, `connections.rs` and `throttle.rs`.

| kind | who | what is special |
| --- | --- | --- |
| urgent | the reads of a query | On a distant store with a long tail, it is [copied early](#urgent-reads) |
| bulk | tasks of jobs (but for [a few late parts](jobs.md#rounds)), a query that has fetched 12 MiB, merges, the uploads of packs and of large checkpoints, prefetching | It is slowed as far as it takes to keep the link's queue short |
| ordinary | writes, heartbeats, polls | Nothing. Like the others, it is sent again once it has taken longer than nine in ten |

A store is *near* if its median request takes under 50 ms, and otherwise *distant*.

## Urgent reads

| request | copies are sent after, in median times | at most so many at once |
| --- | --- | --- |
| a whole object, or a range of up to 4 KiB | 0.04, 0.08 and 0.88 | 3 |
| more of those, or a range of up to 80 KiB | 0.04, 0.84 and 1.64 | 48 |
| a range of up to 1 MiB, or a smaller read that found no room | 0.6, 1.4 and 2.2 | 64, and 4 MiB |
| a read that has a round to spare, such as a witness of the ledger's end | 1 and 2 | among those 64 |
| a listing | 1.25 | among those 64 |

Copies are put off while the process awaits more bytes than a rural link carries in a round trip, since the delay is then its own queue.

## Connections

A connection carries one request at a time, by HTTP/1.1. A new one takes two round trips to open, and then brings 14 kB in its first round trip, and twice as much in each that follows.
A request that finds none idle opens one, and takes whichever is ready first. Its time counts from then. A read gets the narrowest connection that has carried as much before, or else the widest.

If the store is distant and a handshake takes over a quarter of a request's time, then also:

- A node's polls take turns on up to eight connections, which keeps those open for a query's first round. A read that has a round to spare leaves them to others.
- When a query that names a table arrives, the node and its worker each open as many connections as their last few queries had use for, up to 64. They keep those for 15 s.
- An early copy opens no connection, and waits for one that no other request wants.
- A copy that loses is read to its end if it has at most 42 kB, so that its connection lives.
- An urgent range of over 42 kB is spread over up to eight connections, unless a wide one is idle or 1.5 MB are under way.

Otherwise a process keeps its node's share of 5,000 connections for 15 s, and closes the rest after a second. A store's chain of certificates is verified once a minute, and its key on every connection.
## When the store turns requests away

Once three first attempts in ten get `SlowDown` or 429, the reads of queries and jobs leave at a rate that follows the answers. Writes and heartbeats do not wait. Within seconds all nodes lift their limits together, by the store's clock.
If no more are then turned away, the limits stay off. Otherwise they come back, and are tried again every 32 s. A request that has failed backs off for up to 3 s, but an urgent one goes at once when another finds that an outage has ended.

## Bulk transfers

Each process has a window for either direction, which follows the delay as in LEDBAT (RFC 6817). The *base delay* is the lowest median time of a read in the last
minute, where time in which the process has a bulk transfer under way counts a tenth. A query worker begins with its node's lowest of ten minutes, since it may have started during a scan. The window grows while requests take under that and some 40 ms, or under 100 ms, and shrinks otherwise.

- A download is cut into ranges of at least 64 KiB, and one window of them is asked for at a time. Jobs on one node take turns.
- An upload of over 16 KiB is handed to its connection at one window for each round trip, and those of one job go one after another. A smaller one waits for its share of the window, and is then sent whole.
  Meanwhile the node reads the key `hints/_swarm/empty`, which never exists, to measure the delay: up to four reads at once, as the window grows.
- For a distant store, the windows begin at 96 KiB down and 14 KiB up, and begin again after 3 s without use. For a near one they begin without a limit.
- Time for which the process was kept from running is taken off an answer's delay.
- The window for uploads keeps half of its first size, which is about 40 KB/s. That for downloads keeps a quarter, or half for reads of up to 8 KiB.
- If a range takes over a second and an empty read overtakes it, the store is slow with that object and the link is free. The empty read's time then counts in its place.
- Until a query has fetched 96 MiB, its window is at least 2 MiB. That keeps a rural link busy without filling its queue.
- A delay that lasts 6 s although the window has shrunk stands in for the base delay. On a distant store, every board forgets it when the store's clock next shows a multiple of 30 s.

## Uploads that are moving

An upload is not sent again, or given up, while its connection takes bytes. Its last megabytes wait in buffers, where their progress cannot be seen. On a distant store they get 12 s
for each MiB, up to a minute. An answer's body is asked for again only after standing still for 10 s.

## Figures

Seventeen boards share 100 Mbit/s down and 15 up, with a queue of 250 ms, on the simulated `rural` store and clock. A look-up is two rounds of 20 urgent reads by another board.

    cargo test -p apiary-bucket --test pacing -- --nocapture

| beside the look-ups | time, as a multiple of bytes / bandwidth | look-up, median | p99 |
| --- | --- | --- | --- |
| nothing | | 0.36 s | 0.50 s |
| every board scans, not in bulk | 1.04 | 1.07 s | 1.19 s |
| the same in bulk | 1.09 to 1.25 | 0.48 s | 0.58 to 0.81 s |
| every board uploads, not in bulk | 1.04 | 0.91 s | 1.04 s |
| the same in bulk | 1.16 to 1.19 | 0.45 s | 0.73 to 0.86 s |
| one board scans in bulk | 1.16 to 1.49 | 0.43 s | 0.52 to 0.60 s |
| one board uploads in bulk | 1.37 to 1.42 | 0.40 s | 0.74 to 0.83 s |
| one query fetches 40 MB in bulk | 1.09 to 1.15 | 0.41 s | 0.42 to 0.52 s |

With handshakes and slow start, at a round trip of 60 ms, questions of three rounds take these times. They are the median and the p99, and a board is idle after 20 s.

    cargo test -p apiary-bucket --test connections -- --nocapture

| question | connections are free | real ones | new connections |
| --- | --- | --- | --- |
| a look-up of 50 reads and 0.4 MB, on an idle board | 0.49 s, 0.70 | 0.61 s, 0.82 | 75 |
| the same 3 s after another | 0.49 s, 0.69 | 0.50 s, 0.69 | 0 |
| a routine question of 70 reads and 1.4 MB, on an idle board | 0.53 s, 0.67 | 0.77 s, 0.93 | 95 |
| the same 3 s after another | 0.54 s, 0.72 | 0.64 s, 0.91 | 10 |

Two such sheds take 50 writes a second, while every board scans and shuffles without a pause.

    cargo test --release -p apiary-table --test ledger thin_links -- --nocapture

| writes | median | p99 | backlog of a minute's outage clears in |
| --- | --- | --- | --- |
| beside the jobs | 1.5 s | 2.8 s | 11 s |

## Limits

- A paced scan takes about ten GETs a megabyte, which is $4 a terabyte, and a paced upload up to 80. Urgent reads take twice the GETs of ordinary ones.
- The delay of the two directions cannot be told apart, so a scan and a shuffle in one shed slow each other: together they take 1.6 times as long as either needs.
- A window grows slowly, so [a few megabytes take seconds](../a-few-megabytes-on-an-idle-link.md) even on an idle link.
- A near store behind a thin link is found out only by the first scan that fills the link, and again after ten minutes without one.
- A store that turns slow by itself shrinks the windows too. A scan that needed 15 s at 300 ms a request took about 30.
- A delay that begins during a transfer is taken for a queue, for up to ten minutes. If a rural store slows by 80 ms just then, uploads take four to sixteen times as long.
- Large writes and the plans of jobs are not paced.

The journal has what else was tried, for [pacing](../bulk-transfers-give-way.md), [connections](../what-connections-cost.md) and [copies](../shorter-rounds.md).
