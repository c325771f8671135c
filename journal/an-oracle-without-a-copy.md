# An oracle without a copy

## The problem

Every run so far gave DuckDB its own copy of the rows, or let it read the bucket's files. The whole farm has 39 billion readings and 9 billion metrics, about 600 GB, and its
users ask some 10,000 questions with fresh parameters. A pass over the table for each is out of reach, and so is a machine with room for it.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Each loader keeps totals, and works out chosen answers as it generates | Parameters must be fixed beforehand, so those questions repeat and meet kept partials. Each needs code of its own, which rules out the held-out ones. A loader that is started again must not count twice. |
| Each question written again by hand, over totals | The same, for 161 questions. |
| Each shed's machine runs DuckDB on its share | Answers would have to be combined, which is a distributed query engine. It also holds 40 machines for the check. |
| **Run each query's own SQL on a stand-in for the table, afterwards, on one machine** | Rows are a function of the seed, so any series and time can be generated again. |

The stand-ins are in [the guide](mechanisms/large-histories.md). Three ideas keep them general.

- **DuckDB interprets the conditions.** The oracle has it try those on `ts` on each minute, and those on series columns on a list of the series. So `ts::date = ...`, local days and joins to `fields` need no code.
- **Totals have the form of rows with weights.** Three values have the count, mean, variance and extremes of an hour. Only the aggregates are rewritten, and joins, groups and windows stay as they were.
- **A cheaper method can acquit but not convict.** Its rules may be too generous, which costs time. A wrong answer passes only if it equals a stand-in's wrong one.

## What it costs

On a machine with a load of 100 to 200 on 32 cores, in CPU time.

| | measured | projected to the whole farm |
| --- | --- | --- |
| the pass that makes the totals, optimised build | 8 s for 33 million rows, of which the generator has about half | 3.3 core-hours |
| generating and encoding for a load, on a barely optimised build | 15 s for 41 million rows, where the nodes took about 95 s to load and tidy them | under 5 core-hours |
| the totals' files | 21 MB for a day with three dense hours; 1.1 GB for six months at a reading an hour | a guess of 8 GB |

The values of the rows are worked out by the same functions as before. Leaving out the sort by arrival and the columns that nobody reads was enough; a fifth of the pass is still `cos`.

## How we know that it is right

- **Against a full copy.** With 12 million rows over nine days, each method that the oracle offers for each of 311 spellings gave the full copy's answer: 659 comparisons.
  The suite does the same with 200,000 rows and first spellings.
- **Against real nodes.** A small farm run (two dense hours, ten nodes, 300 writers) had 255 answers. The oracle on the bucket's files found 175 right in its minute, and this one 246, each with none wrong.
- **It can fail.** A test gives it one row too few, one too many, the version before, the version after and a stale version.

## What went wrong

The larger comparison first found two spellings that a method did not suit: a `LEFT JOIN` whose period was not seen, and a sample of fields whose rows depended on the mean of all. Both rules were mended.
But held-out questions will have more of these, and each would have sent a right answer to a pass over billions of rows. So after a difference the method is now tried against all rows of four sensors,
and if it fails there the answer is counted as unchecked.

Scanning 100 million rows through pyarrow took over a gigabyte, so DuckDB is given the bare stream. It takes that for one row, and plans to hold it in a join, so an empty but seemingly huge table is added to each.

## What it does not check

A scan of all sensors over months takes about as long as the pass for the totals, so few are checked whole. One with a window holds its rows, and is checked only for two sensors or fields, or not at all if its answer has no such column.
