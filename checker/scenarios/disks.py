"""Violations of the documents' promises that were found on 674a16c by checking it against docs/internals/promises.md, each at its least."""
import contextlib, json, os, subprocess, time
from pathlib import Path
from ..census.clients import attempt, sql_body
from .harness.cluster import fetch, spawn
from .probes import probe_on

ROWS = 1_200_000
# Sorts 230 MB, which a node of 512 MiB must spill.
SPILLS = ("SELECT count(*) AS n FROM (SELECT x, row_number() OVER (ORDER BY w) AS k FROM (SELECT w, repeat(md5(CAST(w AS VARCHAR)), 6) AS x FROM {})) "
          "WHERE k + length(x) > 0")
alone = probe_on(nodes=1, spread=["never"], flags=["--no-upkeep"])


def table_to_sort(s, t):
    s.sql(f"CREATE TABLE {t} (w BIGINT)", node=0)
    for _ in range(4):
        assert s.sql(f"INSERT INTO {t} SELECT value * 48271 % 2147483647 FROM range({ROWS // 4})", node=0)[0] == 200
    asked, spilled = s.later(s.sql, SPILLS.format(t), None, 0), False
    while not asked.done():  # by the disk, since a plan need not say
        with contextlib.suppress(OSError):
            spilled = spilled or any(p.is_file() and p.stat().st_size for p in s.nodes[0].disk.glob("cache/spill/**/*"))
        time.sleep(0.002)
    assert asked.result()[0] == 200 and spilled, "the query does not spill"


@contextlib.contextmanager
def stalled_disk(s, node):
    """Restarts the node in a mount namespace of its own, and covers its disk with a FUSE file system that never answers. It needs root."""
    argv, env = (Path(f"/proc/{node.process.pid}/{name}").read_text().split("\0")[:-1] for name in ("cmdline", "environ"))
    node.stop()
    node.process = spawn(["unshare", "-m", *argv], s.cluster.out / f"node{node.i}.log", dict(pair.split("=", 1) for pair in env))
    assert node.await_health()
    with open("/dev/fuse", "r+b", buffering=0) as fuse:
        subprocess.run(["nsenter", "-m", "-t", str(node.process.pid), "mount", "-i", "-c", "-t", "fuse", "-o",
                        f"fd={fuse.fileno()},rootmode=40000,user_id=0,group_id=0", "stalled", node.disk], pass_fds=[fuse.fileno()], check=True)
        yield


def status_within(node, sql, seconds):
    try:
        fetch(node.port, "/v1/sql", "POST", sql_body(sql), timeout=seconds)
        return 200
    except OSError as e:
        return getattr(e, "code", f"no answer in {seconds} s")


@alone
def a_bit_that_flips_in_a_spill_file_changes_no_answer(s, t):
    """cache.md: "The disk cannot hurt a query", even if it is "corrupt". cli.md, of --cache-dir: "Nothing in it is needed."

    Cached ranges have checksums, but on 674a16c spill files have none. One bit flipped in one of them gives 200 and a wrong sum. An error would be fair.
    """
    columns, node = "abcdefgh", s.nodes[0]
    s.sql(f"CREATE TABLE {t} ({', '.join(c + ' BIGINT' for c in columns)})", node=0)
    for k in range(8):
        values = ", ".join(f"(value + {k}000000) * {48271 + 1000 * n} % 2147483647 AS {c}" for n, c in enumerate(columns))
        assert s.sql(f"INSERT INTO {t} SELECT {values} FROM range(500000)", node=0)[0] == 200
    sql = f"SELECT sum({' + '.join(columns)} + k) AS n FROM (SELECT *, row_number() OVER (ORDER BY a) AS k FROM {t})"
    right = s.sql(sql, node=0)
    assert right[0] == 200

    def spilled():
        with contextlib.suppress(OSError):
            return [p for p in node.disk.glob("cache/spill/**/*") if p.is_file() and p.stat().st_size > 3 << 20]

    wrong = []
    for at in (1_000_000, 1_777_776, 2_500_000):  # so that one at least falls on a value
        asked = s.later(s.sql, sql, None, 0)
        while not (files := spilled()):
            assert not asked.done(), "the query did not spill"
            time.sleep(0.002)
        with open(files[0], "r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 16]), at)
        if asked.result()[0] == 200 and asked.result() != right:
            wrong.append(asked.result()[1][0]["n"] - right[1][0]["n"])
    return "off by []", f"off by {wrong}"


@alone
def a_stalled_disk_holds_up_only_the_queries_that_spill(s, t):
    """cache.md: "The disk cannot hurt a query". sql.md: heavy queries wait "without holding up light ones". The brief's SD card stalls for 45 s.

    On 674a16c, with --threads 2, once three queries in turn wait to spill to the stalled disk, even SELECT 1 and a one-row INSERT get no answer
    until the disk is back. /healthz says ok meanwhile, so no client moves on. A refusal would be fair.
    """
    table_to_sort(s, t)
    node = s.nodes[0]
    with stalled_disk(s, node):
        assert status_within(node, "SELECT 1", 10) == 200
        for _ in range(4):
            s.later(status_within, node, SPILLS.format(t), 40)
            time.sleep(4)
        got = [f.result() for f in [s.later(status_within, node, sql, 20) for sql in ("SELECT 1", f"INSERT INTO {t} VALUES (1)")]]
        print("    /healthz says", attempt(node, "/healthz", method="GET")[0]["status"])
    return [], [status for status in got if status not in (200, 429, 503)]


@alone
def a_query_can_spill_after_the_cache_was_deleted(s, t):
    """troubleshooting.md: "It is always safe to restart a node, pull its plug, or delete its cache." cache.md: "It may be deleted at any time."

    674a16c never makes its spill folder again. Until it is restarted, every query that spills gets 503 "No such file or directory".
    """
    table_to_sort(s, t)
    s.nodes[0].wipe()
    for _ in range(4):  # a refusal or two is fair, while the node notices
        status, answer = s.sql(SPILLS.format(t), node=0)
        if status == 200:
            break
        time.sleep(5)
    return [{"n": ROWS}], answer


@alone
def an_enormous_array_agg_is_refused_within_memory(s, t):
    """sql.md: "A node stays within --memory", and "an enormous array_agg ... is refused with an error that says so".

    674a16c refuses it, but only after the node has grown to 580 to 620 MiB with --memory 512MiB. No single value is large: each has 384 bytes.
    """
    s.sql(f"CREATE TABLE {t} (w BIGINT)", node=0)
    for k in range(15):
        assert s.sql(f"INSERT INTO {t} SELECT (value + {k}000000) * 48271 % 2147483647 FROM range(100000)", node=0)[0] == 200
    peak = 0
    for _ in range(3):
        asked = s.later(s.sql, f"SELECT cardinality(array_agg(repeat(md5(CAST(w AS VARCHAR)), 12))) FROM {t}", None, 0)
        while not asked.done():
            peak = max(peak, s.nodes[0].memory())
            time.sleep(0.005)
        assert asked.result()[0] in (200, 422, 429)
    print(f"    {peak} MiB at most")
    return True, peak <= 512


@alone
def a_sort_by_a_computed_key_spills(s, t):
    """sql.md: "Sorts, aggregates and joins spill to its disk", and only "what cannot spill" is refused.

    674a16c refuses this sort of 3 million integers with 422 ("ExternalSorterMerge needs 2.1 MB more"). As a plain SELECT it breaks off after its first rows.
    It seems that the size of the key, which is larger than the row, is not counted until the runs are merged.
    """
    s.sql(f"CREATE TABLE {t} (w BIGINT)", node=0)
    for k in range(4):
        assert s.sql(f"INSERT INTO {t} SELECT (value + {k}000000) * 48271 % 2147483647 FROM range(750000)", node=0)[0] == 200
    sql = f"SELECT max(k) AS n FROM (SELECT row_number() OVER (ORDER BY repeat(md5(CAST(w AS VARCHAR)), 4)) AS k FROM {t})"
    return (200, [{"n": 3_000_000}]), s.sql(sql, node=0)
