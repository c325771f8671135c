# Every known bug

One entry for each: how it showed, its cause, the fix, its test and what the fix cost. The numbered ones were seen on 674a16c, and are in order of harm.
Whatever is not wholly fixed is in the README's [known issues](../../README.md#known-issues).

| | | |
| --- | --- | --- |
| B1 | [A DELETE with now() or a subquery removes good rows that were written while it ran](B01-delete-takes-newer-rows.md) | fixed |
| B2 | [Operators are misread, so a DELETE takes other rows](B02-operators-are-misread.md) | fixed |
| B3 | [`x >= ALL (SELECT x FROM the_same_table)` is true of every row](B03-any-and-all.md) | fixed |
| B4 | [`OVER (w ORDER BY ts)` ignores `w`](B04-named-windows.md) | fixed |
| B5 | [A DROP TABLE IF EXISTS that is sent again destroys the next table of that name](B05-resent-statement-hits-next-table.md) | fixed |
| B6 | [A DROP with no id that lands late drops the next table](B06-late-drop.md) | fixed |
| B7 | [One wrong date from the store empties a table that has a retention](B07-wrong-date-expires-rows.md) | **partly fixed** |
| B8 | [Apiary deletes files that it did not write](B08-other-peoples-files-are-deleted.md) | fixed |
| B9 | [After one bad read, acknowledged rows are deleted](B09-a-carrier-deletes-its-own-rows.md) | fixed |
| B10 | [An upload that was redirected to a web page counts as stored](B10-a-redirected-upload-counts-as-stored.md) | fixed |
| B11 | [A lost or damaged version gives a short answer](B11-a-lost-version-forks-the-ledger.md) | **partly fixed** |
| B12 | [A flipped bit in the stored keys doubles batches that are sent again](B12-a-flipped-bit-doubles-batches.md) | fixed |
| B13 | [A mistyped `--bucket` URL stores rows in a local folder](B13-a-mistyped-bucket-is-a-local-folder.md) | fixed |
| B14 | [Line protocol stores a retry twice, or drops a line that was added to it](B14-lines-sent-again.md) | **partly fixed** |
| B15 | [INSERT changes values, and a date without quotes deletes every row](B15-insert-changes-values.md) | **partly fixed** |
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
| B25 | [A directory whose disk has gone reads as an empty bucket](B25-an-unmounted-directory-reads-as-empty.md) | **partly fixed** |
| B26 | [A join without equal keys that is short of memory gives rows twice, loses them, or fails](B26-range-join-short-of-memory.md) | fixed |
| B27 | [A gateway's error sets the node's clock, so lines are stored under 1970](B27-a-gateways-date-sets-the-clock.md) | fixed |
| B28 | [A join that is too large to hash tests the wrong columns](B28-large-join-tests-wrong-columns.md) | fixed |
| B29 | [A large join on two keys loses matches on -0.0](B29-merge-join-minus-zero.md) | fixed |
| B30 | [An outer join with USING or NATURAL gives NULL for its key](B30-using-loses-its-key.md) | fixed |
| B31 | [`now() AT TIME ZONE z` is another instant](B31-now-at-a-time-zone.md) | fixed |
| B32 | [Moving aggregates, `corr`, local dates, `to_char`, `^` and `WITH ROLLUP` are wrong](B32-ordinary-farm-sql.md) | fixed |
| B33 | [The same query id gave two different answers](B33-one-id-two-answers.md) | **partly fixed** |
| B34 | [`t FOR VERSION AS OF 1` and `t old VERSION AS OF 1` read the present](B34-as-of-after-an-alias.md) | fixed |
| B35 | [A flipped bit in a spill file gives a wrong sum](B35-flipped-bit-in-spill-file.md) | fixed |
| B36 | [A cut answer looks whole over HTTP/1.0](B36-a-cut-answer-looks-whole.md) | fixed |
| B37 | [With summaries a stuck sensor has a variance, and NULL equals NULL beside last_value](B37-summaries-stuck-sensor.md) | fixed |
| B38 | [= and IS NOT DISTINCT FROM in joins get one rule for NULL](B38-one-rule-for-null.md) | fixed |
| B39 | [A correlated condition is applied after a window, DISTINCT, OFFSET or outer join](B39-correlated-conditions-are-lifted.md) | fixed |
| B40 | [The ORDER BY of a subquery is dropped](B40-the-order-of-a-subquery.md) | fixed |
| B41 | [Differences from Postgres and DuckDB that the manual admitted](B41-differences-that-the-manual-admits.md) | **partly fixed** |
| B42 | [A number sent without a type turns its context into text](B42-numbers-without-a-type.md) | fixed |
| B43 | [(VALUES (uuid())) is drawn anew in each task](B43-values-drawn-in-each-task.md) | fixed |
| B44 | [A prepared `SELECT *` swaps columns, and an oid names another table](B44-prepared-columns-and-oids.md) | fixed |
| B45 | [`DISTINCT ON (1)`, `ISNULL` and five more clauses are misread](B45-smaller-clauses.md) | fixed |
| B46 | [Differences found by other engines' test suites](B46-other-engines-suites.md) | **partly fixed** |
| B47 | [After the carrier is shown a web page, no node can write](B47-a-web-page-stops-all-writers.md) | fixed |
| B48 | [With the list of tokens lost or damaged, a node lets anybody in](B48-damaged-settings-let-anybody-in.md) | fixed |
| B49 | [A node grows past `--memory`](B49-a-node-passes-its-memory.md) | **fixed from 256 MiB up** |
| B50 | [Legal writes of long values kill every node that compacts them](B50-long-values-kill-compaction.md) | **fixed for the rows that this release accepts** |
| B51 | [A list or a long text that is repeated on every row kills the node](B51-a-value-copied-to-every-row.md) | fixed |
| B52 | [A cancelled query went on for minutes, and blocked its node](B52-work-that-would-not-stop.md) | fixed |
| B53 | [A statement of 200 bytes is parsed for ever](B53-a-short-statement-parses-for-ever.md) | fixed |
| B54 | [Four statements overflow a stack, and end the node](B54-statements-overflow-a-stack.md) | fixed |
| B55 | [A short statement or a small Arrow body allocates without bound](B55-allocation-without-bound.md) | fixed |
| B56 | [A DELETE on a wide table takes three times the node's memory, and small INSERTs get 422](B56-a-delete-on-a-wide-table.md) | fixed |
| B57 | [A stalled disk stops all SQL once three queries spill](B57-stalled-disk-stops-all-sql.md) | fixed |
| B58 | [Nodes that died one after another made a query late, or failed it](B58-deaths-in-turn.md) | fixed |
| B59 | [Two stuck nodes passed a task back and forth while others were idle](B59-two-stuck-nodes.md) | fixed |
| B60 | [One worker's broken disk or small memory failed a query that the others could run](B60-one-bad-worker.md) | fixed |
| B61 | [A damaged outline, floor or ticket stops writes](B61-damaged-hints-floors-and-tickets-stop-writes.md) | fixed |
| B62 | [A writer that missed one hint confirms nothing for minutes](B62-a-writer-that-missed-a-hint-stalls.md) | fixed |
| B63 | [A revoked reader, or a stranger, keeps everybody else out](B63-readers-and-strangers-keep-writers-out.md) | fixed |
| B64 | [A spread query fails because nodes plan it differently](B64-nodes-plan-differently.md) | fixed |
| B65 | [An applied statement gets 4xx when it is sent again, and one id is accepted for two statements](B65-applied-statement-refused.md) | fixed |
| B66 | [An INSERT was shown as succeeded with nothing saved, or as cancelled although it was saved](B66-false-state-of-an-insert.md) | fixed |
| B67 | [After 40003 a look finds nothing, and the row lands later](B67-the-look-after-40003.md) | **partly fixed** |
| B68 | [`/healthz` says 200 on a node that is cut off](B68-healthy-while-cut-off.md) | fixed |
| B69 | [A copy of a live bucket refuses writes with a key for ever](B69-a-live-copy-refuses-keyed-writes.md) | fixed |
| B69 | [Spread queries failed with two builds in a swarm](B69-two-builds-in-one-swarm.md) | fixed |
| B70 | [After the cache folder is deleted, nothing can spill](B70-no-spill-after-cache-deleted.md) | fixed |
| B71 | [A long export broke off, however often it was tried](B71-a-long-answer-was-swept.md) | fixed |
| B72 | [Sorts and joins of wide rows get 422 where they should spill](B72-wide-sorts-refused.md) | **partly fixed** |
| B73 | [A DELETE by a row's age is refused, and so is the loser of a race to ADD COLUMN IF NOT EXISTS](B73-ordinary-statements-refused.md) | fixed |
| B74 | [Lines for Soil miss CREATE TABLE Soil, and a misspelt tag changes a declared series](B74-lines-miss-declared-table.md) | fixed |
| B75 | [The Python client refuses the same rows, says `Refused` after a commit, and gives up on cut headers](B75-the-python-client.md) | fixed |
| B76 | [A damaged shuffle is reported as invalid SQL](B76-a-damaged-shuffle-is-blamed-on-the-sql.md) | fixed |
| B76 | [A subquery in VALUES and a misplaced list give 500](B76-mistakes-in-sql-give-500.md) | fixed |
| B77 | [Telegraf loses readings in an outage, and drops good lines with a bad one](B77-the-telegraf-recipe.md) | fixed |
| B78 | [Dropped tables are polled for ever and count towards the limit on tables](B78-dropped-tables.md) | **partly fixed** |
| B79 | [Times become integers in Parquet, an empty query id is shared, and a claim about stolen boards](B79-parquet-times-empty-ids-stolen-boards.md) | fixed |
| B79 | [`to_timestamp(1767225600.123)` ends in .122999](B79-to-timestamp-loses-a-microsecond.md) | fixed |
| B80 | [One flipped bit in a hint has a batch stored as a file of the wrong type](B80-a-damaged-outline-stores-a-bad-file.md) | fixed |
| B81 | [A retention of '1 month' deletes a row of 1 July on 31 July](B81-a-month-of-retention.md) | fixed |
| B82 | [While the store refuses one file, the table's other files stay unmerged](B82-one-unreadable-file.md) | fixed |
| B83 | [A dead node held up a second scan, the cache left too little free, and a slow reader kept heavy queries out](B83-three-smaller-faults.md) | **partly fixed** |

## Found since

| | |
| --- | --- |
| [The second key of an `ORDER BY` is ignored above a `GROUP BY`](new-a-count-is-taken-for-unique.md) | **tried and failed** |
| [A crowd of heavy queries holds up a light one](new-a-crowd-holds-up-light-queries.md) | **not reached** |
| [A node that stops just after a query has failed can hang](new-a-deadlock-as-the-query-threads-stop.md) | fixed |
| [A healthy node gave up a young lease](new-a-healthy-node-gave-up-its-lease.md) | **partly fixed** |
| [After refusing a join its memory, a small node refuses every query](new-a-refusal-is-reported-as-a-panic.md) | fixed |
| [A spilling query once hung for ten minutes](new-a-spilling-query-once-hung.md) | **tried and failed** |
| [A stranger's unfinished requests fill a small node](new-a-strangers-heads-fill-a-small-node.md) | fixed |
| [A subquery without rows is believed not to be NULL](new-a-subquery-without-rows-is-never-null.md) | fixed |
| [A gateway that sends a request's headers back can have an upload count as stored](new-an-echoing-gateway-passes-for-the-store.md) | fixed |
| [`apiary check` calls a kept result with no rows damaged](new-an-empty-partial-is-called-damaged.md) | fixed |
| [Writing an answer down takes a node past its memory, or kills it](new-answers-are-written-outside-memory.md) | fixed |
| [`apiary backup --keep` of an emptied bucket deletes the only real backup](new-backups-of-an-emptied-bucket-push-out-the-real-ones.md) | fixed |
| [Ordinary queries are refused because two columns would have one name](new-columns-of-one-name-are-refused.md) | **partly fixed** |
| [A join takes one of two columns of the same name for the other](new-columns-of-one-name.md) | fixed |
| [`count(t.*)` counts the rows that an outer join pads](new-count-of-a-table-counts-padded-rows.md) | fixed |
| [The judge of the nested queries is itself wrong now and then](new-duckdb-judges-wrongly.md) | fixed |
| [A panic in one duty ends a table's upkeep until the node is restarted](new-duty-that-panics.md) | fixed |
| [Writing to thousands of tables takes a node past its memory](new-each-written-table-keeps-memory.md) | **not reached** |
| [A query shows `a.id` where it was asked for `b.id`](new-filter-shows-the-other-column.md) | fixed |
| [On a slow store, jobs read slightly more than is promised](new-jobs-give-way-too-little-on-a-slow-store.md) | **not reached** |
| [Groups go missing when a latest value and a count are asked of a random sample](new-latest-value-of-a-random-sample.md) | fixed |
| [`count(*) OVER ()` counts only the rows of the `LIMIT`, or the `LIMIT` is lost](new-limit-taken-before-a-window.md) | fixed |
| [After a repair, lines that are sent again can count twice](new-lines-sent-again-after-a-repair-count-twice.md) | fixed |
| [A long DELETE never ends beside other DELETEs, and a dead one can hold up compaction for hours](new-long-delete-waits.md) | fixed |
| [A sensor that sits exactly at its target is not found, with summaries](new-offset-from-a-sum-of-doubles.md) | fixed |
| [One wrong bit in a listing, or one wrong date, deletes what is needed](new-one-wrong-reply-deletes-too-much.md) | fixed |
| [Some ordinary SQL is refused](new-ordinary-sql-that-is-refused.md) | **not reached** |
| [The Python client can wait for ever on a connection that its node has forgotten](new-python-client-has-no-keepalive.md) | fixed |
| [Queries took 60 and 65 s on a busy machine](new-queries-of-over-60-seconds.md) | **tried and failed** |
| [Sound queries are refused for faults in their own plan](new-queries-refused-by-their-own-plan.md) | **partly fixed** |
| [A NaN in an older file counts as below zero, and a DELETE takes it](new-signed-nan-in-older-files.md) | fixed |
| [Statements that are slow to plan hold up all other queries on their node](new-slow-planning-holds-up-a-node.md) | **partly fixed** |
| [A subquery that gives -0.0, or a pattern, selects and deletes the wrong rows](new-subquery-values-mislead-the-simplifier.md) | fixed |
| [A young node's bill leaves out many of its requests](new-the-bill-leaves-out-requests.md) | **not reached** |
| [A write token can use up every table name](new-write-token-makes-tables.md) | fixed |
