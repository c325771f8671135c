# Proving that every row is counted once

## The problem

Task claims give each task one winner. But a slip in dealing files or buckets, in a mark, or in the scheduler would still give an answer
that looks fine and is a few per cent off. The query itself should notice, before its first row.

## Options

**Count the outputs.** One from each task, of this query. Cheap, and we do it, for its clear message. It cannot see two tasks that both
read a file, or a union branch that ran in all of them.

**Carry the list of files.** Exact, but 100,000 keys in each result, and after a shuffle every task has a part of every file.

**Add up a hash of each assigned file.** Eight bytes a scan, but it only proves what tasks were *told* to read, and says nothing past a
shuffle.

**Add a file's hash for each row that is decoded, and split the sum at each exchange (kept).** The scan reports rows as it decodes or
prunes them, so a file shared by row groups among threads needs no special case. A consumer of buckets `a..b` takes over
`(W(b) - W(a))` times its producer's sum, where `W` is pseudo-random but for `W(0) = 0` and `W(all) = 1`. The shares telescope to one
exactly if the ranges tile. A broadcast is the same with tasks in place of buckets, and an input that nobody declared as broadcast counts
in full in each task, so that forgetting a mark fails the proof too.

We did not measure its cost apart: it is one hash of a key for each batch of 8,192 rows.

## What it missed at first

A producer that runs twice has two outputs with the same checksum. If some consumers read one and some the other, the sums are right,
but rows chosen by `random()` or a `LIMIT` are not. Each result therefore also holds a hash of the attempts that it read, and all tasks
of a stage must agree.

An operator that is short of memory may run its input a second time. A running total would call that doubling, so each partition
reports its own sum when it ends, and the last one counts.

## Limits

A scan that the query stops early, under a `LIMIT` or a join with an empty side, is credited with all of its files. And the proof is
about coverage, not arithmetic: it passed on the wrong percentiles described in
[cutting-plans-into-stages.md](cutting-plans-into-stages.md). Only comparing answers found those.
