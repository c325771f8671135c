"""Stories of the statements that give a query a name: CREATE TABLE, VIEW and ALERT ... AS; and of RESTORE.

Only the tables `{a}` and `{b}` are looked at in the end, so a story copies its view or alert into `{b}`.
"""

from __future__ import annotations

from .stories import Story

_A = ["CREATE TABLE {a} (v VARCHAR)", "INSERT INTO {a} VALUES ('1'), ('2')"]
_MORE, _WET = "INSERT INTO {a} VALUES ('3')", "INSERT INTO {a} VALUES ('wet')"
_NUMBERS = "AS SELECT CAST(CAST(v AS INT) + 1 AS VARCHAR) AS v FROM {a}"
_COPY, _REPLACE = f"CREATE TABLE {{b}} {_NUMBERS}", f"CREATE OR REPLACE TABLE {{b}} {_NUMBERS}"


def _saved(kind: str, name: str, options: str, read_as: str, condition: str) -> dict[str, Story]:
    def create(column: str, how: str = kind) -> str:
        return f"CREATE {how} {name} {options} AS SELECT 'x' AS {column} WHERE {condition}"

    def story(before: list[str], statement: str, between: list[str]) -> Story:
        copy = f"CREATE TABLE {{b}} AS SELECT * FROM {read_as}"
        return Story([f"DROP {kind} IF EXISTS {name}", *before], statement, between, after=(copy,))

    drop, replace = f"DROP {kind} {name}", f"OR REPLACE {kind}"
    stories = {
        "create": story([], create("v"), [drop]),
        "replace": story([create("v")], create("w", replace), [create("x", replace)]),
        "create of an existing": story([create("v")], create("w", f"{kind} IF NOT EXISTS"), [drop]),
        "refused create": story([create("v")], create("w"), [drop]),
        "drop": story([create("v")], drop, [create("w")]),
        "drop of no": story([], f"DROP {kind} IF EXISTS {name}", [create("w")]),
    }
    return {f"{title} {kind.lower()}": story for title, story in stories.items()}


# These alerts never have rows, and nothing can listen on port 0.
_NEVER_POSTED = "WITH (every = '1 minute', webhook = 'http://127.0.0.1:0/')"

# Its answer is the `{version}` of the statements that follow.
NOTE_VERSION = 'SELECT max(version) AS version FROM "{a}$history"'
_RESTORE, _DROP = "RESTORE TABLE {a} TO VERSION {version}", "DROP TABLE {a}"

VIEW_STORIES = {
    "restore": Story([*_A, NOTE_VERSION, "DELETE FROM {a} WHERE v = '1'", _MORE], _RESTORE, [_WET]),
    "restore after a drop": Story([*_A, NOTE_VERSION, _DROP], _RESTORE, [_MORE]),
    "restore between drops": Story([*_A, NOTE_VERSION, _DROP], _RESTORE, [_DROP]),
    "table of a query": Story(_A, _COPY, ["DROP TABLE {b}"]),
    "table of a dropped table": Story(_A, _COPY, ["DROP TABLE {a}"]),
    "replaced table": Story([*_A, _COPY, _MORE], _REPLACE, [_MORE, "INSERT INTO {b} VALUES ('9')"]),
    "table made of itself": Story(_A, f"CREATE OR REPLACE TABLE {{a}} {_NUMBERS}", [_MORE]),
    "refused table of a query": Story([*_A, _COPY], _COPY, ["DROP TABLE {b}"]),
    "refused failing replacement": Story([*_A, _COPY, _MORE, _WET], _REPLACE, ["DELETE FROM {a} WHERE v = 'wet'"]),
    **_saved("VIEW", "{a}_view", "", "{a}_view", "true"),
    **_saved("ALERT", "{a}", _NEVER_POSTED, "apiary_alert_{a}", "false"),
}
