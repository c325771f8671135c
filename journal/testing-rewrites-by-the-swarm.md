# An independent test of rewrites by the swarm

It tried [the change](rewriting-with-the-swarm.md) at a1c83be0, beside bcca14fe, on a busy machine. Unless a row says otherwise, every rewrite was made a job. No row was lost or doubled.

| tried | outcome |
| --- | --- |
| 58 statements and transactions, each on a plain, a keyed and a line table: subqueries, joins, zones, parameters, savepoints, failing rows | The same rows and counts as bcca14fe. |
| 100 statements beside ingest, upserts, retention and a materialized view, with 16 kills, stops and pauses, and with resends and cancels | Equal to a model. Their garbage was collected. |
| 23 races with another `ALTER`, `RESTORE`, `DROP` or `UPDATE`; an id sent with other text; weaker and limited tokens | Right, or refused with nothing applied. |
| a backup, a repair, and lost pieces or torn receipts before a resend | Right. |
| the usual limit: 318 MB on three nodes of 256 MiB, beside ingest | Right. |
| 180 small statements at the usual limit | Within 2% of the requests. |
| the history checker, plain | All 37 rules held. |
| its mixtures, twice | No promise was broken, but neither run changed a type, so both fail for proving too little. |
| its full run | No rule of safety was broken. It was starved of processors, and failed two rules of time and one of coverage. It was not compared with bcca14fe. |

## Found

| | mended by |
| --- | --- |
| A large `DELETE` had not ended after 60 s beside a writer that kept correcting its rows. On bcca14fe it took 18 s. | 205af49e |
| A `DELETE` from 5,200 files of 32 columns was refused as too large a transaction. bcca14fe commits it. | 205af49e |
| `EXPLAIN UPDATE` was refused to every Postgres client. | aa95d881 |

On 205af49e the first ends in 27 s, the second is committed, and the third answers. The table above was not repeated on it.

Three things stay as they are:

- An id that is neither sent again nor cancelled keeps all of its table's later garbage for a day: 48 files against 3, with a `history` of 10 s.
- The receipts of a statement without an id, whose node dies, stay for a day. Its files do not.
- A resend checks that a piece is there, and does not read it. So one that has rotted meanwhile is committed, and is then reported as damage.
