# K9: loading a file twice doubles its rows

**Status:** fixed

**Cause.** Each load had a random id, from which its batches' idempotency keys were made.

**Options.**

| option | why not |
| --- | --- |
| Make the keys from the file's hash | Keys are forgotten after a day, and a nightly `apiary load *.csv` comes back later than that. Another `--batch-size` gives other keys. |
| A Delta `txn` action for each file | It is in every checkpoint and in every node's memory: 146,000 entries for 40 loggers in ten years. |
| Look for the file's rows in the table | It downloads every row of the file's period, and takes another file with equal rows for the same one. |
| **An object for each file** | Chosen. It costs two small writes for a file and one for each batch, and nothing is held in memory. |

**Fix.** `loads/<table>/<table id>/<hash>` records the keys and the batch size of the first load of those contents, and how many batches are committed. The first write is a put-if-absent,
so two loads at once send the same batches under the same keys. A later load skips what is committed and says so. `--again` replaces the record, and so does a load into a table with no rows.

**Tests.** `a_file_that_is_loaded_again_adds_its_rows_only_on_purpose`, `a_load_that_stopped_is_continued_without_its_id`.

**Limits.** A file is read twice. A pipe is not recognised, nor is a file whose first row has changed. A backup does not hold the records.
A file that is both renamed and grown is missed if another file with its first row was loaded in between.
If a file grows after its last batch was committed but not noted, that batch's key refuses it, and once the key is forgotten the batch is doubled. Noting where a batch ends before it is sent would end the refusal; that is not built.

**Review.** An independent review found two more ways. After a `DELETE` of everything, only the first file was loaded again, since the table then had rows; a load that finds the table empty now records that version,
and earlier records no longer count. A file that was mended at a bad line and loaded again without `--id` doubled the batches before that line; the table now keeps the hash of those batches, and a file that begins with them goes on after them.

**A file that has grown** still doubled its earlier rows, which is what a logger's file does every night. Each record now has the size and the hash of what was sent, and is also kept under a hash of the file's header and first row.
Those stay as a file grows, and its name may not. A file that begins with what was sent goes on from there. That replaced the table's one record of a stopped file, since a mended file is the same case.
A last line without its end may gain one, but nothing else: `2,2` that becomes `2,25` is an edit. Nothing says which rows an edit has replaced, so an edited file of the same name is refused, unless a primary key can say.
It costs one more small write for each batch. Tests: `test_a_file_that_has_grown_adds_only_its_new_rows` and the two after it.

**A second review** of that change found the first four of these by reading, and mending them showed the rest. Each has a test that failed first, in `values.Commands` or, for bulk, in `commands.rs`.

| how rows were doubled | fix |
| --- | --- |
| A file that went on from a shorter one never used its id's key 0, so that key could not refuse it when it grew again under the same `--id`. | It is refused outright. A new id also counts batches from 0, which refuses another file in its place. |
| After a `DELETE` of everything, a file whose own record no longer counted started afresh, though a shorter copy had just been loaded. | It goes on from that copy. |
| Two files with one first row overwrote each other's record. | The record is also kept under the opening and the name, which is one more small write for each batch. |
| A load in bulk noted its progress only under the hash of its contents, so an edit was not seen. | It notes it in all three places. |
| The opening of a Parquet or Arrow file was its first 1,024 rows, so a small file that grew was a new file. | It is the first row. |
| A grown file whose first new batch was committed but not noted got other keys when it grew again. | Its keys are noted before it sends. |

Two simpler fixes would have doubled rows too. To take the record under the name whenever there is one misses a longer copy under another name, so the one that has sent more is taken.
And a refused file has already claimed a record that starts at byte 0, which the next load would follow, so an unfinished record gives way to one that has sent more of the file.
The review also found that an unfinished record from before `sent_bytes` would be sent again from its start. No release wrote such records, so nothing handles them.
