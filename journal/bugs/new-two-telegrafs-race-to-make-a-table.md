# Of two Telegrafs that race to make a table, one drops its readings until it is restarted

**Status:** fixed

**Found by** an independent test of clients, with real Telegrafs and their Postgres output.

**How it showed.** Both met a new measurement in one flush. One's `COMMIT` got 42P07, and it then dropped every reading for the tables that it had made in that transaction. Postgres kept all.

**Cause.** Telegraf changes tables under an advisory lock, and remembers their columns before it commits. Apiary grants that lock and locks nothing, so the `COMMIT` could still lose.

**Fix.** Once a transaction has taken that lock, its `CREATE TABLE` and `ALTER TABLE` are committed at once. What Telegraf remembers is then true however the transaction ends, and it tries again after a 42P07 from the statement itself.
A real lock across nodes would cure only the race, and not a `COMMIT` that fails for another reason.

**Test.** `test_what_telegraf_has_made_under_its_lock_is_there_whatever_becomes_of_its_transaction`.

The script with two real Telegrafs was run again: both kept all 16 readings, and the loser logged one 42P07.

**Cost.** One more commit for each such statement, which a `ROLLBACK` does not undo.
