# B74: lines for Soil miss CREATE TABLE Soil, and a misspelt tag changes a declared series

**Status:** fixed

**How it showed.** The lines got 204 and made a second table, `"Soil"`, which `SELECT ... FROM Soil` does not read.

**Cause.** SQL folds a name that is not quoted, and line protocol did not.

**Fix.** If no table has the very name, the lines go to a declared table that has it in lower case. A table that other lines made
is left alone. The misspelt tag had been mended by the earlier, unlanded work.

**Test.** `lines_go_to_the_table_that_was_declared_under_their_name` in `crates/apiary/tests/writes/lines.rs`; for the tag,
`test_a_declared_table_keeps_its_types_and_its_series` in `crates/apiary/tests/clients/line_protocol.py`.

**Cost.** Each such request reads the ledgers of both names. Tables that 674a16c made from lines count as declared. If one body
names both `Soil` and `soil`, they are two commits.
