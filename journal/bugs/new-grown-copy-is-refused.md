# A grown file under a new name is refused if a new line equals an old one

**Status:** fixed. Found by an independent test of the loader.

A regression of e70dd2f7, in plain use. 85effb34 adds the new rows. No row is lost or doubled, and `--only-new` adds the right ones.

**Steps.**

1. `CREATE TABLE t (ts DATE, s TEXT, v INT)`.
2. Load `monday.csv`, the first 100 lines of a packing log such as `2026-01-03,crate2,1`. It has 40 lines a day, five crates and three counts, so lines repeat.
3. Load `tuesday.csv`, which has the same 100 lines and 100 more.

It fails with "t has 100 rows of it already, or equal ones". Its first advice, `--again`, would double those. The console's upload (`?unless-loaded=`) gets 409, and has no way round.
One repeated line is enough: 100 readings that all differ, and then a copy that repeats the last of them and has 50 more. If all lines differ, it passes.

**Promise.** `cli.md`: of a file that has grown, only the new rows are added, whatever its name.

**Cause.** `has_some_after` in `cli/load_overlap.rs`, and `Source::Rest` in `server/ingest/files.rs`, compare the rest of the file without first using up the stored rows that its beginning accounts for.
So a new line matches the file's own earlier line. The full comparison that follows finds no overlap beyond the known rows, and refuses all the same.
Passing the first rows through `Stored::find`, with the same `Seen`, should mend both.

**Fix.** As above, in `Overlap::is_plain_after`, for both doors. The known rows are fetched only if the rest alone seems to overlap. `--keep-equal` adds the rest without the known rows, which `--again` could not.

**Test.** `test_a_grown_copy_may_repeat_its_own_lines`.
