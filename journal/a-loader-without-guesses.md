# A loader without guesses

**The problem.** [The rules for overlaps](rows-in-doubt.md) weighed evidence: how many different readings agreed, how long a stretch was, which columns looked like a sensor's name. They changed six times, and nearly every change lost or doubled other rows.
Six known issues were theirs. In the worst, the one row of `s1/now.csv` was deleted as half of the row of `s10/now.csv`. A trial as a new user got 48 rows for 24 hours from a recalibrated file, without a warning.

**The rule now.** A load asks only whether it *can* know. If not, it stores nothing and names the option.

| question | was | is |
| --- | --- | --- |
| Has the table had this row? | Eight tests on stretches, rivals and ratios decided whether equal rows were chance. | One equal row puts the file in doubt. |
| Is it a stored reading with other values? | Only under the same name, and if a column looked like a sensor's name. | If the table has its time and declared `series`; without one, if a file of its name has been as late. |
| Is a stored row half of this line? | If the name and the bytes agreed, and a one-row file had a time. | If the machine and the path agree too, and a whole row comes before. Otherwise `--replace-half-line` says so. |

The thresholds, the count of rivals and the bookmark under each file's last row are gone, which is one object less for each load.

## Options

| option | why not, or why |
| --- | --- |
| Require a primary key. | Exact, but the README's own table has none, and a first load of plainly new rows would be refused. |
| Doubt every row whose time the table has. | It refuses each second station's file. |
| The same, for a name that has been loaded before. | A daily `north.csv` would be refused whenever `south.csv` had come first. So a record keeps the latest time under its name, and later rows are new. |
| Know a file by its inode. | `rsync` and editors give the same log a new one, and `cp` gives another log the same. |
| Trust the path for a first line too. | Copying `s1/now.csv` and then `s10/now.csv` to one place would again delete a row. |
| Let `--only-new` replace half a line, as it did. | People leave that option in a script. Deleting a row has an option of its own. |

## What it costs

Files that used to load by a lucky guess now need `--keep-equal`: two gauges that no column tells apart, on a dry day; files of one name in several folders, if the table has no series; files without times that share a line.
A refusal can be answered, and a doubled row is not even seen. The tests that required no option for these now require the refusal, and then every row under `--keep-equal`.

A new file for a table with a series takes one more query for each 4 MiB. A grown file without times is now compared too. Neither was timed.

## What is left

- A file under a new name, with other values in every row, for a table without a series, is the same as another gauge's. It is added.
- `--only-new` still works out which columns name a sensor, but only to find more rows to ask about. With the series alone it could not tell a new sensor from a corrected row.
- Half of a first line stays if its file has moved, or another of its name has come between.
