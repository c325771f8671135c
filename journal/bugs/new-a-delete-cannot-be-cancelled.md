# A DELETE cannot be followed or cancelled by its id

**Status:** fixed

**How it showed.** An independent check asked about a DELETE that was reading its files, and tried to cancel it. Every node answered 404, and the rows were deleted (P36, P37).

**Cause.** Only the query of an INSERT was made known as a job.

**Fix.** A DELETE with an id runs as a local job. A cancel bars its commit in the table's ledger, as it does an INSERT's. `CREATE`, `ALTER` and `DROP` have no work to stop, and are still not shown.

**Test.** `a_delete_can_be_followed_and_cancelled_on_another_node` in `crates/apiary/tests/swarm/ids.rs`.

**Cost.** Two PUTs, and a GET a second, for a DELETE that has an id and takes over 0.3 s.

**Review.** An independent review had a cancel answer `cancelled` for a DELETE that then committed. The cancel found the id unknown, the DELETE began and sent its ticket, and the cancel then stopped only
its job. An INSERT had the same gap. A cancel now goes to the ledger after it has stopped the job, whatever it found before, which costs the cancel of a query one more GET.
The test is `a_delete_that_overtakes_its_cancel_is_not_called_cancelled`, beside the other.
