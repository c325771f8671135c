"""Connections take turns at random, and each reply and each table must be as in `ideal.py`.

SEED is that of the first story, and STORIES is how many are played. A failure prints its story.
"""

import os
import random
import unittest
from copy import deepcopy

import psycopg

from cluster import NODES
from ideal import Overtaken, Statement, Table, Transaction, reply
from postgres import address

SEED, STORIES = int(os.environ.get("SEED", "1")), int(os.environ.get("STORIES", "60"))
STEPS = 60
# They fit one page of Postgres's, even when doubled.
MOST_ROWS = 12
KINDS = ["insert", "upsert", "count", "skip", "update", "delete", "copy", "select", "add"]
EVENTS = ["savepoint", "resend", "hang up", "alter", "replace"]
DONE = (0, None)
UNDO = Statement("ROLLBACK TO s")


def random_statement(chance, kind, name, table, other):
    k, *fields = table.columns.values()
    x = chance.choice([fields[-1], *fields])
    keys = chance.sample([1, 2, 3], chance.randint(1, 2))
    value = chance.choice([7, 7, 8])
    insert = f"INSERT INTO {name} ({k}, {x})"
    one = f"{insert} VALUES ({keys[0]}, {value})"
    some = f"{insert} VALUES {', '.join(f'({key}, {chance.choice([7, 7, 8])})' for key in keys)}"
    among = f"{k} IN (SELECT k FROM view_{other} WHERE x = {value})"
    where = chance.choice([f"{k} = {keys[0]}", f"{k} = {keys[0]}", f"{x} = {value}", among])
    returning = chance.choice(["", "", f" RETURNING {k}, {x}"])
    new = chance.choice([value, f"{x} + 1", f"15 - {x}"])
    forms = {
        "update": f"UPDATE {name} SET {x} = {new} WHERE {where}{returning}",
        "delete": f"DELETE FROM {name} WHERE {where}{returning}",
        "copy": f"{insert} SELECT k % 3 + 1, max(x) FROM view_{other} GROUP BY 1",
        "add": f"ALTER TABLE {name} ADD COLUMN {chance.choice('pqrstu')} INT",
    }
    if table.is_keyed:
        conflict = f"ON CONFLICT ({k}) DO"
        forms["upsert"] = f"{some} {conflict} UPDATE SET {x} = excluded.{x}"
        forms["count"] = f"{some} {conflict} UPDATE SET {x} = {name}.{x} + 1"
        forms["skip"] = f"{one} {conflict} NOTHING"
        forms["copy"] += f" {conflict} UPDATE SET {x} = excluded.{x}"
    if kind == "select" or len(table.rows) > MOST_ROWS:
        source = chance.choice([f"k, x FROM view_{name}", f"{', '.join(table.columns.values())} FROM {name}"])
        return Statement(f"SELECT {source}", None, (name,))
    sql = forms.get(kind, one + returning)
    return Statement(sql, name, (other,) if "view_" in sql else ())


class Client:
    def __init__(self, story, number):
        self.story, self.number, self.transaction = story, number, None
        self.connect()

    def connect(self):
        self.connection = psycopg.connect(address(self.story.chance.randrange(len(NODES))), autocommit=True)

    def send(self, sql):
        answer = reply(self.connection, sql)
        self.story.log.append(f"{self.number}: {sql}  -- {answer}")
        return answer

    def begin(self):
        self.transaction = self.story.transaction()
        self.script, self.excuses = [], set()
        self.id = f"{self.story.name}/{len(self.story.log)}" if self.story.has_ids else None
        self.send_begin(self.id)

    def send_begin(self, query_id):
        assert self.send("BEGIN") == DONE
        assert not query_id or self.send(f"SET LOCAL apiary.query_id = '{query_id}'") == DONE

    def run(self, statement):
        try:
            expected = self.transaction.run(statement)
        except Overtaken:
            expected = None
        answer = self.send(statement.sql)
        if expected is None and statement.writes and not isinstance(answer, str):
            # A write need not notice at once.
            self.commit()
        elif answer != expected:
            self.excuse(answer, expected)
            self.roll_back()
        else:
            self.script.append((statement, answer))
            if isinstance(answer, str):
                self.run(UNDO) if self.transaction.savepoint is not None else self.roll_back()

    def excuse(self, answer, expected):
        """Only another's commit to a table that it has written excuses a refusal."""
        is_taken = expected is None and answer in ("23505", "42701")
        assert is_taken or any(answer == it for it in self.excuses), f"expected {expected or self.excuses}"

    def run_alone(self, statement):
        transaction = self.story.transaction()
        expected = transaction.run(statement)
        assert self.send(statement.sql) == expected, f"expected {expected}"
        self.story.become(transaction.outcome(), transaction.held)

    def roll_back(self):
        assert self.send("ROLLBACK") == DONE
        self.transaction = None

    def outcome(self):
        try:
            return self.transaction.outcome()
        except Overtaken:
            return None

    def writes(self):
        return [(statement, answer) for statement, answer in self.script if not statement.sql.startswith("SELECT")]

    def commit(self):
        outcome, held = self.outcome(), self.transaction.held
        answer, self.transaction = self.send("COMMIT"), None
        if answer != DONE or outcome is None:
            self.excuse(answer, outcome and DONE)
            return self.story.check()
        if self.id and held:
            self.story.applied.append((self.id, self.writes()))
        return self.story.become(outcome, held)

    def send_again(self, query_id, script):
        """The replies of an attempt that the first one did not overtake."""
        for _ in range(10):
            self.send_begin(query_id)
            answers = [self.send(statement.sql) for statement, _ in script]
            answers.append(self.send("ROLLBACK" if "40001" in answers else "COMMIT"))
            if "40001" not in answers and answers[-1] != "40003":
                break
        return answers

    def resend(self, query_id, script):
        expected = [answer for _, answer in script] + [DONE]
        assert self.send_again(query_id, script) == expected, f"expected {expected}"
        self.story.check()

    def hang_up(self):
        """With an id, it does so just after sending COMMIT, and then sends all again."""
        script, fresh = self.writes(), self.story.transaction()
        again = [fresh.run(statement) for statement, _ in script]
        commits = self.id and fresh.held and not any(isinstance(it, str) for it in again)
        if commits:
            self.connection.pgconn.send_query(b"COMMIT")
            self.connection.pgconn.flush()
        self.connection.close()
        self.story.log.append(f"{self.number}: {'sends COMMIT and ' if commits else ''}hangs up")
        first, self.transaction = self.outcome(), None
        self.connect()
        if not commits:
            return self.story.check()
        answers, found = self.send_again(self.id, script), self.story.look()
        for expected, outcome in ([answer for _, answer in script], first), (again, fresh.outcome()):
            if outcome and answers == [*expected, DONE] and found == contents(outcome):
                return self.story.become(outcome, fresh.held)
        raise AssertionError(f"found {found}, which with those replies is the outcome of neither attempt")


def contents(tables):
    return {name: table.contents() for name, table in tables.items()}


class Story:
    """Each has only a few kinds of step, so that those meet often."""

    def __init__(self, seed, postgres, is_mapped=False):
        self.name, self.is_mapped = f"{seed}m" if is_mapped else str(seed), is_mapped
        self.postgres, self.log, self.applied = postgres, [], []
        self.chance = chance = random.Random(seed)
        keyed = chance.choice([[True], [True], [False], [True, False], [True, True]])
        self.tables = {f"t{self.name}_{number}": Table(it) for number, it in enumerate(keyed)}
        self.kinds = [chance.choice(["insert", "upsert"]), *chance.sample(KINDS, chance.randint(1, 4))]
        self.events = chance.sample(EVENTS, chance.randint(0, 3))
        self.has_ids = "resend" in self.events or chance.random() < 0.3
        self.clients = [Client(self, number) for number in range(chance.randint(2, 3))]
        self.observer = Client(self, "observer")

    def transaction(self):
        return Transaction(self.postgres, self.tables)

    def look(self):
        found = {}
        for name in self.tables:
            cursor = self.observer.connection.execute(f"SELECT * FROM {name}", prepare=False)
            found[name] = [it.name for it in cursor.description], sorted(cursor.fetchall(), key=repr)
        return found

    def check(self):
        found = self.look()
        assert found == contents(self.tables), f"found {found}, and expected {contents(self.tables)}"

    def become(self, tables, written, excuse="40001"):
        self.tables.update(tables)
        for client in self.clients:
            if client.transaction and any(statement.writes in written for statement, _ in client.script):
                client.excuses |= {"40001", excuse}
        self.check()

    def play(self):
        try:
            for name, table in self.tables.items():
                self.create(self.observer, name, table)
            for _ in range(STEPS):
                self.step(self.chance.choice(self.clients))
            for client in self.clients:
                if client.transaction:
                    client.commit()
            for name in self.tables:
                self.drop(self.observer, name)
        finally:
            for client in [*self.clients, self.observer]:
                client.connection.close()

    def create(self, client, name, table):
        assert [client.send(it) for it in table.creation(name)] == [DONE, DONE]
        if self.is_mapped:
            assert client.send(f"ALTER TABLE {name} SET (column_mapping = 'true')") == DONE

    def drop(self, client, name):
        assert [client.send(it) for it in (f"DROP VIEW view_{name}", f"DROP TABLE {name}")] == [DONE, DONE]

    def statement(self, client):
        name, other = self.chance.choices(list(self.tables), k=2)
        table = deepcopy(self.tables[name])
        if client.transaction and name in client.transaction.held:
            table.columns |= client.transaction.held[name].columns
            table.rows |= client.transaction.held[name].added
        return random_statement(self.chance, self.chance.choice(self.kinds), name, table, other)

    def step(self, client):
        luck = self.chance.random()
        event = self.chance.choice(self.events) if self.events and self.chance.random() < 0.2 else None
        name = self.chance.choice(list(self.tables))
        if client.transaction:
            if event == "savepoint":
                is_set = client.transaction.savepoint is not None
                client.run(UNDO if is_set and luck < 0.6 else Statement("SAVEPOINT s"))
            elif event == "hang up":
                client.hang_up()
            elif luck < 0.03:
                client.roll_back()
            elif luck < 0.3 and client.script:
                client.commit()
            else:
                client.run(self.statement(client))
        elif event == "resend" and self.applied:
            client.resend(*self.chance.choice(self.applied))
        elif event == "alter":
            self.alter(client, name)
        elif event == "replace":
            table = Table(self.tables[name].is_keyed)
            self.drop(client, name)
            self.create(client, name, table)
            # A table's ids go with it.
            self.applied.clear()
            self.become({name: table}, [name], "55000")
        elif luck < (0.9 if client.number == 0 else 0.15):
            client.begin()
        else:
            client.run_alone(self.statement(client))

    def alter(self, client, name):
        table = deepcopy(self.tables[name])
        column = self.chance.choice(list(table.columns)[1:])
        old, new = table.columns[column], self.chance.choice("pqrstux")
        if column not in list(table.columns)[:2] and self.chance.random() < 0.5:
            change = f"DROP COLUMN {table.columns.pop(column)}"
        elif new not in table.columns.values():
            change, table.columns[column] = f"RENAME COLUMN {old} TO {new}", new
        else:
            change = f"ALTER COLUMN {old} TYPE BIGINT"
        assert client.send(f"ALTER TABLE {name} {change}") == DONE
        self.become({name: table}, [name], "53000")


class Interleavings(unittest.TestCase):
    def test_every_table_follows_from_what_clients_were_told(self):
        with psycopg.connect(f"postgresql://lab@/postgres?host={os.environ['POSTGRES']}", autocommit=True) as postgres:
            for seed in range(SEED, SEED + STORIES):
                stories = [Story(seed, postgres)]
                if seed % 2 and "alter" in stories[0].events:
                    stories.append(Story(seed, postgres, is_mapped=True))
                for story in stories:
                    with self.subTest(seed=seed, is_mapped=story.is_mapped):
                        try:
                            story.play()
                        except (AssertionError, psycopg.Error) as error:
                            error.add_note("\n".join(story.log))
                            raise

    @unittest.expectedFailure
    def test_a_lost_race_for_a_column_fails_no_statement_on_another_table(self):
        with psycopg.connect(address(0)) as db, psycopg.connect(address(1), autocommit=True) as other:
            other.execute("CREATE TABLE contested (k INT); CREATE TABLE aside (k INT)")
            db.execute("ALTER TABLE contested ADD COLUMN q INT")
            db.execute("INSERT INTO aside VALUES (1)")
            other.execute("ALTER TABLE contested ADD COLUMN q INT")
            db.execute("ALTER TABLE aside ADD COLUMN p INT")
            db.rollback()

    def test_a_transaction_writes_a_column_that_another_has_added_since_its_first_write(self):
        with psycopg.connect(address(0)) as db, psycopg.connect(address(1), autocommit=True) as other:
            other.execute("CREATE TABLE grown (k INT)")
            db.execute("INSERT INTO grown VALUES (1)")
            other.execute("ALTER TABLE grown ADD COLUMN a INT")
            db.execute("INSERT INTO grown VALUES (2, 2)")
            other.execute("ALTER TABLE grown ADD COLUMN b INT")
            db.cursor().executemany("INSERT INTO grown (k, b) VALUES (%s, %s)", [("3", "3"), ("4", "4")])
            other.execute("ALTER TABLE grown ADD COLUMN c INT")
            with db.cursor().copy("COPY grown (k, c) FROM STDIN") as copy:
                copy.write_row((5, 5))
            db.commit()
            sums = other.execute("SELECT sum(k), sum(a), sum(b), sum(c) FROM grown").fetchone()
            self.assertEqual(sums, (15, 2, 7, 5))

    def test_a_second_upsert_of_a_key_that_another_has_taken_leaves_one_row(self):
        upsert = "INSERT INTO tally VALUES (1, 1) ON CONFLICT (k) DO UPDATE SET n = tally.n + 1"
        with psycopg.connect(address(0)) as db, psycopg.connect(address(1), autocommit=True) as other:
            other.execute("CREATE TABLE tally (k INT PRIMARY KEY, n INT)")
            for connection in db, other, db:
                connection.execute(upsert)
            self.assertEqual(db.execute("SELECT * FROM tally").fetchall(), [(1, 3)])
