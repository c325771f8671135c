# R33: a damaged, forgetful or split store gives stale answers, or lets work happen twice

**Status:** partly fixed

**Found by** a reading of the journal and the manual. The first four were reproduced on the simulated store, each by a test that is expected to fail.

| what happens | what could show it | test |
| --- | --- | --- |
| A node answers from before a lost end of a ledger. | Only a note on the disk of a node that wrote it. The table is exactly as it was earlier. | `a_node_without_a_note_notices_that_the_last_version_is_lost_with_its_hints` |
| A statement whose id is lost runs again. | Nothing, once all that it wrote is lost. | `a_drop_that_did_nothing_is_not_run_again_though_its_id_is_lost` |
| An expired node commits to a table that only its lost heartbeats named. | Nothing at the time of the fence, if its own version is still on its way. Each fence would have to commit a version in every table. | `so_is_one_whose_version_was_on_its_way_to_the_store` |
| A running node answers from before five lost versions, while listings and the hint are behind. | The versions beyond them, for more requests in every query. No number of those covers every hole. | `a_long_hole_is_found_though_listings_and_the_head_hint_are_both_behind` |

Three cases had evidence, and are fixed.

- A committer that knows a node to have expired takes its commit request for a fence. That costs no request. Test: `an_expired_node_is_shut_out_of_a_table_that_only_its_lost_heartbeats_named`.
- After `apiary resume`, evidence of two winners was dismissed by its date, so none counted once the store's clock had gone back. A resume that lies in the store's future now dismisses nothing, and an unrepaired fork then stops writing again.
  Test: `two_winners_are_reported_after_a_resume_though_the_stores_clock_has_gone_back`.
- A search for keys reads a large file of the first release whole, since only its whole checksum is known. Test: `the_search_for_keys_names_such_a_file_too`.

These were not reproduced: [two winners behind separate gateways](K12-a-store-that-is-atomic-only-within-a-gateway.md), a node of format 1 that wakes across the upgrade, [a gateway's `Date`](B27-a-gateways-date-sets-the-clock.md),
a `DROP ... IF EXISTS` that a backup of format 1 lacks, and damage to versions that a node skips.
