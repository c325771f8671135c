# An independent test of keys that follow rows

[The change](keys-follow-rows.md) was set beside 5f43dcfd, on up to three nodes and a directory. The machine was overloaded, so times are rough.

## Found and mended

A keyed batch went into a table of six columns, from which another was filled. The first was then made anew from the second, and the batch sent again. Eleven of 13 such ways had become worse.

| the second table | 5f43dcfd | the change | now |
| --- | --- | --- | --- |
| `AS` a sum, a count, distinct readings, a subquery, or a grouped view | once | **twice** | once |
| `INSERT` of sensors' numbers: by `LIMIT`, `QUALIFY`, `INTERSECT`, a filter, or all; then a seed | once | **dropped** | once |
| A whole copy, whose distinct sensors seed a table of other columns | once | **dropped** | once |
| `INSERT` of some rows and two columns | twice | once | once |

The one rule for both statements was the cause: it took too little for a copy after `AS`, and too much after `INSERT`. `AS` now hands keys down as it did, unless it only lists distinct labels.
A narrow `INSERT` does so if it takes every row, or some with a time or a fraction. The side of a join that only picks rows is no source. A statement is planned twice only for a narrower table.

The tests are `a_key_outlasts_a_replacement_by_way_of_a_narrow_summary` and `a_table_that_is_seeded_with_labels_takes_its_batches_again`.

## What still differs from 5f43dcfd

- A table that got only some of another's readings by `INSERT`, or its latest by an upsert, is now a copy, as after `AS`. If the first is made anew from it, a replay under the old keys adds nothing. The same statements used to double a resend, and no rule can serve both. Use new keys.
- Distinct whole numbers or texts in a narrow table that `AS` made are taken for labels, even if they were readings.

Both are [known issues](../docs/known-issues.md#rows-can-be-lost-or-changed), with tests in `copies.rs`.

## Copies that lost races

A copy from a table that kept getting keys was a transaction, which takes no turns with other corrections. Of three upserts that looped over the same 20 rows for 40 s, one waited 38 s, where the worst had been 4.4 s. Three loops of a plain `INSERT` did 196 statements in 12 s, down from 353.

The sources now [ride in the commit request](keys-follow-rows.md#what-was-built). A new script of the same kind, on three nodes and a directory, gave this. Every count was exact.

| | as a transaction, two runs | now, one run |
| --- | --- | --- |
| Upserts of each loop in 20 s | 232, 35, 46; 239, 32, 28 | 87, 76, 82 |
| The longest wait of one | 4.7 s; 9.0 s | 0.7 s |
| Plain `INSERT`s in 12 s | 272; 305 | 543 |

The upserts are a fifth fewer in all, but no loop starves. `copies_share_versions_and_each_hands_down_its_keys` fails without the change. At first its upserts all had one key in common, and so took a version each: the committer does not merge those of `ON CONFLICT`.

## What held

| tried | outcome |
| --- | --- |
| Four kinds of `INSERT ... SELECT` beside live writes to both tables | Every count was exact. One loop alone was as quick as before. |
| An upsert of 300,000 rows beside corrections of the same rows | 23 to 27 s, against 11 to 25 s. One of 1.5 million outlasted the client's 100 s on both. |
| A token that only adds; parameters; savepoints; seven rivals of an open transaction | The same answers and errors as before. |
| 300 replacements, then those batches and 300 new ones through a forwarder | 600 rows. |
| 16 batches of 50,000 lines through a forwarder, every second one without a time | 800,000 rows. |
| Every node killed and started with its own card, twice in a row | Each was listed at once with its disk's number, and still had it when the old ids had expired. |

`check_gathering` now has a test of its bound. Repairs were tried only by the engine's own tests.

## The three restored tests

- `agreement.rs` tries two passes on every seed that has such a plan, as the original did, and the seed's own approach too.
- The test of another's bytes swaps every part that it did, and those of open packs.
- The test in `opening.rs` passes if one of five tries guesses the file, where the original had one try. It would catch a guess that is never made, but not one that is made seldom.
