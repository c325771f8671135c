# Counting a batch of points once, when the protocol has no keys

**The problem.** InfluxDB needs no idempotency keys, because a point overwrites any other with its series and time. So its
clients send a batch again whenever they are in doubt. Apiary keeps all such rows, and would count them twice.

## What a key is made of

The plan was a hash of the body. Thinking through how Telegraf buffers made us doubt it: a failed batch goes back to the
front of its buffer, and the next flush takes that and whatever has been gathered since.

We ran Telegraf 1.37.2 (`cpu`, `mem`, `disk` and `system` every 200 ms, flushing each second) for 49 s through a proxy that
passed every request on and dropped 40% of the answers. Of 49 requests 20 lost their answer, and **not one was sent again as
it had been.**

| key | rows for the 2,694 lines that Telegraf had acknowledged |
| --- | --- |
| none, or a hash of the body | 4,288 (counted from the bodies that the proxy saw) |
| **named after the first line, with a hash of all as its content** | **2,694** (counted in the tables) |
| one for each line | not built: 216 million keys a day, at 44 bytes, for rows of about 7 |
| overwriting points, as InfluxDB does | not built: every query and every summary would have to merge |

When the ledger refuses the name as used, the node looks up what went in under it. If that is how its own lines begin, the rest go on
under the name of their own first line. A first sending costs nothing extra; a topped-up one costs a second ticket and a read of the
index of keys. Keys are made for each table apart, so a request that was committed to only some of its tables completes.

A wrong guess on the way: the first run stored 24 rows more than there were distinct lines, which looked like a bug of ours.
Telegraf itself had sent some lines of `disk` twice within a batch. We now count against what it had acknowledged.

## When the longer one wins

We knew that this did not catch a short batch that is committed *after* its longer successor, and guessed that it took a node which had failed to
notice its client leave. That was wrong. A ticket is committed whatever becomes of its request, so one slow link is enough, and a fault test doubled lines that way.

The ledger already put the two in order, since both want the same name. What the loser lacked was a way to tell that its three lines were the start of the
winner's five: a key has a hash of all its lines, which says nothing of a part.

| option | cost to every write | |
| --- | --- | --- |
| Take any shorter batch with the same first line for a copy | none | Loses lines when two batches only begin alike. |
| Keep a hash of every prefix in the ledger, for the committer to compare | 8 bytes a line, which every writer reads | Nodes of the earlier release would drop them when they commit. Not built. |
| Keep those hashes in an object beside the key | one more PUT | Not built. |
| **Read the rows that the winner's version added** | none | Kept. The loser reads the version, the floor and, as a rule, one file. |

The last looks like a check before a write, and is not one. The race is for the name, and the ledger decides it; what the loser then reads can never change.
The committer's rules did not change at all, so it also works on what the earlier release wrote, and beside its nodes.

Writing the tests found two more holes. A batch that only began like another went in under a hash of all its lines, so its own longer copy was counted
again; it now takes the name of its first two lines, or three, up to sixteen. And a line that a batch has twice, as Telegraf's do, was taken for its own
copy if the batch grew between the two; a search now passes each name only once.

What is left is a request that begins in the middle of a committed batch. Nothing is named after that line, and naming every line is the option that we refused above.

## Racing to add tags

A new tag is an `ALTER` that adds a column and extends `series`. With `SET (series = ...)` two nodes that each add a tag would
overwrite each other's list, and nobody could later tell that the lost column was a tag. So an alteration can say "add to the
series as it is by then", which the ledger applies in order. The test has 16 writers on 8 nodes make two tables and give each
19 tags and 17 fields at once; all of them get 204.

That is right for a table that nobody declared, and was wrong for the others: one misspelt tag had a declared table sorted again from end to end. Refusing the line would
make an agent drop its whole batch, so the tag becomes a plain column. A table property says that the series was inferred, and setting `series` removes it.
Tables from before have no such mark and count as declared, which is the mistake that costs less.

## Refusing whole, and what it costs

InfluxDB 2 writes the good lines of a bad request. Our 4xx means that nothing was applied, and one rule for every door seemed
worth more, so all lines are decoded against the tables as they would be before anything is created or committed. To refuse
less, awkward names are mended, and a number goes into any numeric column that can hold it.

A body is thus parsed three times, by InfluxData's own parser. On a busy machine 500,000 lines of two tags and two fields took
4.0 to 4.9 s of CPU, against 0.53 s for the same rows as NDJSON. The profile is flat, and the whole farm's 2,500 lines a
second come to 2% of one such core, so we left it. Bulk loads should use another format.
