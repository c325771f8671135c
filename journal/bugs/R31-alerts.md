# R31: alerts stay silent, or post from a trial restore

**Status:** fixed

An independent test of the operator's tools found the first two, and the manual admitted the third. The tests are in `apiary/tests/operations/alerts.rs`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Beside five `--no-upkeep` nodes, about half of the alerts never fired. | Evaluators were chosen from all nodes, and those evaluated nothing. | Such a node says so in its board's hint, and is passed over. Having it evaluate alerts was tried, and failed: only upkeep polls the catalog, so it never heard of them. | `no_alert_falls_to_nodes_without_upkeep` |
| A new key got no notice behind 10,000 rows. | Keys came from the first 10,000 rows. | When the limit is reached, a second query streams the distinct keys. Beyond 10,000 keys their hashes are folded, so memory stays bounded; below that, stored hashes keep their meaning. | `a_new_key_is_news_behind_any_number_of_rows_or_keys` |
| A trial restore posted to the real webhooks. | Nothing told the copy from the original. | A restore mutes each alert, unless it has `--post-alerts`. Replacing an alert unmutes it. A mark in the bucket's settings was rejected, since older programs take an unknown name there for damage. | `a_restored_alert_posts_nothing_until_it_is_replaced_and_then_uses_no_old_id` |

**Cost.** A real restore needs the flag. `only_an_administrator_makes_an_alert_and_a_backup_keeps_it` now gives it. Nodes of the previous release ignore the mute.
