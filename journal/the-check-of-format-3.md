# The checker on format 3

The history checker's scenes and upgrade scenarios had not been run since the bucket became format 3. Every run is below, and a later one cancels no earlier one.
All shared one machine of 32 cores with builds and other tests, at a load of 120 to 350. So a late query says nothing about a sound machine.

## The scene `mixtures`

It is new. We built it on the keyed tables, whose checks already explain every version row by row, in place of a second model. A change of columns must then change no row,
and a `RESTORE` is the one version that no write explains. [The checker's page](../docs/internals/history-checker.md#the-mixtures) has its clients.

| build | seed, `--duration` | result |
| --- | --- | --- |
| b51c7532 | 1, 60 s of faults only | **Failed three checks:** a `RESTORE` told that its table was dropped ([R4](bugs/README.md)), a transaction in one of its two tables (R9), and committed ones refused when sent again (R11). |
| b51c7532 | 3, 150 s | **Failed five:** R4 again, with an `ALTER TABLE IF EXISTS` that did nothing; R9; a point put back in half (R14); and a view that failed once its table had gained a column (R25). |
| f851d74f | 1, 60 s | Failed one, by the scene's mistake: its view's `*` took in columns that it then dropped. |
| f851d74f | 2, 90 s | Failed one, by the check's mistake: a refusal is 400 at first and 409 when it is sent again. It passes when judged again. |

It did not show R2 or R5 on b51c7532, though it has clients for them.
