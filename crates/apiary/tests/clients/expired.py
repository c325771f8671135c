"""What every door says of rows that have expired, and that a materialized view still counts."""

import subprocess
import unittest
import urllib.request

import apiary

from cluster import CLUSTER, URLS, eventually, sql
from postgres import connect

OLD, NEW = "t,sensor=a v=2 1767225600", "t,sensor=b v=3 1767225600"


def send(*lines):
    """How many lines were rejected, and how many others were not applied."""
    with urllib.request.urlopen(f"{URLS[0]}/api/v2/write?precision=s", "\n".join(lines).encode()) as reply:
        return [int(reply.headers[f"Apiary-{it}-Lines"]) for it in ("Rejected", "Unapplied")]


def notices_of(statement):
    told = []
    with connect() as db:
        db.add_notice_handler(lambda it: told.append(it.message_primary))
        db.execute(statement)
    return told


def expire():
    sql("ALTER TABLE t SET (retention = '1s')")
    eventually(lambda: not sql("SELECT * FROM t"))
    sql("ALTER TABLE t SET (retention = '36500 days')")


class Expired(unittest.TestCase):
    def setUp(self):
        sql("CREATE TABLE t (ts TIMESTAMP, sensor TEXT, v DOUBLE, PRIMARY KEY (sensor, ts)) WITH (time_column = 'ts')")
        sql("CREATE MATERIALIZED VIEW totals AS SELECT sensor, sum(v) FROM t GROUP BY 1")
        for statement in ("DROP TABLE t", "DROP MATERIALIZED VIEW IF EXISTS totals"):
            self.addCleanup(sql, statement)

    def test_a_correction_is_rejected_again_when_its_batch_is_sent_again(self):
        send("t,sensor=a v=1 1767225600")
        expire()
        for _ in range(2):
            self.assertEqual(send(OLD, NEW), [1, 0])
            self.assertEqual(sql("SELECT line FROM apiary_rejected_lines"), [(OLD,)])
            # As if the node had died before it kept the line.
            sql("DROP TABLE apiary_rejected_lines")
        self.assertEqual(sql("SELECT * FROM totals ORDER BY 1"), [("a", 1), ("b", 3)])

    def test_a_line_that_was_applied_once_is_not_refused_when_its_correction_has_expired(self):
        send(OLD)
        sql("UPDATE t SET v = 5")
        expire()
        self.assertEqual(send(OLD), [0, 1])
        sql("DROP TABLE apiary_rejected_lines")

    def test_a_change_names_the_view_whose_figures_it_could_not_reach(self):
        delete, words = "DELETE FROM t WHERE sensor = 'a'", "still count in the materialized view totals"
        self.assertEqual(notices_of(delete), [])
        send(OLD)
        expire()
        for statement in (delete, "UPDATE t SET v = 0", "TRUNCATE t", f"BEGIN; {delete} RETURNING v; COMMIT"):
            [notice] = notices_of(statement)
            self.assertIn(words, notice)
        with self.assertWarnsRegex(UserWarning, words):
            apiary.Client(URLS).sql(delete)
        command = [CLUSTER["program"], "sql", "--url", URLS[0], delete]
        self.assertIn(words, subprocess.run(command, capture_output=True, text=True, check=True).stderr)
        sql("DROP MATERIALIZED VIEW totals")
        self.assertEqual(notices_of(delete), [])
