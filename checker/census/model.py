"""What the rows of a batch are, and what each question must say of them.

A batch `b` has two *units*, its even and its odd rows, told apart by the column `p`. DELETE removes whole units. Odd rows have
p = 1 if the write can be sent again until its outcome is known, and p = 2 otherwise; only the first sort is deleted by predicate.
"""
import base64, datetime, zlib, zoneinfo
import numpy as np

T0, SPAN, YEAR_2036 = 1_791_763_200, 30 * 86400, 2_090_000_000  # from 12 October 2026, so across the autumn changes of clock
COLUMNS = "ts TIMESTAMP NOT NULL, field INT, sensor VARCHAR, b BIGINT, p INT, i INT, w BIGINT"
CENSUS = "SELECT b * 4 + p AS unit, count(*) AS n, sum(i) AS s FROM {} GROUP BY 1"
RETENTION, HISTORY, SWEEP = 20, 10, 45
MEMORY = 512  # of a node, in MiB


def rows(b, n, keyed):
    """Neighbouring rows share their series and time. Some batches have rows of 1970 or 2036."""
    i = np.arange(n, dtype=np.int64)
    j = i // 2
    ts = T0 + (b * 104729 + j * 37) % SPAN
    if b % 50 == 0:
        ts[:2] = YEAR_2036 if b % 100 else 5
    return dict(ts=ts, field=(b + j) % 8, sensor=j // 8 % 4, b=np.full(n, b), p=i % 2 * (1 if keyed else 2), i=i,
                w=(b * 1000003 + i * 7919) * 48271 % 2147483647)


def select_rows(b, n):
    """The same rows, made by SQL from the table `nums`."""
    ts = f"{T0} + ({b} * 104729 + i / 2 * 37) % {SPAN}"
    if b % 50 == 0:
        ts = f"CASE WHEN i < 2 THEN {YEAR_2036 if b % 100 else 5} ELSE {ts} END"
    return (f"SELECT to_timestamp_seconds({ts}) AS ts, ({b} + i / 2) % 8 AS field, 's' || (i / 16 % 4) AS sensor, {b} AS b, i % 2 AS p, i, "
            f"({b} * 1000003 + i * 7919) * 48271 % 2147483647 AS w FROM nums WHERE i < {n}")


def iso(seconds):
    return str(np.datetime64(int(seconds), "s"))


def _days(lo, hi):
    return (f"SELECT CAST(extract(epoch FROM date_trunc('day', ts)) AS BIGINT) + field AS g, count(*) AS n, sum(w) AS s FROM m "
            f"WHERE ts >= '{iso(lo)}' AND ts < '{iso(hi)}' GROUP BY date_trunc('day', ts), field",
            lambda r: ((r["ts"] >= lo) & (r["ts"] < hi), r["ts"] // 86400 * 86400 + r["field"]))


def _by_field(r):
    return r["i"] >= 0, r["field"]


def _local(group, zone, work, where="", keep=lambda t: True):
    """`work` makes a group of a local time, and `keep` filters by it. In these zones both are constant within a quarter of an hour."""
    def grouping(r):
        quarters, quarter = np.unique(r["ts"] // 900, return_inverse=True)
        times = [datetime.datetime.fromtimestamp(q * 900, zoneinfo.ZoneInfo(zone)) for q in quarters.tolist()]
        return np.array([keep(t) for t in times])[quarter], np.array([int(work(t)) for t in times])[quarter]
    return f"SELECT CAST({group} AS BIGINT) AS g, count(*) AS n, sum(w) AS s FROM m {where} GROUP BY 1".replace("ZONE_", f"'{zone}'"), grouping


def _midnight(t):
    return t.replace(hour=0, minute=0, fold=0).timestamp()


def _moving(value, aggregate, test, keep):
    """Counts the rows at which an aggregate of this row and the one before, in the same unit, passes a test. `keep` says which, by i / 2."""
    return (f"SELECT field AS g, count(*) AS n, sum(w) AS s FROM (SELECT field, w, {aggregate}({value}) OVER (PARTITION BY b, p ORDER BY i ROWS 1 PRECEDING) "
            f"AS x FROM m WHERE i < 200) WHERE {test} GROUP BY 1", lambda r: ((r["i"] < 200) & keep(r["i"] // 2), r["field"]))


LOCAL_TIME = {
    "local_days": _local("extract(epoch FROM date_trunc('day', ts AT TIME ZONE ZONE_) AT TIME ZONE ZONE_)", "Europe/Madrid", _midnight),
    "local_dates": _local("extract(epoch FROM date_trunc('day', ts AT TIME ZONE ZONE_))", "Europe/Madrid",  # a wall-clock time, which Postgres counts as if in UTC
                          lambda t: _midnight(t.replace(tzinfo=datetime.timezone.utc))),
    "local_hours": _local("extract(hour FROM ts AT TIME ZONE ZONE_)", "America/New_York", lambda t: t.hour),
    "local_buckets": _local("extract(epoch FROM time_bucket('1 day', ts, ZONE_))", "Europe/London", _midnight),
    "odd_offset": _local("extract(epoch FROM time_bucket('6 hours', ts, ZONE_))", "Asia/Kathmandu",
                         lambda t: t.replace(hour=t.hour // 6 * 6, minute=0).timestamp()),
    "midnight_twice": _local("extract(epoch FROM time_bucket('1 day', ts, ZONE_))", "Atlantic/Azores", _midnight),
    "one_local_day": _local("extract(hour FROM ts AT TIME ZONE ZONE_)", "Europe/Madrid", lambda t: t.hour,
                            "WHERE date_trunc('day', ts AT TIME ZONE ZONE_) = DATE '2026-10-21'", lambda t: t.date() == datetime.date(2026, 10, 21)),
    "month_as_text": _local("CASE WHEN to_char(ts, 'YYYY-MM') = '2026-11' THEN 1 ELSE 0 END", "UTC", lambda t: (t.year, t.month) == (2026, 11)),
}
MOVING = {
    "moving_integers": _moving("i / 2", "sum", "x % 8 < 4", lambda j: (j == 0) | ((2 * j - 1) % 8 < 4)),
    "moving_greatest": _moving("i / 2 % 5", "max", "x = 4", lambda j: (j > 0) & (j % 5 % 4 == 0)),
    "stuck_sensor": _moving("CASE WHEN i / 2 % 4 = 0 THEN 20.5 - w % 100 / 10.0 ELSE 21.37 END", "stddev", "x BETWEEN 0 AND 1e-9", lambda j: j % 4 >= 2),
    "sunshine": _moving("CAST(CASE i / 2 % 4 WHEN 0 THEN 0.7 WHEN 1 THEN 0.1 ELSE 0 END AS DOUBLE)", "sum", "x = 0", lambda j: j % 4 == 3),
    "after_a_nan": _moving("CASE WHEN i / 2 % 8 = 0 THEN CAST('NaN' AS DOUBLE) ELSE 1.5 END", "avg", "x BETWEEN 1 AND 2", lambda j: j % 8 >= 2),
}
# name: (SQL that gives a group, its count and its sum of w; rows -> (which rows count, their groups))
QUESTIONS = {
    "fields": ("SELECT field AS g, count(*) AS n, sum(w) AS s FROM m GROUP BY 1", _by_field),
    "days": _days(0, 2**32),
    "week": _days(T0 + 3 * 86400 + 4321, T0 + 10 * 86400 + 777),
    "hours": _days(T0 + 20 * 86400 - 9000, T0 + 20 * 86400 + 30001),
    "values": ("SELECT field AS g, count(*) AS n, sum(w) AS s FROM m WHERE w % 7 = 3 GROUP BY 1", lambda r: (r["w"] % 7 == 3, r["field"])),
    "heavy": ("SELECT field AS g, count(*) AS n, sum(w) AS s FROM m WHERE md5(CAST(w AS VARCHAR)) <> 'x' GROUP BY 1", _by_field),
    "twice": ("SELECT g, n, s FROM (SELECT field AS g, count(*) AS n FROM m GROUP BY 1) x "
              "JOIN (SELECT field AS g, sum(w) AS s FROM m WHERE w % 5 < 9 GROUP BY 1) y USING (g)", _by_field),
    "shuffle": ("SELECT field AS g, sum(n) AS n, sum(s) AS s FROM "
                "(SELECT field, w / 3000 AS k, count(*) AS n, sum(w) AS s FROM m WHERE sensor = 's1' GROUP BY 1, 2) GROUP BY 1",
                lambda r: (r["sensor"] == 1, r["field"])),
    "sorted": ("SELECT field AS g, count(*) AS n, sum(w) AS s FROM (SELECT *, row_number() OVER (ORDER BY w) AS k FROM "
               "(SELECT field, w, repeat(md5(CAST(w AS VARCHAR)), 4) AS x FROM m)) WHERE k + length(x) > 0 GROUP BY 1", _by_field),
    **LOCAL_TIME, **MOVING,
}
# These need more memory than a node has, and may be refused.
GREEDY = ("SELECT cardinality(array_agg(repeat(md5(CAST(w AS VARCHAR)), 12))) FROM m",
          "SELECT length(string_agg(repeat(md5(CAST(w AS VARCHAR)), 12), '')) FROM m",
          "SELECT count(*) FROM (SELECT max(t) OVER () AS x, t FROM (SELECT repeat(md5(CAST(w AS VARCHAR)), 12) AS t FROM m)) WHERE x > t")
SUMMARISED = ("fields", "days", "week", "hours")


def delete_sql(what):
    return "DELETE FROM m WHERE " + (f"b = {what['b']}" if "b" in what else f"p = 1 AND b % 7 = {what['r']} AND b >= {what['from']}")


def deleted_by(what, units):
    b, p = units // 4, units % 4
    return b == what["b"] if "b" in what else (p == 1) & (b % 7 == what["r"]) & (b >= what["from"])


def pack(answer):
    """An answer of three integer columns, sorted by the first, as short text. Nothing is lost but the order."""
    a = np.asarray(answer, dtype=np.int64).reshape(-1, 3)
    a = a[np.argsort(a[:, 0], kind="stable")]
    a[:, 0] = np.diff(a[:, 0], prepend=0)
    return base64.b64encode(zlib.compress(a.T.tobytes(), 3)).decode()


def unpack(text):
    a = np.frombuffer(zlib.decompress(base64.b64decode(text)), dtype=np.int64).reshape(3, -1).T.copy()
    a[:, 0] = np.cumsum(a[:, 0])
    return a
