# A statement that is sent twice

## The problem

Fault tests of `674a16c` destroyed a table with ordinary SQL. `DROP TABLE IF EXISTS t` was sent with a query id while `t` was absent,
and went to a second node when the first one's link stalled. The script went on to create and fill `t`. Then the first node woke up, and
dropped it.

The ledger recorded a key only along with a change. We had argued that a change is applied once (W5), and never asked what becomes of
an attempt that changes nothing. The same gap had four more faces:

- `CREATE TABLE IF NOT EXISTS` and `ALTER TABLE IF EXISTS` that did nothing, and were applied later.
- An applied `INSERT ... SELECT` or `ALTER` got a 4xx when it was resent, because the node planned it again before any key was looked at.
- The reverse: the retry was refused, and the first attempt was applied after the client had been told no.
- Keys belong to one ledger, so one id was accepted for different SQL on two tables.

## The options

We weighed these on paper and built only the last. Counts are of requests in series that each adds to a statement.

| | adds to every statement | the trouble |
| --- | --- | --- |
| The committer records the key of whatever it refuses | nothing | Most refusals never reach a ticket. An old committer would go on forgetting them during an upgrade. |
| Record every verdict in the table's ledger | nothing | Each misspelt name gets a ledger, a place among the 10,000 names and a lane. Ids are still per table. |
| One more ledger, for ids only | a whole commit | Every SQL write in the swarm goes through one more committer, and old nodes cannot fence a holding of a new kind. |
| A slot for each id that holds the outcome | one PUT | The slot and the change are two objects, so an attempt that has claimed the slot can be neither waited for nor overruled. |
| **A slot that ties the id to its text, and the verdict in the table's ledger** | one PUT | Two places, but each answers another question. |

## What we chose

The outcome is decided where the change would be, so there is one put-if-absent that both race for. A verdict is an existing
request that changes nothing (raising the horizon to 0) with the statement's key on it. A refusal uses the key's name with other content.
The committer's rules did not change at all, and so `674a16c` committers honour verdicts too.

The slot does the two things that no table's ledger can: it ties the id to one text, and it records that a name had no ledger.

The price is one PUT for each SQL write that has an id, and one or two more versions when it changes nothing. Batches of rows pay nothing.

**A refusal is final for its id.** We would have liked "mend the table and send it again", but a node cannot tell that from a copy
that lay in a socket's buffer for a minute. For batches we chose the other way, because `apiary load` derives keys from the file:
a refused batch can be sent again, and the documents say what that leaves open.

## Wrong guesses

- We meant to claim the slot only when a ticket was about to be written, so that a plain mistake would never touch the ledger. But a slot
  lasts a day and a table may keep its keys for a week: on the second day an applied statement could again have got a 4xx. Whenever there is a
  ledger, it must have the last word.
- The first version told a resent, refused statement that its id "was used with different content". The simulation caught that at seed 9.

## Evidence

The story `a_statement_sent_twice.slt`; a test that stalls the first attempt before each of its requests in turn; W8 in the
simulation, with the planted bug `verdict-not-recorded`; and [the model checker](model-checking.md).
