# Every change, by release

This is the full list as of `bcca14fe`. [The changelog](../CHANGELOG.md) has what a user gains, what breaks and the upgrade steps.

## Unreleased

### Changes that may need something of you

| what has changed | what to do |
| --- | --- |
| **Without a primary key, `apiary load` and the console refuse a file if any of its rows [may overlap](../docs/cli.md#apiary-load) the table's.** They no longer judge whether equal rows are chance. That includes gauges which no column tells apart, and files of one name in several folders. | Give `--keep-equal` for those, or give the table a primary key or a `series`. The first file of each name after the upgrade may need it too. |
| `apiary load` replaces half of a line unasked only if the file is at the same path of the same machine, has a whole row before that line, and was loaded by this release. `--only-new` no longer does it. | Give `--replace-half-line` when a load asks for it, and it is the same log. |
| `apiary restore` refuses a backup in which an older copy stands in for a damaged table, since it may have half of a `COMMIT`. | Restore an undamaged backup, or give `--skip-damaged`. |
| A table that is made from a copy or an earlier version of itself keeps the idempotency keys of those rows. | Use new keys to add the same batches on purpose. |
| At the Postgres door, a time with an offset in brackets of its own, such as `('2026-07-01 14:00:00+02')`, loses the offset where it stands for a `TIMESTAMP`, as in Postgres. | For the instant, leave out the brackets or cast it to `TIMESTAMPTZ`. |
| `avg` of text is refused, and so is a column of text beside an interval. A cast to a bare `NUMERIC` fails for text of over 38 places, and for a float that would become 0. | Cast the text. Round the value, or cast it to `DECIMAL(p, s)`. |
| A node that has a queue while most others are idle gives 429 [after 2 s](../docs/sql.md#memory-queues-and-limits), once, to an HTTP statement. | Send it again, best to another node. |
| A token that is not `admin` can no longer cancel another token's long statement, or read its text, by its `query_id`. | Cancel with the token that sent it, or with an `admin` token. |
| **The MQTT and ChirpStack recipes have changed,** since they lost readings in an outage and stored numbers as text. | Copy [both processors and Mosquitto's settings](../docs/recipes.md). Before that, rename each `object_` column of text so that it ends in `_text`, or send the uplinks to a new table. |

### New

- [`system.queries`](../docs/running.md) and `pg_stat_activity` list the swarm's long statements, and any node can cancel one. The console and `apiary sql` show the time and progress of a query that runs on one node too.
- `apiary token create` takes [`--max-time` and `--max-bytes`](../docs/running.md#limits-of-a-token). Upgrade every node and every copy of the program first: an older node ignores them, and an older `apiary token` drops them.
- **[`apiary forward`](../docs/forward.md) keeps a shed's readings on disk while its link is down,** and sends each on once. The recipes now use it: start it, and change Telegraf's or Home Assistant's address. Upgrade the nodes first.

### Faster

- [Ordinary spellings](mechanisms/spellings.md) no longer read every row: `= ANY($1)`, `LIKE` and other conditions on a series, many times or ranges, an order by an epoch, a filter over `DISTINCT ON`, joins to earlier rows or to periods without an end, and a `UNION ALL` of tables.
- A sort with a `LIMIT` or `OFFSET` of over 10,000 rows can spill, so it no longer gets 422.
- On a distant store, a light question waits for fewer and shorter [rounds of requests](mechanisms/links.md#urgent-reads). An idle node's polls keep up to eight connections open for it. After a load, a few slow packs no longer keep the others from use.
- On a distant store with TLS, a light question on an idle board takes about half a second less. A node [opens connections](mechanisms/links.md#connections) as a query arrives, and keeps up to 128 for 15 s.
- A task that fetches a few megabytes no longer crawls on an idle link, even if its board's processor is busy. Requests go on at once when an outage of the store has ended.
- A look-up reads one [open pack](mechanisms/summaries.md#open-packs) in place of the latest rows of every pack and young file, and a routine question reads fewer summaries. At 2,500 rows a second that costs the node that tends the table 0.8 PUTs a second.
- The raw rows of two to eight fields take about half the requests in files with slices of a minute.
- A query that names a `WITH` twice is spread over the swarm. Rankings by a rounded reading, running means, and joins across series or to another day run where the rows lie.
  `EXPLAIN` ends with the [estimate in seconds](mechanisms/queries.md#choosing-a-plan) by which the plan was chosen.
- Windows in tasks take about a quarter less processor time. A filter on a rare step, such as `battery - lag(battery) OVER w > 0.5`, reads only the days that can have one.
  Running totals of a `lag`, and spells whose state a filter fixes, run where the rows lie.
- **A new tag no longer rewrites its table.** Files, summaries and packs from before a new tag or field answer questions that name it, and a filter on it skips them.
- Keyed writes and lines of many series share versions: 250,000 rows a second hold with a flush of 5 s. A write of over 64 KiB takes two PUTs where it took three, and compaction keeps up with 60 such writes a second.
- Writes on a distant store have a shorter tail and [cost less](mechanisms/sizing.md#the-bill). A flush to several tables, as Telegraf's is, travels as [one object](mechanisms/protocol.md#bundles), and waits up to half a second longer.
- Writes beyond what a table's committer can take get 429 at once, where they timed out. Keyed writes no longer slow the committer as they queue.
- A scan by hundreds of boards makes about half as many requests and ends sooner, above all if a shed is lost or cards stall: late work is dealt in [rounds](mechanisms/jobs.md#rounds). A job that is joined after a power cut no longer waits for the old ids to expire.
- Boards that are known to be slow are given no part in a large scan, and the others hear of it while it is planned. A board keeps the manifests of large tables in its `--cache-dir`, for the first scan after a restart.
- A swarm of over 128 nodes that has been asked nothing for about 20 minutes polls a quarter as often. If the first question is then a scan, it starts up to 10 s late.
- A `query_id` costs a light question two reads. A query that runs for over 2 s now keeps its id from writes, as one that is spread always has.
- The ends of a range of time cost a third as much in dense files that are written from now on, and five-minute buckets are [packed](mechanisms/summaries.md#what-is-kept) over longer spans. One field's raw rows cost more in such files.
- A query fetches only those of a busy table's newest files that have rows of its series and times, even if late rows are among them. A question about the past starts to read as it arrives.
- An aggregate of under a million raw rows of a few series no longer waits for a listing of kept partial results, and is not kept.
- Look-ups that join the latest times, and searches for extremes, no longer take seconds to plan in a table of many thousand files. Large answers by time and series are grouped and sorted sooner.
- Whether a reading ever passed a limit, or lay between two, and when it first passed one, take fewer bytes over months. `count(DISTINCT ...)` of sensors or of hours takes a third to a half of the processor, and no longer spills.
- `date_bin` under `ORDER BY ... DESC LIMIT` reads only the last buckets, as `date_trunc` does.
- A percentile of an unrounded reading that changes slowly, such as a battery's voltage, reads its rows once and not two or three times.
- The top few rows by a reading, and the time of an extreme, take fewer rounds and bytes, and no longer read every row if the query does not show the time.
- Percentiles and limits of one metric in a narrow table that also has counters read days of histograms, and not hours, once the packs have been made again.
- A query's `now()` is as a rule the time at which it arrived, and no longer that at which its ledgers had been read.
- After the upgrade, one node makes each table's packs again in the background, and `upkeep_pending` stays above 0 meanwhile. Packs of dense tables take two thirds more room.

### Fixed, where wrong data may already be stored

| what happened | how to find and mend it |
| --- | --- |
| `apiary load` deleted the row of a one-row file without a line ending, if the next file of its name began with the same bytes. It doubled a file that was saved again with other values. | Load the first with `--again`. Group by time and sensor to find the second. |
| A resent line that corrected an expired point was neither stored nor kept among the rejected lines. | Send it again, to have it kept. |
| A repair that took back a lost `UPDATE` removed a row that had been deleted and written again. | Compare with the version before that repair. |
| The console applied an `INSERT` twice if it was run again at another node, and could add a file to the table that had been open before. | Look at the history of those tables. |
| A batch counted twice if it was sent again after its table had been replaced by a copy. | Look for doubled rows. |
| JDBC's simple mode stored a `TIMESTAMP` shifted to UTC. | `SET ts = ts AT TIME ZONE` the client's zone, in those rows. |

### Also fixed

- Clients that leave long HTTP answers unread no longer take a node to its `--memory`, nor end its query worker.
- `EXISTS` or `IN` on a time no longer fails when its join is too large for memory.
- A query worker is no longer replaced for memory that it is using, nor for a cancelled statement that only waits for a core. Its cache shrinks instead.
- On a node with fewer cores than threads, scans stand still for a light question.
- A store that answers `SlowDown` slows the whole node, for as long as that helps. A wrong region or an expired token is an error, and no longer an outage. A connection to S3 has 2.5 s for each address, where it had 0.6.
- A `DELETE` or an `UPDATE` names the materialized views whose figures of expired rows it could not reach.
- A row that is a column of a subquery is NULL if all its values are, and a half from a recursion is rounded away from zero.
- A window in `DESC` order of time over another no longer fails in the swarm with "out of order".
- `apiary load --create` takes a file with semicolons whose notes have commas.

### Scans and ids

- `GET /v1/queries/{id}` says when each task began and ended, and where its time went. In `Server-Timing`, `cpu` is processor time alone; add the new `core` for what it was. `disk` and `fetch` are new too.
- A scan's late tasks are raced by the boards that hold their rows too, and a board that stays slow reads less of the next scans.
- A board that restarts with its card scans from it at once. Boards whose cache directories are copies of one notice that within minutes, and all but one join again under a new id and disk number.
- A query that nobody waits for any more goes after all others, and gets none refused.
- Questions with an id no longer stall when the store is slow, and make fewer reads.
- A scan of months is planned in about a fifth of the time, both where it is asked and in each task, and is dealt more evenly among the boards.
- A `lag` or a `lead` in the swarm takes under three fifths of the processor time. Long `ROWS` frames, and `RANGE` frames over a `lag`, no longer download whole series. For that, cards keep [about a ninth more](mechanisms/placement.md#tiles).
- A table of over a billion rows is held by as many boards as the largest. If that is more than before, its tiles are fetched once more.
- A query that the swarm runs keeps [partial results](mechanisms/partials.md#what-it-costs) only if that adds little to its time. Otherwise it scans again when it is asked again.

## 49dae4aa

### Upgrading from b51c7532

This release writes format 3, in which **a `COMMIT` changes all of its tables or none**. It opens buckets and backups of formats 1 and 2 whole, but never runs beside their nodes, and there is no way back.
[Install it everywhere and run `apiary upgrade`](mechanisms/upgrades.md#to-a-higher-format), before you upgrade the `apiary` that loads files.
Then take a new backup, and stop using the older program: its `apiary token` gives every `write` token the right to replace values. From e253b37, follow [those steps](#upgrading-from-e253b37) too.

### Changes that may need something of you

| what has changed | what to do |
| --- | --- |
| **Postgres clients are told that a `TIMESTAMP` column is a `timestamp`.** The `time` of a table that lines made stays an instant. psycopg and asyncpg give naive times for a `timestamp`, asyncpg refuses aware ones, and a parameter of text loses its offset. | Send and expect naive times in UTC. Or, except in `COPY`, keep aware ones: write `$1::timestamptz AT TIME ZONE 'UTC'` for the parameter, and `ts AT TIME ZONE 'UTC'` for the column. Replace a view for `pg_catalog` to list its new types. `ALTER TABLE t ALTER COLUMN ts TYPE TIMESTAMPTZ` saves changing the program, but **changes answers, also in views:** the column then follows the session's zone, and `ts AT TIME ZONE 'UTC' AT TIME ZONE z` must become `ts AT TIME ZONE z`. It is refused while a materialized view reads the column. |
| **A new `write` token cannot replace a stored value.** Existing tokens can, as `apiary token list` shows. | Make it with `--may-replace` if its holder sends corrections. |
| `now()` and its relatives stand still for a transaction. | A program that polls with `now()` must commit, or use autocommit. |
| Of two transactions that insert one key with `ON CONFLICT DO NOTHING`, the later gets 40001, since its count has become false. | Retry it, or use autocommit. |
| A `COMMIT` of several tables that is refused, as with 23505, stays refused under its `apiary.query_id`, as one of a single table does. Its 40003 no longer lists tables. Other Delta readers may see its tables in any order. | Use a new id after a refusal. |
| A node that has peers gives 429 [after 5 s](../docs/sql.md#memory-queues-and-limits), and not a minute, to an HTTP statement that needs all its memory while long work has some. | Send it again, to any node. |
| A long query that has an id goes on for 30 s after a hang-up, even if it is not spread, and that id may then get its answer. | Cancel it with `DELETE /v1/queries/{id}`. To ask afresh, use a new id. |
| A transaction cannot write under two values of `apiary.query_id`. | Put a `COMMIT` between them. |
| `IF EXISTS` gets 429, or 409 with a `query_id`, if its table is replaced meanwhile. | Send it again, under a new id. |
| A setting that `SET` refuses is refused on connecting too: a higher isolation level, an unknown zone or setting, a `search_path` without `public`. | Take it out of the connection's options. |
| Parameters have the types that Postgres gives them, so `$1 / 1000` takes an `int4`. | Write `$1::bigint` for more. |
| `RETURNING *` of `UPDATE ... FROM` and `DELETE ... USING` has the other tables' columns too. | Write `RETURNING t.*`. |
| A column that exists already is SQLSTATE 42701. | Look for that in place of 42000. |
| An outage of the store is SQLSTATE 57P03, so Telegraf's Postgres output keeps its readings. | Look for that in place of 58030. |
| A new view or alert is worked out in the zone of the session that made it, which is UTC over HTTP. Stored ones are unchanged. | For local days, `SET TIME ZONE` first, or name the zone. Make such alerts once every node is upgraded. |
| A `WITH` query that is named twice is run once, on one node, unless it is sure to give the same rows. | If it has become slow, move its conditions inside the `WITH`. |
| `TIMESTAMP AS OF` and `RESTORE ... TO TIMESTAMP` read a time without an offset in the connection's zone. | Add `Z` if a client outside UTC means UTC. |
| A dropped materialized view can be restored only once its table is there. | Restore the table first. |
| A total of differences of times that is scaled or taken apart is an interval. | For seconds, extract its `epoch`. |
| Without a primary key, `apiary load` refuses a new or grown file whose new rows seem to overlap the table's, such as a rolled log. The console refuses an edited file. | Give `--keep-equal` to add equal rows on purpose, or `--only-new` to leave them out. |
| A table that is replaced by a query of itself remembers the files that it has loaded, and its idempotency keys unless it is left empty. | Give `--again`, or a new key, to add rows anew. |
| A transaction that copies rows from a table, and then makes it anew from a query, gets 40001 if others have written to it meanwhile. | Retry it, or pause the writers. |
| A write that asyncpg made under an `apiary.query_id` before the upgrade can get 55000 when it is sent again after it, since its parameters have other types. | Let such writes finish before the upgrade. Otherwise look at the table before using a new id. |
| Python's `write` refuses a `key` under which the older package sent over 8 MiB. | Finish such writes before upgrading the package. |
| A line whose time is before 1677 or after 2262 is rejected, as in InfluxDB. | Mend its `precision`, or send such rows by SQL. |
| A line whose measurement begins with `apiary_alert_` is rejected. | Give it another name. |
| In CSV, `""` in a column of text or bytes is the empty value. | Give `--missing ''` for NULL. |
| A first line of CSV that could be a row is never passed over. | With `--create`, give `--skip` for a header such as `sensor,2025,2026`, or for a title directly above a header of text columns. |
| `date-format` refuses `26` for `%Y` and `130` for `%H%M`. The zones `IST`, `CST` and `AST` are refused, and so is `2026-07-01 09:00-10:00`. | Use `%y`, a name such as `Asia/Kolkata`, or a `date-format`. |
| A new column of bare `NUMERIC` refuses a value with over ten places. Older ones round until `ALTER COLUMN x TYPE NUMERIC`. A float column refuses an Arrow decimal that it would round. | Round the value, or declare `DECIMAL(p, s)`. |
| A cast of floats or a text column to a bare `NUMERIC` has 38 places, and is a `decimal256` in Arrow. | If a reader lacks that type, round it, or cast to `DECIMAL(p, s)`. |
| A new `TIMESTAMP(n)` column rounds to `n` digits. A number that is given for `ORDER BY $1` is no longer a position. | Declare `TIMESTAMP`. Write the position into the text. |
| In the names and tags of a line, `\\` is two backslashes, as in InfluxDB 1 and 2. `\"` in a measurement or a field's key, and `\=` in a measurement, lose theirs. | Let its senders empty their buffers first. Such a series continues under its true spelling. `UPDATE` its older rows to match. |
| A body with over 10,000 bad lines, or 2 MiB of them, gets 413. | Send less at once. |
| The alerts of a restored bucket post nothing. | Give `apiary restore --post-alerts` when it takes the old one's place, or replace each alert. |
| Rows that are restored from a backup of b51c7532 begin their retention anew, since its dates may hide a leap of the clock. | If the store's clock was right, confirm the gap from 1970 with `apiary gaps`. |
| A damaged table no longer stops the backup of the others. Its last copy stands in, the command still fails, and `--keep` gives up nothing. | Use this release for that archive from then on. |
| `apiary-setup` moves a board that has no certificate, and listens for HTTP or Postgres on `0.0.0.0` or `[::]`, to loopback. | Before upgrading, set `APIARY_TLS_CERT` and `APIARY_TLS_KEY`, or `ALLOW_PLAIN_HTTP=yes` on an encrypted network. |
| The `query_id`s of read tokens are apart from others', and a read token cannot cancel a write. | Send a query again with a token of the same kind. |

### Fixed, where wrong data may already be stored

Within a table's `history`, `DESCRIBE HISTORY` finds a statement, `VERSION AS OF` shows the rows before it, and `RESTORE TABLE` undoes it.
`SELECT *, count(*) FROM t GROUP BY ALL HAVING count(*) > 1` finds doubled rows.

| what happened | how to find and mend it |
| --- | --- |
| A `DELETE` or `UPDATE` took every row: with a name that two tables have, a comment that ended in CR alone, or a column called `localtime` or `localtimestamp`. Beside such a column, the clock is now `localtimestamp()`. | Restore the version before it. |
| A transaction that copied rows and then deleted them lost some, if it read a written table through a view, or used `now()`. | Take them from the version before it. |
| `(a, b) IS NOT NULL` was true of every row, and `IS NULL` of none. `to_regclass` found no table, so a program may have made one anew. | Look at the history of the tables that such statements changed. |
| A held `UPDATE` or `DELETE` took another writer's equal row. An upsert beside another client's `ADD COLUMN` wrote the wrong column. | Compare with the version before that commit. |
| A transaction that upserted a key twice, beside another client's write of that key, saw two rows for it. | Work out again what it summed or copied from that table. |
| `RESTORE ... TO TIMESTAMP` took the wrong version, after a repair or a wrong clock at the store. | Look at the history, and restore by the version's number. |
| Telegraf's Postgres output stored no tags with `tags_as_foreign_keys`, and dropped readings with a dot in a measurement or a space in a field, and fields that differ only in case. It stored a flush twice after an outage. | Its log has each such error. Tags come with the next reading of their series. |
| Of two fields of one line that named a renamed column by its old name and its new, only the last was stored. | Send those lines again with a new `Idempotency-Key`. |
| Lines that came again undid a correction, if a change of the table had made one of them good or bad. | Correct those points again. |
| `ALTER TABLE IF EXISTS` did nothing beside a change of columns. | Check the retention and the key with `SHOW CREATE TABLE`. |
| A primary key let duplicates in, after lines without timestamps, or with `_bucket` in it. | Group by the key. Delete those keys, and insert them again. |
| After `DROP PRIMARY KEY`, each other node's first batch was still merged by that key. | Send that batch again, under a new key. |
| Rows were doubled by `SET apiary.query_id; ...; RESET`, by an `executemany` on a busy node, by a transaction that was sent again, or by a batch that came again after its dropped table was restored. | Look for doubled rows. |
| JDBC and asyncpg outside UTC stored a `TIMESTAMP` as UTC, and not as its digits. | Declare the column `TIMESTAMPTZ`, or `SET ts = ts AT TIME ZONE 'Europe/Madrid'` in those rows. |
| A rounded quotient or mean of exact numbers was one unit short, also in a cast to an integer or a column of them. `x::numeric` was rounded to ten places. | Run the statements that stored them again. |
| asyncpg sent 0 for 0.25 beside `sum`, `extract` or `round` of integers, or for a parameter that was used twice. | Run those statements again. |
| Rows of CSV were taken for a title or a header: with a second header, with none, with `--ignore ''`, or in TOA5 without its units. `apiary load` left out a batch after a `TRUNCATE`. | Compare the file's lines with the table's rows. |
| In a file with tabs or `\|` and decimal commas, a later batch stored `1.234` for 1234. `%f`, `%Z` and `CET` were misread, `26` was the year 26, and CR CR LF put a line feed before a text. | Look for `ts < '0100-01-01'` and `s LIKE chr(10) \|\| '%'`. Delete those files' rows, and load them with `--again`. |
| `apiary load` doubled a file that was saved anew, rolled over, loaded twice at once, uploaded in the console too, or loaded after a restore. It stored half of a line that was being written. | Look for doubled rows, and at the last reading of any file that was refused as edited. |
| `apiary load` skipped rows that a repair had lost, and could make two rows of a line of a file that grew meanwhile. `COPY` made one row of lines that end in CR alone. Python dropped the times of day from a pandas column that began with a date, stored a number among times as one near 1970, and wrote no rows of a stream that `create_table` had seen. | Compare the table with those files and frames. |
| `apiary load` and the console doubled an overlap in the middle of a file. Half of a key in a last line replaced another row. A file whose rows had all expired was counted again in a materialized view. `--create` made numbers of IP addresses. | Look for doubled rows, and compare the table and the view with the files. |
| `date-order=month` was ignored for dates with dots. A `missing` number with a fraction settled the decimal mark. An evenly spaced index of pandas was stored as NULL, and its file is now refused. | Compare such tables with their files. Save a frame after `reset_index()`. |
| A materialized view missed an expiry, if its maker died or it was restored after a drop. | Compare it with a backup. |
| Widening floats to `DECIMAL` made up digits. `apiary load --create` rounded long identifiers. | `SET x = round(x, N)` to the places that the readings had. Load such identifiers into a new table. |
| Lines that came again after a `DELETE` put back only some fields. In a table that was replaced by its own rows, one bucket overwrote another's reading. | Send them again with a new `Idempotency-Key`. Restore such a table to before the replacement. |
| A materialized view lost fractions, moved local days, or took an alias for a column. A view showed other columns after its table's had changed. | Stored figures were right, unless their expression is worked out differently now: a key such as `(i / 10.0)::int` then has an old and a new group for one value, so make that view again. Make again any table that was filled from such a view. Replace older views that have a `*` in a subquery or a `UNION`, or under a list of names. |
| `apiary repair` doubled or lost rows beside a change of columns, a `RESTORE`, a replacement, an expiry, upserts or lines, and ignored a backup that was newer than the ledger. | Look for doubled rows. `apiary load` takes the files in `repairs/`. Figures that counted a row twice can only come from a backup. |
| A backup lacked rows that moved between tables meanwhile, or a table whose ledger was lost. | `apiary restore --dry-run` lists a backup's tables. |
| After the upgrade to format 2, lines doubled or went to a second column such as `host_2`, as they did after a rename. | Look for such columns, and `SET new = coalesce(new, old)`. |
| The console added a file to the wrong table, or doubled an `INSERT` whose reply was lost. | Look at the table's history. |
| A materialized view counted a reading twice if it came again after it had expired. Such keys are now [kept](../docs/materialized-views.md#readings-that-come-again), and a correction of one is refused. | Look for counts that are too high. Figures cannot be mended. |
| A repair doubled the rows of a lost `UPDATE`, brought back changed rows, or left a renamed column NULL. After several losses, a second repair doubled or removed adopted rows. | Look at the files that its report names. |

### Also fixed

- **Expiry and repairs.** Steady updates no longer hold up expiry, and a restored bucket counts no earlier leap of the clock. A repair ends on a slow link, takes back a view, and notices a lost `DROP PRIMARY KEY`.
  Upkeep rewrites older files that have a NaN once, so that other engines find it. `--adopt-files` takes the newest file of a ledger whose end is lost.
  A lost rename or widening comes back with its version, and `RESTORE` of a dropped table keeps the record of what repairs gave up.
  A `DELETE` that comes back is applied though its files have been merged. A repair of many small files with a key is much quicker.
  Two winners of one slot stop all writing even if the store's clock has gone back since `apiary resume`.
- **Writes.** One that was committed is never called not applied, when it is sent again or has `RETURNING`. One that was paused beyond the `history` reports no damage. A slow `COPY` or `INSERT ... SELECT` holds up no other table.
  `RESTORE` keeps the present `retention`, `history` and `key_retention`.
- **Lines.** One that is named like a view is rejected, and no longer stalls its sender. All bad lines are kept, and so are those that come again and would undo a correction, which `Apiary-Unapplied-Lines` counts. `/write` takes 1,024 measurements.
- **Answers.** `DISTINCT ON`, `first` and `last` take all columns from one of the rows that tie. `interval - 1` subtracts from a column of that name. `LIKE ... ESCAPE` takes any pattern.
  `0b100` is 4, and a column may be called `float`. A view follows a rename though its table is replaced.
  `nullif` keeps the sign of a zero. Sums of durations do not wrap at a day, a text key picks no item of a JSON array, and kept partials give a small `GROUP BY` no 422.
  Infinity, distant years, differences of times and arrays of times are sent as Postgres sends them.
- **Files.** A load ends though its file keeps growing, and `--lost-rows` settles which rows it sends again after a repair. The option `date-order` settles a file's dates. A CSV answer that is cut short lacks its last line feed.
- **Expiry.** A row for which a materialized view fails holds back only its own file.
- **Materialized views** keep `count_if`, give no row for no rows under `GROUP BY ALL`, and guard every column that they name. A new one keeps the variance of large `BIGINT`s exactly. In an existing one their `avg` can overflow, which stops the expiry. An existing one with `count_if` cannot be read, and must be made again.
- **Alerts** fire beside `--no-upkeep` nodes, for a new key, and while their webhook is down. A notice never takes an earlier one's id. A webhook's path is neither listed nor logged; change any that was set with `RUST_LOG` at `debug` or `trace`.
- **Memory.** A node counts all the pages of its program. Queries of `pg_catalog` and savepoints do not leak, unread answers give others no 422, and lines for many wide tables fit a node of 256 MiB.
  A window over many texts sends its answer only once that is whole, and so does not break off. A task in quarantine counts towards `--memory`, and a table that is long gone keeps no writer.
- **Waiting.** A stuck node delays a query once, and not in each stage, and a busy swarm takes its small tasks over sooner. A slow `DELETE` holds up only what needs its files, and another `DELETE` that does gets 429 after five minutes.
  A statement that waits to run alone no longer holds up its node's queue, and a dead node leaves the list in time though its watchers die too.
  A [long write](../docs/http.md#long-writes), or a long query that is not spread, can be joined at another node, and cancelled at either. Uploads keep moving when the store slows down, and sweeps go on after its clock is put right.
- **The upgrade** from format 1 leaves no false lost shed, and `apiary gaps` works after it. Older nodes do not call a table damaged while they wait to hear of an upgrade.
- **The console's** charts break where there are no readings, and an example cancels no running change.

## b51c7532

### Upgrading from e253b37

This release writes format 2. It opens buckets and backups of format 1 with every row and key. It never runs beside older nodes, and there is no way back.
[docs/upgrades.md](../docs/upgrades.md) has the details.

1. Take a backup with the older program. If `674a16c` has ever written to the bucket, run `apiary check` too.
2. Install the new binary on every machine, and leave the older nodes running, as `deploy/install` does.
3. Run `apiary upgrade --bucket BUCKET` once. Within about a minute the older nodes exit, and the service restarts them as the new binary. If the command is interrupted, run it again.
   If every older node has been stopped cleanly, the first new node takes this step by itself. Otherwise a new node answers 503 and says why.
   A write that an older node had not answered may not be committed, so send it again under its key.
4. Take a new backup. An older one can lack the id of a statement that ran just before it. After a restore, a `DROP ... IF EXISTS` that had found nothing could then drop a newer table if it were sent again.

### Changes that may need something of you

| what has changed | what to do |
| --- | --- |
| **Postgres transactions are real.** Writes take effect at `COMMIT`. `ROLLBACK`, an error or a closed connection discards them. | A program that writes through psycopg, SQLAlchemy or another driver that opens transactions, and never commits, now stores nothing. Add `commit()` or turn on autocommit. Nodes log "discarded uncommitted writes" with the client's address. After error 40001, run the transaction again. |
| **Line protocol has InfluxDB's meaning,** in existing tables too. A point is known by its bucket, measurement, tags and time to the nanosecond, and a later line replaces the fields that it has. | Events of one series that share a timestamp are now one row, as in InfluxDB. Give them finer timestamps, or a tag. No stored row is merged, and a line matches an older row only if their time and all their text columns agree. |
| A bad line no longer refuses the good ones beside it. The answer is 204, and 400 only if no line was good. | To notice bad lines, read the header `Apiary-Rejected-Lines`, the table `apiary_rejected_lines`, or `apiary status`. |
| The `bucket` of a line is no longer ignored. A table that is sent a second one gains the column `_bucket`, and a second spelling of its measurement adds `_measurement`. | Senders that write the same points must name the same bucket, or none. Older rows do not record their bucket or spelling, so a line of any can match one: if two buckets have the same tags and times, send no lines for times before the upgrade. |
| Fields and tags that differ in case or punctuation no longer share a column: `mW` and `MW` become `mW` and `MW_2`. | Make senders agree on one spelling. |
| **A Postgres connection's time zone counts,** whether it comes from JDBC, `PGTZ` or `SET TIME ZONE`. It does not move the values or days of a `TIMESTAMP` column. | A client in another zone that needs `current_date` or the text of `now()` in UTC should run `SET TIME ZONE 'UTC'`. So should one that takes the date of a `TIMESTAMP` in psycopg, which now labels the same instant with the connection's zone. |
| Columns remember whether they were declared `TIMESTAMP` or `TIMESTAMPTZ`. All earlier ones count as `TIMESTAMP`. | For one that should follow the connection's zone, run `ALTER TABLE t ALTER COLUMN c TYPE TIMESTAMPTZ`. No value changes. |
| On a `TIMESTAMP` column, `ts AT TIME ZONE 'UTC'` is an instant, as in Postgres. | For a time without a zone, write `CAST(ts AS TIMESTAMP)`. |
| Every field of a pattern is used when a time is parsed, or the call fails. | Rows that were loaded by a pattern with an hour and no minutes were stored at midnight, and must be loaded again. |
| `to_timestamp` and its family read `%f` as the fraction of a second, and not as a count of nanoseconds. They read `%y` of 69 as 1969. | Load again the rows that were parsed by `%f` from fewer than nine digits. |
| `apiary load` recognises a file that the table has had before, and skips it. Of a text file that has grown it adds only the new rows. It refuses one that has been edited, unless the table has a primary key. | Give `--again` to add all its rows a second time. |
| `retention`, `history` and `key_retention` refuse the units `m` and `M`, except in forms such as `1h 30m`. Stored values keep their meaning. `SHOW CREATE TABLE` prints units in full. | Write `minutes` or `months`. |
| `ifnull` and `nvl` have the types of `coalesce`, and `nvl2` those of `CASE`. They no longer make text of times. | Name such a column with `AS`, since its default name has changed. Cast arguments that have no common type. |
| Of a time in which no node ran, at most one day counts towards `retention`, `history` and keys. | After a real stop of over a day, run `apiary gaps` and confirm the gap. Otherwise things expire that much later. |
| A node with `--cache-dir` notes what it has acknowledged. If the store has lost that, the table answers `damaged` until it is repaired. | After putting a bucket back to an earlier copy on purpose, run `apiary repair` or empty the nodes' `--cache-dir`. |
| **Statements run in a second process,** `apiary query-worker`, which the node starts and replaces. `--memory` covers both. | With systemd, install the new `deploy/apiary.service`, or add `OOMPolicy=continue` to your own. A sandbox must let the node start `/proc/self/exe`. Tools that watch memory must count the child. |
| For Postgres clients, a column without `AS` has Postgres's name, such as `avg` or `?column?`. | A program that reads a column as `avg(readings.moisture)` should name it with `AS`. |
| For Postgres clients, `information_schema.columns` has Postgres's type names, and positions from 1. Wrong arguments of a function are 42883, not 42000. | For Arrow's type names, use `DESCRIBE` or HTTP. |
| CSV sent to the rows endpoint is refused if the URL has a parameter that is no [option](../docs/files.md#options). | Remove the parameter. |
| The column name `_apiary_nanos` is reserved. | Give a new column another name. |
| `apiary restore` revokes every token. | Make new ones, or give `--keep-tokens`. |
| The service in `deploy/` is told its bucket's id, and never begins a bucket. | Make a new swarm's bucket before its first board, with `apiary token create` or `apiary bucket-id --create`. Give the boards the new id after a restore. |
| `deploy/apiary.env` listens on loopback only. A board keeps the settings that it has. | If those have `APIARY_LISTEN=0.0.0.0:8470`, set `APIARY_TLS_CERT` and `APIARY_TLS_KEY` too. |

### New

#### SQL

- [Primary keys](../docs/keys.md), with `INSERT ... ON CONFLICT` and `ALTER TABLE ... ADD PRIMARY KEY`. The rows endpoint and `apiary load` replace rows by key.
  In a transaction an upsert is applied again if another writer gets to its key first, so the count that it reported is provisional ([details](../docs/postgres.md)).
- `UPDATE ... SET ... [FROM ...] [WHERE ...]`. It needs an `admin` token, is atomic, and is applied once under its `query_id`.
- [Views and `CREATE [OR REPLACE] TABLE ... AS`](../docs/views.md), with a recipe for dbt, and [alerts](../docs/alerts.md) that post to a webhook. `GET /v1/tables` and `SHOW TABLES` list views and alerts too, and say which they are.
- [Materialized views](../docs/materialized-views.md) keep aggregates after their rows have expired, and are always current.
- [`RESTORE TABLE ... TO VERSION`](../docs/undo.md), also after a `DROP`.
- [`ALTER TABLE` renames, drops and widens columns](../docs/columns.md) while writes go on, by rewriting the table.
- Abbreviations such as `CEST` as zones, `extract(timezone ...)`, `make_timestamptz`, `localtimestamp`, `localtime` and `count(DISTINCT a, b)`. In text, `CET`, `EET`, `MET` and `WET` are fixed offsets, as in Postgres.
- `RETURNING`, `TRUNCATE`, `DELETE ... USING`, [JSON in text](../docs/sql.md#json-in-text), `regexp_split_to_array`, `EXCLUDE` in a frame, `set_config`, columns called `index` or `key`, and InfluxDB's `GET /health`.
  Everyday mistakes in SQL have plainer messages.

#### Clients and loading

- A Postgres message is parsed whole before any of it runs. Its statements are one transaction, as are those of an `executemany` or a JDBC batch.
  Several tables are committed in turn, and an interrupted `COMMIT` gets 40003 and names them.
- `SET apiary.query_id` gives a Postgres write or transaction an id, so that it can be sent again after a broken connection.
- [`COPY FROM STDIN` and `TO STDOUT`](../docs/postgres.md#many-rows), as text, CSV and binary. Pipelined one-row `INSERT`s are run together.
  The catalog shows primary keys, and serves [more clients](../docs/clients.md): Polars, ADBC, R, JDBC's metadata, pandas' `to_sql` and Telegraf's Postgres output.
- Line protocol takes any measurement (`°C` becomes the table `degc`), the numbers `.5`, `5.` and `1.e+78`, and InfluxDB 1's `POST /write`.
  An exact resend within `key_retention` undoes no correction, but puts back deleted points. Any version of Telegraf will do.
- [CSV as people save it](../docs/files.md): other delimiters, titles, decimal commas, local dates and TOA5, with options for what is ambiguous. `apiary load --create` and Python's `create_table` make the table.
- [The console](../docs/console.md) keeps past questions, links to one, lists and stops running ones (`GET /v1/queries`), uploads CSV, says when it is stale, and shows every line and row.

#### Running a farm

- [Boards have names](../docs/boards.md): `--name`, `system.boards`, `system.sites` and `GET /v1/boards`. `apiary status` names those that are down, and `--all` lists boards instead of nodes.
- [`apiary doctor`](../docs/cli.md#apiary-doctor) checks a node's settings, store, clock and disk.
- [`cargo xtask package`](../docs/install.md) makes a tarball and a .deb for x86-64 and aarch64, and the Python wheel. `deploy/install` now needs `apiary-setup` beside it.
- Nodes race each other to test the store. If it lets two win one key, all writes get 503 that names the store, until `apiary resume`.
- `apiary upgrade`, `apiary gaps`, `apiary bucket-id` and `--bucket-id`. `apiary --version` also prints the format.
- For developers: `cargo xtask quick`, and `apiary-lab farm`.

### Faster, and what that costs

#### Look-ups and summaries

- A node that has been idle for any length of time finds the newest version in two round trips. For that the bucket gains `manifests/` and a hint for each table, at one more PUT for every four versions.
- On a distant store, a query opens its files while it finds the newest version, and sends each small read twice. That takes about twice the GETs. Describing a Postgres statement reads each ledger once.
- Opening a table takes the same time and memory at any age beyond 20,480 files. The entries of older files are fetched when a query needs their rows.
  A question that summaries answer needs none, even with no bound on time, and a write with keys needs only those at its own times.
- With very many series, the latest rows and the totals of all of them come from one cumulative pack, and a question about one series opens one shard of each pack.
  Files with few rows of a series in each slice of time now get a copy by series too.
- A file whose span is stretched by late rows or gaps gets the rollups that its rows warrant. Stored files keep theirs until they are written again.
- Questions about a few series fetch only those series' pages, of data files and of summaries. Files of format 1 are fetched as before until they are written again.
- Summaries answer more: when a reading was lowest or highest, even if it never repeats; the latest reading in a valid range; and five-minute steps by series, at a reading every three seconds or faster.
  A file has summaries for up to 400,000 series, where the limit was 100,000. Packs keep each series' hours over longer spans, and take more room in the bucket.
- Summaries find the rows at an extreme that a join or subquery gives, answer aggregates that need different summaries side by side, and answer any aggregate under a valid range of a reading that has rare NULLs.
  Searches for top or last rows read only the pages of each row's series.
- Dense files keep each series' count of rows by the minute, so `count(DISTINCT sensor)` by the minute reads no raw rows.
- Rollups answer sums and averages of a reading and an offset in doubles, where the two cannot cancel. `ORDER BY` a bucket of time with a `LIMIT` reads only those buckets, and when a limit was first passed is searched for where histograms would be large.
- On a distant store, a query with an id no longer ends with a round trip to look for its job. It makes up to 36 more GETs instead.
- Newly merged files have smaller pages, and no dictionary of a reading that never repeats, so a look-up of one series fetches less of them.
- A table that takes over 1,000 rows a second has its newest rows summarised sooner, and may write them once more. A board keeps the latest rows of each large table on its card.
- A count or percentile beyond a limit fetches only part of a histogram. Questions by series over months read one cell for each series and hour or day, for which packs take more room.
- A node reads only the new part of a large index of packs.

#### Scans

- Totals and running totals by series shuffle no rows when a small table chooses those rows, as a filter by crop does, nor on a table of any age.
- **Rows are put on disks at two sites before anyone asks.** In a swarm, each node with a `--cache-dir` fetches its share in the background, so settled rows are downloaded twice even if they are never scanned ([docs/internals/placement.md](mechanisms/placement.md)).
- Large files have a packed [copy by series](mechanisms/series-copies.md), from which long scans read about half the bytes, and one sensor's rows about a hundredth.
  The farm's table takes three fifths more storage for it. Upkeep writes older files again, once. Rows may come in another order where a query has no `ORDER BY`.
- Windows, joins and aggregates whose keys include the time or the sensor no longer pass their rows through the bucket, and windows with any frame are shared among more than four tasks. A job no longer carries its tables' lists of files, and names only the packs that it reads.
- In a swarm, scans of one field or sensor, searches for islands, running sums and joins to a series' own totals run on the disks that hold their rows. The tasks of a lost site or a stalled disk are done by the other holders of those rows, with no download. Shuffles upload fewer bytes.
- In a swarm, a window by series no longer shuffles every row of a table whose fresh files overlap, as they do under a few thousand rows a second. Nor do [these](mechanisms/series-order.md#in-the-swarm) move their rows: one `lag` or `lead` over another, windows over joins and over buckets of time, groups by series and minute, running totals within a local day or a month, and as-of joins of two large sides.
  `EXPLAIN` says `boundaries` where it said `seams`.
- In a swarm of dozens of nodes or more, a scan's bookkeeping takes about a tenth of the bytes. Its tasks put smaller outputs in objects of their own, which takes about a fifth more PUTs.
- The first few rows of each group by some value are found without sorting or shuffling the rest, and islands are finished as they end. On one node, large joins, sorts and medians by series run a share of the series at a time, so a median by sensor that was refused as too large is now answered ([how](mechanisms/scans.md#rankings-sorts-and-joins-by-series)).
- Percentiles of unrounded readings upload less, and over billions of rows take a third pass to upload less still. One whose `FILTER` names a metric reads histograms, as with `WHERE`.
- Windows by series, as-of joins and exact percentiles of large groups take less CPU ([how](mechanisms/scans.md#above-a-window-or-an-as-of-join)). The last digits of `stddev`, `corr` and their like may differ, since they are summed in another order.

#### Loading

- A large Parquet body is [sorted and summarised as it is written](mechanisms/upkeep.md#bringing-a-history-in), so its answer takes longer and its rows are not written again. If `retention` is set later, their age begins then.
  Late rows no longer have a settled file rewritten, and the whole swarm makes packs.
- `apiary load` sends a Parquet file of 16 MiB or more in such bodies, through all the nodes of `--url` at once, unless its table has a key. `GET /v1/tables/{name}` says whether it has.

### Fixed

#### Stored data

- Every object's checksum is verified before it is decoded, and a read that fails it is made again. A flipped bit no longer changes an answer, and a garbled reply no longer costs a node its lease.
- A large file, a pack or a checkpoint of `674a16c` is no longer believed if another was copied over it.
- Asking for the state of a write's `query_id` no longer reports damage in a sound table whose keys are being merged.
- `apiary repair` takes back the rows of objects that an earlier repair gave up and that have returned, except those that were sent again meanwhile.
- A leap of a clock no longer expires rows, or hides a statement's id from a backup. Backups and the bill are whole on stores that list in no order.
- Other Delta readers no longer miss rows of NaN in new files, and no append shares a version with a rewrite. Checkpoints have tombstones, and table properties stop delta-rs's `cleanup_metadata()` from deleting the log.
- Kept partial results lose the totals of deleted rows within the table's `history`.

#### Answers

- A query that uses `version()`, `current_setting` or the catalog reads times as other queries do. `ORDER BY ALL` takes columns with capitals.
- `ts AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Madrid'` is answered, from summaries.
- `interpolated_delta` and its family follow local days of 23 and 25 hours. `time_bucket` with a zone never returns to a bucket that has ended, and `time_bucket_gapfill` misses none.
- An output with `random()` or `uuid()` is not drawn again where `HAVING` or `QUALIFY` names it.
- `array_distance`, `cosine_distance` and `array_normalize` are right for very large and very small components.
- `AND` and `OR` guard a division or a cast, as does `CASE`, also of an outer column in a subquery. `count(DISTINCT (a, b))` takes little memory. `JOIN LATERAL ... USING`, a `FILTER` over a total, `round` of huge numbers, fields of structs, the items of a NULL array,
  `regexp_instr` with a group, and fractions of a second before 1970 give the right answers.
- The console labels only instants as UTC, runs a double click once, and says "Cancelled" only when the swarm has.

#### Memory, links and failures

- No query kills a node. The statement that was to blame gets 422, the others are run again, and the log says why a node or its worker died. An answer that had begun to arrive breaks off if the worker ends.
  Small statements no longer get 422 from a node that has run for long.
- A node ends its query worker if a write needs that memory. Below 512 MiB it keeps a smaller heap, for which small writes take up to a tenth more processor time, and writes to very wide tables more.
- On a nearly full node, the newest of a crowd of heavy queries start again and wait for memory. The minute after which a waiting statement gets 429 goes on through a change of worker.
- A query id no longer fails for good after two of its jobs have met a damaged summary.
- Scans and shuffles no longer crawl for ten minutes after the store has become slower.
- When cards stall, a tile that is on no sound card is fetched once, and not about three times. Objects that the store is slow to serve are no longer read one small range at a time.
- A task of over 3 s is logged, with its processor time, waits and transfers.
- Hundreds of writers that are stopped together all leave cleanly. Up to 160 nodes list a dead one as such within two minutes, even if the store takes seconds a request.
- A query that spills very many times no longer fails with "Too many open files".
- Scans, shuffles and merges no longer fill a thin link at the cost of look-ups and writes: they are [paced](mechanisms/links.md). On a distant store this takes more GETs, as do the earlier second copies of a query's small reads.
- Tasks, uploads and reads of the cache that are making progress are no longer started again. The cache on disk has a new layout, and is filled afresh after the upgrade.
- A dead node is listed as such although the nodes that watch it die or restart. In a swarm of up to 160, that takes a few more GETs.
- A waiting writer that has seen several committers unseated gives the next one longer, up to five times. Hundreds of writers could otherwise unseat each one before it had read their requests.
- Nodes that are stopped together just after the store was slow leave cleanly.
