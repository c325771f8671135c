"""Short scripts in which a statement is sent a second time, after others have changed what it would do.

`{a}` and `{b}` are two tables that no other client touches, and that do not exist when a story begins.
"""

from __future__ import annotations

from typing import NamedTuple


class Story(NamedTuple):
    before: list[str]
    statement: str
    between: list[str]
    instead: str | None = None  # What is sent under the same id the second time, if not the statement itself.
    after: tuple[str, ...] = ()  # What is run once every attempt has ended.


def _made(table: str, *values: str, column: str = "v") -> list[str]:
    rows = ", ".join(f"('{value}')" for value in values)
    return [f"CREATE TABLE {table} ({column} VARCHAR)", *([f"INSERT INTO {table} VALUES {rows}"] if values else [])]


def _history(hours: int, guard: str = "") -> str:
    return f"ALTER TABLE {guard}{{a}} SET (history = '{hours} hours')"


_A, _B = _made("{a}", "1", "2"), _made("{b}", "2", "3")
_DROP_A, _DROP_B = "DROP TABLE {a}", "DROP TABLE {b}"
_NEW_A = [_DROP_A, *_made("{a}", "2", "7")]
_UNFIT_A = [_DROP_A, *_made("{a}", "2", column="other")]
_CREATE, _CREATE_IF = "CREATE TABLE {a} (v VARCHAR)", "CREATE TABLE IF NOT EXISTS {a} (v VARCHAR)"
_ADD, _ADD_IF = "ALTER TABLE {a} ADD COLUMN w INT", "ALTER TABLE {a} ADD COLUMN IF NOT EXISTS w INT"
_INSERT, _DELETE = "INSERT INTO {a} (v) VALUES ('9')", "DELETE FROM {a} WHERE v = '2'"
_COPY = "INSERT INTO {a} (v) SELECT CAST(CAST(v AS INT) AS VARCHAR) FROM {b}"
_DELETE_LISTED = "DELETE FROM {a} WHERE v IN (SELECT v FROM {b})"

STORIES = {
    # The first time, the statement had nothing to do.
    "drop of nothing": Story([], "DROP TABLE IF EXISTS {a}", _A),
    "drop of what was dropped": Story([*_A, _DROP_A], "DROP TABLE IF EXISTS {a}", _A),
    "create of what is there": Story(_A, _CREATE_IF, [_DROP_A]),
    "alter of nothing": Story([], "ALTER TABLE IF EXISTS {a} ADD COLUMN w INT", _A),
    "option of nothing": Story([], _history(5, "IF EXISTS "), _A),
    "column that is there": Story([*_A, _ADD], _ADD_IF, _NEW_A),
    "option as it is": Story([*_A, _history(5)], _history(5), [_history(7)]),
    "delete of no rows": Story(_made("{a}", "1"), _DELETE, ["INSERT INTO {a} VALUES ('2')"]),
    "delete from an empty table": Story(_made("{a}"), _DELETE, ["INSERT INTO {a} VALUES ('2')"]),
    "copy of no rows": Story([*_A, *_made("{b}")], _COPY, ["INSERT INTO {b} VALUES ('4')"]),
    # It was applied, and would now fail.
    "copy from a dropped table": Story(_A + _B, _COPY, [_DROP_B]),
    "copy that would fail": Story(_A + _B, _COPY, ["INSERT INTO {b} VALUES ('wet')"]),
    "copy into a dropped table": Story(_A + _B, _COPY, [_DROP_A]),
    "alter of a dropped table": Story(_A, _ADD, [_DROP_A]),
    "option of a dropped table": Story(_A, _history(5), [_DROP_A]),
    "insert into a dropped table": Story(_A, _INSERT, [_DROP_A]),
    "insert into an unfit table": Story(_A, _INSERT, _UNFIT_A),
    "delete from a dropped table": Story(_A, _DELETE, [_DROP_A]),
    "delete from an unfit table": Story(_A, _DELETE, _UNFIT_A),
    "delete by a dropped list": Story(_A + _B, _DELETE_LISTED, [_DROP_B]),
    # It was applied, and could be again.
    "create": Story([], _CREATE, [_DROP_A]),
    "drop": Story(_A, _DROP_A, _A),
    "alter": Story(_A, _ADD, _NEW_A),
    "option": Story(_A, _history(5), [_history(7)]),
    "insert": Story(_A, _INSERT, _NEW_A),
    "delete": Story(_A, _DELETE, _NEW_A),
    # It was refused, and would now succeed.
    "refused create": Story(_A, _CREATE, [_DROP_A]),
    "refused drop": Story([], _DROP_A, _A),
    "refused alter": Story([], _ADD, _A),
    "refused column": Story([*_A, _ADD], _ADD, _NEW_A),
    "refused insert": Story([], _INSERT, _A),
    "refused unfit insert": Story(_made("{a}", column="other"), _INSERT, _NEW_A),
    "refused delete": Story([], _DELETE, _A),
    "refused copy": Story(_A, _COPY, _B),
    "refused failing copy": Story([*_A, *_made("{b}", "wet", "3")], _COPY, ["DELETE FROM {b} WHERE v = 'wet'"]),
    # Its id is used for other SQL.
    "one id for two inserts": Story(_A + _B, _INSERT, [], "INSERT INTO {b} VALUES ('9')"),
    "one id for two creates": Story([], _CREATE, [], "CREATE TABLE {b} (v VARCHAR)"),
    "one id for a delete and a drop": Story(_A + _B, _DELETE, [], _DROP_B),
    "one id for an insert and a drop": Story(_A, _INSERT, [], _DROP_A),
    "one id for nothing and a drop": Story(_B, "DROP TABLE IF EXISTS {a}", [], _DROP_B),
}
