# `TIMESTAMP AS OF` and `RESTORE ... TO TIMESTAMP` take the wrong version

**Status:** fixed

**Found by** two independent tests, of the operator's tools and of the core.

**How it showed.** After a repair had put back one version, a restore to a later time gave 4 rows for 8. After the store's clock had been ten minutes behind, a restore to before a mistaken `DELETE` gave a version after it.

**Cause.** The version was sought by halves among the store's dates, which need not rise.

**Fix.** `ledger/as_of.rs` reads all the dates, from a listing where it has them, and takes the version before the first that is later. A version whose date is out of order goes by its committer's stamp. If dates still contradict each other by over a minute about the time that is asked for, the statement is refused.
Going by the stamps alone would have cured only the first case, since they follow the store's clock. The collector keeps the search by halves, since it checks what that finds against other dates.

If the very first versions after the time are dated before it, and nothing later is out of order about it, they are believed.

**Test.** `a_time_names_the_right_version_or_none_though_dates_are_out_of_order`.

**Cost.** One request for each 1,000 versions of the history, in place of about twenty in all.

**Review.** An independent test found that in a directory bucket the very time that the history shows named the version before, since its dates have nanoseconds. They are now cut to microseconds (`a_node_needs_only_a_directory_and_logs_the_port_that_it_took`).
