# B65: an applied statement gets 4xx when it is sent again, and one id is accepted for two statements

**Status:** fixed

**How it showed.** An applied INSERT ... SELECT got 404 when it was sent again after its source was dropped. One id was accepted
for INSERTs into two tables.

**Cause.** A refusal was given without asking the ledger, and an id was recorded only in one table's ledger.

**Fix.** The earlier, unlanded work ties each id to one text in `statements/`, and has the ledger record every final answer. The
four scenarios hold on it, and need no fault. Nothing was changed for this bug now.

**Test.** `crates/table/tests/ledger/statements.rs`, and rule W8 of the simulation.

**Cost.** A PUT for each statement that has an id, and a version for one that changes nothing.
