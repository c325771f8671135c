"""What docs/postgres.md says that a transaction sees and commits. A real Postgres says what each statement does.

Tables, columns and rows have identities here, so an equal row or a name that is used again is another one.
"""

import itertools
import re
from copy import deepcopy
from dataclasses import dataclass, field

import psycopg

new_id = itertools.count(1).__next__


@dataclass(frozen=True)
class Statement:
    sql: str
    writes: str | None = None
    reads: tuple = ()


@dataclass
class Table:
    is_keyed: bool
    id: int = field(default_factory=new_id)
    # Names by id. The table's view shows the first two.
    columns: dict = field(default_factory=lambda: {new_id(): "k", new_id(): "x"})
    # By id, the values that are not NULL, by their columns' ids.
    rows: dict = field(default_factory=dict)

    def creation(self, name, more=""):
        k, x, *_ = names = list(self.columns.values())
        key = f", PRIMARY KEY ({k})" if self.is_keyed else ""
        return [
            f"CREATE TABLE {name} ({', '.join(f'{it} INT' for it in names)}{more}{key})",
            f"CREATE VIEW view_{name} AS SELECT {k} AS k, {x} AS x FROM {name}",
        ]

    def contents(self):
        rows = [tuple(row.get(column) for column in self.columns) for row in self.rows.values()]
        return list(self.columns.values()), sorted(rows, key=repr)


@dataclass
class Held:
    """What a transaction has done to one table."""

    table_id: int
    columns: dict = field(default_factory=dict)
    removed: set = field(default_factory=set)
    added: dict = field(default_factory=dict)
    told: list = field(default_factory=list)


class Overtaken(Exception):
    """Others have committed what keeps the transaction from doing as its client was told."""


def reply(connection, sql):
    """The SQLSTATE of a refusal, or else the count and the rows."""
    try:
        cursor = connection.execute(sql, prepare=False)
    except psycopg.Error as error:
        if error.sqlstate is None:
            raise
        return error.sqlstate
    return max(cursor.rowcount, 0), sorted(cursor.fetchall(), key=repr) if cursor.description else None


class Transaction:
    def __init__(self, postgres, committed):
        self.postgres, self.committed, self.held, self.savepoint = postgres, committed, {}, None

    def sees(self, name):
        try:
            return self.with_held(name)
        except Overtaken:
            held = self.held[name]
            if held.table_id != self.committed[name].id:
                raise
            return self.redone(name).with_held(name)

    def with_held(self, name):
        table = deepcopy(self.committed[name])
        held = self.held.get(name, Held(table.id))
        if held.table_id != table.id or not held.removed <= table.rows.keys():
            raise Overtaken
        table.columns |= held.columns
        table.rows = {it: row for it, row in table.rows.items() if it not in held.removed} | held.added
        keys = {row[min(table.columns)] for row in table.rows.values()}
        if (table.is_keyed and len(keys) < len(table.rows)) or len(set(table.columns.values())) < len(table.columns):
            raise Overtaken
        return table

    def redone(self, name):
        """The last INSERTs of values may be applied again, if the replies stay true."""
        told = self.held[name].told
        last = list(itertools.takewhile(lambda it: " VALUES " in it[0].sql, reversed(told)))[::-1]
        if not last:
            raise Overtaken
        again = Transaction(self.postgres, self.committed)
        again.held[name] = deepcopy(last[0][2])
        again.held[name].told = told[: -len(last)]
        if any(again.run(statement) != answer for statement, answer, _ in last):
            raise Overtaken
        return again

    def run(self, statement):
        """The reply that it must get."""
        if statement.sql.startswith("SAVEPOINT"):
            self.savepoint = deepcopy(self.held)
            return 0, None
        if statement.sql.startswith("ROLLBACK TO"):
            self.held = deepcopy(self.savepoint)
            return 0, None
        tables = {}
        for name in {statement.writes, *statement.reads} - {None}:
            tables[name] = self.sees(name)
            try:
                self.with_held(name)
            except Overtaken:
                self.held[name] = self.redone(name).held[name]
                tables[name] = self.with_held(name)
        with self.postgres.transaction(force_rollback=True):
            for name, table in tables.items():
                self.copy_to_postgres(name, table)
            as_run = self.with_selected_values(statement)
            answer = reply(self.postgres, statement.sql)
            if statement.writes and not isinstance(answer, str):
                self.hold(as_run, answer, tables[statement.writes])
        return answer

    def with_selected_values(self, statement):
        """An INSERT that is applied again keeps the rows that its query gave."""
        parts = re.fullmatch(r"(INSERT .*?) (SELECT .*?)( ON CONFLICT .*)", statement.sql)
        if not parts:
            return statement
        rows = self.postgres.execute(parts[2], prepare=False).fetchall()
        values = ", ".join(map(str, rows)).replace("None", "NULL") or "(0, 0) LIMIT 0"
        return Statement(f"{parts[1]} VALUES {values}{parts[3]}", statement.writes)

    def copy_to_postgres(self, name, table):
        statements = table.creation(name, ", row_id INT")
        for row_id, row in table.rows.items():
            values = ", ".join(str(row.get(column, "NULL")) for column in table.columns)
            statements.append(f"INSERT INTO {name} VALUES ({values}, {row_id})")
        self.postgres.execute("; ".join(statements), prepare=False)

    def hold(self, statement, answer, before):
        """Notes what Postgres has just done to its copy of `before`."""
        name = statement.writes
        held = self.held.setdefault(name, Held(before.id))
        held.told.append((statement, answer, Held(before.id, dict(held.columns), set(held.removed), dict(held.added))))
        if " ADD COLUMN " in statement.sql:
            held.columns[new_id()] = statement.sql.split()[-2]
            return
        # Postgres puts each row that it writes after those that were there, even if it is unchanged.
        look = f"SELECT ctid > '(0,{len(before.rows)})', row_id, {', '.join(before.columns.values())} FROM {name}"
        after = self.postgres.execute(look, prepare=False).fetchall()
        for row_id in before.rows.keys() - {row_id for is_written, row_id, *_ in after if not is_written}:
            held.added.pop(row_id, None)
            if row_id in self.committed[name].rows:
                held.removed.add(row_id)
        for is_written, row_id, *values in after:
            if is_written:
                is_unchanged = row_id and values == [before.rows[row_id].get(it) for it in before.columns]
                row = {column: it for column, it in zip(before.columns, values, strict=True) if it is not None}
                held.added[row_id if is_unchanged else new_id()] = row

    def outcome(self):
        """All tables as its COMMIT would leave them. One in which it has changed nothing may have been replaced."""
        changed = {name for name, held in self.held.items() if held.columns or held.removed or held.added}
        return {name: self.sees(name) if name in changed else deepcopy(it) for name, it in self.committed.items()}
