"""Corners of time-series.md, joins.md and sql.md on a few rows, each with the answer that the page or DuckDB gives. A refusal is counted, not failed."""
import json, sys, tempfile
import duckdb, pyarrow as pa
from ..census.clients import ARROW, attempt, sql_body
from ..scenarios.harness.cluster import Cluster
from .second_opinion import differ, plain

SET_UP = ["CREATE TABLE a (id INT, k INT, ts TIMESTAMPTZ, x DOUBLE, n BIGINT, s VARCHAR)", "CREATE TABLE b (id INT, k INT, ts TIMESTAMPTZ, x DOUBLE, n BIGINT, s VARCHAR)",
          "INSERT INTO a VALUES (1, 1, '2026-06-01 06:00+00', 0.0, 5, 'a'), (2, 1, '2026-06-01 07:00+00', 'NaN', 9007199254740993, 'B'), (3, NULL, '2026-06-01 08:00+00', -1.5, NULL, NULL)",
          "INSERT INTO a VALUES (4, 2, NULL, NULL, -3, ''), (5, 2, '1500-01-01 00:00+00', 'inf', 9223372036854775807, 'c'), (6, 3, '9000-01-01 00:00+00', 2.5, 2, 'a')",
          "INSERT INTO b VALUES (1, 1, '2026-06-01 06:00+00', -0e0, 9007199254740992, 'a'), (2, 1, '2026-06-01 06:30+00', 2.5, 2, 'b'), (3, NULL, '2026-06-01 05:00+00', 'NaN', 3, NULL)",
          "INSERT INTO b VALUES (4, 2, NULL, 1, NULL, 'c'), (5, 2, '1400-01-01 00:00+00', '-inf', -9223372036854775807, 'd'), (6, 4, '2026-01-31 00:00+00', NULL, 0, 'e')"]
OPS = (">=", ">", "<=", "<")
QUESTIONS = [
    *(f"SELECT a.id AS l, b.id AS r FROM a ASOF {side} JOIN b ON {keys} a.{c} {op} b.{c}" for side in ("", "LEFT") for keys in ("", "a.k = b.k AND") for c in ("ts", "x", "n") for op in OPS),
    *(f"SELECT a.id AS l, b.id AS r FROM a {side} JOIN b ON {keys} {on}" for side in ("", "LEFT", "RIGHT", "FULL") for keys in ("", "a.k = b.k AND", "a.k IS NOT DISTINCT FROM b.k AND")
      for on in (*(f"a.{c} {op} b.{c}" for c in ("ts", "x", "n") for op in OPS), "a.x BETWEEN b.x AND b.x + 3", "a.id BETWEEN b.x AND b.x + 0.5", "a.id > b.x", "a.ts - INTERVAL '1 month' < b.ts",
                 "a.ts < b.ts + INTERVAL '5 months' AND a.ts > b.ts", "a.ts - b.ts < INTERVAL '1 hour'", "abs(extract(epoch FROM a.ts - b.ts)) <= 1800", "CAST(a.ts AS DATE) >= b.ts", "a.s > b.s")),
    *(f"SELECT id FROM a WHERE {no} EXISTS (SELECT 1 FROM b WHERE a.{c} {op} b.{c} AND b.id < 3)" for no in ("", "NOT") for c in ("ts", "x", "n") for op in OPS),
    *(f"SELECT id, ({sub}) AS v FROM a" for on in ("b.k = a.k", "b.id < a.id", "b.k IS NOT DISTINCT FROM a.k", "(b.k = a.k OR a.k IS NULL)", "b.k = a.k AND a.id > 1") for sub in (
        f"SELECT count(*) FROM b WHERE {on}", f"SELECT count(*) + a.id FROM b WHERE {on}", f"SELECT coalesce(max(b.id), -1) FROM b WHERE {on}", f"SELECT count(*) FROM b WHERE {on} HAVING count(*) < 2",
        f"SELECT count(*) FROM b WHERE {on} GROUP BY b.id > 0", f"SELECT b.id FROM b WHERE {on} ORDER BY b.id DESC LIMIT 1 OFFSET 1", f"SELECT 7 FROM b WHERE {on} LIMIT 1",
        f"SELECT count(*) FROM (SELECT b.id FROM b WHERE {on} UNION SELECT 1) u", f"SELECT count(*) FROM (SELECT 1 AS i EXCEPT SELECT b.id FROM b WHERE {on}) u",
        f"SELECT sum(c) FROM (SELECT count(*) AS c FROM b WHERE {on}) u", f"SELECT max(r) FROM (SELECT row_number() OVER (ORDER BY b.id) AS r FROM b WHERE {on}) u",
        f"SELECT count(z.id) FROM (SELECT * FROM b WHERE {on}) y RIGHT JOIN b z ON y.id = z.id", f"SELECT count(*) FROM (SELECT DISTINCT b.id % 2 AS p FROM b WHERE {on}) u",
        f"SELECT count(*) FROM b WHERE {on} LIMIT 0", f"SELECT max(b.id) IS NULL FROM b WHERE {on}", f"SELECT count(*) FROM b WHERE {on} AND b.id NOT IN (SELECT z.k FROM a z WHERE z.id <= a.id)",
        f"SELECT approx_count_distinct(b.id) FROM b WHERE {on}", f"SELECT regr_count(b.id, b.id) FROM b WHERE {on}", f"SELECT count(*) FILTER (WHERE b.id > a.id) FROM b WHERE {on}")),
    *(f"SELECT a.id, l.* FROM a {side} JOIN LATERAL ({sub}) l ON {cond}" for side in ("", "LEFT") for cond in ("true",) for sub in (
        "SELECT count(*) AS c, 1 AS one FROM b WHERE b.k = a.k", "SELECT a.k AS c, coalesce(b.k, 9) AS d FROM b WHERE b.id = a.id + 3", "SELECT a.id + 1 AS c WHERE a.k = 1",
        "SELECT count(*) AS c FROM b WHERE b.k = a.k HAVING count(*) = 0", "SELECT 1 AS c UNION ALL SELECT b.id FROM b WHERE b.k = a.k")),
    *(f"SELECT id FROM a WHERE {test}" for test in ("k NOT IN (SELECT k FROM b WHERE b.id < a.id)", "(k IN (SELECT k FROM b WHERE b.id < a.id)) IS NULL", "(id, k) NOT IN (SELECT id, k FROM b)",
                                                     "x > ALL (SELECT x FROM b WHERE b.k = a.k)", "x IN (SELECT x FROM b)", "x NOT IN (SELECT x FROM b WHERE x IS NOT NULL)", "n IN (SELECT n FROM b)")),
    *(f"SELECT {call} AS v FROM a {where}" for where in ("", "WHERE id > 9", "WHERE id IN (3, 4)") for call in (
        "arg_max(id, x)", "arg_min(s, x)", "arg_max(x, ts)", "arg_max_null(n, id)", "max_by(s, n)", "mode(k) > 0", "quantile_disc(x, 0.5)", "quantile_disc(id, 0.5)", "quantile_disc(s, 0.34)", "quantile_disc(ts, 1)",
        "count_if(k = 1)", "first(x ORDER BY id DESC)", "last(k ORDER BY ts NULLS FIRST)", "median(id)", "quantile_cont(id, 0.3)", "approx_count_distinct(k)")),
    *(f"SELECT {e} AS v FROM (VALUES (TIMESTAMP '2026-01-31 23:59:59.9'), (TIMESTAMP '1969-12-31 23:59:59.5'), (TIMESTAMP '2024-02-29 12:00'), (TIMESTAMP '2021-01-03 00:00')) t(t)" for e in (
        *(f"{f}(t)" for f in "year quarter month week day hour minute second dayofweek isodow dayofyear dayname monthname epoch epoch_ms epoch_us last_day".split()),
        *(f"date_diff('{u}', t, TIMESTAMP '2026-02-01')" for u in "year quarter month week day hour minute second".split()), "date_add(t, INTERVAL 1 MONTH)",
        "CAST(age(TIMESTAMP '2026-03-01', t) AS VARCHAR)", "strftime(t, '%Y %j %U %f %y')", "time_bucket(INTERVAL '7 days', t)", "time_bucket(INTERVAL '3 months', t)", "time_bucket(INTERVAL '5 hours', t)",
        "time_bucket(INTERVAL '1 month', t, TIMESTAMP '2030-01-01')", "time_bucket(INTERVAL '1 day', t, INTERVAL '-6 hours')", "-7 // 2 + day(t)", "mod(-7, day(t))")),
]
DAY = "ts >= '2026-06-01 06:00' AND ts < '2026-06-01 09:00'"
BY_THE_PAGE = {
    f"SELECT hour(h), l FROM (SELECT time_bucket_gapfill('1 hour', ts) AS h, locf(max(id)) AS l FROM b WHERE {DAY} GROUP BY 1) q": [(6, 2), (7, 2), (8, 2)],
    f"SELECT hour(h), l FROM (SELECT time_bucket_gapfill('1 hour', ts) AS h, locf(max(id)) AS l FROM b WHERE {DAY} GROUP BY 1) q WHERE h >= '2026-06-01 07:00'": [(7, 2), (8, 2)],
    f"SELECT count(*) FROM (SELECT time_bucket_gapfill('1 hour', ts) AS h, k FROM a WHERE {DAY} GROUP BY 1, 2) q": [(6,)],
    f"SELECT count(*) FROM (SELECT time_bucket_gapfill('1 hour', ts) AS h, count(*) AS c FROM b WHERE {DAY} GROUP BY 1) q WHERE c IS NULL": [(2,)],
    f"SELECT count(c) FROM (SELECT time_bucket_gapfill('1 hour', ts) AS h, count(*) AS c FROM b WHERE {DAY} GROUP BY 1) q": [(1,)],
    f"SELECT sum(c) FROM (SELECT time_bucket_gapfill('1 hour', ts) AS h, coalesce(count(*), 10) AS c FROM b WHERE {DAY} GROUP BY 1) q": [(22,)],
    "SELECT count(*) FROM (SELECT time_bucket_gapfill('1 hour', ts) FROM b WHERE ts BETWEEN '2026-06-01 06:00' AND '2026-06-01 09:00' GROUP BY 1) q": [(4,)],
    "SELECT count(*) FROM (SELECT time_bucket_gapfill('1 hour', ts, 'Europe/London') FROM (VALUES (TIMESTAMPTZ '2026-10-25 00:10+00')) t(ts) WHERE ts >= '2026-10-24 23:00' AND ts < '2026-10-26 00:00' GROUP BY 1) q": [(25,)],
    "SELECT count(*) FROM (SELECT time_bucket_gapfill('1 day', ts, 'Europe/London') FROM b WHERE ts >= '2026-01-01' AND ts < '2026-12-31 12:00' GROUP BY 1) q": [(365,)],
    "SELECT count(*) FROM (SELECT time_bucket_gapfill('1 month', ts) FROM b WHERE ts >= '2026-01-15' AND ts < '2027-01-01' GROUP BY 1) q": [(12,)],
    "SELECT round(i, 4) FROM (SELECT time_bucket_gapfill('1 month', ts) AS h, interpolate(max(x)) AS i FROM (VALUES (TIMESTAMPTZ '2026-01-05', 0), (TIMESTAMPTZ '2026-03-05', 59)) t(ts, x) "
    "WHERE ts >= '2026-01-01' AND ts < '2026-04-01' GROUP BY 1) q": [(0,), (31,), (59,)],
    "SELECT delta(gauge_agg(ts, id)), num_elements(gauge_agg(ts, id)), delta(counter_agg(ts, id)) FROM a": [(1, 5, 6)],
    "SELECT delta(gauge_agg(ts, id) FILTER (WHERE id <> 2)), num_changes(gauge_agg(ts, id) FILTER (WHERE id <> 2)) FROM a WHERE id < 4": [(2, 1)],
    "SELECT average(time_weight('LOCF', ts, id) FILTER (WHERE id <> 2)), average(time_weight('LOCF', ts, id)) FROM a WHERE id < 4": [(1, 1.5)],
    "SELECT delta(rollup(c)) FROM (SELECT id % 2 AS g, counter_agg(ts, id) AS c FROM a WHERE id IN (1, 2) GROUP BY 1) q": [(1,)],
    "SELECT count(*), delta(gauge_agg(ts, x)), sum(x) FROM (VALUES (TIMESTAMPTZ '2026-01-01', 1), (TIMESTAMPTZ '2026-01-01', 1), (TIMESTAMPTZ '2026-01-02', NULL), (TIMESTAMPTZ '2026-01-03', 4)) t(ts, x)": [(4, 3, 6)],
    "SELECT a.id, b.id AS r FROM a ASOF LEFT JOIN b ON a.k = b.k AND a.ts >= b.ts AND b.id = 1 WHERE a.id < 3": [(1, 1), (2, 1)],
    "SELECT a.id, b.id AS r FROM a ASOF JOIN b ON a.k = b.k AND a.ts >= b.ts WHERE b.id = 1": [(1, 1)],
    "SELECT a.id, b.id AS r FROM a ASOF LEFT JOIN b ON a.k = b.k AND a.ts >= b.ts AND a.ts - b.ts < INTERVAL '10 minutes' WHERE a.id < 3": [(1, 1), (2, None)],
    "SELECT a.id, b.id AS r FROM a ASOF JOIN b MATCH_CONDITION (a.ts > b.ts) ON a.k = b.k WHERE a.id < 3": [(1, None), (2, 2)],
    "SELECT id, hour(ts), minute(ts) FROM a ASOF JOIN (SELECT k, ts FROM b) c USING (k, ts) WHERE id < 3": [(1, 6, 0), (2, 7, 0)],
    "SELECT selector_max(x, ts)['value'], selector_last(id, ts)['value'], first(id, ts), last(x, ts) FROM b WHERE id <> 3": [(2.5, 2, 5, 2.5)],
    "SELECT width_bucket(5, 10, 0, 5), width_bucket(10, 0, 10, 5), width_bucket(-1, 0, 10, 5), width_bucket(0, 10, 0, 5)": [(3, 6, 0, 6)],
}

if __name__ == "__main__":
    duck, counts = duckdb.connect(), {"right": 0, "refused": 0, "DIFFERENT": 0, "FAILED": 0, "DuckDB failed": 0}
    duck.execute("SET TimeZone = 'UTC'; SET threads = 1")
    with tempfile.TemporaryDirectory(prefix="jepsen-work-") as work, Cluster(work, work, 2, "20m", ("never", "always"), ["--no-upkeep"]) as cluster:
        for sql in SET_UP:
            assert attempt(cluster.nodes[0], "/v1/sql", sql_body(sql))[0]["status"] == 200, sql
            duck.execute(sql)
        for k, sql in enumerate(QUESTIONS + list(BY_THE_PAGE)):
            try:
                right = plain(pa.table([pa.array(c) for c in zip(*BY_THE_PAGE[sql])], names=list("abcd")[:len(BY_THE_PAGE[sql][0])]) if sql in BY_THE_PAGE else duck.sql(sql).to_arrow_table())
            except duckdb.Error:
                counts["DuckDB failed"] += 1
                continue
            for node, more in [(0, {}), (0, {"summaries": False}), (1, {"summaries": False})][:2 + (k % 3 == 0 or sql in BY_THE_PAGE)]:
                a, data = attempt(cluster.nodes[node], "/v1/sql", sql_body(sql, **more), {"Accept": ARROW})
                said = differ(plain(pa.ipc.open_stream(data).read_all()), right) if a["status"] == 200 else a.get("error", "")[:170]
                if said:
                    break
            verdict = "right" if not said else {200: "DIFFERENT", 400: "refused"}.get(a["status"], "FAILED")
            counts[verdict] += 1
            if said:
                print(verdict, node, more, sql, "\n    ", said, flush=True)
    print(counts)
