# Gathering batches without merging them

## The problem

[The forwarder](the-forwarder.md) joined many batches into one body, and the node saw one write. [An independent test](testing-the-forwarder.md#left-open) showed what that hid:

- Within one write the last value wins, so a token that may only add replaced a queued row under its primary key.
- A node knows repeated lines by their text, so a repeat inside a larger body undid a correction.
- A write has one idempotency key, so batches with their own took a commit each: 26 minutes for six hours of a shed.

## Options

| option | |
| --- | --- |
| The forwarder sends keyed batches side by side | They share versions, but in no order. |
| The forwarder remembers a day of digests | It cannot know what was deleted, or what came by another forwarder. |
| The node applies a list of batches in turn, and answers for each | Exact, but a request can then take thousands of commits, and be half applied. The plan on the card would need a state for each batch. |
| Refuse any write that has one key twice | It needs no boundaries. But a sensor that reports twice within its precision would have every parcel halved down to single batches. |
| **One write that knows its batches, and is refused where that is not the same** | The forwarder halves refused parcels already, so its plan and its proof stay as they are. |

Only the last was built. The body begins with a manifest of lengths and keys. The commit request carries each batch's key, which for lines is the digest that a node would have given them alone.
The committer turns it down if one has been used. The node then looks them all up at once, leaves those out, and treats repeated lines as it always has. So new batches cost no read, and a sender that repeats itself costs one more commit request.
For a token that only adds, each batch is collapsed by itself, and a value that a later batch would change refuses the parcel.

**Cost.** The ledger has 40 bytes for each batch, as if it had been sent to a node. Lines that get their times in the forwarder cannot be repeats, and have none. Gathered rows are decoded twice, first to count them.
A committer of 49dae4aa ignores the batches' keys, so the nodes must be upgraded first.

## A raised `key_retention`

The node judged whether a key might be gone by the table's present retention. Each run of keys now carries the date of the newest run that had been dropped before it, which a later `ALTER` cannot change.
The old rule still applies beside it, since a node of an earlier release drops runs without recording that.

## A sender's late retry

The forwarder must know that a keyed batch is a retry, in case an outage outlasts the table's memory of the first. It kept 256 keys, which had taken three minutes to drain and may now take one flush.
It keeps at least 4,096, in a ring of notes of which a flush writes one. One list of that length would have put 3 GB a day on the card.

## Measured

By `crates/forward/benchmarks/outage.py`, once each, set up [as before](the-forwarder.md#measured), on four cores of a very busy machine. The earlier figures are from that page, and were not taken in turn with these.

| backlog, in batches of 620 rows | rows | drained in | before | peak memory | a light question meanwhile: median, slowest (idle) |
| --- | --- | --- | --- | --- | --- |
| six hours of CSV with keys | 1,339,200 | 24 s | 26 minutes, from a run of a thirtieth | 43 MiB | 0.23, 0.46 s (0.23, 0.37) |
| three days of lines | 16,070,400 | 425 s | 399 s | 45 MiB | 0.28, 0.66 s (0.23, 0.36) |

The recipes, with Mosquitto and Telegraf, went through a cut of 20 minutes, 46 kills of the forwarder and 44 of nodes. Of 89,314 readings for each recipe none was lost or doubled, and no time was off by over 0.1 s.

131 random histories were sent both to a node and through a forwarder, and left the same rows. They had lines and CSV, with and without keys, repeats, corrections, bad lines and deletions, under three kinds of key and both kinds of token.

**A wrong guess.** At first the manifest joined neighbouring batches whose lines had all been given their times, since each such line is a point of its own. Under a primary key without the time they are not, and a token that only adds replaced one again.
The three runs of `outage.py` were made before that was undone. They have no such lines.

The cut of 20 minutes was run again on a release build of 4bf78805, which has [the independent test's mends](testing-gathered-batches.md), on a busy machine. With 51 kills of the forwarder and 49 of nodes, none of each recipe's 89,357 readings was lost or doubled, and no time was off by over 0.09 s.
