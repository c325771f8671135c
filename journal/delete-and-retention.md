# Which rows a DELETE takes, and what makes a row old

## DELETE

A DELETE reads a snapshot, and commits some versions later. On a live table rows are appended in between, four times a second,
and compaction replaces the newest files every four seconds.

| option | for | against |
| --- | --- | --- |
| Refuse if anything was appended since the snapshot | Serialisable at its own version. | Never succeeds under ingest. |
| Stop the writers meanwhile | The same. | Writes wait for a node that may be dead. |
| Have the carrier test rows as it commits them | The same. | SQL inside the commit path, and large appends are files that the carrier never reads. |
| Record the predicate, and apply it when reading | Instant. | Other Delta readers would still see the rows. |
| **Delete what matches in one snapshot** | Nobody waits. | A concurrent write may keep rows that match, at a lower version than the DELETE's. |

None but the last was built. It is what Delta and Postgres do by default, and what a client can rely on is the same in all:
whatever was acknowledged before the DELETE was sent is seen by it.

The trap is in the retry. The cheap way is to redo only the files that compaction made of ours. But those hold newer rows too, and a
newer batch may be partly in them and partly elsewhere, so it would be half deleted. A retry therefore moves to a whole newer
snapshot, and keeps its verdicts on the files that are still live. Only new files are read.

That can still lose for ever, if an attempt takes longer than the tail lasts. So after its first conflict a DELETE writes a hint, and
upkeep reads it before each commit and waits. A reservation in the ledger would need a fence and an owner; the hint costs one GET a
merge, lapses by itself, and decides nothing. The test holds each of the DELETE's tickets back for up to ten seconds under constant
ingest, and checks that the rows gone are the matches of exactly one version.

A DELETE that matches nothing is still committed if it has a `query_id`. Otherwise a second copy would take rows written since.

Deletion vectors would spare the rewriting, but raise the reader version, and every summary of a file would have to know of them.

## Retention

Age could be by the time column or by when a row was committed. Time-series databases use the first. Here boards boot in 1970, so
it would silently destroy a healthy sensor's readings on arrival, and keep those from 2036 for ten years. It is by commit.

Nobody can be trusted to say what time it is, so both ends of an age are Last-Modified on a ledger entry. The entry that added a file
is soon deleted, so the first compaction notes the time of the snapshot that it read, which can only be later, and later ones carry
the greatest along. "Now" is the newest version's; on an idle table a node that believes something due commits an empty version and
looks again. A clock twenty years ahead can thus cause empty versions, and nothing else.

Two things that were not obvious at first. Merging old rows with new keeps the old alive, so files are merged only within an eighth of
the retention: at 80 s and four files a second, the simulated table always held between 79 and 105 s of rows. And the ticket names
the retention that it was judged by, or an expiry under way would still land after the owner had lengthened it.

A third we got wrong. A file's age was read together with its sort order, so a change of `series` left every file without an age, and the rewrite gave
them all a new one. No rewrite has a reason to do that. The age is now read by itself and passed on by compaction and `DELETE` alike, and files that are
sorted again are merged only within the same eighth of the retention.
