# R33: a damaged, forgetful or split store gives stale answers, or lets work happen twice

**Status:** open

**Found by** a reading of the journal and the manual. No fix was attempted. The first four were reproduced on the simulated store, each by a test that is expected to fail.

| what happens | what could show it | test |
| --- | --- | --- |
| A node answers from before a lost end of a ledger. | Only a note on the disk of a node that wrote it. The table is exactly as it was earlier. | `a_node_without_a_note_notices_that_the_last_version_is_lost_with_its_hints` |
| A statement whose id is lost runs again. | Nothing, once all that it wrote is lost. | `a_drop_that_did_nothing_is_not_run_again_though_its_id_is_lost` |
| An expired node commits to a table that only its lost heartbeats named. | Its write queue. Each fence would have to look at every table. | `an_expired_node_is_shut_out_of_a_table_that_only_its_lost_heartbeats_named` |
| A running node answers from before five lost versions, while listings and the hint are behind. | The versions beyond them, for more requests in every query. No number of those covers every hole. | `a_long_hole_is_found_though_listings_and_the_head_hint_are_both_behind` |

These were not reproduced: [two winners behind separate gateways](K12-a-store-that-is-atomic-only-within-a-gateway.md), a node of format 1 that wakes across the upgrade, [a gateway's `Date`](B27-a-gateways-date-sets-the-clock.md), a large file of the first release in a search for a key,
a `DROP ... IF EXISTS` that a backup of format 1 lacks, and damage to versions that a node skips.
