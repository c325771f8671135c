# A new tag rewrites nothing

## The problem

In a table that lines made, a new tag joins the series. Every file's `apiary.sortedBy` then differed from the table's, so every file was in level 0 again, and was sorted, summarised,
copied and packed anew. On the farm that is about 900 GB for one misspelt line. A new field rewrote nothing, but a question that filtered or grouped by it read all earlier rows raw.

## Options

| | against |
| --- | --- |
| Never add a tag to the series | A table whose first line lacked `sensor` stays badly sorted for good, and the released docs promise that it joins |
| Record in the definition how long the series was at each version | A new property that `RESTORE`, repair and changes of columns must all keep right, and that a released node would drop |
| Record in each pack how many columns its files have | One lookup for a question, but packs that exist have no count, and a repair may put columns in another order |
| **Ask each file's statistics** | A question that names the new column looks at the entry of each old file below a pack |

Every release has counted the NULLs of every column of a file. So a column that the statistics do not name is one that the file lacks. `DataFile::column_stats` now says that it is NULL in all rows,
and the rest follows from that one fact:

- **Order.** Such a column orders nothing, so it is left out on both sides when a file's order is compared with the series. Taking a misspelt tag out again is then free too, but for the files that have it.
- **Summaries.** It tells no rows apart, and reads as NULL from a summary that lacks it, so it need not be a dimension. A pack of old and new members has it as one.
- **Pruning.** `WHERE site = 'north'` drops the old files. Without this, sparing them the rewrite would have made that question open each.
- **Key ranges** already held, since a NULL adds nothing to a key's hash.

## What nearly went wrong

- A table that had no series has no copies by series. Its first tag made a copy due for every large file, which is a rewrite by another name.
- A stand-in leaves out a count that it does not know, and earlier builds knew none for a group of old and new files. Its silence proves nothing, unless it has the tag `apiary.countsAllNulls`.
- Statistics are parsed once, by the first schema that asks. If that lacked one of the file's columns, nothing is claimed of later ones.
- A lost summary is written again only if its bytes come out the same. They depend on the series, so it is now made by the series in the file's own tag.

## The format stays 3

Nothing stored means anything new. A node of 49dae4aa reads such a table rightly, and if it tends the table it sorts it again, as it always did. A pack that has the new tag for a dimension has a true column of that name.
Nothing could be deleted: sorting again is still how a person's change of `series` is carried out.

## Measured

Four nodes on `rural-queued`, one run each, and one line with a misspelt tag. The table had 17,617 tidy files, as the farm does, but they were links to one of 20 rows, and had no summaries.

| | the line is acknowledged | uploaded by all nodes in the next 40 s | files |
| --- | --- | --- | --- |
| before | 2.6 s | 3.5 MB, with merges still due | over 12,000 replaced |
| after | 2.5 s | 47 kB, heartbeats and a second line included | none replaced |

The time that planning takes to look at 17,600 entries for a question that names the new column was not measured.
