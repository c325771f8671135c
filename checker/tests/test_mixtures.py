"""The checks of the scene `mixtures` pass a sound history, and catch each error that is planted in it."""

import copy
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet

from checker import keyed, keyed_checks, mixture_checks
from checker.keyed import Row, Step
from checker.model import Model
from checker.record import Op, Record, Trial, Version

from . import test_keyed
from .test_keyed import ERRORS, FIRST, TABLE, WHOLE

COLUMNS, RESTORES = "columns_change_as_clients_were_told", "restores_bring_back_one_version"
REFUSALS, ATOMIC = "changes_are_refused_only_with_cause", "transactions_reach_all_tables_or_none"
OTHER = "t" + keyed.COUNTERS
BEFORE = {"x1": "integer", "n": "long"}


class Case(test_keyed.Case):
    def setUp(self):
        super().setUp()
        self.versions[0].columns = BEFORE
        self.changes, self.others = [], [Version(OTHER, 0)]

    def change(self, how, sql, attempt=None, **more):
        op = Op("alter", TABLE, how, f"change-{len(self.changes)}", sql, attempts=[attempt or self.told(None)], **more)
        self.changes.append(op)
        return op

    def alter(self, change, attempt=None):
        return self.change("columns", f"ALTER TABLE {TABLE} {change}", attempt)

    def record(self):
        facts = {"history": self.history}
        trials = [Trial(keyed.TRIAL, "", facts, self.ops), Trial(keyed.MIXTURES, "", facts, self.changes)]
        return Record(versions=self.versions + self.others, trials=trials)

    def fails(self, *names):
        record = self.record()
        model = Model(record)
        checks = [check for check in [*keyed_checks.CHECKS, *mixture_checks.CHECKS] if "prove" not in check.__name__]
        self.assertEqual({check.__name__ for check in checks if list(check(record, model))}, set(names))


class Columns(Case):
    def test_each_change_is_its_version(self):
        for change, columns in (
            ("ADD COLUMN x2 INT", BEFORE | {"x2": "integer"}),
            ("RENAME COLUMN x1 TO y1", {"y1": "integer", "n": "long", "x2": "integer"}),
            ("DROP COLUMN y1", {"n": "long", "x2": "integer"}),
            ("ALTER COLUMN n TYPE DOUBLE", {"n": "double", "x2": "integer"}),
        ):
            self.alter(change)
            self.commit({})
            self.fails(COLUMNS)
            self.versions[-1].columns = columns
            self.passes()

    def test_a_change_is_acknowledged_with_the_version_before_and_does_nothing(self):
        self.alter("ADD COLUMN x2 INT", self.told(None, version=1))
        self.fails(COLUMNS)

    def test_a_type_may_be_changed_to_itself(self):
        self.alter("ALTER COLUMN n TYPE BIGINT", self.told(None, version=1))
        self.passes()

    def test_a_column_comes_that_nobody_added(self):
        self.commit({}, columns=BEFORE | {"x2": "integer"})
        self.fails(COLUMNS)

    def test_a_change_loses_a_row(self):
        self.alter("DROP COLUMN x1")
        self.commit({1: None}, columns={"n": "long"})
        self.fails(WHOLE)

    def test_a_change_is_refused_only_if_it_cannot_be_made(self):
        op = self.alter("DROP COLUMN x2", self.answered(400, "invalid_sql"))
        self.passes()
        op.sql = op.sql.replace("x2", "x1")
        self.fails(REFUSALS)

    def test_a_change_is_refused_when_it_is_sent_again(self):
        op = self.alter("DROP COLUMN x1")
        self.commit({}, columns={"n": "long"})
        op.attempts.append(self.answered(400, "invalid_sql"))
        self.fails(REFUSALS)

    def test_a_transaction_gets_40001_only_if_the_columns_changed_meanwhile(self):
        self.write("commit", Step("update", [1], 2), attempts=[self.answered(400, "40001")], by_postgres=True)
        self.fails(ERRORS)
        self.alter("DROP COLUMN x1")
        self.commit({}, columns={"n": "long"})
        self.passes()

    def test_a_transaction_has_its_rows_without_its_column(self):
        sql = f"BEGIN; ALTER TABLE {TABLE} ADD COLUMN x2 INT; ..."
        self.write("commit", Step("upsert", [3], 2), by_postgres=True, sql=sql)
        self.commit({3: Row(n=1, trail="/2")})
        self.fails(COLUMNS)
        self.versions[-1].columns = BEFORE | {"x2": "integer"}
        self.passes()

    def test_a_value_is_in_another_spare_column(self):
        path = Path(self.enterContext(tempfile.TemporaryDirectory())) / "file"
        sensor, time, _ = keyed.place(TABLE, 5)
        row = {"sensor": sensor, "ts": time, "k": 5, **Row(1)._asdict(), "x2": 2}
        pyarrow.parquet.write_table(pa.Table.from_pylist([row | {"y3": 3}]), path)
        self.assertEqual(keyed.read_file(TABLE, path), [[5, *Row(1)]])
        pyarrow.parquet.write_table(pa.Table.from_pylist([row | {"y3": 2}]), path)
        self.assertRaisesRegex(ValueError, "y3", keyed.read_file, TABLE, path)


class Restores(Case):
    def setUp(self):
        super().setUp()
        self.undone = self.write("rows", Step("replace", [2, 3], 2, "a"), attempts=[self.told(2)])
        self.commit({2: Row(2), 3: Row(2)})

    def restore(self, attempt=None):
        return self.change(keyed.RESTORE, "RESTORE", attempt, as_of=1)

    def test_it_has_the_rows_of_the_earlier_version(self):
        self.restore()
        self.commit({2: FIRST, 3: None})
        self.passes()

    def test_it_leaves_a_later_row(self):
        self.restore()
        self.commit({2: FIRST})
        self.fails(RESTORES)

    def test_it_is_applied_again(self):
        op = self.restore()
        self.commit({2: FIRST, 3: None})
        self.write("rows", Step("replace", [4], 3, "a"), attempts=[self.told(1)])
        self.commit({4: Row(3)})
        op.attempts.append(self.told(None, version=3))
        self.commit({4: None})
        self.fails(WHOLE)

    def test_a_batch_that_it_undid_is_applied_again(self):
        self.restore()
        self.commit({2: FIRST, 3: None})
        self.undone.attempts.append(self.told(2, version=2))
        self.commit({2: Row(2), 3: Row(2)})
        self.fails(WHOLE)

    def test_it_may_keep_an_added_column_but_must_bring_back_a_dropped_one(self):
        change = self.alter("ADD COLUMN x2 INT")
        self.commit({}, columns=BEFORE | {"x2": "integer"})
        self.restore()
        self.commit({2: FIRST, 3: None})
        self.passes()
        change.sql, self.versions[3].columns = f"ALTER TABLE {TABLE} DROP COLUMN x1", {"n": "long"}
        self.fails(RESTORES)
        self.versions[4].columns = BEFORE
        self.passes()

    def test_only_a_version_beyond_the_history_is_refused(self):
        self.restore(self.answered(404, "not_found"))
        self.fails(REFUSALS)
        self.history = 10
        self.passes()


class Transactions(Case):
    def transact(self, status):
        self.op = self.write("commit", Step("insert", [3], 2, "a"), attempts=[self.answered(status)], by_postgres=True)
        self.ops.append(copy.copy(self.op))
        self.ops[-1].table = OTHER
        self.commit({3: Row(2)})

    def reach_the_other(self):
        self.others.append(Version(OTHER, 1, rows=[([3, *Row(2)], 1)], committed=20))

    def test_after_a_broken_connection_it_is_in_only_one_table(self):
        self.transact(None)
        self.fails(ATOMIC)
        self.reach_the_other()
        self.passes()

    def test_it_is_refused_when_it_is_sent_again(self):
        self.transact(200)
        self.reach_the_other()
        self.op.attempts.append(self.answered(400, "40001"))
        self.fails(ATOMIC)


class Coverage(Case):
    def test_a_scene_without_restores_proves_too_little(self):
        gaps = mixture_checks.the_mixtures_prove_something(self.record(), Model(self.record()))
        self.assertIn("the scene had no restores that changed rows", gaps)
