"""Silently wrong answers, and DELETEs that take the wrong rows.

THE RULE is P142 of docs/internals/promises.md: where Postgres and DuckDB both accept a statement and agree on its answer, Apiary gives that answer or
refuses the statement. It never silently gives another. Wherever a scenario cites it, Postgres 15 and DuckDB both gave the expected rows.
A refusal (400 or 422) passes unless the scenario says otherwise. Each scenario returns the statements that were wrong, against an empty list.
"""
import json, time
from ..census.clients import attempt, sql_body
from .probes import probe_on

alone = probe_on(nodes=1, spread=["never"])
REFUSED = "refused"


def ask(s, sql, **options):
    """The rows as tuples, or REFUSED, or what went wrong."""
    reply, data = attempt(s.nodes[0], "/v1/sql", sql_body(sql, **options), patient=True)
    if reply["status"] == 200:
        return [tuple(row.values()) for row in json.loads(data)]
    return REFUSED if reply["status"] in (400, 422) else f"{reply['status']} {reply.get('error')}"


def run(s, *statements):
    for sql in statements:
        assert isinstance(answer := ask(s, sql), list), f"set-up failed: {sql}: {answer}"


def differs(sql, expected, got, may_refuse=True):
    """`sql` in a list, or nothing if it was right. Rows are in any order, unless `expected` is a tuple."""
    arrange = list if isinstance(expected, tuple) else lambda rows: sorted(rows, key=repr)
    if may_refuse and got == REFUSED or isinstance(got, list) and arrange(got) == arrange(expected):
        return []
    print(f"    {sql}\n        expected {list(expected)}\n        got      {got}")
    return [sql]


def wrong(s, cases, **options):
    return [it for sql, expected in cases for it in differs(sql, expected, ask(s, sql, **options))]


def await_summaries(s, table):
    for _ in range(120):
        plan = str(ask(s, f"EXPLAIN SELECT count(*), min(ts) FROM {table} GROUP BY sensor"))
        if "rollup by" in plan and "not summarised" not in plan:
            return
        time.sleep(0.5)
    raise AssertionError(f"{table} got no summaries")


# ---- a small farm

READINGS = ["CREATE TABLE readings (id INT, ts TIMESTAMP, sensor INT, ok BOOLEAN, level INT, status INT)",
            "INSERT INTO readings VALUES (1, '2026-03-20 00:00:00', 1, true, 10, 1), (2, '2026-03-20 01:00:00', 1, false, 60, 2), "
            "(3, '2026-03-20 02:00:00', 1, true, 30, 3), (4, '2026-03-20 00:30:00', 2, true, 50, 4), (5, '2026-03-20 01:30:00', 2, NULL, 20, 6), "
            "(6, '2026-03-20 00:45:00', 3, true, 40, 0)"]
FARM = READINGS + ["CREATE TABLE sensors (sensor INT, field INT, shed INT)", "INSERT INTO sensors VALUES (1, 7, 1), (2, NULL, 1), (4, 8, NULL)",
                   "CREATE TABLE fields (field INT, shed INT, area INT)", "INSERT INTO fields VALUES (7, 1, 70), (NULL, 1, 99), (8, NULL, 80)"]


def ids(*numbers):
    return [(number,) for number in numbers]


def on_the_farm(s, queries, deletes=()):
    """`deletes` has the WHERE of each DELETE, and the ids that must be left. One that is refused must leave all."""
    run(s, *FARM)
    failed = wrong(s, queries)
    for condition, left in deletes:
        run(s, "DROP TABLE readings", *READINGS)
        outcome = ask(s, sql := f"DELETE FROM readings WHERE {condition}")
        failed += differs(sql, ids(*range(1, 7)) if outcome == REFUSED else left, ask(s, "SELECT id FROM readings"), may_refuse=False)
    return [], failed


# ---- DELETE takes the wrong rows

@alone
def is_distinct_from_binds_tighter_than_and(s, t):
    """THE RULE, and docs/upkeep.md: a DELETE "removes exactly the rows that match".

    674a16c reads `ok IS DISTINCT FROM true AND sensor = 1` as `ok IS DISTINCT FROM (true AND sensor = 1)`. So a DELETE of one sensor's bad
    reading also takes every good reading of all the other sensors. (Where the operands are not booleans, the same misreading is a 400.)
    """
    return on_the_farm(s, [
        ("SELECT id FROM readings WHERE ok IS DISTINCT FROM true AND sensor = 1", ids(2)),
        ("SELECT id FROM readings WHERE ok IS NOT DISTINCT FROM false OR sensor = 2", ids(2, 4, 5)),
        ("SELECT id FROM (SELECT id, ok, lag(ok) OVER (PARTITION BY sensor ORDER BY ts) AS was FROM readings) q "
         "WHERE ok IS DISTINCT FROM was AND was IS NOT NULL", ids(2, 3, 5)),
    ], [("ok IS DISTINCT FROM true AND sensor = 1", ids(1, 3, 4, 5, 6))])


@alone
def shifts_and_masks_go_from_left_to_right(s, t):
    """THE RULE. 674a16c reads `status >> 1 & 1`, the usual test of a flag, as `status >> (1 & 1)`, and so deletes rows whose flag is not set."""
    return on_the_farm(s, [
        ("SELECT id, status >> 1 & 1 AS flag FROM readings", [(1, 0), (2, 1), (3, 1), (4, 0), (5, 1), (6, 0)]),
        ("SELECT status | 1 << 2 AS a, status | 4 & 6 AS b FROM readings WHERE id = 1", [(4, 4)]),
    ], [("(status >> 1 & 1) <> 0", ids(1, 4, 6))])


@alone
def any_and_all_compare_with_the_outer_row(s, t):
    """THE RULE. When the subquery's column has the same name as the outer one, 674a16c compares that column with itself.

    `= ANY` and `>= ALL` are then true of every row, and `> ALL` of none. The DELETE of the highest reading empties the table.
    """
    return on_the_farm(s, [
        ("SELECT id FROM readings WHERE level >= ALL (SELECT level FROM readings)", ids(2)),
        ("SELECT id FROM readings WHERE level > ALL (SELECT level FROM readings WHERE sensor = 2)", ids(2)),
        ("SELECT id FROM readings WHERE sensor = ANY (SELECT sensor FROM readings WHERE NOT ok)", ids(1, 2, 3)),
        ("SELECT sensor FROM readings GROUP BY sensor HAVING sum(level) >= ALL (SELECT sum(level) FROM readings GROUP BY sensor)", ids(1)),
    ], [("id IN (SELECT id FROM readings WHERE level >= ALL (SELECT level FROM readings))", ids(1, 3, 4, 5, 6))])


@alone
def a_window_keeps_the_named_window_that_it_builds_on(s, t):
    """THE RULE. 674a16c ignores the `w` of `OVER (w ORDER BY ts)`, `OVER (w)` and `WINDOW v AS (w ...)`, and so runs across all sensors."""
    named = "FROM readings WINDOW w AS (PARTITION BY sensor)"
    running = [(1, 10), (2, 70), (3, 100), (4, 50), (5, 70), (6, 40)]
    return on_the_farm(s, [
        (f"SELECT id, sum(level) OVER (w ORDER BY ts) AS total {named}", running),
        (f"SELECT id, sum(level) OVER v AS total {named}, v AS (w ORDER BY ts)", running),
        (f"SELECT id, count(*) OVER (w) AS n {named}", [(1, 3), (2, 3), (3, 3), (4, 2), (5, 2), (6, 1)]),
        ("SELECT id, sum(level) OVER (w ROWS 1 PRECEDING) AS two FROM readings WINDOW w AS (PARTITION BY sensor ORDER BY ts)",
         [(1, 10), (2, 70), (3, 90), (4, 50), (5, 70), (6, 40)]),
    ], [(f"id IN (SELECT id FROM (SELECT id, row_number() OVER (w ORDER BY ts DESC) AS n {named}) q WHERE n > 1)", ids(3, 5, 6))])


@alone
def two_calls_of_a_table_function_are_told_apart(s, t):
    """THE RULE. Subqueries that differ only in the arguments of generate_series are equal as plans, and 674a16c gives both the first's answer.

    That is so in the planner, and again where a DELETE works out its subqueries.
    """
    days = "(SELECT count(*) FROM generate_series(DATE '2026-{0}-01', DATE '2026-{0}-{1}', INTERVAL '1 day') g)".format
    among = "(SELECT n FROM generate_series({}, {}) g(n))".format
    return on_the_farm(s, [
        (f"SELECT {days('01', 31)} AS january, {days('02', 28)} AS february", [(31, 28)]),
        (f"SELECT id FROM readings WHERE id IN {among(1, 2)} OR id IN {among(5, 6)}", ids(1, 2, 5, 6)),
    ], [(f"id NOT IN {among(1, 2)} AND id NOT IN {among(5, 6)}", ids(1, 2, 5, 6))])


@alone
def a_delete_takes_the_conditions_on_time_that_a_query_takes(s, t):
    """docs/sql.md gives `DELETE FROM t [WHERE ...]`, and `now() - ts` as the way to ask for an age. A refusal does not pass here.

    674a16c answers 400, "Invalid timestamp arithmetic operation", to each of these DELETEs, and 200 to a SELECT with the same WHERE.
    """
    failed = []
    for condition in ("now() - ts > INTERVAL '30 days'", "ts - TIMESTAMP '2020-01-01 00:00:00' < INTERVAL '1 day'", "least(ts, now()) < '2021-01-01'"):
        run(s, f"DROP TABLE IF EXISTS {t}", f"CREATE TABLE {t} (ts TIMESTAMP)", f"INSERT INTO {t} VALUES ('2020-01-01'), ('2100-01-01')")
        assert ask(s, f"SELECT count(*) FROM {t} WHERE {condition}") == [(1,)]
        failed += differs(sql := f"DELETE FROM {t} WHERE {condition}", [(1,)], ask(s, sql), may_refuse=False)
    return [], failed


# ---- joins that do not fit in memory (the harness gives a node 512 MiB and two threads)

@alone
def a_join_too_large_to_hash_keeps_its_condition(s, t):
    """docs/sql.md: "Sorts, aggregates and joins spill to its disk"; THE RULE.

    A hash join that does not fit is planned again as a merge join. In 674a16c the columns below that are then put in another order, and its
    condition still goes by their old places, so it compares the wrong columns. With fewer rows, or more memory, the same SQL is right.
    """
    sensors = 4_000_000  # each has three readings
    run(s, f"CREATE TABLE {t} (seq BIGINT, sensor BIGINT, level BIGINT)",
        f"INSERT INTO {t} SELECT v, v % {sensors}, v / {sensors} FROM range({3 * sensors}) r(v)")
    later = "a.sensor = b.sensor AND a.seq < b.seq"
    pairs = "SELECT sum(a.level) AS al, sum(b.level) AS bl, max(a.sensor) AS x, max(b.sensor) AS y FROM {0} a JOIN {0} b ON " + later
    assert ask(s, pairs.format(f"(SELECT * FROM {t} WHERE sensor < 10)")) == [(10, 50, 9, 9)]
    return [], wrong(s, [
        (pairs.format(t), [(sensors, 5 * sensors, sensors - 1, sensors - 1)]),
        (f"SELECT count(*) AS n, count(b.seq) AS later, max(a.sensor) AS x, max(b.sensor) AS y FROM {t} a LEFT JOIN {t} b ON {later}",
         [(4 * sensors, 3 * sensors, sensors - 1, sensors - 1)]),
    ])


@alone
def a_join_on_ranges_that_spills_gives_each_row_once(s, t):
    """docs/sql.md: "Sorts, aggregates and joins spill to its disk"; THE RULE.

    A join without equal keys spills its left side if that does not fit. In 674a16c each thread then decides by itself which of those rows had no
    match, so LEFT JOIN and NOT EXISTS give rows twice, and rows that did match. With fewer rows, or more memory, the same SQL is right.
    """
    rows, marks = 6_000_000, [0, 1_000_001, 2_000_002, 3_000_003, 4_000_004, 5_000_005]
    run(s, f"CREATE TABLE {t} (seq BIGINT, level BIGINT, note VARCHAR)", f"INSERT INTO {t} SELECT v, 1, 'a reading, number ' || v FROM range({rows}) r(v)",
        "CREATE TABLE alarms (seq BIGINT)", "INSERT INTO alarms VALUES " + ", ".join(f"({mark})" for mark in marks))
    alarms = f"(SELECT seq, note FROM {t} WHERE seq IN (SELECT seq FROM alarms))"
    soon_after = "r.seq >= a.seq AND r.seq < a.seq + 100 AND r.note <> a.note"

    def cases(count):
        readings, near = f"(SELECT * FROM {t} WHERE seq < {count})", 99 * sum(mark < count for mark in marks)
        return [(f"SELECT count(*) AS n, sum(r.level) AS total, count(a.seq) AS near FROM {readings} r LEFT JOIN {alarms} a ON {soon_after}",
                 [(count, count, near)]),
                (f"SELECT count(*) AS n FROM {readings} r WHERE NOT EXISTS (SELECT 1 FROM {alarms} a WHERE {soon_after})", [(count - near,)])]

    assert all(ask(s, sql) == expected for sql, expected in cases(1000))
    return [], wrong(s, cases(rows))


# ---- time travel

@alone
def as_of_is_never_ignored(s, t):
    """docs/sql.md, "Looking back"; issue 15: "A clause that is parsed and then ignored is an error."

    674a16c glues `VERSION AS OF n` to whatever word comes before it. After an alias, or after the FOR that Spark and Trino write, that word becomes
    an alias and the present table is read. So an INSERT that is to put deleted rows back puts none back, and doubles those that were left.
    """
    run(s, f"CREATE TABLE {t} (x INT)", f"INSERT INTO {t} VALUES (1), (2), (3)")
    (version,), = ask(s, f'SELECT max(version) FROM "{t}$history"')
    run(s, f"DELETE FROM {t} WHERE x < 3")
    assert ask(s, f"SELECT count(*) FROM {t} VERSION AS OF {version}") == [(3,)]
    failed = wrong(s, [(f"SELECT x FROM {t} {word} VERSION AS OF {version}", ids(1, 2, 3)) for word in ("FOR", "old", "AS old")])
    for sql in (f"SELECT x FROM {t} {word} TIMESTAMP AS OF '2001-01-01 00:00:00'" for word in ("FOR", "old")):  # there was no table then
        failed += differs(sql, [], got if isinstance(got := ask(s, sql), list) else REFUSED)
    outcome = ask(s, sql := f"INSERT INTO {t} SELECT * FROM {t} FOR VERSION AS OF {version}")
    return [], failed + differs(sql, ids(3) if outcome == REFUSED else ids(1, 2, 3, 3), ask(s, f"SELECT x FROM {t}"), may_refuse=False)


# ---- summaries

@alone
def summaries_give_the_same_rows_as_raw_readings(s, t):
    """docs/internals/summaries.md: questions are answered from summaries "with the same answers". A refusal does not pass here.

    Sensor 0 is stuck at 21.37. From rollups 674a16c makes its spread a little more than 0, so the usual search for stuck sensors finds none.
    Sensor 1 has only NULLs. A latest value beside other aggregates becomes a join that takes NULL for equal to NULL; an equality in HAVING is
    merged into that join, and is then true of two NULLs.
    """
    run(s, f"CREATE TABLE {t} (ts TIMESTAMP, sensor INT, x DOUBLE) WITH (time_column = 'ts', series = 'sensor')")
    for half in (0, 1):
        run(s, f"INSERT INTO {t} SELECT to_timestamp_seconds(1773964800 + v * 10), v % 4, CASE v % 4 WHEN 0 THEN 21.37 WHEN 2 THEN v WHEN 3 THEN -v END "
               f"FROM range({half * 100_000}, {half * 100_000 + 100_000}) r(v)")
    await_summaries(s, t)
    failed = []
    for test, expected in [("stddev(x) = 0", ids(0)), ("var_pop(x) > 0", ids(2, 3)), ("last_value(x ORDER BY ts) = max(x)", ids(0, 2))]:
        assert sorted(ask(s, sql := f"SELECT sensor FROM {t} GROUP BY sensor HAVING {test}", summaries=False)) == expected
        failed += differs(sql, expected, ask(s, sql), may_refuse=False)
    return [], failed


# ---- joins

@alone
def an_outer_join_with_using_keeps_its_key(s, t):
    """THE RULE. The column of USING or NATURAL is that of the side that is kept, or for FULL whichever is there.

    By name, 674a16c takes the left one. Under `*` it takes that of the table whose name comes first in the alphabet, so that even a LEFT JOIN
    loses the keys of its unmatched rows, which are the silent sensors that it was written to find.
    """
    counts = "(SELECT sensor, count(*) AS n FROM readings GROUP BY sensor) counts"
    return on_the_farm(s, [
        (f"SELECT sensor, n FROM (SELECT * FROM sensors LEFT JOIN {counts} USING (sensor)) q", [(1, 3), (2, 2), (4, None)]),
        ("SELECT sensor, id FROM (SELECT * FROM sensors NATURAL LEFT JOIN readings) q WHERE id IS NULL", [(4, None)]),
        ("SELECT sensor, count(id) AS n FROM readings RIGHT JOIN sensors USING (sensor) GROUP BY sensor", [(1, 3), (2, 2), (4, 0)]),
        (f"SELECT sensor, n FROM sensors FULL JOIN {counts} USING (sensor)", [(1, 3), (2, 2), (3, 1), (4, None)]),
    ])


@alone
def each_condition_of_a_join_treats_null_in_its_own_way(s, t):
    """THE RULE. 674a16c merges `=` and IS NOT DISTINCT FROM into joins that have one way with NULL, and so invents rows or loses them."""
    return on_the_farm(s, [
        ("SELECT sensor, area FROM sensors s JOIN fields f ON s.field IS NOT DISTINCT FROM f.field WHERE s.shed = f.shed", [(1, 70), (2, 99)]),
        ("SELECT id FROM sensors s JOIN fields f ON s.field IS NOT DISTINCT FROM f.field JOIN readings r ON r.sensor = s.sensor", ids(1, 2, 3, 4, 5)),
        ("SELECT s.sensor, g.area FROM sensors s JOIN fields f ON s.field = f.field JOIN fields g ON g.shed IS NOT DISTINCT FROM f.shed",
         [(1, 70), (1, 99), (4, 80)]),
    ])


# ---- subqueries and clauses

@alone
def offset_without_limit_keeps_its_order_in_a_subquery(s, t):
    """THE RULE. 674a16c drops the sort, and skips whichever rows come first, unless the sorted column is also wanted above."""
    return on_the_farm(s, [
        ("SELECT sum(level) AS total FROM (SELECT level FROM readings ORDER BY ts DESC OFFSET 2) q", [(160,)]),
        ("SELECT id FROM (SELECT id, sensor FROM readings ORDER BY level OFFSET 4) q JOIN sensors ON q.sensor = sensors.sensor", ids(2, 4)),
    ])


@alone
def a_sorted_subquery_hands_its_rows_on_in_order(s, t):
    """THE RULE. The standard does not promise this, but Postgres's manual recommends it for array_agg and string_agg. 674a16c drops the sort."""
    newest_first = "(SELECT * FROM readings ORDER BY ts DESC) q"
    return on_the_farm(s, [
        (f"SELECT array_agg(id) AS ids FROM {newest_first}", [([3, 5, 2, 6, 4, 1],)]),
        (f"SELECT id, row_number() OVER () AS n FROM {newest_first}", [(3, 1), (5, 2), (2, 3), (6, 4), (4, 5), (1, 6)]),
        (f"SELECT DISTINCT ON (sensor) id FROM {newest_first}", ids(3, 5, 6)),
    ])


@alone
def a_correlated_subquery_is_filtered_before_all_that_it_does(s, t):
    """THE RULE. 674a16c lifts the condition on the outer row above a window, a DISTINCT, an OFFSET or an outer join."""
    its_own = "FROM readings r WHERE r.sensor = s.sensor"
    return on_the_farm(s, [
        (f"SELECT s.sensor, q.id FROM sensors s, LATERAL (SELECT id, row_number() OVER (ORDER BY ts DESC) AS n {its_own}) q WHERE n = 1", [(1, 3), (2, 5)]),
        (f"SELECT id FROM readings s WHERE level IN (SELECT max(level) OVER () {its_own})", ids(2, 4, 6)),
        (f"SELECT sensor FROM sensors s WHERE EXISTS (SELECT 1 {its_own} OFFSET 2)", ids(1)),
        ("SELECT s.sensor FROM sensors s, LATERAL (SELECT DISTINCT status > 9 FROM readings r WHERE r.sensor <= s.sensor) q", ids(1, 2, 4)),
        (f"SELECT sensor FROM sensors s WHERE EXISTS (SELECT 1 FROM fields f LEFT JOIN (SELECT * {its_own}) q ON q.id = f.shed WHERE q.id IS NULL)",
         ids(1, 2, 4)),
    ])


@alone
def unknown_stays_unknown_in_not_in_and_between_rows(s, t):
    """THE RULE; docs/sql.md on NOT IN. 674a16c passes a constant that is NOT IN a subquery with a NULL, and puts a row with a NULL below any other."""
    return on_the_farm(s, [
        ("SELECT id FROM readings WHERE 9 NOT IN (SELECT field FROM sensors)", []),
        ("SELECT sensor FROM sensors WHERE (field, sensor) < (8, 0)", ids(1)),
    ], [("(ok, id) < (true, 0)", ids(1, 3, 4, 5, 6))])


@alone
def smaller_clauses_mean_what_they_do_elsewhere(s, t):
    """THE RULE. 674a16c takes the 1 of DISTINCT ON (1) for a constant; prefers an alias to a column within an expression of ORDER BY; believes that
    a key is still unique after unnest; turns an array round to share a sort; ignores DISTINCT in an aggregate of two columns; believes a running
    maximum that begins with NULL to be sorted already; and takes ISNULL for an alias.
    """
    return on_the_farm(s, [
        ("SELECT DISTINCT ON (1) sensor FROM readings", ids(1, 2, 3)),
        ("SELECT level / 25 AS level, id FROM readings ORDER BY abs(level - 38), id LIMIT 2", ((1, 6), (1, 3))),
        ("SELECT DISTINCT sensor FROM (SELECT sensor, unnest(ARRAY[1, 2]) AS half FROM (SELECT sensor FROM readings GROUP BY sensor) a) b", ids(1, 2, 3)),
        ("SELECT array_agg(id) OVER (ORDER BY id ROWS UNBOUNDED PRECEDING) AS so_far, row_number() OVER (ORDER BY id DESC) AS n FROM readings WHERE id < 3",
         [([1], 2), ([1, 2], 1)]),
        ("SELECT regr_count(DISTINCT sensor, sensor) AS n, count(*) FILTER (WHERE ok) AS good FROM readings", [(3, 4)]),
        ("SELECT max(nullif(level, 10)) OVER (ORDER BY id) AS top FROM readings WHERE id < 3 ORDER BY top NULLS LAST", ((60,), (None,))),
        ("SELECT field ISNULL FROM sensors", [(False,), (True,), (False,)]),
    ])


# ---- what INSERT stores

@alone
def insert_stores_the_number_that_was_written(s, t):
    """THE RULE. 674a16c reads a number with a point, or of over 64 bits, as a double on its way into a DECIMAL or a VARCHAR, and stores other digits."""
    failed = []
    for column, number, stored in [("DECIMAL(38, 10)", "123456789.123456789", "123456789.1234567890"), ("DECIMAL(18, 2)", "1.005", "1.01"),
                                   ("DECIMAL(18, 2)", "1234567890123456.78", "1234567890123456.78"),
                                   ("DECIMAL(20, 0)", "89440012345678901234", "89440012345678901234"),  # the number of a SIM card
                                   ("VARCHAR", "89440012345678901234", "89440012345678901234")]:
        run(s, f"DROP TABLE IF EXISTS {t}", f"CREATE TABLE {t} (v {column})")
        outcome = ask(s, sql := f"INSERT INTO {t} VALUES ({number})")
        failed += differs(f"{sql} -- {column}", [] if outcome == REFUSED else [(stored,)], ask(s, f"SELECT CAST(v AS VARCHAR) FROM {t}"), may_refuse=False)
    return [], failed
