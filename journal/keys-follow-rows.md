# Keys follow rows

**The problem.** A batch that was sent again counted twice if its table had been replaced 33 times, or by a table that `INSERT` had filled with `ON CONFLICT`, with mostly other columns, or with under half of the rows.
[The earlier mends](bugs/new-a-replacement-forgets-its-keys.md) had a bound and three guesses, and each was a way to double rows. One guess was also missing: `CREATE TABLE ... AS` took a list of sensors for a copy of their readings, so a table that was seeded from that list dropped its batches without a word.

## Options

| option | why not, or why |
| --- | --- |
| Keys belong to the name, for `key_retention` | It is the simplest, and loses rows. Whoever drops a table that went wrong, makes it again and reruns a script gets 200 for each batch and an empty table. 49dae4aa promises that keys are then new, and that a batch after a restored version can be sent again. |
| The same, and the definition lists the spans of versions that count | One look-up whatever the past, and the best design for a new format. But a key could then have two uses, of which a look-up finds only the later, and nodes of 49dae4aa would file it under another name. That needs format 4. |
| A table that replaces itself keeps its scope | It mends only that one way, and old and new nodes would again disagree. |
| Refuse with 409 whenever the table descends from the key's | No guess at all, but the plain copy gets an error where users expect an answer, and the seeded table cannot be loaded as promised. |
| Judge by columns alone, more widely | `INSERT INTO s SELECT v FROM t` and `SELECT DISTINCT sensor` have the same shapes. Every rule of columns that we wrote down doubled the first or dropped batches after the second. |
| **Keep each ancestor until its keys are gone, and ask the plan what is a copy** | No format changes, and nothing is counted or weighed but the columns of a merge. |

## What was built

- **No bound.** A run of keys now says which versions it covers. An ancestor is dropped once its name's ledger has no key of its time, so a table that had no key is never recorded.
  Those of other names also lapse after their `key_retention`, by measured time, since a dropped table's ledger never forgets. They moved to a property of their own, which no write parses.
- **The plan says what is a copy.** At first one rule served both statements: rows that reach the output without an aggregate or a `DISTINCT` are copies, and so are merged ones if the target has most of the source's columns. That [doubled some batches and dropped others](testing-keys-that-follow-rows.md), so each statement now has its own.
- **An `INSERT` or upsert names its sources in its commit request.** The committer adds them to the table as it is by then, in the version that has the rows, so they conflict with nothing.

| where the sources are recorded | why not, or why |
| --- | --- |
| In a transaction with the rows (79f6ce41) | Each changes the definition, so [rivals lose races](testing-keys-that-follow-rows.md#copies-that-lost-races), and none shares a version. |
| By themselves, before the rows | A statement that then fails leaves keys without their rows, and a later replay is dropped. |
| By themselves, after the rows | A crash in between leaves rows without their keys. |
| **In the commit request** | All or nothing, in group commit. A committer of an earlier release ignores them, until the next copy from that source. |

## What it costs

- An `INSERT ... SELECT` and a `CREATE TABLE ... AS` into a narrower table can be turned into a logical plan once more, and the first always reads its ledgers up to twice more.
- A load from a staging table that has had keys since the last one writes the table's definition again in its version. The guess by size had spared those.
- A keyed write looks up one key for each replacement whose keys the ledger still has, which on a quiet table can be several times `key_retention`, and its commit request has 75 bytes for each. A forwarder's request is parted if it would name over 65,536.

## What no fix can reach

A summary with other columns that `INSERT` filled, from which its source is then made again, has new keys. Nothing tells "seed the table and load it again" from "keep only the totals, and let a late retry count once": the statements are the same, and the right answers are opposite. The released promise decides it.
