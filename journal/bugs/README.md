# Every known bug

One entry for each: how it showed, its cause, the fix, its test and what the fix cost. The numbered ones were seen on 674a16c, and are in order of harm.
Whatever is not wholly fixed is in the [known issues](../../docs/known-issues.md).

| | | |
| --- | --- | --- |
| B1 | [A DELETE with now() or a subquery removes good rows that were written while it ran](B01-delete-takes-newer-rows.md) | fixed |
| B2 | [Operators are misread, so a DELETE takes other rows](B02-operators-are-misread.md) | fixed |
| B3 | [`x >= ALL (SELECT x FROM the_same_table)` is true of every row](B03-any-and-all.md) | fixed |
| B4 | [`OVER (w ORDER BY ts)` ignores `w`](B04-named-windows.md) | fixed |
| B5 | [A DROP TABLE IF EXISTS that is sent again destroys the next table of that name](B05-resent-statement-hits-next-table.md) | fixed |
| B6 | [A DROP with no id that lands late drops the next table](B06-late-drop.md) | fixed |
| B7 | [One wrong date from the store empties a table that has a retention](B07-wrong-date-expires-rows.md) | fixed |
| B8 | [Apiary deletes files that it did not write](B08-other-peoples-files-are-deleted.md) | fixed |
| B9 | [After one bad read, acknowledged rows are deleted](B09-a-carrier-deletes-its-own-rows.md) | fixed |
| B10 | [An upload that was redirected to a web page counts as stored](B10-a-redirected-upload-counts-as-stored.md) | fixed |
| B11 | [A lost or damaged version gives a short answer](B11-a-lost-version-forks-the-ledger.md) | **partly fixed: a loss that no request can show is not noticed** |
| B12 | [A flipped bit in the stored keys doubles batches that are sent again](B12-a-flipped-bit-doubles-batches.md) | fixed |
| B13 | [A mistyped `--bucket` URL stores rows in a local folder](B13-a-mistyped-bucket-is-a-local-folder.md) | fixed |
| B14 | [Line protocol stores a retry twice, or drops a line that was added to it](B14-lines-sent-again.md) | fixed |
| B15 | [INSERT changes values, and a date without quotes deletes every row](B15-insert-changes-values.md) | fixed |
| B16 | [`'{a,b}'::text[]` is a list of one](B16-text-cast-to-a-list.md) | fixed |
| B17 | [Two subqueries that differ only in the arguments of `generate_series` get one answer](B17-two-series-are-taken-for-one.md) | fixed |
| B18 | [`(a, b) < (3, 20)` and a constant `NOT IN` mistake NULL](B18-rows-and-not-in-mistake-null.md) | fixed |
| B19 | [An export followed by a DELETE loses the export](B19-a-script-loses-its-export.md) | fixed |
| B20 | [`apiary load --id` doubles rows, and drops a second Arrow stream](B20-a-resumed-load-doubles-rows.md) | fixed |
| B21 | [The Python client drops a partly named index](B21-pandas-index.md) | fixed |
| B22 | [Using a dropped table's name again cuts short its history and its query ids](B22-history-of-a-dropped-table.md) | fixed |
| B23 | [A line's time goes to the old time column](B23-line-goes-to-old-time-column.md) | fixed |
| B23 | [An INSERT ... SELECT that is sent again puts values in the wrong columns](B23-resent-insert-swaps-columns.md) | fixed |
| B23 | [A comment is run, digits are rounded, a checksum is ignored, bytes are stored as text, a read-only connection deletes](B23-values-and-guards-at-the-doors.md) | fixed |
| B24 | [Behind a gateway's 404s a node answers from a stale version](B24-a-gateways-404-gives-stale-answers.md) | fixed |
| B25 | [A directory whose disk has gone reads as an empty bucket](B25-an-unmounted-directory-reads-as-empty.md) | **partly fixed: on a machine that has no note of the bucket, and whose `/etc/fstab` and mount units do not name the disk, a node still begins a new one, which cannot be cured** |
| B26 | [A join without equal keys that is short of memory gives rows twice, loses them, or fails](B26-range-join-short-of-memory.md) | fixed |
| B27 | [A gateway's error sets the node's clock, so lines are stored under 1970](B27-a-gateways-date-sets-the-clock.md) | fixed |
| B28 | [A join that is too large to hash tests the wrong columns](B28-large-join-tests-wrong-columns.md) | fixed |
| B29 | [A large join on two keys loses matches on -0.0](B29-merge-join-minus-zero.md) | fixed |
| B30 | [An outer join with USING or NATURAL gives NULL for its key](B30-using-loses-its-key.md) | fixed |
| B31 | [`now() AT TIME ZONE z` is another instant](B31-now-at-a-time-zone.md) | fixed |
| B32 | [Moving aggregates, `corr`, local dates, `to_char`, `^` and `WITH ROLLUP` are wrong](B32-ordinary-farm-sql.md) | fixed |
| B33 | [The same query id gave two different answers](B33-one-id-two-answers.md) | fixed |
| B34 | [`t FOR VERSION AS OF 1` and `t old VERSION AS OF 1` read the present](B34-as-of-after-an-alias.md) | fixed |
| B35 | [A flipped bit in a spill file gives a wrong sum](B35-flipped-bit-in-spill-file.md) | fixed |
| B36 | [A cut answer looks whole over HTTP/1.0](B36-a-cut-answer-looks-whole.md) | fixed |
| B37 | [With summaries a stuck sensor has a variance, and NULL equals NULL beside last_value](B37-summaries-stuck-sensor.md) | fixed |
| B38 | [= and IS NOT DISTINCT FROM in joins get one rule for NULL](B38-one-rule-for-null.md) | fixed |
| B39 | [A correlated condition is applied after a window, DISTINCT, OFFSET or outer join](B39-correlated-conditions-are-lifted.md) | fixed |
| B40 | [The ORDER BY of a subquery is dropped](B40-the-order-of-a-subquery.md) | fixed |
| B41 | [Differences from Postgres and DuckDB that the manual admitted](B41-differences-that-the-manual-admits.md) | **fixed: a few rare forms are refused, and not answered (see Cost)** |
| B42 | [A number sent without a type turns its context into text](B42-numbers-without-a-type.md) | fixed |
| B43 | [(VALUES (uuid())) is drawn anew in each task](B43-values-drawn-in-each-task.md) | fixed |
| B44 | [A prepared `SELECT *` swaps columns, and an oid names another table](B44-prepared-columns-and-oids.md) | fixed |
| B45 | [`DISTINCT ON (1)`, `ISNULL` and five more clauses are misread](B45-smaller-clauses.md) | fixed |
| B46 | [Differences found by other engines' test suites](B46-other-engines-suites.md) | **fixed: a number beyond a double is refused by name, and not answered** |
| B47 | [After the carrier is shown a web page, no node can write](B47-a-web-page-stops-all-writers.md) | fixed |
| B48 | [With the list of tokens lost or damaged, a node lets anybody in](B48-damaged-settings-let-anybody-in.md) | fixed |
| B49 | [A node grows past `--memory`](B49-a-node-passes-its-memory.md) | **fixed from 256 MiB up. The promise could not be kept below that** |
| B50 | [Legal writes of long values kill every node that compacts them](B50-long-values-kill-compaction.md) | **partly fixed: no row kills a compaction, but a small node cannot read every row of the first release** |
| B51 | [A list or a long text that is repeated on every row kills the node](B51-a-value-copied-to-every-row.md) | fixed |
| B52 | [A cancelled query went on for minutes, and blocked its node](B52-work-that-would-not-stop.md) | fixed |
| B53 | [A statement of 200 bytes is parsed for ever](B53-a-short-statement-parses-for-ever.md) | fixed |
| B54 | [Four statements overflow a stack, and end the node](B54-statements-overflow-a-stack.md) | fixed |
| B55 | [A short statement or a small Arrow body allocates without bound](B55-allocation-without-bound.md) | fixed |
| B56 | [A DELETE on a wide table takes three times the node's memory, and small INSERTs get 422](B56-a-delete-on-a-wide-table.md) | fixed |
| B57 | [A stalled disk stops all SQL once three queries spill](B57-stalled-disk-stops-all-sql.md) | fixed |
| B58 | [Nodes that died one after another made a query late, or failed it](B58-deaths-in-turn.md) | **partly fixed: the sixteenth death in turn fails a query, and no fix is possible** |
| B59 | [Two stuck nodes passed a task back and forth while others were idle](B59-two-stuck-nodes.md) | fixed |
| B60 | [One worker's broken disk or small memory failed a query that the others could run](B60-one-bad-worker.md) | fixed |
| B61 | [A damaged outline, floor or ticket stops writes](B61-damaged-hints-floors-and-tickets-stop-writes.md) | fixed |
| B62 | [A writer that missed one hint confirms nothing for minutes](B62-a-writer-that-missed-a-hint-stalls.md) | fixed |
| B63 | [A revoked reader, or a stranger, keeps everybody else out](B63-readers-and-strangers-keep-writers-out.md) | fixed |
| B64 | [A spread query fails because nodes plan it differently](B64-nodes-plan-differently.md) | fixed |
| B65 | [An applied statement gets 4xx when it is sent again, and one id is accepted for two statements](B65-applied-statement-refused.md) | fixed |
| B66 | [An INSERT was shown as succeeded with nothing saved, or as cancelled although it was saved](B66-false-state-of-an-insert.md) | fixed |
| B67 | [After 40003 a look finds nothing, and the row lands later](B67-the-look-after-40003.md) | fixed |
| B68 | [`/healthz` says 200 on a node that is cut off](B68-healthy-while-cut-off.md) | fixed |
| B69 | [A copy of a live bucket refuses writes with a key for ever](B69-a-live-copy-refuses-keyed-writes.md) | fixed |
| B69 | [Spread queries failed with two builds in a swarm](B69-two-builds-in-one-swarm.md) | fixed |
| B70 | [After the cache folder is deleted, nothing can spill](B70-no-spill-after-cache-deleted.md) | fixed |
| B71 | [A long export broke off, however often it was tried](B71-a-long-answer-was-swept.md) | fixed |
| B72 | [Sorts and joins of wide rows get 422 where they should spill](B72-wide-sorts-refused.md) | fixed |
| B73 | [A DELETE by a row's age is refused, and so is the loser of a race to ADD COLUMN IF NOT EXISTS](B73-ordinary-statements-refused.md) | fixed |
| B74 | [Lines for Soil miss CREATE TABLE Soil, and a misspelt tag changes a declared series](B74-lines-miss-declared-table.md) | fixed |
| B75 | [The Python client refuses the same rows, says `Refused` after a commit, and gives up on cut headers](B75-the-python-client.md) | fixed |
| B76 | [A damaged shuffle is reported as invalid SQL](B76-a-damaged-shuffle-is-blamed-on-the-sql.md) | fixed |
| B76 | [A subquery in VALUES and a misplaced list give 500](B76-mistakes-in-sql-give-500.md) | fixed |
| B77 | [Telegraf loses readings in an outage, and drops good lines with a bad one](B77-the-telegraf-recipe.md) | fixed |
| B78 | [Dropped tables are polled for ever and count towards the limit on tables](B78-dropped-tables.md) | fixed |
| B79 | [Times become integers in Parquet, an empty query id is shared, and a claim about stolen boards](B79-parquet-times-empty-ids-stolen-boards.md) | fixed |
| B79 | [`to_timestamp(1767225600.123)` ends in .122999](B79-to-timestamp-loses-a-microsecond.md) | fixed |
| B80 | [One flipped bit in a hint has a batch stored as a file of the wrong type](B80-a-damaged-outline-stores-a-bad-file.md) | fixed |
| B81 | [A retention of '1 month' deletes a row of 1 July on 31 July](B81-a-month-of-retention.md) | fixed |
| B82 | [While the store refuses one file, the table's other files stay unmerged](B82-one-unreadable-file.md) | fixed |
| B83 | [A dead node held up a second scan, the cache left too little free, and a slow reader kept heavy queries out](B83-three-smaller-faults.md) | **partly fixed** |

## Seen on e253b37

| | | |
| --- | --- | --- |
| K1 | [A Postgres transaction that never commits still destroys rows](K1-a-transaction-that-never-commits-destroys-rows.md) | fixed |
| K2 | [The zone of a connection was ignored](K02-the-zone-of-a-connection.md) | fixed |
| K3 | [`ifnull` and `nvl` make text of times](K03-ifnull-makes-text-of-times.md) | fixed |
| K4 | [A field of a pattern was dropped](K04-a-field-of-a-pattern-is-dropped.md) | fixed |
| K5 | [Line protocol doubles readings when batches overlap](K5-lines-are-points.md) | fixed |
| K6 | [One bad line loses the good ones beside it](K6-one-bad-line-loses-the-batch.md) | fixed |
| K7 | [Names that InfluxDB keeps apart share a column or a row](K7-names-that-influxdb-keeps-apart.md) | fixed |
| K8 | [`retention = '1m'` is a minute](K08-one-m-is-a-minute.md) | fixed |
| K9 | [Loading a file twice doubles its rows](K09-a-file-loaded-twice.md) | fixed |
| K10 | [Appends share a version with a DELETE or a merge](K10-appends-share-a-version-with-a-rewrite.md) | fixed |
| K11 | [A repair gave up objects that the store had only mislaid](K11-a-repair-gives-up-what-the-store-only-mislaid.md) | fixed |
| K12 | [A store that is atomic only within one gateway passes the probe](K12-a-store-that-is-atomic-only-within-a-gateway.md) | fixed, as far as a test can show a store to be wrong |
| K13 | [A board that starts before its disk is mounted begins a new bucket](K13-a-board-begins-a-new-bucket.md) | fixed for the service in `deploy/` |
| K14 | [Rows expired early over time that no node had measured](K14-time-that-no-node-measured.md) | fixed |
| K15 | [The store lost its newest objects, and the check said "sound"](K15-a-store-that-goes-back-is-called-sound.md) | fixed for nodes that have a `--cache-dir` |
| K16 | [Four known issues came of nodes, files and backups of 674a16c](K16-what-the-first-release-left.md) | fixed, but for one thing that only an old backup can cause, which the upgrade step states |
| K17 | [Bytes were parsed or believed before their checksum had passed](K17-bytes-believed-before-their-checksum.md) | fixed |
| K18 | [`ts AT TIME ZONE 'UTC' AT TIME ZONE z` was refused](K18-at-time-zone-utc.md) | fixed |
| K19 | [Wrong results that DataFusion has fixed since release 55](K19-fixes-in-later-datafusion.md) | fixed |
| K20 | [Local buckets did not add up](K20-local-buckets-do-not-add-up.md) | fixed |
| K21 | [Five departures from Delta's protocol and S3's documents](K21-delta-and-s3-as-documented.md) | fixed, except that `vacuumProtocolCheck` was tried and left out |
| K22 | [Three faults of the console](K22-three-faults-of-the-console.md) | fixed |
| K23 | [`count(DISTINCT (a, b))` runs out of memory, and `n = 0 OR 10 / n > 1` fails](K23-distinct-rows-and-guarded-divisions.md) | fixed |
| K24 | [A restore makes a revoked token work again](K24-a-restore-brings-back-a-revoked-token.md) | fixed |
| K25 | [The installed default sends tokens in the clear](K25-the-installed-default-sends-tokens-in-the-clear.md) | fixed |
| K26 | [One garbled read made a healthy node give up its lease](K26-a-garbled-read-back-costs-a-lease.md) | fixed |
| K27 | [After a broken Postgres connection there is no safe way to send a write again](K27-no-way-to-send-a-postgres-write-again.md) | fixed |
| K28 | [Kept partials held totals of deleted rows for 16 days](K28-partials-keep-totals-of-deleted-rows.md) | fixed |

## Found since

| | |
| --- | --- |
| [A check or a repair never ends beside steady writers on a slow link](new-a-check-follows-the-writers-for-ever.md) | fixed |
| [A crowd of heavy queries holds up a light one](new-a-crowd-holds-up-light-queries.md) | **partly fixed: dozens of different heavy statements that come just after a light one still hold it up** |
| [A dead node is listed as alive for over two minutes](new-a-dead-node-is-listed-for-over-two-minutes.md) | fixed |
| [Writers that are stopped together do not leave in time](new-writers-that-stop-together-do-not-leave.md) | fixed |
| [One node makes all the packs of a short backlog](new-a-short-backlog-is-not-shared.md) | fixed |
| [New: a decimal result of 39 digits is given as a tenth of itself](new-a-decimal-of-39-digits-is-a-tenth-of-itself.md) | **fixed: such a result is refused, as a larger one always was** |
| [New: a file that holds another sound file's bytes is believed](new-a-file-with-anothers-bytes.md) | fixed |
| [A stale listing hides the id of a DROP that did nothing from a backup](new-a-stale-listing-hides-an-id-from-a-backup.md) | fixed |
| [A window by series over wide rows breaks off](new-a-window-by-series-breaks-off.md) | **partly fixed: an answer that is not held back can still break off** |
| [Beside a node of 674a16c, a DROP that is sent again can take the next table](new-beside-nodes-of-the-first-release.md) | fixed |
| [A call on rows that share one long text goes on when its client has gone](new-calls-on-rows-that-share-a-long-text.md) | fixed |
| [On a slow store, a client that goes from node to node never gets a finished job's answer](new-each-join-begins-from-nothing.md) | **partly fixed: a stage that is read in part, and the last step of a long answer, are still lost with the connection** |
| [Writing to thousands of tables takes a node past its memory](new-each-written-table-keeps-memory.md) | **partly fixed: the upkeep of dozens of very wide tables that are being written can still pass the limit, and a listing can then get 429** |
| [One client's long queries keep another's from its turn](new-long-queries-keep-every-grant.md) | **partly fixed: queries that have begun to send rows, or are still being planned, keep their grants** |
| [New: some ordinary SQL is refused](new-ordinary-sql-that-is-refused.md) | **partly fixed: what the reviews met is answered; some forms that other engines' suites and a hunt for wrong answers use are still refused** |
| [Queries took 60 and 65 s on a busy machine](new-queries-of-over-60-seconds.md) | **partly fixed: two needless waits are gone, and a backlog still passes the limit** |
| [A backup or a collector believes one wrong reply](new-a-backup-believes-one-wrong-reply.md) | fixed |
| [A backup inherits ids and marks that are not its own](new-a-backup-inherits-ids-and-marks-that-are-not-its-own.md) | fixed |
| [A checkpoint that holds the bytes of another hides acknowledged rows](new-a-checkpoint-with-the-bytes-of-another.md) | fixed |
| [New: a constant takes the type of the wrong neighbour](new-a-constant-takes-the-type-of-the-wrong-neighbour.md) | fixed |
| [New: a correlated total that comes to a constant is NULL](new-a-constant-total-is-null.md) | fixed |
| [New: the second key of an `ORDER BY` is ignored above a `GROUP BY`](new-a-count-is-taken-for-unique.md) | fixed |
| [New: a node that stops just after a query has failed can hang](new-a-deadlock-as-the-query-threads-stop.md) | fixed |
| [A DELETE cannot be followed or cancelled by its id](new-a-delete-cannot-be-cancelled.md) | fixed |
| [New: a `DELETE` with `random()` takes too few rows](new-a-delete-draws-twice.md) | fixed |
| [New: a correlated `DELETE` removes too few rows if another of its subqueries has a `LIMIT`](new-a-delete-works-out-a-subquery-twice.md) | fixed |
| [New: `random()` is drawn twice for a row, or once for many](new-a-draw-is-made-twice.md) | fixed |
| [One garbled read of the start of a sound version is reported as damage](new-a-garbled-start-of-a-version-is-called-damage.md) | fixed |
| [A healthy node gave up a young lease](new-a-healthy-node-gave-up-its-lease.md) | fixed |
| [New: a join of three tables loses a condition](new-a-join-of-three-loses-a-condition.md) | fixed |
| [New: `x IN (1, coalesce(y, 2))` compares every row with the same values](new-a-list-with-a-case-is-taken-for-constant.md) | fixed |
| [A lost `job` gives a query's id a second answer](new-a-lost-job-gives-a-second-answer.md) | fixed |
| [A lost `answered` or `kept` gives a query's id a second answer](new-a-lost-slot-gives-a-second-answer.md) | fixed |
| [New: `-(a & b)` and `a & -a` have wrong values](new-a-minus-is-taken-to-flip-bits.md) | fixed |
| [A node of 512 MiB reached 519 under random faults](new-a-node-passed-its-memory-under-faults.md) | fixed |
| [New: an outer join with a random condition reads each key only once](new-a-random-join-reads-distinct-keys.md) | fixed |
| [New: `random()` in the `ON` of a join is drawn once for each row of one side](new-a-random-join-samples-one-side.md) | fixed |
| [After refusing a join its memory, a small node refuses every query](new-a-refusal-is-reported-as-a-panic.md) | fixed |
| [A query whose last step was refused is shown as succeeded](new-a-refused-last-step-is-called-succeeded.md) | fixed |
| [A repair gives up sound rows if its reads are garbled on their way](new-a-repair-believes-a-garbled-read.md) | fixed |
| [A repair of many lost summaries takes very long](new-a-repair-of-many-summaries-is-slow.md) | fixed |
| [A repair of a live bucket's plain copy takes minutes](new-a-repair-of-a-live-copy-is-slow.md) | fixed |
| [A repair stops at a hole that no listing or hint shows](new-a-repair-stops-at-a-hole-that-nothing-shows.md) | fixed |
| [A repair takes the table of another bucket from its backup](new-a-repair-takes-another-buckets-backup.md) | fixed |
| [New: a column whose name was a repeat is taken for one of the outer query](new-a-repeated-name-hides-no-outer-column.md) | fixed |
| [A resumed load does not notice that a file has become shorter](new-a-resumed-load-misses-a-shorter-file.md) | fixed |
| [A query that starts again waits a second minute](new-a-second-minute-in-the-queue.md) | fixed |
| [New: a series of times for each row is empty beyond 2262, and is of dates between dates](new-a-series-for-each-row-has-wrong-times.md) | fixed |
| [A statement is applied twice if its table's `key_retention` is under a day](new-a-short-key-retention-forgets-statements.md) | fixed |
| [A shorter batch of lines is dropped if it differs from a longer one only in what is rounded away](new-a-shorter-batch-that-rounds-alike.md) | fixed |
| [A slow DELETE never ends beside quicker ones of the same file](new-a-slow-delete-starves.md) | fixed |
| [A spilling query once hung for ten minutes](new-a-spilling-query-once-hung.md) | fixed |
| [A stranger's unfinished handshakes fill a small node](new-a-strangers-handshakes-fill-a-small-node.md) | fixed |
| [A stranger's unfinished requests fill a small node](new-a-strangers-heads-fill-a-small-node.md) | fixed |
| [New: a correlated subquery takes one column for another of the same name](new-a-subquery-confuses-two-columns-of-one-name.md) | fixed |
| [A subquery without rows is believed not to be NULL](new-a-subquery-without-rows-is-never-null.md) | fixed |
| [New: from summaries, a sum of both infinities is below every number](new-a-sum-of-infinities-from-summaries.md) | fixed |
| [A time without seconds, in a named zone, is an hour out](new-a-time-without-seconds-is-an-hour-out.md) | fixed |
| [New: a union of three swaps the columns of a branch](new-a-union-of-three-swaps-columns.md) | fixed |
| [An INSERT that waits for its commit is unknown on other nodes](new-a-waiting-insert-is-unknown-elsewhere.md) | fixed |
| [New: a `WITH` query that is named twice has other rows each time](new-a-with-query-differs-from-itself.md) | fixed |
| [New: a `WITH` query that is named twice must fit in memory](new-a-with-query-named-twice-must-fit-in-memory.md) | fixed |
| [A negative zero comes back as 0 from the Postgres door](new-a-zero-loses-its-sign-at-the-postgres-door.md) | fixed |
| [An aggregate that has spilt is refused the memory to combine its runs](new-an-aggregate-cannot-combine-its-runs.md) | fixed |
| [A gateway that sends a request's headers back can have an upload count as stored](new-an-echoing-gateway-passes-for-the-store.md) | fixed |
| [`apiary check` calls a kept result with no rows damaged](new-an-empty-partial-is-called-damaged.md) | fixed |
| [An error that quotes a long value takes nodes past their memory](new-an-error-quotes-megabytes.md) | fixed |
| [`Idempotency-Key` is ignored on statements and on lines](new-an-idempotency-key-is-ignored.md) | fixed |
| [One bad line stops a Telegraf from before 1.35 for good](new-an-older-telegraf-is-stuck-on-a-bad-line.md) | fixed |
| [New: a column of the outer query is taken never to be NULL](new-an-outer-column-is-never-null.md) | fixed |
| [New: an output is taken for a column of the input](new-an-output-hides-a-column-of-the-input.md) | fixed |
| [Writing an answer down takes a node past its memory, or kills it](new-answers-are-written-outside-memory.md) | fixed |
| [A small Arrow body holds up every write on its node](new-arrow-bodies-that-go-over-the-same-bytes.md) | fixed |
| [`apiary backup --keep` of an emptied bucket deletes the only real backup](new-backups-of-an-emptied-bucket-push-out-the-real-ones.md) | fixed |
| [Ordinary queries are refused because two columns would have one name](new-columns-of-one-name-are-refused.md) | fixed |
| [New: a join takes one of two columns of the same name for the other](new-columns-of-one-name.md) | fixed |
| [New: a condition selects other rows once it has been moved down the plan](new-conditions-change-as-they-move.md) | fixed |
| [`count(t.*)` counts the rows that an outer join pads](new-count-of-a-table-counts-padded-rows.md) | fixed |
| [New: the judge of the nested queries is itself wrong now and then](new-duckdb-judges-wrongly.md) | fixed |
| [A panic in one duty ends a table's upkeep until the node is restarted](new-duty-that-panics.md) | fixed |
| [New: elements of two `array_agg`s in different orders are refused, and one of distinct values is wrong](new-elements-of-two-ordered-arrays.md) | fixed |
| [New: a query shows `a.id` where it was asked for `b.id`](new-filter-shows-the-other-column.md) | fixed |
| [The flags of a pattern hide its cost](new-flags-hide-the-cost-of-a-pattern.md) | fixed |
| [New: four small differences in text](new-four-small-differences-in-text.md) | fixed |
| [On a slow store, jobs read slightly more than is promised](new-jobs-give-way-too-little-on-a-slow-store.md) | fixed |
| [Of several Parquet files in one body, all but the first are dropped](new-joined-parquet-files-lose-rows.md) | fixed |
| [New: groups go missing when a latest value and a count are asked of a random sample](new-latest-value-of-a-random-sample.md) | fixed |
| [The leases of ten thousand nodes ask too much of the store around an outage](new-leases-flood-the-store.md) | fixed |
| [New: `count(*) OVER ()` counts only the rows of the `LIMIT`, or the `LIMIT` is lost](new-limit-taken-before-a-window.md) | fixed |
| [After a repair, lines that are sent again can count twice](new-lines-sent-again-after-a-repair-count-twice.md) | fixed |
| [A long DELETE never ends beside other DELETEs, and a dead one can hold up compaction for hours](new-long-delete-waits.md) | fixed |
| [New: asyncpg cannot send a float as a `numeric`, nor read one of over 28 digits](new-long-numerics-at-the-postgres-door.md) | fixed |
| [New: an `ORDER BY` or an `unnest` takes one expression for another of the same name](new-lookalike-expressions-are-taken-for-each-other.md) | fixed |
| [New: a name is found in the wrong query](new-names-are-found-in-the-wrong-query.md) | fixed |
| [New: `nullif` makes a `REAL` of a decimal](new-nullif-makes-a-real-of-a-decimal.md) | fixed |
| [New: `NULLS FIRST` also moves the NULLs within an array or a row](new-nulls-first-reaches-into-arrays.md) | fixed |
| [New: a sensor that sits exactly at its target is not found, with summaries](new-offset-from-a-sum-of-doubles.md) | fixed |
| [One garbled read passes for damage in a repair, or for an unsafe store](new-one-garbled-read-passes-for-damage.md) | fixed |
| [One `query_id` is accepted for a spread query and for a write](new-one-id-for-a-query-and-a-write.md) | fixed |
| [One wrong date deletes the marks of lines, and a shorter retry then counts twice](new-one-wrong-date-deletes-marks.md) | fixed |
| [One wrong bit in a listing, or one wrong date, deletes what is needed](new-one-wrong-reply-deletes-too-much.md) | fixed |
| [New: operators on bits round a fraction](new-operators-on-bits-round-a-fraction.md) | fixed |
| [Planning that hardly allocates goes on when its client has gone](new-planning-that-hardly-allocates-never-stops.md) | fixed |
| [Postgres clients take no turns](new-postgres-clients-take-no-turns.md) | fixed |
| [Long scripts and unread cursors at the Postgres door take a node past its memory](new-postgres-scripts-and-cursors-pass-memory.md) | fixed |
| [New: the Python client can wait for ever on a connection that its node has forgotten](new-python-client-has-no-keepalive.md) | fixed |
| [New: the Python client takes `WITH ... INSERT` for a query](new-python-takes-an-insert-for-a-query.md) | fixed |
| [New: sound queries are refused for faults in their own plan](new-queries-refused-by-their-own-plan.md) | fixed |
| [New: `extract(minute FROM ts) / 60` and `sum(ticks) / count(*)` lose their fraction](new-quotients-lose-their-fraction.md) | fixed |
| [New: a random key of `DISTINCT ON`, a window or a sort is drawn again and again](new-random-keys-are-drawn-again.md) | fixed |
| [New: a result has the wrong type, so a zone moves it the wrong way or a quotient loses its fraction](new-results-of-the-wrong-type.md) | fixed |
| [Rows expire late if all nodes are restarted just after their write](new-rows-expire-late-after-a-restart.md) | fixed |
| [Counting or replacing every match of a pattern can take hours, and cannot be stopped](new-searches-that-read-the-whole-text.md) | fixed |
| [New: a NaN in an older file counts as below zero, and a DELETE takes it](new-signed-nan-in-older-files.md) | fixed |
| [Statements that are slow to plan hold up all other queries on their node](new-slow-planning-holds-up-a-node.md) | fixed |
| [New: an order by some formulas "does not satisfy order requirements"](new-some-formulas-cannot-be-sorted-by.md) | fixed |
| [New: queries that 674a16c answered are refused since sorts are placed afresh](new-sorting-afresh-refuses-queries.md) | fixed |
| [Statements that ran during a backup are refused for good after its restore](new-statements-during-a-backup-are-refused-after-its-restore.md) | fixed |
| [New: a subquery that gives -0.0, or a pattern, selects and deletes the wrong rows](new-subquery-values-mislead-the-simplifier.md) | fixed |
| [The arguments of a table function can kill a node, or hold a thread for hours](new-table-function-arguments-escape-the-limits.md) | fixed |
| [A young node's bill left out many of its requests](new-the-bill-leaves-out-requests.md) | fixed |
| [A full cache passes its size by one block](new-the-cache-leaves-out-its-id.md) | fixed |
| [New: `x % 1` of a decimal is 0, and `x * 0` rounds its neighbours](new-the-fraction-of-a-decimal-is-zero.md) | fixed |
| [A spread query is called succeeded during its last step, and cannot be cancelled then](new-the-last-step-cannot-be-cancelled.md) | fixed |
| [At 256 MiB a sort is refused instead of spilling, once the node has run for a while](new-the-programs-pages-crowd-out-sorts.md) | fixed |
| [New: three rare wrong answers](new-three-rare-wrong-answers.md) | fixed |
| [A backup that is restored twice gives a version's number two meanings](new-two-restores-use-one-version-number.md) | fixed |
| [New: two subqueries get one answer when both read kept partial results](new-two-subqueries-get-one-kept-answer.md) | fixed |
| [A wide row before IN, or a long chain of pipes, ends the node](new-wide-rows-and-long-pipes-overflow-a-stack.md) | fixed |
| [A write token can use up every table name](new-write-token-makes-tables.md) | fixed |
| [New: forms that had just been taught gave wrong answers](new-wrong-answers-of-newly-answered-forms.md) | fixed |
| [Asking after a statement could report damage in a sound table](new-a-merged-run-of-keys-is-reported-as-damage.md) | fixed |
| [Nodes die in ordinary scans, and old nodes refuse small statements](new-nodes-die-of-a-refused-allocation.md) | fixed |
| [A table that has taken line protocol gets no packs](new-a-table-with-tags-gets-no-packs.md) | fixed |
| [A job that was cancelled before any task began could run after it was swept](new-a-cancelled-job-is-swept-unannounced.md) | fixed |
| [An id failed for good after two of its jobs had met a damaged summary](new-an-id-fails-for-good-after-a-damaged-summary.md) | fixed |
| [An `UPDATE ... FROM` of three million keys is refused](new-a-large-update-is-refused.md) | **fixed for that size; the matches must still fit in memory** |

## Seen on b51c7532

| | |
| --- | --- |
| [R1: an ambiguous name, or a comment that ends in CR, makes a DELETE take every row](R01-delete-using-and-comments.md) | fixed |
| [R2: in a transaction, a view of a written table reads as empty](R02-a-view-of-a-written-table-reads-as-empty.md) | fixed |
| [R3: `now()` moves within a transaction](R03-now-moves-within-a-transaction.md) | fixed |
| [R4: a change of columns passes for a drop](R04-a-change-of-columns-passes-for-a-drop.md) | fixed |
| [R5: an upsert beside another client's `ADD COLUMN` overwrites the wrong column](R05-an-upsert-overwrites-the-wrong-column.md) | fixed |
| [R6: a held `DELETE` or `UPDATE` takes another writer's equal row](R06-a-held-delete-takes-another-writers-row.md) | fixed |
| [R7: a primary key has duplicates after lines without timestamps](R07-untimed-lines-escape-a-primary-key.md) | fixed |
| [R8: `SET apiary.query_id; INSERT; RESET` drops the id, so a resend doubles the rows](R08-reset-takes-the-id-away.md) | fixed |
| [R9: a `COMMIT` of several tables can stay half applied](R09-a-commit-of-several-tables-stays-half-applied.md) | fixed |
| [R10: a redone upsert loses its unchanged rows, and its count can be false](R10-a-redone-upsert-loses-rows.md) | fixed |
| [R11: a write that was applied is told "not applied" when it is sent again](R11-an-applied-write-is-told-not-applied.md) | fixed, within limits |
| [R12: `DELETE ... RETURNING` commits, and then fails with a code that means "not applied"](R12-returning-fails-after-its-commit.md) | fixed |
| [R13: a setting that is asked for on connecting is ignored](R13-settings-on-connecting.md) | fixed |
| [R14: lines lost fields, or were taken for other points](R14-points-are-mixed-up.md) | fixed, but for rows from before format 2, which have no cure |
| [R15: lines got 204 and were kept nowhere](R15-lines-are-kept-nowhere.md) | fixed |
| [R16: a batch doubles after `RESTORE` of a dropped table, and a paused write reports damage](R16-keys-after-a-restore-and-false-damage.md) | fixed |
| [R17: rows of a CSV file are taken for a title or a header](R17-rows-taken-for-a-title.md) | fixed |
| [R18: numbers, times and line ends in files are misread](R18-values-are-misread.md) | fixed |
| [R19: a parameter is described as an integer, so asyncpg sends 0 for 0.25](R19-parameters-told-to-be-integers.md) | fixed |
| [R20: a change of type, a bare NUMERIC and --create lose digits](R20-chosen-types-lose-digits.md) | fixed up to 38 places |
| [R21: apiary load doubles a file, or stores half a line](R21-a-load-doubles-a-file.md) | fixed, but for two limits |
| [Leads on files, and smaller faults at their doors](new-leads-on-files.md) | fixed, or no bug |
| [R22: drivers outside UTC store a `TIMESTAMP` shifted by hours](R22-drivers-shift-a-timestamp.md) | fixed |
| [R23: empty text comes back from CSV as NULL, and a cut CSV answer can look whole](R23-csv-empty-text-and-cut-answers.md) | **partly fixed: a reader that takes a last line without its ending still cannot tell a cut by the node's death** |
| [R23: drivers read infinity as NaN or throw, and SQLAlchemy cannot list schemas](R23-forms-that-drivers-read.md) | fixed |
| [R24: a materialized view differs from its own query](R24-a-materialized-view-differs-from-its-query.md) | fixed |
| [R25: a view shows other columns once its table gains, loses or regains one](R25-a-view-changes-its-meaning.md) | fixed |
| [R26: `DISTINCT ON` invents rows from ties, and a `WITH` query gives two results](R26-ties-and-with-queries.md) | fixed |
| [R27: a repair doubles or loses rows beside a change of columns, a RESTORE or an expiry](R27-repair-knows-every-kind-of-version.md) | fixed |
| [R28: after the upgrade a column reads as the clock, and lines double or go to other columns](R28-the-upgrade-changes-meanings.md) | fixed |
| [R29: a materialized view loses or doubles expired rows](R29-a-materialized-view-misses-an-expiry.md) | **fixed, but a repeat is refused after `DROP COLUMN`** |
| [R30: sums of durations wrap at a day, and other rare wrong answers](R30-rare-wrong-answers.md) | fixed |
| [R31: alerts stay silent, or post from a trial restore](R31-alerts.md) | fixed |
| [R31: the upgrade leaves a false lost shed](R31-the-upgrade-leaves-a-lost-shed.md) | fixed |
| [R32: one damaged table fails every table's backup](R32-one-damaged-table-fails-the-backup.md) | fixed |
| [R32: rows expire early after a restore; late mounts; other Delta readers](R32-rows-expire-early-after-a-restore.md) | **partly fixed: the late mount and a stream's missed rows have no cure** |
| [R33: a damaged, forgetful or split store gives stale answers, or lets work happen twice](R33-a-store-that-forgets.md) | **partly fixed** |
| [R34: lines for many wide tables took a small node past its memory, and might never finish](R34-wide-tables-pass-a-small-nodes-memory.md) | fixed |
| [R35: each query of `pg_catalog` leaks 5 MiB](R35-catalog-queries-leak.md) | fixed |
| [R36: a line named like a view got its batch 503 for ever](R36-a-line-named-like-a-view.md) | fixed |
| [R37: a `write` token, which "can destroy nothing", overwrote any keyed row or point](R37-a-write-token-overwrites.md) | fixed |
| [R38: savepoints take a node past its memory, and unread answers give others 422](R38-what-a-connection-holds.md) | fixed |
| [R39: one slow write held up those of other tables](R39-a-slow-write-holds-up-others.md) | fixed |
| [R40: one failure was paid for in every stage of a query](R40-one-failure-is-paid-for-in-every-stage.md) | **partly fixed: a swarm that is behind still answers late** |
| [R40: the pacer took a slow store for a queue](R40-the-pacer-takes-a-slow-store-for-a-queue.md) | fixed |
| [R41: poison that spreads, dead nodes that stay listed, and a thread that is kept](R41-poison-dead-nodes-and-kept-threads.md) | **partly fixed: a cancelled statement can keep its thread, and a dead node outlasts two waves of dead watchers** |
| [A statement that had to run alone blocked its node for a minute](new-a-statement-that-must-run-alone-blocks-its-node.md) | fixed |
| [An old notice listed a dead node as alive](new-an-old-notice-lists-a-dead-node.md) | fixed |
| [No node sweeps after the store's clock is put right](new-no-sweep-after-the-clock-is-put-right.md) | fixed |
| [R42: nodes that pass their memory, and dropped tables that stay](R42-nodes-that-pass-their-memory.md) | **partly fixed: a dropped name still takes some memory and ten objects** |
| [R43: a reader bars a write, a webhook's path shows, and tokens travel in the clear](R43-tokens-and-webhooks.md) | fixed |
| [R44: the console wrote to the wrong table, doubled an INSERT, and showed what was not so](R44-the-console-misleads.md) | fixed |
| [A materialized view misreads its query](new-a-materialized-view-misreads-its-query.md) | fixed |
| [The loss of the floor's checkpoint costs sound later writes](new-a-lost-checkpoint-costs-later-writes.md) | fixed |
| [Lines that are sent again undo a correction, once one of them has become good or bad](new-a-resend-is-known-only-by-its-good-lines.md) | fixed |
| [A transaction sees a primary key twice after its second upsert](new-a-second-upsert-doubles-a-key.md) | fixed |
| [`TIMESTAMP AS OF` takes the wrong version](new-a-time-names-the-wrong-version.md) | fixed |
| [A transaction cannot write a column that was added after its first write](new-a-transaction-misses-a-new-column.md) | fixed |
| [Of two Telegrafs that race to make a table, one drops its readings](new-two-telegrafs-race-to-make-a-table.md) | fixed |
| [A line that its token may not apply added its columns](new-a-forbidden-line-adds-its-columns.md) | fixed |
| [`RETURNING *` in a transaction got 40003 after a new column](new-returning-all-after-a-new-column.md) | fixed |
| [A commit of several tables was called damaged if another client had made one](new-a-joint-commit-prepares-rows-in-no-file.md) | fixed |
| [Replacing a table by a query of itself lost a new column](new-a-replacement-forgets-a-new-column.md) | fixed |
| [A time splits a commit of several tables](new-a-time-splits-a-joint-commit.md) | fixed |
| [A slow commit of several tables never gets through](new-a-slow-joint-commit-starves.md) | fixed |
| [Telegraf's Postgres output lost its tags, and readings with odd names](new-telegraf-loses-its-tags-and-odd-names.md) | fixed |
| [A repair leaves two rows for one point of line protocol](new-a-repair-doubles-points.md) | fixed |
| [A repair ignores a backup that has every row](new-a-repair-ignores-the-newest-backup.md) | fixed |
| [`--adopt-files` keeps both the old and the new row of a lost UPDATE](new-adopting-a-lost-update.md) | fixed, for files that this release writes |
| [New: after a restore, one id names two notices](new-alert-id-names-two-notices.md) | fixed |
| [New: an alert skips periods while its webhook is down](new-alert-skips-periods.md) | fixed |
| [A backup has half of a COMMIT of several tables](new-a-backup-has-half-of-a-commit.md) | fixed |
| [A repair doubles or loses rows after several losses](new-a-repair-after-several-losses.md) | fixed, but for updates that are reported as lost though all is back |
| [A version that returns while its table is dropped is deleted](new-a-version-that-returns-to-a-dropped-table-is-deleted.md) | fixed |
| [An older copy of the expired keys lets a view count twice](new-older-expired-keys-let-a-view-count-twice.md) | fixed |
| [A materialized view splits a group, stops an expiry, or is of no table](new-rare-forms-of-materialized-views.md) | fixed, but for a quotient under `HAVING` |
| [`--adopt-files` leaves out the newest file](new-the-newest-file-is-not-adopted.md) | fixed |
| [New: a backup loses rows that move between tables](new-backup-loses-moved-rows.md) | fixed |
| [New: a request's files were not counted as memory](new-a-requests-files-are-not-counted.md) | fixed |
| [New: a backup of a damaged bucket deletes the good one](new-backup-of-a-damaged-bucket.md) | fixed |
| [`interval - 1` is minus one second, where a column has that name](new-column-called-interval.md) | fixed |
| [An `executemany` stores its rows twice on a busy node](new-executemany-doubles-on-a-busy-node.md) | fixed |
| [A small `GROUP BY` is refused because the node keeps its partial results](new-keeping-partials-refuses-a-group-by.md) | fixed |
| [new: a load after an interrupted one and a TRUNCATE leaves out a batch](new-load-after-truncate-loses-a-batch.md) | fixed |
| [New: replacing an alert loses a notice, and a line blocks an alert's name](new-replacing-an-alert-loses-a-notice.md) | fixed |
| [After a primary key is dropped, other nodes still merge a batch's rows by it](new-rows-are-merged-by-a-dropped-key.md) | fixed |
| [Four small faults of statements that define tables](new-small-faults-of-definitions.md) | fixed |
| [Steady updates keep untouched rows from expiring](new-steady-updates-hold-up-expiry.md) | fixed |
| [Telegraf's output for InfluxDB 1 dropped a batch of over 128 measurements](new-telegraf-drops-a-batch-of-many-measurements.md) | fixed up to 1,024 measurements |
| [Telegraf's Postgres output drops its readings while the store is away](new-telegraf-drops-readings-in-an-outage.md) | fixed |
| [A rounded quotient of decimals is a cent short](new-money-is-a-cent-short.md) | fixed |
| [Leads on SQL answers and drivers](new-leads-on-sql-answers.md) | fixed, but for the names of some keys |
| [The Python package loses a stream's rows, and stores a number as a time in 1970](new-pythons-frames.md) | fixed |
| [An overlap is missed, or taken to be longer than it is](new-an-overlap-is-probed-and-guessed.md) | fixed |
| [A grown file under a new name is refused if a new line equals an old one](new-grown-copy-is-refused.md) | fixed |
| [Any later repair makes `apiary load` ask again about a loss that was made good](new-later-repair-reopens-a-settled-loss.md) | fixed |
| [`--only-new` adds expired rows again, and a materialized view counts them twice](new-only-new-counts-expired-rows-twice.md) | fixed |
| [Exports that are sorted by sensor double an overlap of under 16 readings each](new-short-overlap-by-sensor-is-doubled.md) | fixed |
| [Dotted dates, a marker of gaps, an index of pandas, and two smaller faults](new-files-of-the-last-tests.md) | fixed |
| [A cancel at the first node left the query running on the second](new-cancel-at-the-first-node-misses-the-second.md) | fixed |
| [Sweeps came minutes apart on a starved store](new-sweeps-fall-behind.md) | only a cost |
| [During an upgrade, older nodes called a sound table damaged](new-an-upgrade-has-older-nodes-report-damage.md) | fixed |
| [Each read in a transaction looks all its new rows up among the expired keys](new-reads-in-a-transaction-scan-its-rows.md) | fixed |
| [A resend with `RETURNING` fails for ever after a new column](new-resend-with-returning-fails-after-add-column.md) | **fixed, but for a statement that was prepared before the change** |
| [Telegraf stores a flush twice after a `statement_timeout`](new-telegraf-doubles-a-flush-after-a-timeout.md) | fixed |
| [A resend of lines refilled a column that had been dropped](new-a-resend-refills-a-dropped-column.md) | fixed |
| [Two doubles were one key once a row had expired](new-two-doubles-are-one-expired-key.md) | fixed, for rows that expire from now on |
| [Two fields of one line shared a renamed column, and one was lost](new-two-fields-share-a-renamed-column.md) | fixed |
| [A table that was replaced by its own rows forgot their keys](new-a-replacement-forgets-its-keys.md) | **partly fixed** |
| [A table that was rebuilt through a copy lost acknowledged rows](new-a-staged-replacement-loses-a-write.md) | fixed |
| [`RETURNING` gave a neighbour's values beside `JOIN ... USING`](new-returning-shifts-the-columns-of-a-join.md) | fixed |
| [A line with the wrong precision was stored in the year 58468](new-a-line-of-the-year-58468-is-stored.md) | fixed |
| [A busy node of 256 MiB passes its limit by the pages that only one of its processes has](new-unshared-pages-are-not-counted.md) | fixed |
| [The upgrade step for `TIMESTAMP` changes answers, or is refused](new-the-step-for-timestamp-changes-answers.md) | fixed |
| [A view forgets a rename when its table is replaced](new-a-view-forgets-a-rename.md) | fixed |
| [`0b100` is a zero](new-a-binary-literal-is-zero.md) | fixed |
| [`to_regclass` finds no table, and other wrong answers of the catalog](new-to-regclass-finds-no-table.md) | fixed, but a bare `regclass` is a number |
| [A column called `float`, a row that `IS NULL`, a zone in minutes, and quoted settings](new-four-words-are-misread.md) | fixed |
| [A change of type beside a rename goes to the wrong column](new-a-type-goes-to-the-wrong-column.md) | fixed |
| [An `UPDATE` that returns removes a row that was written again](new-a-returned-update-removes-a-reloaded-row.md) | fixed |
| [A resent line that corrects an expired point is dropped unreported](new-a-resent-line-is-dropped-unreported.md) | fixed |
| [`apiary load` deletes an earlier file's only row, and doubles a recalibrated file](../a-loader-without-guesses.md) | fixed |
| [The console doubles an `INSERT`, and uploads into the wrong table](new-the-console-doubles-and-misplaces.md) | fixed |
| [The MQTT recipes lose readings in an outage, and make text of numbers](new-the-mqtt-recipes-lose-readings.md) | fixed |
| [A file without times is doubled if it is saved again with other values](new-a-file-without-times-is-saved-again.md) | fixed |
| [A backward window over another fails in the swarm](new-backward-windows-get-tiles-forwards.md) | fixed |
| [`avg` of text is an interval, and three other wrong answers](new-text-is-taken-for-intervals.md) | fixed |
| [A note with commas hides a file's semicolons](new-a-note-with-commas-hides-the-semicolons.md) | fixed |
| [A `DELETE` says nothing of the figures that it cannot reach](new-a-delete-is-silent-about-figures.md) | **partly fixed** |
| [A resent transaction did not count its own row](new-a-resend-does-not-count-its-own-row.md) | no fault |
| [Unread answers leave no room for a worker](new-unread-answers-leave-no-room-for-a-worker.md) | fixed |
| [A statement that is not listed can be read and cancelled by any token](new-an-unlisted-statement-is-anybodys.md) | fixed |
