# An `UPDATE ... FROM` of three million keys is refused

**Status:** fixed for that size; the matches must still fit in memory

**Cause.** Each match was two boxes in a hash map, which took 96 bytes beside the 18 of a whole number and its new value.

**Fix.** Matches lie side by side in chunks, with a table of four-byte places (`write/byte_map.rs`). Three million take about 80 MB, where they took 340.
Spilling them was not built: the table's rows come in their stored order, so each would cost a read of the card.

**Test.** `an_update_joins_on_three_million_keys`, on a node of 640 MiB.
