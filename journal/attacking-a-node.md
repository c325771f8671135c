# Attacking a node with each kind of token

An independent attack on an optimised build of `1663ed2`, on loopback and a directory bucket, without TLS. Nodes had 256 MiB, some 512 MiB or 1 GiB, and most requests had a new node to themselves.
Each was judged by whether the process lived, by its peak size, and by whether it fell idle after a hang-up.

| what was sent | outcome |
| --- | --- |
| No token, or a cut, lengthened or misplaced one: 19 routes and spellings of paths, the console's among them, and Postgres logins | Nobody got in. |
| 25 statements that write or reach files, in 18 wrappers (`EXPLAIN ANALYZE`, `WITH`, scripts, cursors, `pg_catalog`), by HTTP with an `Idempotency-Key`, as simple queries and prepared: 2,592 tries with too low a token | All were refused, and nothing changed. |
| A reader who repeats, takes first or cancels a writer's id or key; a revoked token on a prepared `INSERT` | No write was applied or barred. The token ended after 43 s. |
| A stranger's 1,500 half-sent heads, 1,000 unread pipelines, and endless startup messages | Writers got in, within 190 MiB. |
| About 100 statements with lists of up to 40,000 items, deep chains, clashing names and long numbers | [Some planning could not be stopped.](bugs/new-planning-that-hardly-allocates-never-stops.md) |
| About 100 endless or costly queries and calls, in each clause that takes an expression | [One ended the process](bugs/new-table-function-arguments-escape-the-limits.md), and [some searches could not be stopped](bugs/new-searches-that-read-the-whole-text.md). |
| Unread answers, long errors, and on two nodes long answers kept in the bucket and looks by id | [Long errors passed the memory.](bugs/new-an-error-quotes-megabytes.md) [A last step cannot be cancelled by id](bugs/new-the-last-step-cannot-be-cancelled.md), which is open. |
| Postgres scripts, cursors, savepoints, and numerics and arrays as parameters | [Scripts and cursors passed the memory.](bugs/new-postgres-scripts-and-cursors-pass-memory.md) |
| Lines and `INSERT`s with 1,000 tags, long tags, extreme values, 200,000 days, many retries, halvings, and many tables | All that was taken could be read and was compacted. [Wide tables passed the memory](bugs/new-each-written-table-keeps-memory.md), and still can. |

So the attack did find ways to kill and hang a node, and none to enter one. It has not been repeated by anybody else on the fixes.
It did not cover TLS, Arrow and Parquet bodies, or a browser.

## A second attack

Another independent attack, on an optimised build of `4776504`, went where the first had not. It was judged in the same way, on nodes of 256 MiB to 4 GiB, since a small node runs out of memory before it runs out of stack.

| what was sent | outcome |
| --- | --- |
| About 100 statements with a list of up to 500 kB, in each place that takes one, and 42 rewritten forms nested 9 to 22 deep | [Two ended the process.](bugs/new-wide-rows-and-long-pipes-overflow-a-stack.md) Those that only took long stopped after a hang-up. An `EXCEPT ALL` of 20,000 columns once took over 5 s to, and 1 s when it was tried again. |
| Patterns with flags, and calls on rows that share a text | [Flags hid the cost](bugs/new-flags-hide-the-cost-of-a-pattern.md), and [some calls could not be stopped](bugs/new-calls-on-rows-that-share-a-long-text.md), which is open. |
| 26 bodies: Arrow, Parquet, CSV, JSON, lines, gzip and zstd | [Arrow bodies held up other writes.](bugs/new-arrow-bodies-that-go-over-the-same-bytes.md) The rest were taken or refused within seconds. |
| With no token and TLS: unfinished handshakes, unread answers of the console's files, and repeated requests for GSS | Others got in at once, but [the node passed its memory](bugs/new-a-strangers-handshakes-fill-a-small-node.md). |
| The gate and both doors, by reading | No way in. [Postgres clients took no turns.](bugs/new-postgres-clients-take-no-turns.md) |

It used no browser, and nobody else has attacked its fixes.

## A flood beside compaction, on a starved machine

`a_flood_of_writes_beside_compaction_fits_a_small_node` once found no merge after its 12 s, at a load of ten for each core. A node on one core made its first merge of such a flood after 4.2 s, and after 9.8 s beside nine busy loops.
So merges are slow there but not starved, and nothing promises one within 12 s. A flood that went on until it had seen a merge was tried, but that is less strict, so the test stays as it was.
