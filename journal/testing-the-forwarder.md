# An independent test of the forwarder

The aim was to make [`apiary forward`](../docs/forward.md) lose, double, reorder or misdate a reading that it had accepted, or let in more than its token allows.
It ran as a real process before real nodes on a directory bucket, with a proxy between them. Each trial ran once, on 41f83fb7.

## What held

| trial | result |
| --- | --- |
| 90 s of CSV, keyed CSV, untimed lines and corrections under a primary key, with 39 kills of the forwarder and 36 of two nodes. One write in seven was lost, and one reply in seven. | Of 7,583 accepted batches none was lost or doubled, and each key ended with its last value. No time was off by over 0.01 s. Only bad batches were set aside. |
| 16 sets of batches, sent both to a node and through a forwarder, with and without `--may-replace`: precisions, buckets, gzip, BOM, CRLF, no last line feed, titles, other headers, broken NDJSON, clashing types, a bad batch under a primary key | The same rows, but for the first two cases [left open](#left-open). |
| With a reply lost, the table is dropped, made anew, given a primary key, or has a column renamed. | Stored once, or set aside. |
| With a reply lost, a `key_retention` of 2 s runs out. | Rows are set aside. Lines count once, and undo no `UPDATE`. |
| With a reply lost, the token is revoked. | Nothing more is taken or sent. With a new token each row is stored once. |
| A full tmpfs of 3 MiB | 503, and all 102 accepted batches drained. |
| A segment cut short, one overwritten in the middle, one with zeros at its end | Each was reported, and the other records drained. |
| A second forwarder on the spool | Refused. |
| The clock steps forward by a day, or from 1970. | Right times, or set aside. |

## What was mended

Each has a test that fails without the fix. The mended program went through the kills, the comparisons, the tmpfs and the clock's steps again.
All 102 good batches then arrived from the full card. The refused ones stayed queued, since uncompressed they are nearly as large as the card.

| bug | found by | fix |
| --- | --- | --- |
| **An upload that broke off doubled a parcel.** The node answers 400 before it has looked at the key. That was taken for "no attempt was applied", so the parcel went again in halves with new keys: 4 rows became 8. | a proxy that loses a reply, and then half a body | That answer leaves the outcome unknown. It stays a 400, since released clients may go by that. |
| **On a full card, a refused batch stopped every table for good.** It could not be set aside, and so nothing drained to make room: 31 of 102 good batches arrived. | the tmpfs, with 30 batches for a missing table | Only its own table waits. What is set aside must leave half the reserve for plans. Damaged bytes that find no room are only logged. |
| **A segment that failed to be read was overtaken** by later ones, if it had not been read before. | reading | All wait for it, for five minutes. Waiting for ever would let one bad block stop the shed. |
| **After the clock was set back, lines dated just before were stored in the future,** by 86,398 s in the trial. When a right clock leapt ahead, right lines were set aside with a wrong likely time. | a preloaded clock | A leap counts either way, and only if the clock was wrong before it. |
| **With `--trust-clock`, untimed lines of two batches could share a nanosecond,** and so become one point. | reading | The calendar is moved on by the count of lines, as the uptime was. |

## Left open

All four were reproduced. [The first three have since been cured](gathering-without-merging.md), and the last takes 4,000 keys.

**A token that may only add can replace a value that is still queued, under a primary key.** Within one write the last value wins, whatever the token, and gathering makes one write of many.
A node would have kept the first and rejected the second. For points this has since been mended: a parcel ends before a batch that has a different line for one of its points.

| option | |
| --- | --- |
| Cut at each repeated point | A sender whose batches overlap gets one commit for each, and the backlog may grow without end. |
| Send the repeats in a second request | It reorders lines under a primary key that has fewer columns than the tags. |
| **Cut only where the line differs** | 2,160 batches that send each line three times, with one correction among them, take 2 requests. A sender that corrects something in every batch still pays a commit for each. |

The cut is made when a parcel's turn comes, so the plan stays short. It holds two hashes for each point of one parcel: by arithmetic under 7 MiB for the shortest lines, and 2 for a shed's. The peak was not measured again.
The forwarder knows no table's key or types, so this does not help rows, or lines that only those make one. Sending all rows singly would, at a commit for each batch.
The cure is in the table: a write that knows where its batches end, and treats the earlier ones as stored.

**Lines that a sender sends again undo a correction made in between,** with `--may-replace`. A node knows a repeat by its exact lines, which gathering hides.
The forwarder would have to remember a day of digests. A sender's own `Idempotency-Key` avoids it.
Digests are not enough, either. A node lets a repeat change no value, but does put back points that were deleted, so dropping it would lose readings that are sent again after a `DELETE`.
It would have to go as a request that may only add, which a sender cannot yet ask of a node.

**`key_retention` is raised after the key was dropped:** 2 rows became 4. It takes a lost reply, a busy table, and an outage already longer than the old value. But raising it then is a natural thing to do.
Reading the old value from the table's history does not work, since that lasts a day by default, as the keys do. Nor does the date of the oldest run of keys, which merging renews.
The ledger should record the date of the newest run that it has dropped, and the node judge by that alone. That changes what is stored.
Or a node could tell the forwarder the table's retention before a parcel is first sent, and later judge by the lesser of that and the present one. That needs a new header, and misses a value that is lowered and raised again. Neither is built.

**A sender's retry comes over 256 keys late, and then waits out `key_retention`:** one row became two. This is far less likely, since senders retry within seconds, and 256 keyed batches take three minutes to drain.
A longer list only moves the limit, and is written whole for each key. Setting aside all keyed batches that waited so long would cost far more readings than it saves.

Not tried: a real power cut or card, a store behind S3, and TLS.
