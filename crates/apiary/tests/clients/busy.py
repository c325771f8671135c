"""Postgres clients of a node of 256 MiB, whose memory for requests is nearly full."""

import contextlib
import itertools
import unittest

from psycopg import errors

from cluster import sql
from postgres import connect


class Pipelines(unittest.TestCase):
    def test_each_row_is_held_once_or_not_at_all(self):
        sql("CREATE TABLE t (size INT, note VARCHAR)")
        sql("CREATE TABLE earlier (note VARCHAR)")
        hoarders = []
        for n in itertools.count():
            if n % 150 == 0:
                hoarders.append(self.enterContext(connect()).pgconn)
            if hoarders[-1].prepare(b"s%d" % n, b"SELECT '%s'" % (b"x" * 10_000)).error_message:
                break
        for n in range(16):
            hoarders[0].close_prepared(b"s%d" % n)
        # With three savepoints, some of these are refused as small requests, and would pass as large ones with more rows.
        refused = 0
        for size in range(6_000, 14_000, 1_000):
            with contextlib.closing(connect(autocommit=False)) as db:
                try:
                    db.execute("INSERT INTO earlier SELECT repeat('x', 40000); SAVEPOINT a; SAVEPOINT b; SAVEPOINT c")
                    db.cursor().executemany("INSERT INTO t VALUES (%s, %s)", [(size, "x" * size)] * 2)
                    db.commit()
                except (errors.InsufficientResources, errors.PipelineAborted):
                    refused += 1
        self.assertGreater(refused, 0)
        self.assertEqual(sql("SELECT size, count(*) FROM t GROUP BY 1 HAVING count(*) <> 2"), [])
