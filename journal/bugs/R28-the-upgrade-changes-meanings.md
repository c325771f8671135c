# R28: after the upgrade a column reads as the clock, and lines double or go to other columns

**Status:** fixed

**Found by** an independent test of the upgrade from e253b37.

| how it showed | cause | fix |
| --- | --- | --- |
| `DELETE ... WHERE localtimestamp > '2021-01-01'` took every row of a table with such a column. | The word was replaced by the clock before any column was known. | It is settled while planning, and a column in scope wins (`name_clashes/clock_words.rs`). |
| `rain,host=a`, stored under `Host`, was stored again under `host_2`. | An older column took only its own spelling. | A text column that format 1 made takes every spelling, as it did. And for `key_retention` after the upgrade, an exact resend puts back no point in a table whose spellings have been parted. |
| A batch that was cut anew still doubled where names are parted: spellings in a declared table, and a tag beside the text field that made its column. | The line sought its row under the new column. | It is also sought as format 1 stored it, and left out if a row that is no point has all its values (`ingest/parted.rs`). Such a table is searched once more for each batch. |
| A view of b51c7532 with a `*` over an unnamed `->` could not be read. | A view knows its columns by name, and that of the arrow had changed. | It has its earlier name again (`formulas_have_the_names_by_which_stored_views_know_them`). |
| After a rename, the old names came back as new columns. A tag could be dropped. | Only keys that had come in format 2 followed a rename. | The definition records each column's former names. A column that is added under such a name takes it over. |

**Options.** Refusing the two words where a column has their name is never wrong, but stops programs of e253b37. Sharing columns of numbers too would let `MW` overwrite `mW`.

**What cannot be told.** A line of a parted name that has an older row's tags and time, and another value, becomes a point of its own. Format 1 recorded neither spellings nor roles, so a correction and another sensor's reading look alike, and both are kept.

**Tests.** `a_column_with_the_name_of_a_clock_is_read_in_its_place`, and the last three of `upgrades/lines.rs`.

**Cost.** A statement with one of the words is planned once more if some column has that name, and once for each use if it also means the clock. In b51c7532 such a statement meant the clock; it now needs `localtimestamp()`.
