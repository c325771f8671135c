"""The check of materialized views, on sound and on doctored records."""

from __future__ import annotations

from checker.materialized import SORT
from checker.record import Attempt, Op, Trial

from .history import failure
from .test_checks import Case

CHECK = "expired_rows_count_once"


class Materialized(Case):
    def setUp(self) -> None:
        super().setUp()
        acknowledged = Op("statement", "t", "insert", batch=1, size=3, attempts=[Attempt(0, 1, 2, 200)])
        unknown = Op("statement", "t", "insert", batch=2, size=3, attempts=[Attempt(0, 1, 2)])
        self.ops = [acknowledged, unknown]
        self.record.trials.append(Trial(SORT, "doctored", ops=self.ops))

    def answered(self, at: float, copies: dict[int, int]) -> None:
        body = [{"batch": batch, "size": 3 * n, "seqs": 3 * n, "xs": 3 * n, "live": 0} for batch, n in copies.items()]
        self.ops.append(Op("statement", "t", "totals", attempts=[Attempt(0, at, at + 1, 200, body=body)]))

    def test_an_acknowledged_batch_is_missing(self) -> None:
        self.answered(1.5, {})
        self.passes()
        self.answered(3, {})
        self.caught_by(CHECK)

    def test_a_batch_counts_twice(self) -> None:
        self.answered(3, {1: 2})
        self.caught_by(CHECK)

    def test_a_batch_that_was_seen_vanishes(self) -> None:
        self.answered(3, {1: 1})
        self.answered(5, {1: 1, 2: 1})
        self.passes()
        self.answered(7, {1: 1})
        self.caught_by(CHECK)

    def test_a_write_is_refused(self) -> None:
        self.ops[1].attempts.append(failure(3, 409))
        self.caught_by(CHECK)
