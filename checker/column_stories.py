"""Stories of the statements that rename, drop and widen a column, and of those about materialized views."""

from __future__ import annotations

from .stories import Story
from .view_stories import NOTE_VERSION

_A = ["CREATE TABLE {a} (v VARCHAR, w INT)", "INSERT INTO {a} VALUES ('1', 1), ('2', 2)"]
_INSERT, _WIDE = "INSERT INTO {a} (v, w) VALUES ('3', 3)", "INSERT INTO {a} VALUES ('wide', 5000000000)"
_RENAME, _BACK = "ALTER TABLE {a} RENAME COLUMN w TO x", "ALTER TABLE {a} RENAME COLUMN x TO w"
_DROP, _ADD = "ALTER TABLE {a} DROP COLUMN w", "ALTER TABLE {a} ADD COLUMN w INT"
_WIDEN, _NARROW = "ALTER TABLE {a} ALTER COLUMN w TYPE BIGINT", "ALTER TABLE {a} ALTER COLUMN w TYPE INT"

COLUMN_STORIES = {
    "rename": Story(_A, _RENAME, [_BACK]),
    "rename in a table made anew": Story(_A, _RENAME, ["DROP TABLE {a}", *_A]),
    "refused rename": Story(_A, _BACK, [_RENAME]),
    "drop of a column": Story(_A, _DROP, [_ADD, _INSERT]),
    "drop of no column": Story([*_A, _DROP], "ALTER TABLE {a} DROP COLUMN IF EXISTS w", [_ADD]),
    "widening": Story(_A, _WIDEN, [_NARROW], after=(_WIDE,)),
    "refused narrowing": Story([*_A, _WIDEN, _WIDE], _NARROW, ["DELETE FROM {a} WHERE v = 'wide'"]),
    "insert before a rename": Story(_A, _INSERT, [_RENAME]),
    "insert before a widening": Story(_A, _INSERT, [_WIDEN]),
    "restore of a column": Story([*_A, NOTE_VERSION, _DROP], "RESTORE TABLE {a} TO VERSION {version}", [_RENAME]),
}


def _create(column: str, guard: str = "") -> str:
    return f"CREATE MATERIALIZED VIEW {guard}{{a}}_totals AS SELECT max(v) AS {column} FROM {{a}}_source"


def _of_view(before: list[str], statement: str, between: list[str]) -> Story:
    """The view has a table of its own, since that cannot be dropped under it. It is copied into `{b}` to be seen."""
    begin = ["DROP MATERIALIZED VIEW IF EXISTS {a}_totals", "CREATE TABLE IF NOT EXISTS {a}_source (v VARCHAR)"]
    return Story([*begin, *before], statement, between, after=("CREATE TABLE {b} AS SELECT * FROM {a}_totals",))


_DROP_VIEW = "DROP MATERIALIZED VIEW {a}_totals"

MATERIALIZED_VIEW_STORIES = {
    "create materialized view": _of_view([], _create("v"), [_DROP_VIEW]),
    "create of an existing materialized view": _of_view([_create("v")], _create("w", "IF NOT EXISTS "), [_DROP_VIEW]),
    "refused create materialized view": _of_view([_create("v")], _create("w"), [_DROP_VIEW]),
    "drop materialized view": _of_view([_create("v")], _DROP_VIEW, [_create("w")]),
}
