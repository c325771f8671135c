# A checkpoint that holds the bytes of another hides acknowledged rows

**Status:** fixed

**How it showed.** An independent check of c3ca109 (`mistaken/a_checkpoint_that_holds_an_earlier_ones_bytes`) copied the checkpoint of version 100 over that of 200, as a misdirected write or a hasty repair by hand might.
A node that started afterwards counted 98 rows of 193, with 200.

**Cause.** A checkpoint's checksum showed that the file was whole, and not that it belonged under that key.

**Fix.** The footer names the checkpoint's key, under the checksum. One that names another is damaged, and the versions are read instead.

**Test.** `a_checkpoint_that_holds_the_bytes_of_another_is_passed_over` in `crates/table/tests/ledger/damage.rs`.

**Cost.** One more field in the footer, which older nodes and other readers pass over. The checkpoints of earlier releases name no key and are accepted as before, until they have left the history. That is [still open](new-a-file-with-anothers-bytes.md).
A fixture in `repair.rs` that renumbers a ledger now renumbers its checkpoint's footer too.

**Review.** An independent review read every place that writes or reads a checkpoint (commits, restore, repair, backups), and found none that uses another key than the one named. The buckets of earlier builds opened, and the rolling upgrade from the real `c3ca109` passed.
