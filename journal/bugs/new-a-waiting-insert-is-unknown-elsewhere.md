# An INSERT that waits for its commit is unknown on other nodes

**Status:** fixed

**How it showed.** An independent check held back the ticket of a small `INSERT` with an id. Every other node answered 404 for that id, so it could be neither followed nor cancelled there (P36).

**Cause.** Work on one node leaves a note once it has lasted 0.3 s. Only the statement's query counted as that work, and not its commit.

**Fix.** The commit is followed too, as that of a `DELETE` is.

**Test.** `a_small_insert_that_waits_for_its_commit_is_known_on_another_node` in `crates/apiary/tests/swarm/ids.rs`.

**Cost.** An `INSERT` with an id whose commit takes over 0.3 s makes two PUTs more, and a GET a second.

**Review.** An independent review saw the test fail with the binary of 1663ed2. A cancel that meets the commit is settled by the ledger, and the scenario `a_cancel_and_a_commit_never_both_win` holds.
