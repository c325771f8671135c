# `--adopt-files` leaves out the newest file when the end of the ledger is lost

**Status:** fixed

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** With the ledger and its hints lost, the repair adopted every file but the last, which it set aside.

**Cause.** A file's name shows that the versions before its own existed. The newest file's own version had no witness, so no lost version seemed able to have added it.

**Fix.** If the ledger ends in a loss, the next version may have been lost too.

**Test.** `the_newest_file_is_adopted_though_nothing_shows_its_version`.

**Cost.** A file whose write was still under way is adopted too. So were those of earlier versions.
