# Reviewing the tests of rows in doubt

An independent review, by a model, of the existing tests that 739f6d5f, 0c5599fc and 46320602 changed, at 9a9a6a2a. **None asks for less than it did.**
Only 739f6d5f changes any: five in `reloads.py`. The other two commits only add tests. All five were run against one real node. They fail on 4b1a51a1 and pass on 9a9a6a2a.

| test | was the old one wrong? | the new one |
| --- | --- | --- |
| `test_a_file_that_is_saved_anew_after_its_rows_were_updated` | it had been weakened in e70dd2f7 | stricter: line for line as before e70dd2f7 |
| `test_a_rolled_log_is_seen_though_times_are_rounded_or_its_last_rows_corrected` | the same | the same |
| `test_only_new_adds_every_row_that_the_table_never_had` | the same | the same |
| `test_a_short_overlap_without_times_with_rows_from_another_door` | no, it was an expected failure | stricter: the same check must now pass |
| `test_an_overlap_of_numbered_gauges_in_dry_hours` | no, it was an expected failure | the same |

The last two are weak as ordinary tests. They ignore how each load ends, so any failure passes, and the second passes on an empty table. They should demand the refusal, and then the right rows after `--only-new`.

## What the earlier review asked for

It found no test of a row that was corrected, deleted or had expired and was not the last of its file. `overlaps.py` now has each of the three. They count the rows, and check the message where there is a refusal. So that request is met.
Its remarks on the seeded test of repairs concern cafb5d86, which was not reviewed here.

## What the new tests leave out

- They mostly ask that an overlap be noticed. Few ask that a new file still loads, and four kinds that loaded on 4b1a51a1 are refused on 9a9a6a2a:
  a dry gauge with a whole-number reading beside a wet one, two event logs that grow and share one minute, two stations' files of one name with an equal last row, and a file without times whose first or last row equals an older one.
- `--only-new` of a grown file is tested only where a plain load notices the overlap. Where it does not, the option is ignored and the rows are doubled.
- No `UPDATE` in them gives rows a sensor's name. After one that does, `--only-new` leaves out another gauge's equal rows.
- None in `overlaps.py` goes past the 16 changes that are read of the history, or renames or widens a column after an `UPDATE`. Each of those was tried on a real node, and the load was refused with nothing doubled.
