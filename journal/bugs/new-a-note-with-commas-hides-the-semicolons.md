# A note with commas hides a file's semicolons

**Status:** fixed

**Found by** an independent test of the loader.

**How it showed.** `apiary load --create` refused a file with semicolons if a note had several commas, and advised a `skip` that would have dropped good rows.

**Cause.** The header is the widest line that fits the rows under it. The last line has none under it, and so fitted with any delimiter. Several notes in a row also fitted each other.

**Fix.** A line fits only if it has rows. A line is no header if it is a row of an earlier one that fits with another delimiter, unless it has words where the lines under it have numbers.

**Test.** `test_a_note_with_commas_does_not_hide_the_semicolons`.

**Other spellings.** A file with such notes was saved again in 70 ways, and every delimiter, title and line ending gave the same table. With `--create`, a last row of totals makes the column of times text, and so do digits of full width for numbers. That was left.
