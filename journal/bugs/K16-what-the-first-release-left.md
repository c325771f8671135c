# K16: four known issues came of nodes, files and backups of 674a16c

**Status:** fixed, but for one thing that only an old backup can cause, which the upgrade step states

| how it showed | fix | test |
| --- | --- | --- |
| Beside its nodes, a `DROP` could apply twice, and a query id had two answers. | [No new node runs beside them.](../the-step-to-format-2.md) | `upgrades/format.rs` |
| A large file was believed if another was copied over it. | The ledger has no checksum of its end, but has one of the whole. A node verifies that when it opens the file, and upkeep writes the file again. | `a_large_file_of_an_earlier_release_that_holds_anothers_bytes_is_named`, which was expected to fail |
| So was a pack. | A pack without checksums is ignored, and made again. | `upgrades/old_buckets.rs` |
| So was a checkpoint. | The upgrade writes each one's key into it. | `a_checkpoint_of_the_first_release_is_tied_to_its_key_by_the_upgrade` |
| Lines counted twice after its backup was restored. | Lines are now [matched by their key](K5-lines-are-points.md). | `lines_that_an_earlier_build_stored_count_once_if_they_are_sent_again` |

**Options for files.** The step could have read every large file and recorded its end, but the swarm is down meanwhile, and a restored backup takes no step. Verifying on opening covers both, and the history too.

**Cost.** A node reads each such file whole once, 2 MiB at a time, until it has been rewritten. Files of `e253b37` are not affected.

**What is left.** A checkpoint that was already in the wrong place is tied to that place, so the manual says to run `apiary check` first. The search for a key's stored row reads such a file without the whole checksum.
An old backup can lack the id of a `DROP ... IF EXISTS` that found nothing just before it.
