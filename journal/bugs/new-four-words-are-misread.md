# A column called `float`, a row that `IS NULL`, a zone in minutes, and quoted settings

**Status:** fixed

**Who found them.** Independent tests of the core, of the clients and of the operator's tools.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Over Postgres, `SELECT float FROM tank` was refused, or gave a column called `double`. | Every such word was respelled as `DOUBLE PRECISION`. | It is respelled only where a type can stand. | `float_is_a_type_only_where_one_can_stand` |
| `(a, b) IS NOT NULL` was true of a row with NULLs, so a `DELETE` took rows that Postgres spares. | A row is a struct, which is itself never NULL. | The test is written out for each value, as comparisons of rows are. | a line of `verdicts/scopes.txt` |
| `SET TIME ZONE INTERVAL '90' MINUTE` set 90 seconds. | Any unit but `HOUR` was dropped. | Hours and minutes are counted, and other units are refused. | `clients/time_zones.py` |
| `apiary-setup` moved a board to loopback in spite of `ALLOW_PLAIN_HTTP="yes"`. | Its pattern allowed no quotes. | It looks past quotes and white space. | `an_upgraded_board_takes_no_token_in_the_clear_unless_it_is_told_to` |

Each wrong result was seen on the earlier build, by hand or by the tester's script. The tests were run only with the fixes.

**An independent attempt to break these** found that `FLOAT E'0.1'` had become four bytes, and that `MINUTE` was refused where Postgres takes it. Both are mended.
A row that is a column of a subquery was [mended later](new-text-is-taken-for-intervals.md).

**Cost.** None.
