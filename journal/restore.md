# Restoring by copying files

## The problem

Delta Lake's `RESTORE` adds the old files to the log again. Here [one rule for deleting files](one-rule-for-deleting-files.md) rests on a removed file never being
live again: a collector that has decided to delete one may be paused for any time before it does.

## The options

| | against |
| --- | --- |
| add the old names again | a paused collector deletes live rows |
| `CREATE OR REPLACE ... AS SELECT ... AS OF` | it decodes and encodes every row, and resets their age |
| **copy the lost files to new names** | their bytes cross one node's link twice |

Files that the two versions share are kept, so undoing a small `DELETE` copies only the files that it rewrote, unless they have been merged since. The commit names
the files to *keep*, not those to remove. So writers cannot starve it, and only a rewrite of a kept file makes it go round again.

## Not built

**Renaming and dropping columns** need Delta's column mapping, and widening needs its type widening. Both shut out older readers, and every file's statistics and summaries
go by the column's name. The manual has a recipe that rewrites the table.

**Hourly figures that outlive their rows** are only designed. The figures would be a second table of states that can be merged, each row marked with the number of an attempt
at expiry. An attempt raises `begun` in the raw table's definition, replaces any states above `committed` with its own, and then in one version removes the raw files and
raises `committed`. A reader merges the states up to `committed` with the aggregate of the raw rows, so each row counts once, however late it came. A backup
would have to copy the states after the raw table, and `RESTORE` could not cross an expiry.
