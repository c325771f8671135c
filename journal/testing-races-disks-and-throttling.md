# An independent test of races, restarts, ids and throttling

Real nodes, three to six at a time, shared four cores of a machine whose load was 20 to 155. Times are of single runs, and only large differences count.

## One regression

[The throttle](a-store-that-says-slow-down.md) took every failure for a request to slow down. A store that fails at random does so at any rate, so a node's reads fell to 20 a second and stayed there.
Twenty-four users asked for one row at two nodes, on `near`:

| the store | a look-up on 49dae4aa: median, 95% | with the throttle |
| --- | --- | --- |
| fails 20% with `InternalError` | 0.18 s, 0.39 s | 0.54 s, 1.5 s |
| fails 30% with `InternalError` | 0.23 s, 0.82 s | 6.6 s, 8.2 s |
| fails 30% with `SlowDown`, whatever the rate | 0.20 s, 0.73 s | 0.80 s, 6.9 s |
| takes 200 requests a second | 1.7 s, 7.3 s; writes 4.0 s | 2.9 s, 5.6 s; writes 0.55 s |

Now only `SlowDown` and 429 count, which mends the first two rows. That is shown on the simulated store (`failures_that_do_not_ask_for_fewer_requests_hold_no_read_back`), and was not measured again on real nodes.

**The third row stays.** We thought of giving up a limit that does not lower the share refused. But one node of 700 never lowers it, so that would end the throttle just where it is needed.

## What held

| tried | seen |
| --- | --- |
| 26 scans and windows over 131 million rows in tiles, 20 of them with a pause or a restart, and often a second at another holder | 12 had a second attempt. All agreed with one node alone, within 9 s. Seven of the 26 had an empty answer, and prove little. |
| Power cuts of all five nodes under a query: with their disks, without them, and with five copies of one | Right answers within 16 s. |
| Clients that hang up and come back elsewhere, and one of two that leaves | Right answers. |
| Three live nodes with copies of one cache, beside writes | They counted as one for about a minute, with a heartbeat of 3 s, and then drew new numbers. No request failed. |
| A paused process that wakes beside its successor on the same folder | One 503, and each of 551 rows counted once. |
| One id at three nodes at once, on a store that takes a second: 51 ids, of queries, writes and both | No write was applied twice. In the nine jobs where we looked, no answer differed from a job's that had come before it. |
| An outage of 15 s, and `hostile` | As on 49dae4aa. |
| A token that is expired for 4 s | Queries get 503 at once, where they waited. Writes wait, and succeed. |
| The history checker: 6 nodes, 3 minutes, seed 770131, 64 faults | All 37 checks passed. |

A query that was under way at a power cut, and was sent again under its id, took 14.5 and 15.7 s. On 49dae4aa it took 6.9 s in one run. We did not find out whether that is chance.
Nothing here had enough tasks for relays, and the worker's rules for memory met only the earlier scripts that stress one node.

## The tests

- Those of jobs are as strict as they were, and one that was expected to fail must now pass.
- `local_ids.rs` no longer asks that rows wait for no request sent after them, since now they do. It counts keys, and not reads, so repeated looks at one key would pass.
- The three tests in `footprint.rs` cover the cases of the one that they replace. None has a lone query that gets a fresh worker because it runs short of memory.
- By reading: the new tests of `crates/bucket` use the simulated store, a listener on 127.0.0.1 with fixed keys, or no connection at all. That of a directory bucket's session builds no client, and that of addresses looks up no name.
