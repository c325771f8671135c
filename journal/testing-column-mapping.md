# An independent test of column mapping

The test ran real nodes on a directory bucket. Its main oracle was the same table without [the option](column-mapping.md), mostly on 5f43dcfd.

| what was tried | how much | outcome |
| --- | --- | --- |
| Random renames, swaps, drops and re-adds under odd names, beside JSON, CSV, Parquet, lines, `COPY`, resends, upserts, transactions, `UPDATE`, `DELETE`, views, materialized views, `RESTORE` and turning the option off. DuckDB and delta-rs read each table at its end. | 14,000 calls on 124 tables | the same rows and errors, but for which bad value an error quotes |
| The corpus's questions of `readings`, with every column stored under another name, many of them another column's | 345 spellings, at 0.7 and 2.9 million rows, and once spread | the same answers, kinds of summary and operators |
| Summaries, kept results, swarm jobs, a dropped column of the series, `RESTORE` to and fro, and retention under a materialized view | up to 2 million rows | right |
| Five kinds of writer and the forwarder during 25 changes; a node that had not heard; prepared statements; open transactions; an alert | 1,003 acknowledged rows | each once, in the right columns |
| Repairs after lost versions; a checkpoint, a backup and its restore | 13 repairs | no row lost. If the adding of a column is lost, it comes back under its stored name, such as `x~4`. |

Packs and the resending of large rewrites were left to the project's own tests.

## Mended

- **A median of a renamed reading kept every value.** The planner samples a column to see whether its values repeat, and looked for the shown name in the scan. So the query got neither two passes nor shares.
  Over 20 million rows on a node of 256 MiB, it took 13.7 s, and 1.2 s once mended, in one run each on a busy machine.
- **The loader could not take back half a line** whose row still stored a value of a dropped column, since it compared that too. The grown file was refused as edited, and the half stayed.

## Not mended

Nodes of 5f43dcfd never misread such a table or wrote to it, but they call it damaged, and their `SHOW TABLES` fails. While one of them commits for a table, the option cannot be set, and nothing is lost.

**Their `repair` does harm.** Once the versions from before the option have passed out of the history, it plans to make the table anew from its files, and says that versions, options and keys are lost.
If that is accepted, every row stays, but under the stored names: two swapped columns were swapped back. Nothing in a table's ledger can prevent it, since that release takes all that it does not know for damage. Only a higher format of the bucket would.
