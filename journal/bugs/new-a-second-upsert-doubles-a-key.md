# A transaction sees a primary key twice after its second upsert

**Status:** fixed

**Found by** [the test of interleavings](../interleaved-transactions.md), on its first seed.

**How it showed.** A transaction upserted a new key, another client committed that key, and the transaction upserted it again. Its queries then had two rows with that key, so a sum or a copy of the table counted it twice.

**Cause.** The second upsert met both rows and updated one. If that was the other client's, both were then the transaction's own, and a read compares its rows only with those of others.

**Fix.** `DO UPDATE` no longer picks the first of several rows. The earlier upserts are applied again to the newest version first, or the transaction gets 40001.

**Test.** `test_a_second_upsert_of_a_key_that_another_has_taken_leaves_one_row` in `clients/interleavings.py`.

**Cost.** Where [R7](R07-untimed-lines-escape-a-primary-key.md) has stored a key twice, `DO UPDATE` of it is refused until one row is deleted.
