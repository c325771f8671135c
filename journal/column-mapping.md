# Renaming and dropping columns by mapping them

## The problem

A rename or a drop [rewrote every file](changing-columns.md). Even [with the whole swarm](rewriting-with-the-swarm.md) that is 900 GB on the farm, and over three hours of every uplink.

## Who can read a mapped table

A table had a dropped column, two renamed ones and a name that was used again. It was read from a checkpoint, with and without a filter, and again once the option had been turned off.

| | Spark 4.2, Delta 4.4.1 | DuckDB 1.5.5 | delta-rs 1.7, SQL | delta-rs 1.7, PyArrow | Polars 2.2 |
| --- | --- | --- | --- | --- | --- |
| mapped | right | right | right | refuses | refuses |
| after the rewrite | right | right | right | right | right |

The files have no Parquet field ids, which Delta asks of a writer. None of these readers needs them, since they go by name.

Polars is among the readers that the project promises, so mapping is an option of the table. Setting it changes nothing for readers until the first rename or drop.

## Where the names are translated

The options were weighed by reading the code. Only the last was built.

| | against |
| --- | --- |
| The definition has the names that people use, and whatever reads a stored thing translates | Files, statistics, summaries, packs, copies, filters, key hashes and tags all go by name. One that is missed reads as NULL, and compaction makes that permanent. |
| The definition has the stored names, and a dropped column leaves it | Positions would be the same on both sides. But a file remembers its statistics by position, and repairs rely on columns only ever being added at the end. |
| **The definition has the stored names, and a dropped column stays in it, unseen** | Rows that come in need a NULL for it, and its values take room until the next rewrite. |

So nothing that reads or writes a stored thing has changed. A mention of the table is planned as a projection of the stored one, as a view of a changed table already was. Decoders and `INSERT` lay their rows
out for the stored columns, and `UPDATE` and `DELETE` look up positions. A place that is missed shows an old name or fails on the number of columns.

The `metaData` is that of the table which a rewrite would have made, by the same code, with the stored columns as one more property. So options, lines and views follow a rename as they did.

## A new id all the same

The first idea was to keep the table's id, since rows in flight still fit. But a node decodes a batch by the definition that it last saw. After `DROP a, ADD a` it would put acknowledged values into the dropped column.
A new id turns that batch down, as it does after a rewrite. It costs the merges that are under way and the kept partial results. Packs do not go by the id.

## What nearly went wrong

- The stored name of a new column cannot have its number in it. A transaction writes files for a column whose number moves if somebody else adds one first.
- The key of points lists its tags by name, so a rename could have reordered it.
- A repair converts every file from before a change of id. It now leaves those whose stored columns are the table's first.
- A dropped `NOT NULL` column is NULL in later files. If the version of the drop is lost, a repair has to allow that, or the files cannot be read.
- An upsert compared the dropped column too, and so took a row that had not changed for one that loses a value.

## The format stays 3

Nothing has to be migrated, and only a table that has the option is closed to earlier releases. They stop at the version that sets it, since they know no such option, and so cannot commit after it.
The price is that they call this damage. Raising the format would have had them refuse the whole bucket more politely, and made every user upgrade for an option that most will not set.

## Measured

    python crates/lab/src/bench/column_changes.py load target/release STORE
    python crates/lab/src/bench/column_changes.py run target/release STORE

Four nodes on `rural-queued`, one run on a loaded machine. The table had the farm's 17,600 files, but they were tiny and had no summaries, and upkeep was off. That summaries and packs stay as they are is shown by a test.

| | time | uploaded by all nodes until 20 s later |
| --- | --- | --- |
| setting the option | 2.2 s | 6 kB |
| a rename | 1.7 s | 15 kB |
| a drop | 1.3 s | 33 kB |
| a line with a new tag | 3.2 s | 25 kB |

To find edges that had been missed, 257 of the engine's tests were run once with a patch that stored every column of every table under another name. None gave a wrong row. Eleven failed:
seven compare the text of a plan or a definition, or a stored name; two passed when run alone; one has a transaction adopt a rival's table, which is refused if that is mapped; and one showed a real cost.
A median was no longer worked out a share at a time. The renamed series was blamed, but [the cause was the renamed reading](testing-column-mapping.md).
