# R9: a `COMMIT` of several tables can stay half applied

**Status:** partly fixed: a second attempt no longer runs on top of the first, but the `COMMIT` is not atomic

**How it showed.** Independent tests of writes and of histories cut a `COMMIT` between two tables, by killing the node or by changing the second table. Sent again under its id, the transaction counted its own rows twice, deleted rows that it had never copied, or was refused for good.

**Cause.** Each table is committed by itself, and can refuse after an earlier one has accepted. A second attempt ran every statement again.

**What is fixed.**

- A second attempt runs no write to a table that is committed ([R11](R11-an-applied-write-is-told-not-applied.md)), and has the first one's `now()`.
- If a write to one table has read another, it commits the rest only with the first attempt's counts, and not if the table that was read was written again later. It gets 40003 otherwise. An attempt that the first overtook midway is told to come again.
- A refusal by a later table is no longer recorded, so the transaction can be completed once the cause has gone.

**What is open.** Without a resend, or if a later table goes on refusing, the first tables keep their writes. Equal counts do not prove equal rows: if one row has come and another gone, a second attempt still deletes one that was not copied.
Demanding equal counts of every transaction would leave more of them half applied, since the counts of independent writes change under any load.

**Test.** `interrupted.rs` in `query/tests/engine`. `a_commit_of_two_tables_ends_in_both_or_in_neither` is expected to fail.

## A design, not yet built or checked

Two phases, with the decision in one slot. A transaction on one table stays as it is.

1. **Prepare.** The node sends each table, at once, its request as `Prepare { decision, request }`, where `decision` names a slot that is new for each attempt. The committer judges it as now, but records it in the table's state as *prepared*, in `domainMetadata`, and does not apply it. Other Delta readers see nothing.
2. **Reserve.** While it is there, the draft turns down what could make it inapplicable: the removal of a file that it removes, a write whose key ranges overlap its own, and a change of the definition. Other appends go on. Nobody waits in the ledger, so there is no deadlock. The collector counts its files as live.
3. **Decide.** If every table has prepared, the node claims the slot with "commit", and otherwise with "abort". Anybody who has been turned down by a prepared request for 30 s, or fences its node, claims it with "abort". The first claim is the outcome.
4. **Finish.** Whoever has read the slot sends `Finish { decision, commit }`, which applies or forgets the request and cannot be refused. It records the id's key only if it commits. Upkeep finishes what it finds, so no client need return.

The client is answered after every table is finished, so acknowledged writes are visible as now. A resend first decides and finishes what is prepared under its id. It then finds all tables committed, and replays the transcript, or none, and runs afresh. `Transaction::is_due` and `PartlyCommitted` then go.

| to be settled | proposal |
| --- | --- |
| when a slot may be deleted | once no table has it prepared, and each watermark has passed the attempt's base version, so that a late `Prepare` is condemned |
| backup | takes the tables and then the slots, and leaves to the restore to finish each by its slot |
| repair | treats a prepared request as files that it must keep; a lost slot is "commit" if any table has finished so |
| nodes of b51c7532 | cannot read the new change, so it needs a new format, and the present path serves until that is raised |
| the model checker | no table finishes with "commit" unless the slot says so, and none stays prepared |

Keeping the first attempt's files in the id's slot, for a resend to commit, needs no format. But without a reservation a later table can still refuse them.
