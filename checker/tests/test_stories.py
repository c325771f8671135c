"""The check of statements that are sent twice, on sound and on doctored stories."""

from __future__ import annotations

from typing import Any

import duckdb

from checker.record import Attempt, Op, Trial
from checker.resenders import STORIES
from checker.story_checks import Reference

from .history import failure
from .test_checks import Case

CHECK = "statements_count_once"


def told(body: Any = None) -> Attempt:
    return Attempt(0, 0, 1, 200, body=body or [])


class Stories(Case):
    def setUp(self) -> None:
        super().setUp()
        self.story = Trial("story", "doctored")
        self.record.trials.append(self.story)

    def sent(self, sql: str, *attempts: Attempt, key: str = "", how: str = "") -> None:
        key = key or str(len(self.story.ops))
        self.story.ops.append(Op("statement", "", how, key, sql, attempts=list(attempts or [told()])))

    def made(self, table: str = "a") -> None:
        self.sent(f"CREATE TABLE {table} (v VARCHAR)")
        self.sent(f"INSERT INTO {table} VALUES ('1')", told([{"count": 1}]))

    def holds(self, *values: str, history: str = "1day") -> None:
        definition = f'CREATE TABLE "a" ("v" VARCHAR) WITH (history = \'{history}\')'
        self.story.ops.append(Op("statement", "a", "definition", attempts=[told([{"definition": definition}])]))
        self.story.ops.append(Op("statement", "a", "rows", attempts=[told([{"v": value} for value in values])]))

    def is_gone(self) -> None:
        self.story.ops.append(Op("statement", "a", "rows", attempts=[failure(0, 404)]))

    def test_a_drop_of_nothing_does_nothing_the_second_time(self) -> None:
        self.sent("DROP TABLE IF EXISTS a", key="d")
        self.made()
        self.sent("DROP TABLE IF EXISTS a", failure(0, 503, 1), told(), key="d")
        self.holds("1")
        self.passes()
        self.is_gone()
        self.caught_by(CHECK)

    def test_an_option_is_set_again(self) -> None:
        self.made()
        for key, hours in ("x", 5), ("y", 7), ("x", 5):
            self.sent(f"ALTER TABLE a SET (history = '{hours} hours')", key=key)
        self.holds("1", history="7 hours")
        self.passes()
        self.holds("1", history="5 hours")
        self.caught_by(CHECK)

    def test_an_applied_statement_is_refused_later(self) -> None:
        self.made()
        self.sent("ALTER TABLE a ADD COLUMN w INT", key="x")
        self.sent("DROP TABLE a")
        self.sent("ALTER TABLE a ADD COLUMN w INT", failure(0, 404), key="x")
        self.caught_by(CHECK)

    def test_a_repeat_gives_another_count(self) -> None:
        self.made()
        self.sent("DELETE FROM a", told([{"count": 1}]), key="x")
        self.sent("DELETE FROM a", told([{"count": 0}]), key="x")
        self.caught_by(CHECK)

    def test_a_late_attempt_is_applied_after_a_refusal_without_a_word(self) -> None:
        self.sent("DROP TABLE a", failure(0, 404), key="d")
        self.made()
        self.sent("DROP TABLE a", Attempt(1, 0, 9), key="d", how="late")
        self.holds("1")
        self.passes()
        self.is_gone()
        self.caught_by(CHECK)

    def test_a_late_attempt_is_accepted_after_a_refusal(self) -> None:
        self.sent("DROP TABLE a", failure(0, 404), key="d")
        self.sent("DROP TABLE a", key="d", how="late")
        self.caught_by(CHECK)

    def test_a_refusal_stays_one(self) -> None:
        self.sent("DROP TABLE a", failure(0, 404), key="d")
        self.made()
        self.sent("DROP TABLE a", failure(0, 404), key="d")
        self.holds("1")
        self.passes()
        self.sent("DROP TABLE a", key="d")
        self.caught_by(CHECK)

    def test_one_id_serves_two_statements(self) -> None:
        self.sent("CREATE TABLE a (v VARCHAR)", key="c")
        self.sent("CREATE TABLE b (v VARCHAR)", failure(0, 409), key="c")
        self.passes()
        self.sent("CREATE TABLE b (v VARCHAR)", key="c")
        self.caught_by(CHECK)

    def test_a_statement_never_ends(self) -> None:
        self.sent("CREATE TABLE a (v VARCHAR)", failure(0, 503, 1))
        self.caught_by(CHECK)

    def test_the_reference_refuses_only_what_the_stories_mean_to_be_refused(self) -> None:
        with duckdb.connect() as database:
            for name, story in STORIES.items():
                reference = Reference(database)
                script = [*story.before, story.statement, *story.between]
                refused = [sql for sql in script if not reference.run(sql.format(a="a", b="b", version=1)).applied]
                self.assertEqual(refused, [story.statement] if name.startswith("refused") else [], name)
