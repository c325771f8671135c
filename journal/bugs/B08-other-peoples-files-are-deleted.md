# B8: Apiary deletes files that it did not write

**Status:** fixed

**How it showed.** A farm's own files under `probes/` and `notices/` went with the first sweep, and so did a whole swarm whose prefix lay there.

**Cause.** The sweep went by age alone. Reading every other place that deletes found the same in the roster's notices, statements, jobs, tickets, packs, kept partial results, the index of keys, a table's own folders, a directory's empty folders and the pruning of an archive. A file called `roster/2026` was even taken for a slot.

**Fix.** A listed key is acted on only if all of it has a form that Apiary writes. `docs/internals/collection.md` lists every place that deletes, with its proof.

**Test.** `what_apiary_did_not_write_is_neither_deleted_nor_taken_for_its_own` and `pruning_an_archive_leaves_what_else_is_kept_beside_it` in `crates/table/tests/ledger/strangers.rs`; `other_peoples_files_among_packs_and_partials_are_left_alone` in `crates/upkeep/tests/rewrites/packs.rs`; the test of staging files in `crates/bucket/tests/slots.rs`. Three older tests planted litter under made-up names, and now plant it under names of Apiary's form.

**Cost.** None in speed or format. A node of the first release in the same swarm still deletes such files.

**Review.** An independent review compared the forms that may be deleted with every key in the test bucket of 674a16c, and with that release's code for names. All that it collected is still collected. This was done by reading.
