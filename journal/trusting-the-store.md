# Not trusting the store's answers

## The problem

A review and fault tests of 674a16c found the protocol sound and its assumptions unguarded. Almost any 404 was taken for an empty slot. With
version 10 of 20 deleted, a cold node answered with 9 rows and then forked the ledger. One flipped bit doubled 42 of 105 resent batches. Whatever we
added had to be ignored by 674a16c and by Delta readers, and could not add a round trip. [docs/damage.md](../docs/damage.md) is the result.

## Where a checksum goes

| option | why not |
| --- | --- |
| a field in each object | A table's floor is a bare number, the catalog an array, and the board a map with no spare key, and 674a16c must parse all three. It also needs a canonical form to hash, and a flipped bit in the field's name turns the check off. |
| S3's user metadata, or its own checksums | A directory has none, and a copy of the bucket loses them. |
| a second object beside each | Twice the PUTs, and the two are not written atomically. |
| white space after the JSON | A version that is cut off at the end of a line would pass for one without a checksum. |
| **white space before the JSON** | It costs 32 bytes, and it looks odd. |

It is a CRC and not a hash because a CRC is sure to catch one flipped bit, and lets `apiary repair` put that bit back.

Our first rule was that an object has a checksum if it begins with a blank. A test of every pair of flips broke that at once: turn the
first space into `0` and the number `0` at the end into a space, and the result is valid JSON without a checksum. Now any tab in the first 32 bytes counts too.

A run of keys is read in ranges, so it needs several checksums. The obvious place for the main one was the ledger's record of the run. But 674a16c drops
fields that it does not know when it writes that list again, and then a new node would have taken the run for a replaced one and deleted it. So the checksum is part of the run's name.

## Finding a hole

A listing finds every hole, but costs twelve GETs, takes seconds on some stores, and may be stale. So a node lists only when it first opens a ledger, and does not wait long for that.
Every other reading asks for the version after the empty one, and for the version from which it set out. The second turned out to do three jobs: it finds a
lost tail, a fork, and a bucket that has been emptied or swapped.

These are from the simulated store (`simulate_reads` and `simulate_writes` in the table crate's examples), in one build with the looking switched off and on.

| | without | with |
| --- | --- | --- |
| a warm read, near: median and p99 | 52 and 58 ms | 54 and 60 ms |
| the same, rural | 224 and 600 ms | 276 and 618 ms |
| until that read can start work, rural | 104 ms | 102 ms |
| GETs for that read | 2 | 4 |
| 300 nodes that write every 5 s, near: median and p99 | 0.41 and 0.67 s | 0.39 and 0.69 s |
| their GETs for each write, and their month | 8.0, $1,494 | 8.9, $1,552 |
| 8 nodes that write as much, rural: median and p99 | 1.01 and 1.71 s | 1.08 and 1.84 s |

There is no round trip more, but a rural read waits for the slower of two requests where it waited for one, which is 52 ms. A query that has work to do hides that. Asking for the
earlier version at the same time as the empty one would hide it always. We did not build that, because it is wrong: a bucket that is emptied between the two answers would pass.

## A bucket that comes back

At first a node that had seen the wrong bucket simply carried on when its own came back. With real processes and a swapped bucket that had a like table, it then reported
a fork that did not exist. It had read the other bucket before it knew, and a node keeps much that it has read: versions, floors, the roster, the catalog, the tokens. Rather than find every such cache, the node now replaces its
own process.

## What the vandal found

It used to check only that nothing panicked. With every answer checked, it found these in the new code, each within 400 seeds:

- A carrier's first check was dated when its reading ended, not when it began. A pause between the two let it write into a hole.
- A check stays good for as long as a rival would wait, which grows with the store's slowness. After a pause, the requests that were under way make any store look slow, so an old check was
  taken for good. It is now given its term when it begins.
- A carrier that was paused during a claim checked the version that it had been claiming, and then claimed the next.
- A version that was put back between a reader's two looks was taken for a new one, and the reader answered from before it. It now reads on.
- With a floor's last entry lost, or the wrong bucket answering, the error named an innocent checkpoint.
- A node that read a damaged roster went on from its own guess, in which a dead node was alive, and nobody else could see that to put it right. It now writes the guess as the next entry.
  Likewise a node that had read a roster before it was lost now puts it back.
- A node whose bucket went away before its first heartbeat found all its heartbeats in the wrong one, and was content.

Seeds 100 to 399 then passed: 14.7 million requests and 4,101 faults.

Four bugs are planted for it, with the first seed that catches each: a hole taken for the end (R1, seed 1), a carrier that writes into a hole (D2, seed 20), a checksum that is not compared
(D1, seed 33), and the wrong bucket believed (C1, seed 0). Any change to the code gives other seeds.

## What a review found

**A damaged heartbeat broke L1.** We took it to be like the one before it, and wrote that the worst outcome was a needless fencing. But if it was the first to name a table,
the node expired with that lane open, and in a test its stalled ticket was then committed. A fencing after a guess now closes every table in the catalog. The names go into the fence's
entry, so that any node, old or new, can finish it. That costs a version in every table, which is acceptable for something so rare. Tasks and pins cannot be listed, and a lost last heartbeat
cannot be told from silence; [docs/damage.md](mechanisms/damage.md#holdings-that-a-heartbeat-hides) says what is not promised for those.

**Ignoring outlines without a checksum made idle writers slow.** Under a 674a16c committer they could not skip ahead, and read every version since their last write. A missing
outline did the same. After 32 versions in a row with no usable outline, a writer now loads the table's state. That may already have its receipt, so it steps back by
16, 64, ... versions to a state that does not. On the simulated near store, a write after 1,500 missed versions took 1,604 GETs and 5.4 s, and now takes 229 and 0.68 s. We did not build the
alternative, which is to catch up before posting the ticket: a writer would have to read the outline first to learn that it is unusable, and that adds a round trip to every write after a rest.

## Wrong guesses

- We took the flipped bit that stopped every carrier to be in a ticket as stored. But a ticket's zstd frame has a checksum, and a frame that fails it was already refused. What stops carriers is a ticket that decodes and cannot
  be applied, such as rows with a column of the wrong type. Those are now refused one by one, and what is inside the frame has a checksum too.
- The checksums in a data file's footer were optional, for the sake of two tests that wrote plain Parquet. So one flipped bit in their name switched them all off.

## Two races in the test of every key

On a busy machine the test sometimes said that a cold node had not noticed a flipped bit in a run of keys, although every answer was right. We found two ways in which it
could. The run also held the ids of three statements that the test never sent again, so the bit could fall where nobody looked. And a warm node that
was slow to start could fence the dead writer first, and so become the committer with the sound keys in its memory. The fixture now has no such ids, and
the warm node cannot write to a lane until the harm is done. What the test demands is unchanged.

The test that checking a token costs no request also began to fail, with one more read of the settings. We took that for a hedged copy and changed the test to forgive it, and
it went on failing: the read was real. A lease's second heartbeat was checking the bucket's identity, since its first might have gone astray. The first now does that
itself, and the test is as it was.
