# Telegraf's Postgres output lost its tags, and readings with a dot or a space in a name

**Status:** fixed

**Found by** an independent test of clients, and shown with a real Telegraf. Postgres keeps all of these.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With `tags_as_foreign_keys`, the readings were stored and the table of tags stayed empty. | Telegraf stages tags in a temporary table, which was refused. It logs that and goes on. | That one form is a table of the transaction, which is dropped before the commit. | `test_telegraf_keeps_its_tags_in_a_table_of_their_own` |
| By reading, a failed `COMMIT` would then lose tags until a restart. | It remembers them when its savepoint is released. | On its connections, that savepoint is a transaction of its own. | `test_the_tags_that_telegraf_has_stored_are_there_whatever_becomes_of_its_transaction` |
| The measurement `soil.temp` was dropped, and so was a table with the field `air temp`. | A table's name is part of keys in the bucket, and Delta readers refuse such columns. | On its connections they get plain names that end in a hash. | `test_telegraf_keeps_readings_whose_names_no_table_can_have` |
| The fields `mW` and `MW` held up all of its measurements. | They were refused with 42701, which it tries again for ever. | They get 0A000, so it leaves out the later field, or a new table that has both. | `test_fields_that_differ_only_in_case_do_not_hold_up_telegrafs_others` |
| A flush was stored twice after an outage. | Its `COMMIT` had landed and got 40003, and it sends a flush again after any error there. | Its commits record a random key, and look for that once their outcome is final. An id would do too, but leaves a slot for each flush. | `a_commit_for_certain_fails_in_an_outage_only_if_it_was_not_applied` |
| A flush was dropped while its table was replaced. | It takes 55000 and 40001 for permanent. | It gets 53000 for those races. | `test_telegraf_is_told_to_try_again_if_its_table_is_replaced` |
| A flush was dropped in an outage that began during its `ALTER TABLE`. | It takes 40003 for permanent. | It gets 53000 for that too. | `telegraf_is_told_to_try_again_if_an_outage_cuts_its_change_of_a_table_short` |

The names that lines get would be nicer, but `soil.temp` and `soil_temp` would share a table with no column to tell them apart.

**Fields that differ only in case** were still left out after that. Which of `mW` and `MW` needs another name depends on the table, so its columns are now read first, and the later spelling gets a plain name (`test_telegraf_keeps_fields_that_differ_only_in_case`).
Giving one to every name with a capital would need no table, but would part the readings of existing columns.

**Cost.** Each of its statements that names columns reads the table's ledger once more. One more commit for a flush with new tags. Telegraf never finds a column under the name that it asked for, so at each flush it tries to add those that were renamed.
