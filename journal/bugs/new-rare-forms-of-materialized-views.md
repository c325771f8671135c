# A materialized view splits a group, stops an expiry, or is of no table

**Status:** fixed, but for a quotient under `HAVING`

**Found by** two independent tests, of the core and of upgrades. The tests are in `engine/materialized_views/rare_forms.rs`.

| how it showed | cause | fix |
| --- | --- | --- |
| `GROUP BY x::numeric` gave two groups for one value once some rows had expired. | A stored key has 18 places, or 10 in format 2, and a live one had 38. | Live keys are rounded as stored ones are. |
| A transaction with `CREATE TABLE IF NOT EXISTS` and a view of it committed, though another client had made the table. The view could never be read. | The transaction took the other's table for its own, and the view stayed bound to the one that was discarded. | Its `COMMIT` fails, as the table exists. It can be sent again. |

**Cost.** Such a key now has only the stored places from the start, so groups that differ beyond those are one.

**What is left.**

- `SELECT crop / area ... GROUP BY crop, area HAVING area <> 0` answers rightly, but a file with a zero does not expire. Each output without an aggregate is stored as a key, and an expiry works it out for all groups.
  Leaving it out would renumber the stored columns of existing views. No row is lost, and `WHERE` does what was meant. `a_quotient_that_its_having_guards_does_not_stop_the_expiry` is expected to fail.
- Figures of b51c7532 have the keys that it worked out, so it cast `25 / 10.0` to 2 where live rows now give 3. Their rows are gone, and a stored 2 does not say what it was made from. The changelog names this.
