"""Views and CREATE TABLE AS within transactions. views.rs starts the node."""

import psycopg

ours = psycopg.connect(dbname="apiary")
theirs = psycopg.connect(dbname="apiary", autocommit=True)


def total(connection, name):
    return connection.execute(f"SELECT sum(n) FROM {name} WHERE n > %s", [0]).fetchone()[0]


def fails(action, error):
    try:
        action()
    except error:
        return True
    return False


assert theirs.execute("CREATE TABLE t AS SELECT value AS n FROM range(%s)", [3]).statusmessage == "SELECT 3"
assert theirs.execute("CREATE VIEW doubled AS SELECT 2 * n AS n FROM t").statusmessage == "CREATE VIEW"

# A transaction reads its own writes through a view, and through one that nobody else sees yet.
ours.execute("INSERT INTO t VALUES (10)")
ours.execute("CREATE VIEW more AS SELECT n + 1 AS n FROM doubled")
assert (total(ours, "doubled"), total(ours, "more"), total(theirs, "doubled")) == (26, 30, 6)
ours.rollback()
assert fails(lambda: total(theirs, "more"), psycopg.errors.UndefinedTable)

# A table that is made from itself does not swallow a write that came meanwhile.
ours.execute("CREATE OR REPLACE TABLE t AS SELECT * FROM doubled")
theirs.execute("INSERT INTO t VALUES (100)")
assert fails(ours.commit, psycopg.errors.SerializationFailure)
assert total(theirs, "t") == 103

ours.execute("INSERT INTO t VALUES (7)")
ours.execute("CREATE OR REPLACE TABLE t AS SELECT * FROM doubled")
ours.execute("DROP VIEW doubled")
ours.execute("CREATE TABLE doubled AS SELECT 2 * n AS n FROM t")
assert total(theirs, "doubled") == 206
ours.commit()
assert (total(theirs, "t"), total(theirs, "doubled")) == (220, 440)
