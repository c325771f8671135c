# A repair doubles or loses rows after several losses

**Status:** fixed, but for two cases of `--adopt-files`

**Found by** an independent test of repairs (the first four rows), and by the seeded test once it lost several objects at a time.
That test, in `crates/query/tests/engine/repairs/several.rs`, loses up to five objects, with or without hints and `--adopt-files`, and returns them together or one by one.
It failed on 6 of its first 18 seeds, and after the first fixes on 9 of 47, then on 4 of 21 and 5 of 19. Three of those were the test asking too much.

The last two lots failed on 2 of 15 each. Seed 407 still fails, as below, and no long run has been clean, so new seeds are likely to find more, above all beside lost changes of columns.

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

**Tests.** Those in `several.rs`, and `a_loss_is_still_on_record_after_its_table_has_been_dropped_and_restored`.

**Cost.** `--adopt-files` sets aside a few more files, and names them. A repair reads each refused file, and each that it replaced, once more.

**What is left.**

- If the table's definition is lost altogether, the files of a lost upsert are adopted beside the old rows. An upsert's file is written before its matches are known, so it has no mark, and without the key its rows look new.
  Marking every file of a keyed table, or refusing all of them, would keep plain appends from being adopted too. `an_upsert_is_not_adopted_beside_its_old_row_though_the_key_is_lost` is expected to fail.
- If an append and a later drop of the last column are both lost, and no definition follows, the file and its converted copy are both adopted. Such a copy is known by its statistics, which mended the case of an `UPDATE` above, but it is compared only with the table's files.
  Comparing it with the other strays too has not been tried. `an_append_is_not_adopted_beside_its_copy_without_the_last_column` is expected to fail.
- If twins were merged into a file that a left-out `DELETE` read, they look like a row that was deleted and written again. The key then stays, and the earlier twin's file is set aside and named.
- If versions return in turns, a `DELETE` that returns after its rows have moved is reported as undone, and the updates after it as lost.
