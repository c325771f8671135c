# A repair doubles or loses rows after several losses

**Status:** fixed, but for updates that are reported as lost though all is back

**Found by** an independent test of repairs (the first four rows), and by the seeded test once it lost several objects at a time.
That test, in `crates/query/tests/engine/repairs/several.rs`, loses up to five objects, with or without hints and `--adopt-files`, and returns them together or one by one.
It failed on 6 of its first 18 seeds, and after the first fixes on 9 of 47, then on 4 of 21 and 5 of 19. Three of those were the test asking too much.

The next two lots failed on 2 of 15 each. It was then made strict: a row may differ only if a report names the version that last changed it, or a file that has it as it should be.
Once all is back, only the reports of the returns count. It reads the versions and files itself (`repairs/named.rs`). So it failed on 10 of the seeds 500 to 599, and the second table has what that and later lots showed.

**Common cause.** The first repair judged each file by itself, and the second knew too little of what the first had decided.
Now an update is adopted or refused as a whole (`repair/updates.rs`), and the record of the loss says which files are out of date, which did not fit, and where the table was made anew.

| how it showed | cause | fix |
| --- | --- | --- |
| After `DROP TABLE` and `RESTORE`, a returning version was deleted. | The drop ends the record of the loss. | The `RESTORE` names the record again. Keeping it through the drop would make older checkpoints disagree with their versions. |
| New readings of a lost transaction were not adopted if it had deleted a row. | They were marked like an `UPDATE`'s. | They have a mark of their own, which counts only if their times overlap those of the file that lost rows. Then nothing can tell them from a correction, and they are set aside and named. |
| A lost `UPDATE` and a lost widening doubled rows. | The marked file had the old columns, so it was not compared. | It is converted first. |
| A returning rename or widening was ignored, with "No row or key is lost". | Only options came back. | They come back if the definition is untouched and no column goes. Any other `ALTER` is reported as undone (`repair/redefine.rs`). |
| A second repair removed adopted rows. | An update or rename whose inputs had moved was applied by row, and its adopted copies were taken for the old rows. | Old rows are looked for in those copies first. |
| Rows of a replaced table were missing after a second repair, or the old table's stayed. | Updates of the old table were applied to the new one, and a replacement's two halves were applied apart. | If the table is known to be new, earlier versions are passed over, and those that may be earlier wait. If it is still the old one, the replacement is applied whole or not at all. |
| One of a transaction's files was adopted beside its old row, or a file that replaced one which was gone. | Refusals were decided in one pass, and a missing file counted as collected. | They are repeated until none is added. A missing file counts as collected only if the list of files is lost. |
| An append that returned before its `UPDATE` brought back old values beside adopted ones. | Nothing recorded that it was out of date. | The loss does, and the file is set aside again. |
| With a later loss, the output of a readable merge or update was adopted, and doubled by the second repair. | Any file that was old enough could be adopted. | A rewrite that the replay left out is refused, with all that was made from it. |
| Files from before a readable `RESTORE` were adopted, and a view miscounted. | The same. | They are set aside. |
| Rows vanished when a change of columns returned with a `RESTORE` before it. | They were struck out as copies of rows that the table had let go. | The second repair begins at the change of columns. |
| A view lacked rows that had expired in lost versions before a change of columns. | Nothing showed the expiry. | If no converted copy is found, the figures are in doubt. |
| Twins were deleted after a lost `DROP PRIMARY KEY`. A second independent test found this and the next. | Any change that was left out made all files doubtful. | Only those that it read are, or that were merged into those. |
| A lost append was not adopted, since a readable `UPDATE` had one of its keys. | The refused update's keys counted as the table's. | A refused file bars only newer ones. |
| An `UPDATE` after a lost `DROP COLUMN` was adopted beside the old rows. | It named the converted copy, which was not adopted, and matched no row of the table. | Such a copy is refused, with all that was made from it. |
| A file that returned before the widening that it needs was never taken back. | It was judged once. | Each later return tries it again. |

| seed | how it showed | cause | fix |
| --- | --- | --- | --- |
| 532, 552 | An upsert was adopted beside its old row. | The key was lost with the definition, or with its `ADD PRIMARY KEY`, and an upsert's file has no mark. | Each file of a table with a key names the key's columns in its footer. If the table has none, strays are compared by theirs. |
| 554 | The old row was then taken back beside the adopted one. | The same. | A stray whose key a newer, adopted one has is recorded as outdated. |
| 407 | An append was adopted beside its copy without the last column. | Such a copy was compared only with the table's files. | It is compared with older and wider strays too. |
| 517 | An update that returned left its old row in the table. | That row had been taken back under other columns, so it was not found, and nothing noticed. | If no client has removed rows and an old row is not found, the versions are applied again with no change going by row, and are reported as undone. |
| 517 shortened, 1017 | A file from before a `DROP COLUMN` was taken back beside its adopted copy. | Its last column was taken for one that a lost version had added. | A file that is older than an adopted one adds no columns. The originals of adopted copies count as adopted. |
| 535, 777 | Rows vanished when a `RESTORE` to other columns returned. | They were struck out as copies of rows that the table had let go. | The second repair begins at that `RESTORE`, as at a change of columns. |
| 547 | A `RESTORE` doubled rows that had expired. | The expiry before it is not applied, since no view counts its figures. | The `RESTORE` takes out that expiry's files too. |
| 501 | An update was taken back beside the adopted copy of a later `RESTORE`. | The table had been made anew twice. | If it is known to be new and has adopted files, a version waits for all later ones. |
| 501, without adoption | So it was beside rows that had been taken back. | A change of columns was taken to bring all the rows of a new table. | Not once earlier versions of that table are back. |
| 805 | Restored rows were adopted beside their later values. | The `RESTORE`'s copy was known by its bytes only if it fitted the table, and a lost `DROP COLUMN` had converted it. | It is known under earlier columns too, and bars what was made from it. |
| 857 | A lost file was taken back beside its adopted copy. | The change of columns that made the copy had returned before it, and could not be applied. | Its originals count as adopted even if they are still awaited. |
| 1003 | The inputs of a merge were taken back beside its converted, adopted output. | The merge had returned before the change of columns, and was forgotten. | The loss keeps the merges that are back. |
| 1003 | Rows vanished when a change of columns returned. | Its input had been set aside as unfit, and was taken to be in the table. | The loss records such a file, and each return tries it again. |
| 1001 | A file that only a `RESTORE` named was never taken back. | No version describes it, so it was not awaited. | It is, by its path. |
| 1009 | `check` failed after a repair. | An append had returned, but not the version that made its table. | That is noted, and is no damage until then. |
| 581, with an older hint | An adopted file of a replaced table stayed beside the new rows. | Only files from between two losses of one gap were taken out. | All from before the last loss are. |
| 1043 | A `RESTORE` to an empty table left the rows of an expiry before it. | As for 547. | The same, though it adds no file. |
| 1017, shortened | Rows vanished from an adopted file. | They were taken for the old rows of a change before the one that wrote it. | An adopted file stands for the old rows of any older input. |
| 568 | A lost file was taken back beside the adopted merge of it. | Only the files of returned versions were checked for that. | Returned files are too. |
| 576 | A row vanished when an adopted upsert returned. | Its old rows were first looked for in a later file. | Files are searched in order of age. |
| 581 | Rows of a replaced table stayed. | They were added between two lost versions, and had been converted since. | The loss records those files, and the version that ends their table takes their rows out. |
| 605 | The repair failed, and called a sound file damaged. | The file was for a definition that was lost altogether. | It is set aside. |
| 626, 658, 672 | With everything back, a `DELETE` after a merge stayed undone, and all updates after it were lost. | A `DELETE` never went by row. | It does if no client has removed rows since, and all its old rows are found. |
| 632 | Updates stayed lost, though the merged file that they had replaced came back. | Nothing awaited it. | The loss does. |

An independent test then found three regressions of these fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| A `DELETE` that returned removed rows that had been written again after it. | Its own rows had been left out as superseded, and it found the later ones. | It takes rows only out of files of the table that are older than its input. |
| After a sound `DROP PRIMARY KEY`, a twin kept an earlier append from being adopted. | The key in that append's footer was applied to all files. | Not to later ones that name no key. |
| In a table of lines, a returned transaction was called lost if one of its old points had been written since. | Only a primary key excused an old row that was not found. | The key of points does too. |

Two failures were the test's. A lost `CREATE OR REPLACE` or `RESTORE` names the rows that it copied (621). And while a `RESTORE` is lost, a view rightly counts the expiry that it had undone (675, 723, 1043).

**Tests.** Those in `several.rs`, and `a_loss_is_still_on_record_after_its_table_has_been_dropped_and_restored`.

**Cost.** `--adopt-files` sets aside a few more files, and names them. A repair reads each refused file, and each that it replaced, once more. A second repair may read the table up to three times.
The footer of a file with a key has some 40 bytes more.

**What is left.** The report names each of these.

- Files of earlier releases have neither a mark nor a key in their footers. Nothing in them tells a lost update from an append, so `--adopt-files` takes them for appends.
- If twins were merged into a file that a left-out `DELETE` read, they look like a row that was deleted and written again. The key then stays, and the earlier twin's file is set aside.
- A returned version that removed rows is undone if those have been converted or merged by a repair or since, and later updates of merged files are then lost too. Seed 1053 fails for that, as the test also wants every row back once all objects have returned together.
  `updates_come_back_after_a_lost_restore_whose_rows_were_converted` is expected to fail.
- If clients have removed rows since the first repair, a `DELETE` that returns after its rows have moved is reported as undone, and the updates after it as lost.
