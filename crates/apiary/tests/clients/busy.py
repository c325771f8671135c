"""Postgres clients of a node of 256 MiB, whose memory for requests is nearly full."""

import contextlib
import itertools
import unittest

from psycopg import errors

from cluster import sql
from postgres import connect


class Pipelines(unittest.TestCase):
    def test_each_row_is_held_once_or_not_at_all(self):
        sql("CREATE TABLE t (note VARCHAR)")
        sql("CREATE TABLE earlier (note VARCHAR)")
        hoarders = []
        for n in itertools.count():
            if n % 150 == 0:
                hoarders.append(self.enterContext(connect()).pgconn)
            if hoarders[-1].prepare(b"s%d" % n, b"SELECT '%s'" % (b"x" * 10_000)).error_message:
                break
        for n in range(16):
            hoarders[0].close_prepared(b"s%d" % n)
        with connect(autocommit=False) as db:
            # With two more rows this is refused as a small request, and with three it would pass as a large one.
            db.execute("INSERT INTO earlier SELECT repeat('x', 40000); SAVEPOINT a; SAVEPOINT b; SAVEPOINT c")
            inserted = 0
            with contextlib.suppress(errors.InsufficientResources):
                db.cursor().executemany("INSERT INTO t VALUES (%s)", [["x" * 10_000]] * 2)
                inserted = 2
            for n in range(150):
                hoarders[0].close_prepared(b"s%d" % n)
        self.assertEqual(sql("SELECT count(*) FROM t"), [(inserted,)])
