# Backups, checks and repairs

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

## Restoring

- Clients can send their batches again under the same keys. Those that the backup has are answered as they were the first time, and
  the rest are added.
- Every token is revoked, since any may have been revoked after the backup, and the bucket stays shut until you make new ones. `--keep-tokens` keeps those of the backup.
- Every [alert](../../docs/alerts.md) is muted, so that a trial posts nothing to the real webhooks. **Give `--post-alerts` if the new bucket takes the old one's place,** or make each alert anew with `CREATE OR REPLACE ALERT`.
- The bucket has a new id, which the restore prints. Give it to the nodes that have a `--bucket-id`.
- Rows have the age that they had in the backup. The time since then counts once you confirm it with [`apiary gaps`](../../docs/cli.md#apiary-gaps).
  A backup of format 2 does not record that age, so all time before it is a gap too, which is listed from 1970.
- Each table's next version is a million or more beyond the one that was backed up, and another million for each second of the backup's age, so that no number that a client has been told
  comes to mean something else.
- A damaged object in the archive fails the restore. `--skip-damaged` finishes without it, and `apiary repair` then says what is lost.
- A table that was damaged when the backup was taken is restored from its last sound copy, whose date is printed. That lacks its part of any `COMMIT` since, which other tables have. So the restore needs `--skip-damaged`, as it does if the table has no copy. A backup that `--list` shows without damage has every `COMMIT` whole.

## Checking

    apiary check [TABLE...] [--quick] [--orphans]

writes nothing. It names each object that is wrong, and fails if any of them needs a repair. `--quick` compares only the sizes of
data files, instead of reading them, and skips jobs and statements' ids. If the collector deletes versions before it has read them, it goes on
from the oldest that are left. After 100 such times in a row it fails, as does a repair, and asks for a longer `history`.

| object | how damage shows | if it is damaged |
| --- | --- | --- |
| a version | its checksum, and the ledger's rules | fails |
| a missing version | something later exists: a version, a checkpoint, the floor, the head hint, a node's report of the loss, or a file or run of keys whose name has a later version | fails |
| a checkpoint | its checksum, and comparing it with the versions | fails if it is the floor's or disagrees; otherwise harmless |
| a data file, live or in the history | its checksum and its number of rows | fails |
| a run of keys | its checksums | fails |
| a table's floors, the swarm's floors, the settings, the catalog, the roster, the board | each entry's checksum, gaps, and what hints and floors say of the end; the catalog is also compared with `tables/` | fails for the last entry or a gap; otherwise harmless |
| a lease | the same | fails for the last entry; otherwise harmless |
| a waiting commit request | its checksum, and whether its files exist | harmless, since it is refused and sent again; fails if it would add a missing file |
| a statement's id | its checksum | fails if a repair can put it back; otherwise that one id fails until it expires |
| a job, its tasks, their outputs, its end | their checksums; one that is missing is not noticed | fails; a repair frees the job's id, so that its query runs afresh |
| a summary, a copy by series, a kept partial result, the head hint, `_last_checkpoint` | its checksum | harmless |

Packs and other hints are not looked at, since nodes replace them by themselves.

**What no check can find** is the loss of the last entries of a chain together with everything that was written after them, since the
bucket is then exactly as it once was. For a ledger it can, once a node that acknowledged those versions [has reported them](damage.md#which-losses-are-noticed). Nor can it find a flipped bit that leaves valid an object from before there were checksums.

## Repairing

`apiary repair [TABLE...]` checks the bucket, shows its plan and asks. `--dry-run` only shows the plan, `--yes` does not ask, and
`--json` prints the plan or the outcome for a program. **Give `--from ARCHIVE` if there is a backup,** and if the store is short of a drive, bring that back first. A backup of another bucket, or of this one before it was emptied or restored, can only supply objects that match their checksums.
An object counts as damaged only once two reads of it agree.

    readings:
      tables/readings/_delta_log/00000000000000000005.json: it is missing, though ... is later
      LOST: version 5, with any write, DELETE, ALTER or DROP there.
      NOT IN THE TABLE, set aside: tables/readings/data/...parquet, 3 rows from 2026-01-01 00:04:00 UTC to 2026-01-01 00:04:02 UTC.
      LOST: any idempotency keys of version 5. Those requests can be sent again as they were.
      The ledger begins anew, so earlier versions can no longer be read.
      The table has 24 rows.

### When the bytes can be had again

They are put back, and nothing else changes.

| object | from |
| --- | --- |
| a version, or an entry of any other chain, with one bit flipped | its checksum, which shows the bit |
| a data file or checkpoint of up to 32 KiB with one bit flipped | trying each bit |
| a data file, a summary or a run of keys | the backup |
| a run of keys | the versions that used those keys, other runs, and its own sound records |
| a checkpoint | the versions before it |
| a summary, or a copy by series | its data file |

### When they cannot

The table's ledger begins anew, at a version a million or more further on, from all that can be salvaged. Its history is given up.
The report, the damaged objects and the files that were set aside are kept in `repairs/TABLE/VERSION/`, until you delete them.

| what is lost | what becomes of the table |
| --- | --- |
| versions before a sound checkpoint or the backup, or a file that only the history needs | It keeps every row and key. |
| versions before a `RESTORE`, a change of columns or a `CREATE OR REPLACE` | It keeps every row. Batches of those versions must not be sent again. |
| a file that a `RESTORE` or a change of columns copied, within the history | It gets the rows from the original. |
| a version that changed its columns | Its older files are converted again. If only its newest file shows the new columns, the older files are set aside, and the lost version's own are adopted. |
| a file that replaced others, within the history | It goes back to those files. If that undoes a DELETE, an UPDATE, an upsert or a transaction, the report names its version. Send it again under a new key or id. |
| any other data file | It loses the rows of the damaged row groups, or all of the file if its footer is damaged too. The report has their number and their range of time. Their keys stay used, so send them again under new ones. [`apiary load`](../../docs/cli.md#apiary-load) finds those that came from a file. |
| a file of a `COMMIT` of several tables that this table has yet to apply, or a version since that was prepared | It loses its part of the transaction, which the other tables keep. The report names the files or the version. A resend under its id makes up for a part that only added rows, and otherwise gets 40003. |
| other versions | It loses what they did, and keeps what later versions added. Their keys are forgotten with their rows, so those batches can be sent again as they were. A later rewrite of what they added is left out, so that no row is doubled. |
| a version that a node of the first release then wrote again | The same, but it keeps what that node wrote. |
| the floor's checkpoint, with no later one | It is made from the files in the bucket, newest first, without those whose rows it already has. Rows that were deleted and not yet collected may come back, and retention starts again. |
| keys that are nowhere else | It keeps the rows. The report has the number of keys and the versions that they were acknowledged with. The bucket has only hashes, so it cannot give their text. |

The files that lost versions may have added are usually still there. Each is compared with the table, row by row, and the report
says whether it has rows that the table lacks. They are set aside and not put back, because their keys are gone and a client that
is still retrying would double them. If no client will send them again, give `--adopt-files`, or load them later with `apiary load`.
The new rows of a lost `UPDATE`, upsert or `CREATE OR REPLACE` are not adopted beside the old ones, even if the table's key is lost too, unless an earlier release wrote them. Nor are those that a transaction inserted after an `UPDATE`, or after a `DELETE` of rows of the same times.
Nor is a file that a readable version rewrote from lost ones, or that is older than a readable `RESTORE` or change of columns.

If a repair may have brought back expired rows, or has lost figures, it says `IN DOUBT`. The [materialized views](../../docs/materialized-views.md#backups-and-other-readers) concerned then refuse to be read,
until what was lost is back or you accept the error.

If the last change to the **tokens** is lost, it may have revoked one. So all are revoked, and named, unless you give `--keep-tokens`.
A lost entry of the catalog, the roster, the board, a lease or the swarm's floors is superseded, and costs some nodes their ids.

### When lost objects come back

A store can say for a while that objects are missing, as MinIO does with drives away. So a repair records what it gave up, in `given-up/TABLE/`, and the collector leaves those objects alone if they return.
`apiary check` then fails with "a repair gave it up, and it has come back", and `apiary repair` takes back their rows and idempotency keys. A file that you put back by hand counts too.

- Rows that were sent again meanwhile are not doubled. A returning row is left out if the table has its key or, without keys, if an equal row is in a file written since the first repair.
  So is one that was sent again and then updated or deleted. Past 200,000 removed rows, or if a column or the key has been dropped since, that is not known, and the report says `IN DOUBT`.
- A view, a change of options, or a renamed or widened column comes back with its version, unless the name has been defined again since.
  It never shortens the `retention`, `history` or `key_retention`, drops a column or changes the key. The report says `UNDONE` of an `ALTER` that it has not applied in full.
- An `UPDATE`, upsert or transaction is applied again when its version and files are back, and a later value of a key stays. If its version returns only after the files that it replaced have been collected, or their rows cannot be found in the table, it is reported as lost.
- A `DELETE` is applied again if its files are still in the table, or if the files that they were merged from are and no client has removed rows since the first repair. Otherwise it is reported as undone. No `DELETE` or `UPDATE` since the first repair has seen the returning rows.
- Rows are converted if columns have been renamed, dropped or widened since. If the table has been replaced, or cannot hold a value, their file is set aside. So is a file whose rows were adopted with later values.
- The ledger begins anew once more. Keep `repairs/` until then, since the files that were set aside are taken from there.

### Beside running nodes

A repair that begins a ledger anew first raises the table's floor to a version that does not exist yet. Every node reads the floor
before it answers a client (W2 and R1 in [the protocol](../../docs/internals/protocol.md#why-the-promises-hold)). So from then on no write to that table
is acknowledged, and the repair can read a ledger that has every write that ever was. It then fences the nodes that were writing to
the table, and claims the floor's checkpoint. A node that remembers the old ledger, even one that was frozen all along, finds itself
below the floor and starts from that checkpoint.

Requests to that table fail in between, with a 5xx, and clients send them again. The nodes that were fenced join again under new
ids, which may interrupt their requests to other tables once. **If the repair is interrupted there, the table stays out of use until
it is run again.** `apiary check` says so.

### A copy of a live bucket

| what was copied too early | what the repair does |
| --- | --- |
| `keys/` | It makes the runs again from the versions. Nothing is lost if the history reaches back to when `keys/` was copied. |
| `floors/` | It starts from the first checkpoint that was copied. |
| `catalog/` | It adds the tables that it finds. |
| `nodes/`, `roster/`, `board/` | It moves their floors past the gaps. |
| `lanes/` | It discards the waiting requests, if any of them names a file that is gone. None had been acknowledged. |
| `_delta_log/` | It reports the later versions as lost, and sets their files aside. If files were collected before they were copied, their rows are in those, and `--adopt-files` brings them back. |
| `data/` | It reports the files that the ledger names and the copy lacks. |

## Limits

- Without a backup, one flipped bit in a large file costs a row group, which is up to a million rows. No file is adopted in a repair that
  also saves part of one.
- What a lost version did is not known. A `DELETE`, `UPDATE`, `RESTORE`, `ALTER` or `DROP` there may be undone, and the report can only say so.
- Files are compared by their rows. One that has the same rows as another by right is set aside, and reported, as a copy. Beyond
  8 million rows in such files, a sample of each is compared.
- Entries that were lost from the end of a table's floors, if more than three and without a trace, can leave a running node unaware
  of a repair. After a store has been rolled back, restart the nodes.
- An archive keeps one small object for each backup ever made.

The reasons are in [backups](../backups.md) and [repairing beside running nodes](../repair.md).
