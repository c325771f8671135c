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

[Changing columns](changing-columns.md) and [materialized views](materialized-views.md) came later, and `RESTORE` can cross both.
