"""Random questions about one untidy table, put to Apiary (with and without summaries, alone and spread) and to DuckDB. P134 to P144."""
import argparse, collections, datetime, decimal, io, json, math, random, tempfile, time
from pathlib import Path
import duckdb, numpy as np, pyarrow as pa
from ..census.clients import ARROW, attempt, sql_body
from ..scenarios.harness.cluster import Cluster

T0, DAYS = 1_792_540_800, 8  # 21 October 2026, so across a change of clocks


def readings(rng, lo, hi, step, shift=0):
    t = np.repeat(np.arange(lo, hi, step), 12)
    s, n = np.tile(np.arange(12), len(t) // 12), len(t)
    m = np.round(np.sin(t / 9000 + s) * 6 + s / 3 + rng.normal(0, .2, n)) / 2  # repeats, and passes through -0.0
    m[rng.random(n) < .002] = -999
    odd = np.round(np.cos(t / 20000 + s) * 3)
    for value in (np.nan, np.inf, -np.inf):
        odd[(rng.random(n) < .0005) & (s % 3 == 0)] = value
    return pa.table(dict(ts=pa.array((T0 + t) * 10**6 + shift + s, pa.timestamp("us", "UTC")), field=pa.array(s // 3, pa.int32(), mask=s == 11),
                         sensor=pa.array([f"s{k}" for k in range(12)]).take(s), m=pa.array(m, mask=(rng.random(n) < .02) | (s == 5) & (t // 86400 == 2)),
                         odd=pa.array(odd), v=pa.array(rng.integers(0, 1 << 20, n) / 64), c=pa.array((t // 600 + s) % 17 - 3, mask=rng.random(n) < .01),
                         d=pa.array([decimal.Decimal(k).scaleb(-2) for k in range(-20, 20)], pa.decimal128(8, 2)).take((t // 1800 + s) % 40)))


def question(r):
    c = r.choice
    at = lambda: "TIMESTAMPTZ '%s+00'" % np.datetime64(T0 + r.randrange(DAYS * 86400) // (g := c((1, 3600, 86400))) * g, "s")
    x = c(("m", "m", "m", "c", "odd", "d", "v"))
    k = lambda: c({"d": ("0", "0.05", "-0.1", "0.125"), "v": ("3", "16000", "8000.5"), "odd": ("0", "2", "-3", "1e300", "'NaN'::double")}.get(x, ("0", "-0.0", "1.5", "-2", "3", "-999", "-500", "4.25", "13")))
    cond = lambda: c((f"{x} {c(('<', '<=', '>', '>=', '=', '<>'))} {k()}",) * 4 + (f"{x} BETWEEN {k()} AND {k()}", f"{x} NOT BETWEEN {k()} AND {k()}", f"{x} IS NULL", f"{x} IS NOT NULL",
                     f"NOT ({x} < {k()})", f"({x} > {k()} OR {x} IS NULL)", f"{x} IS DISTINCT FROM {k()}", f"coalesce({x}, 0) <= {k()}", f"abs({x}) > {k()}", f"{x} NOT IN ({k()}, {k()})",
                     f"({x} < {k()} OR field = 1)", f"({x} > {k()}) IS NOT TRUE"))
    span = lambda: c(("true", f"ts >= {at()}", f"ts < {at()}", f"ts > {at()} AND ts <= {at()} + INTERVAL '3 days'", f"(ts < {at()} OR ts > {at()})", "extract(hour FROM ts) < 7"))
    dim = lambda: c(("true", "true", "field = 1", "sensor IN ('s5', 's11')", "field IS NULL", "field <> 2", "sensor = 's3'"))
    where = "WHERE " + " AND ".join(f"({w})" for w in (span(), dim(), c(("true", cond(), cond()))))
    g = c(("field", "sensor", "date_trunc('day', ts)", "CAST(ts AT TIME ZONE 'Europe/London' AS DATE)", "extract(hour FROM ts)", "date_trunc('hour', ts)", "field % 2"))
    y = c(("m", "c", "v"))
    fin = x if x not in ("odd",) else "m"
    agg = lambda: c((f"count({x})", "count(*)", f"min({x})", f"max({x})", f"sum({x})", f"avg({x})", f"count(DISTINCT {x})", f"median(CAST({fin} AS DOUBLE))", "min(ts)", "max(ts)",
                     f"count(*) FILTER (WHERE {cond()})", f"sum(CASE WHEN {cond()} THEN 1 ELSE 0 END)", f"avg({y}) FILTER (WHERE {cond()})", f"max({fin} * {y})", f"sum({fin} * {y})",
                     f"stddev({fin})", f"bool_or({cond()})", f"bool_and({cond()})", f"avg(nullif({x}, {k()}))", f"percentile_disc(0.25) WITHIN GROUP (ORDER BY {fin})",
                     f"arg_max({x}, ts)", f"arg_min({x}, ts)", f"min(ts) FILTER (WHERE {cond()})", f"max(ts) FILTER (WHERE {cond()})", f"covar_pop({fin}, {y})", f"sum(DISTINCT {fin})",
                     f"percentile_disc(0.3) WITHIN GROUP (ORDER BY {fin} DESC)", f"max(-{x})", f"count({y})", "count(DISTINCT sensor)"))
    op, way = c((">=", ">", "<=", "<")), c(("", " DESC"))
    nulls = c((" NULLS FIRST", " NULLS LAST"))
    frame = c(("ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING", "ROWS BETWEEN 2 PRECEDING AND 5 FOLLOWING", "ROWS BETWEEN 60 FOLLOWING AND 64 FOLLOWING", "ROWS UNBOUNDED PRECEDING",
               "RANGE BETWEEN INTERVAL '1 minute' PRECEDING AND CURRENT ROW", "RANGE BETWEEN INTERVAL '10 seconds' FOLLOWING AND INTERVAL '50 seconds' FOLLOWING"))
    over = f"PARTITION BY {c(('sensor', 'field', 'field, sensor', 'sensor, CAST(ts AS DATE)', 'sensor, c'))} ORDER BY ts{way}"
    win = lambda: c((f"lag({fin}) OVER ({over})", f"lead({fin}, {c((1, 7, 64, 65, -2))}, 5) OVER ({over})", f"row_number() OVER ({over})", f"lag({fin} IGNORE NULLS) OVER ({over})",
                     f"{c(('sum', 'min', 'max', 'count', 'first_value', 'last_value'))}({fin}) OVER ({over} {frame})", f"nth_value({fin}, 2) OVER ({over} {frame})",
                     f"max({fin}) OVER (PARTITION BY {g})", f"count({fin}) OVER (PARTITION BY {g})"))
    lim = c(("lim", "lim", "lim + 1"))
    return c((
        *[("aggregate", f"SELECT {g} AS g, {', '.join(f'{agg()} AS a{i}' for i in range(c((1, 1, 2, 3))))} FROM r {where} GROUP BY 1")] * 4,
        ("total", f"SELECT {agg()} AS a, {agg()} AS b FROM r {where}"),
        ("rollup", f"SELECT field, sensor, {agg()} AS a FROM r {where} GROUP BY ROLLUP (field, sensor)"),
        ("by value", f"SELECT {x if x != 'v' else 'c'} AS g, {agg()} AS a FROM r {where} GROUP BY 1"),
        ("ever", f"SELECT DISTINCT {g} AS g FROM r {where}"),
        ("having", f"SELECT {g} AS g FROM r {where} GROUP BY 1 HAVING count(DISTINCT {x}) {c(('= 1', '> 1', '<= 1', '<> 1', '= 0', '< 1', '>= 2'))}"),
        ("top", f"SELECT ts, sensor, {x} FROM r {where} ORDER BY {x}{way}{nulls}, ts{c(('', ' DESC'))} LIMIT {c((1, 5, 300))} OFFSET {c((0, 0, 3))}"),
        ("top value", f"SELECT {x} FROM r {where} ORDER BY {x}{way}{nulls} LIMIT {c((1, 5, 300))}"),
        ("extreme", f"SELECT DISTINCT ON (g) {g} AS g, {x}, ts FROM r {where} ORDER BY g, {x}{way}{nulls}, ts{c(('', ' DESC'))}"),
        ("extreme value", f"SELECT DISTINCT ON (sensor) sensor, {x} FROM r {where} ORDER BY sensor, {x}{way}{nulls}"),
        ("ranked", f"SELECT g, count(*) AS n, min(ts) AS t FROM (SELECT {g} AS g, ts, {c(('rank', 'dense_rank'))}() OVER (PARTITION BY {g} ORDER BY {x}{way}{nulls}) AS n FROM r {where}) q WHERE n <= {c((1, 3))} GROUP BY 1"),
        ("latest", f"SELECT g, ts, {x} FROM (SELECT {g} AS g, ts, {x}, row_number() OVER (PARTITION BY {g} ORDER BY ts{way}) AS n FROM r {where}) q WHERE n {c(('= 1', '<= 3', '= 2'))} AND {c(('true', cond() if 'field' not in (z := cond()) and False else 'true'))}"),
        *[("window", f"SELECT sensor, count(w) AS n, sum(w) AS s, sum(w * c) AS p FROM (SELECT sensor, c, ts, {win()} AS w FROM r {where}) q WHERE {span()} GROUP BY 1")] * 2,
        ("small side", f"SELECT f.crop, {agg()} AS a FROM r {c(('', 'LEFT', 'RIGHT', 'FULL'))} JOIN (SELECT field AS id, crop, lim FROM f) f ON {c(('r.field = f.id', 'r.field IS NOT DISTINCT FROM f.id'))} {c(('', f'AND {fin} {op} {lim}'))} {where} GROUP BY 1"),
        ("limit join", f"SELECT DISTINCT sensor, crop FROM r JOIN (SELECT field AS id, crop, lim FROM f) f ON r.field = f.id {where} AND {x} {op} {lim}"),
        ("interval", f"SELECT e.id, count(*) AS n, count(q.ts) AS k, max({x}) AS a FROM e {c(('', 'LEFT', 'RIGHT', 'FULL'))} JOIN (SELECT * FROM r {where}) q ON {c(('q.field = e.fld AND', ''))} "
                     + c((f"q.ts {c(('>', '>='))} e.began AND q.ts {c(('<', '<='))} e.ended", "q.ts - e.began BETWEEN INTERVAL '0 seconds' AND INTERVAL '1 hour'", "abs(extract(epoch FROM q.ts - e.began)) <= 60",
                          "date_trunc('hour', q.ts) = e.began", "q.ts >= e.began AND q.ts < coalesce(e.ended, e.began + INTERVAL '1 day')")) + " GROUP BY 1"),
        ("exists", f"SELECT id FROM e WHERE {c(('', 'NOT'))} EXISTS (SELECT 1 FROM r {where} AND r.field = e.fld AND r.ts {op} e.began)"),
        ("anti", f"SELECT sensor, count(*) AS n FROM r {where} AND {c(('', 'NOT'))} EXISTS (SELECT 1 FROM e WHERE r.field = e.fld AND r.ts BETWEEN e.began AND e.ended) GROUP BY 1"),
        ("scalar", f"SELECT id, (SELECT {agg()} FROM r {where} AND r.field = e.fld {c(('', 'AND r.ts BETWEEN e.began AND e.ended'))}) AS a FROM e"),
        ("lateral", f"SELECT id, l.ts, l.{x} FROM e LEFT JOIN LATERAL (SELECT ts, {x} FROM r {where} AND r.field = e.fld AND r.ts {op} e.began ORDER BY ts{way} LIMIT {c((1, 2))}) l ON true"),
        ("as of", f"SELECT id, q.ts, q.{x} FROM (SELECT * FROM e WHERE began IS NOT NULL) e ASOF {c(('', 'LEFT'))} JOIN (SELECT * FROM r {where}) q ON e.fld = q.field AND e.began {op} q.ts"),
        ("as of, small right", f"SELECT id, count(*) AS n FROM (SELECT * FROM r {where}) q ASOF {c(('', 'LEFT'))} JOIN e ON e.fld = q.field AND q.ts {op} e.began WHERE {span()} GROUP BY 1"),
        ("as of, itself", f"SELECT a.sensor, count(b.ts) AS n, sum(b.c * a.c) AS s FROM (SELECT * FROM r WHERE {span()}) a ASOF LEFT JOIN (SELECT * FROM r {where}) b ON a.sensor = b.sensor AND a.ts {op} b.ts GROUP BY 1"),
    ))


def plain(table):
    def value(v):
        if isinstance(v, datetime.datetime):
            return v.replace(tzinfo=v.tzinfo or datetime.timezone.utc).astimezone(datetime.timezone.utc).isoformat()
        return str(v) if isinstance(v, (datetime.date, str)) else None if v is None else float(v) + 0.0
    rows = [tuple(map(value, row)) for row in zip(*(c.to_pylist() for c in table.columns))]
    return sorted(rows, key=lambda row: [f"{v:.7g}" if isinstance(v, float) else str(v) for v in row])


def differ(a, b):
    same = lambda x, y: x == y or isinstance(x, float) and isinstance(y, float) and (x != x and y != y or math.isclose(x, y, rel_tol=1e-6, abs_tol=1e-6))
    if len(a) != len(b):
        return f"{len(a)} rows, not {len(b)}: {[r for r in a if r not in b][:2]} against {[r for r in b if r not in a][:2]}"
    return next((f"{x}, not {y}" for x, y in zip(a, b) if not all(map(same, x, y))), None)


def main():
    p = argparse.ArgumentParser(description=__doc__)
    p.add_argument("--seed", type=int, default=1), p.add_argument("--duration", type=float, default=300)
    p.add_argument("--out", type=Path, required=True)
    p.add_argument("--linger", type=float, default=0, help="seconds for which the nodes stay up afterwards, to be asked by hand")
    args = p.parse_args()
    args.out.mkdir(parents=True)
    r, rng, duck, counts = random.Random(args.seed), np.random.default_rng(args.seed), duckdb.connect(), collections.Counter()
    duck.execute("SET TimeZone = 'UTC'; SET threads = 2; SET memory_limit = '3GB'; SET max_temp_directory_size = '500MB'; SET temp_directory = ''")
    with tempfile.TemporaryDirectory(prefix="jepsen-work-") as work, Cluster(work, args.out, 3, "20m", ("never", "always", "always"), ["--keep-partials", "always"]) as cluster:
        def both(sql, options=""):
            a, _ = attempt(cluster.nodes[0], "/v1/sql", sql_body(sql + options))
            assert a["status"] == 200, a
            duck.execute(sql)

        def load(rows):
            sink = io.BytesIO()
            with pa.ipc.new_stream(sink, rows.schema) as writer:
                writer.write_table(rows)
            while (a := attempt(cluster.nodes[1], "/v1/tables/r/rows", sink.getvalue(), {"Content-Type": ARROW, "Idempotency-Key": str(hash(sink.getvalue()))})[0])["status"] != 200:
                assert a["status"] in (None, 429, 503), a
            duck.execute("INSERT INTO r SELECT * FROM rows")

        both("CREATE TABLE r (ts TIMESTAMPTZ NOT NULL, field INT, sensor VARCHAR, m DOUBLE, odd DOUBLE, v DOUBLE, c BIGINT, d DECIMAL(8, 2))", " WITH (time_column = 'ts', series = 'field,sensor')")
        both("CREATE TABLE f (field INT, crop VARCHAR, lim DOUBLE)"), both("CREATE TABLE e (id INT, fld INT, began TIMESTAMPTZ, ended TIMESTAMPTZ)")
        both("INSERT INTO f VALUES (0, 'kale', 0), (1, 'leek', 1.5), (1, 'oats', -2), (3, 'kale', NULL), (NULL, 'none', 1), (9, 'rye', 2)")
        stamp = lambda t: "NULL" if r.random() < .1 else f"'{np.datetime64(T0 + t, 's')}.00000{r.choice((0, 0, 3))}+00'"
        both("INSERT INTO e VALUES " + ", ".join(f"({i}, {r.choice((0, 1, 2, 3, 7, 'NULL'))}, {stamp(t := i * 9 * 3600 - 3600)}, {stamp(t + r.choice((0, -5, 600, 40000)))})" for i in range(24)))
        for day in range(DAYS):
            load(readings(rng, day * 86400, day * 86400 + 86400, 5))
        for _ in range(120):
            time.sleep(1)
            if not json.loads(attempt(cluster.nodes[0], "/v1/tables/r", method="GET")[1]).get("upkeep_pending", 1):
                break
        end, old, n = time.time() + args.duration, [], 0
        while time.time() < end:
            if (n := n + 1) % 25 == 0:
                lo = r.randrange(DAYS * 86400)
                r.choice((lambda: load(readings(rng, lo, lo + r.choice((50, 40000)), 45, n * 20)),) * 3 + (
                    lambda: both(f"DELETE FROM r WHERE sensor = 's{r.randrange(12)}' AND c = {r.randrange(9)} AND ts < '{np.datetime64(T0 + lo, 's')}+00'"),
                    lambda: both(f"INSERT INTO f VALUES ({r.randrange(4)}, 'c{n}', {r.randrange(4)})")))()
            kind, sql = r.choice(old) if old and r.random() < .12 else question(r)
            old.append((kind, sql))
            try:
                right = plain(duck.execute(sql).to_arrow_table())
            except duckdb.Error:
                counts["DuckDB failed"] += 1
                continue
            outcomes = {}
            for how, node, more in (("local", 0, {}), ("spread", 1, {}), ("again", 0, {}), ("raw", 0, {"summaries": False})):
                if how == "raw" and not any(outcomes.values()):
                    break
                a, data = attempt(cluster.nodes[node], "/v1/sql", sql_body(sql, **more), {"Accept": ARROW})
                outcomes[how] = differ(plain(pa.ipc.open_stream(data).read_all()), right) if a["status"] == 200 else f"status {a['status']} {a.get('error', '')[:200]}"
            bad = [o for o in outcomes.values() if o]
            verdict = "right" if not bad else "DIFFERENT" if any(not o.startswith("status") for o in bad) else "refused" if all(o.startswith("status 400") for o in bad) else "FAILED"
            counts[verdict] += 1
            if bad:
                print(verdict, n, kind, "|", sql, "\n   ", outcomes, flush=True)
        print(dict(counts), flush=True)
        time.sleep(args.linger)
    return bool(counts["DIFFERENT"] or counts["FAILED"])


if __name__ == "__main__":
    raise SystemExit(main())
