# Transactions in random interleavings

R2, R5, R6 and R10 were found by reading. Each needs two features to meet, and each feature had passed its own tests. We wanted [a test](mechanisms/testing-answers.md#transactions) that finds such bugs without luck.

| option | |
| --- | --- |
| Play the same interleaving on Postgres | It locks where Apiary fails a transaction later, so the two part at the first conflict, which is where the bugs are. Not built. |
| A model of SQL in Python | A second implementation, with our own mistakes in it. Not built. |
| **Postgres runs single statements on a copy of what the connection should see** | Kept. The model knows only which rows a statement removed and wrote, which it reads from Postgres's `ctid`. |

With three keys and two values, equal rows and conflicts are common. Each story draws only a few kinds of step, so that those meet often.

## On b51c7532

Of seeds 1 to 200, 117 fail, many only for an error's code. We read these:

| seed | bug |
| --- | --- |
| 1 | R2: a view of a written table is empty |
| 82 | R5: an upsert writes another client's new column |
| 172 | R6: a held `DELETE` takes a later equal row |
| 8 | R10: a count is false by the `COMMIT` |

We did not see R10's other half, the loss of an unchanged row, in those seeds.

## On the code after those fixes

It found [a key that a transaction sees twice](bugs/new-a-second-upsert-doubles-a-key.md) and [a column that it cannot write](bugs/new-a-transaction-misses-a-new-column.md).

The model was wrong twice. It did not let `INSERT ... SELECT ... ON CONFLICT` be applied again with the rows that its query had given, as Postgres would after waiting. And it wanted 40001 where a drop gives 55000, a change of columns 53000, and a column that two have added 42701.
