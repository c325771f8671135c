# Testing gathered batches, ids' tokens and copies that INSERT fills

An independent test compared [these changes](gathering-without-merging.md) with bcca14fe on real nodes, over directories. The machine was busy, and nothing was timed.

## Regressions

| how it showed | cause | fix |
| --- | --- | --- |
| A table was dropped, made anew, and seeded by an `INSERT` that joined a list of its sensors. The batches that were then replayed got 200, and none was stored. | Any table that the `INSERT` named could hand down keys, and the list had been drawn from the old readings. | Only a table with the same types, or mostly the same names, counts (`a_list_of_sensors_hands_down_no_keys_of_their_readings`). |
| Of eight `INSERT ... SELECT ... ON CONFLICT` at once, seven got 429. | They committed as transactions, which fail where an upsert is tried again. | An upsert records no originals, as before (`upserts_that_copy_a_table_at_once_are_all_applied`). |
| An older node stored `0v` for `0`, and answered 200. | It took the manifest for the title of a CSV, and the batches for one. A forwarder asked some node for the time, and could then write to another. | It asks the node that it writes to, and 49dae4aa cannot tell it (`test_gathered_batches_go_to_no_node_of_an_earlier_release`). That costs a call to the node, and none to the store. |

Left as they are:

- A batch's lines without a timestamp are applied after its others, which shows under a primary key without the time. Keeping their order would take a member of the manifest for each run of lines, and a batch could have more than a node takes.
- While a node of an earlier release commits for a table, the batches' keys are not recorded, so a sender's retry counts twice. The nodes must be upgraded first.
- Batches with and without a key take a request each if they alternate in one table.

## What held

| tried | result |
| --- | --- |
| 280 random histories, both to a node and through a forwarder: lines, CSV and NDJSON, with and without keys, repeats, bad rows, two tables in a batch, four kinds of table, both kinds of token, lost replies, kills, and `DELETE`, `UPDATE` and `ALTER` between | the same rows |
| 14,798 batches of seven kinds and their retries, through 38 kills of the forwarder and the nodes, and a fifth of the replies lost | each once |
| Requests in doubt while their table was replaced, copied by `INSERT`, altered, dropped or truncated, or passed a `key_retention` of 1 s; a spool of bcca14fe | none doubled; ten set aside with the reason |
| Large parcels with repeats, repeats from 24 versions, expired lines, new tags, odd CSV headers | as at a node |
| 10,000 small batches | four requests, 41 MiB |
| 13 odd manifests | refused or stored as they say; no panic |
| 45 statements read and cancelled by id at three nodes, by owner, admin and another token, local and spread, and without tokens; resends and takeovers | only the owner and the admin could; each applied once |
| A copying `INSERT` in a transaction beside 12 other kinds of change, with and without a key | as in bcca14fe |
| 36 loads of files without times, and 9 queries of rows | as the manual says |

The cut of 20 minutes and the backlog of three days were not run again.

## The changed tests

Three lost their `expectedFailure` and assert more. The seeded test's batches with keys had all become gathered ones, so it has been given some that go whole again.
