# B66: An INSERT was shown as succeeded with nothing saved, or as cancelled although it was saved

**Status:** fixed

**How it showed.** `GET /v1/queries/{id}` said `succeeded` of an `INSERT` that had been refused, and of one whose node died before the commit. `DELETE` said `cancelled`, and the rows arrived a second later.

**Cause.** The state was that of the job, which only computes the rows.

**Fix.** The slot of a statement's id now names its table, and the state is read from that table's ledger. A cancel records a refusal under the statement's key, so the ledger decides between
it and the commit. An `INSERT` that is undecided and whose node has gone is `failed`, with a message that says to send it again.

**Test.** `swarm::ids::an_insert_is_shown_and_cancelled_by_its_commit`.

**Cost.** One GET more for each look at a query, and a look-up of the key for a write. Cancelling a write takes a version. An older node ignores the new field, and an `INSERT` that it began is
shown by its job as before.

**Review.** An independent review cancelled an `INSERT` after its last task. The cancel said `cancelled`, but the client got 409 `conflict`, and the statement was then shown as `failed`. A cancel now takes the statement's key with content of its own, so
every node can tell it from a refusal; the same test checks that. An older node takes it for a reuse of the id, and answers 409 `conflict`.
