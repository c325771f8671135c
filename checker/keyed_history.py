"""Works out which writes made each version of a keyed table, from the rows that its files gained and lost."""

from __future__ import annotations

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from . import keyed
from .keyed import Row, Step
from .record import CLOCK_GAP, Attempt, Op, Version

UNCOMMITTED = ("rollback", "hang-up", "error", "savepoint")
_MOST_ORDERS = 200_000  # Of the writes that may share one version. Their number grows as a factorial.
Outcomes = dict[int, frozenset[Row | None]]  # For each key, the rows that it may have.


@dataclass(eq=False)
class Write:
    """All the attempts under one key or id, or with the same lines, on one table."""

    op: Op
    steps: list[Step]
    attempts: list[Attempt] = field(default_factory=list)
    after: int = -1  # The newest version that any client knew of when it was first sent.
    versions: range = range(0)  # Those in which it may take effect.
    may_have_made: set[int] = field(default_factory=set)
    surely_made: set[int] = field(default_factory=set)
    set_back_in: set[int] = field(default_factory=set)  # The version in which it has excused a write without a trace.

    @property
    def keys(self) -> set[int]:
        return {key for step in self.steps for key in step.keys}

    @property
    def acks(self) -> list[Attempt]:
        committing = self.op.how not in UNCOMMITTED
        return [attempt for attempt in self.attempts if attempt.status == 200 and committing]

    @property
    def is_void(self) -> bool:
        """It was refused every time, or never committed."""
        return self.op.how in UNCOMMITTED or all(a.decided and a.status != 200 for a in self.attempts)

    @property
    def is_lines(self) -> bool:
        return self.steps[0].verb == "merge"

    def __str__(self) -> str:
        return f"{self.op.how} {self.op.key} {str(self.steps)[:300]} in {self.versions}: {self.attempts[:4]}"


class Effect(NamedTuple):
    write: Write
    restores: bool = False  # Lines that have been applied before only put back deleted points.


class Rows:
    """What each version of one table holds."""

    def __init__(self, versions: list[Version]) -> None:
        self.versions = {version.number: version for version in versions}
        self.last = max(self.versions, default=-1)
        self.changed: dict[int, set[int]] = {}  # The keys, by version.
        self.duplicates: list[tuple[int, int, list[Row]]] = []  # (version, key, its rows)
        self._history: dict[int, list[tuple[int, Row | None]]] = defaultdict(list)
        held: dict[int, Counter[Row]] = defaultdict(Counter)
        for version in versions:
            for cells, copies in version.rows:
                held[cells[0]][Row.of(cells[1:])] += copies
            self.changed[version.number] = {cells[0] for cells, _ in version.rows}
            for key in self.changed[version.number]:
                held[key] = +held[key]
                rows = list(held[key].elements())
                self._history[key].append((version.number, rows[-1] if rows else None))
                if len(rows) > 1:
                    self.duplicates.append((version.number, key, rows))
        self._columns: list[tuple[int, dict[str, str]]] = [(0, {})]
        self._columns += [(version.number, version.columns) for version in versions if version.columns is not None]
        self.redefined = {new[0] for old, new in itertools.pairwise(self._columns) if new[0] and new[1] != old[1]}
        # An object's date is never later than its commit, but dates need not rise with the versions.
        self._dates = list(itertools.accumulate((version.committed for version in reversed(versions)), min))[::-1]

    def at(self, version: int, key: int) -> Row | None:
        return self.between(version, version, key)[0]

    def between(self, first: int, last: int, key: int) -> list[Row | None]:
        """Each row that the key has had in those versions."""
        history = self._history.get(key, [])
        start, end = (bisect.bisect_right(history, v, key=lambda entry: entry[0]) for v in (first, last))
        return [history[start - 1][1] if start else None, *(row for _, row in history[start:end])]

    def columns_at(self, version: int) -> dict[str, str]:
        return self._columns[bisect.bisect_right(self._columns, max(version, 0), key=lambda entry: entry[0]) - 1][1]

    def last_made(self, version: int, key: int) -> tuple[int, int]:
        """Of the key's latest life by then: the version that ended the one before, or 0, and the one that began it."""
        ended = began = 0
        for (before, old), (number, _) in itertools.pairwise([(0, None), *self._history[key]]):
            if old is None and number <= version:
                ended, began = before, number
        return ended, began

    def blanked(self, version: int, key: int) -> set[str]:
        """The fields that its row lacks, and has had since it was last made."""
        life = self.between(self.last_made(version, key)[1], version, key)
        had = {name for row in life for name in "ab" if getattr(row, name, None)}
        return {name for name in had if life[-1] and not getattr(life[-1], name)}

    def all_at(self, version: int, span: list[int] | None) -> dict[int, Row]:
        keys = range(span[0], span[1] + 1) if span else self._history
        return {key: row for key in keys if (row := self.at(version, key))}

    def newest_by(self, time: float) -> int:
        """No later version was committed by then."""
        return bisect.bisect_right(self._dates, time + CLOCK_GAP) - 1


class KeyedHistory:
    """A version is explained by some writes if, applied in some order to the version before, they give its rows."""

    def __init__(self, versions: list[Version], ops: list[Op]) -> None:
        self.rows = Rows(versions)
        self.reads = [op for op in ops if op.kind == "query"]
        self.changes = [op for op in ops if op.kind == "alter"]
        self.restores = {op.ack.version or 0: op for op in self.changes if op.how == keyed.RESTORE and op.ack}
        answers = [ack for op in ops if op.how != keyed.BY_DELTA for ack in op.successes]
        told = sorted((ack.done, ack.version) for ack in answers if ack.version is not None)
        self._known = list(itertools.accumulate(told, lambda a, b: (b[0], max(a[1], b[1]))))
        queries = [ack for op in self.reads if op.how != keyed.BY_DELTA for ack in op.successes]
        read = sorted(((ack.sent, ack.version) for ack in queries if ack.version is not None), reverse=True)
        self._read = list(itertools.accumulate(read, lambda a, b: (b[0], min(a[1], b[1]))))[::-1]
        self.writes = self._writes(ops)
        self.by_stamp: dict[int, list[Write]] = defaultdict(list)
        self._open: dict[int, list[Write]] = defaultdict(list)  # By version: those told of it, and all that delete.
        for write in self.writes:
            for stamp in {step.stamp for step in write.steps}:
                self.by_stamp[stamp].append(write)
            if len(write.versions) == 1 or any(step.verb == "delete" for step in write.steps):
                for version in write.versions:
                    self._open[version].append(write)
        self.unexplained: list[tuple[int, set[int]]] = []  # (version, keys)
        self.too_tangled: set[int] = set()  # Versions whose search was given up.
        self.restored: set[int] = set()  # Versions in which only lines that were sent again can have put points back.
        for version, keys in self.rows.changed.items():
            if keys and version not in self.restores:
                self._explain(version)

    def known_before(self, time: float) -> int:
        index = bisect.bisect_left(self._known, (time, -1))
        return self._known[index - 1][1] if index else 0

    def over_by(self, attempt: Attempt) -> int:
        """The last version that can have been committed before its answer. Every later query has read one as new."""
        if not attempt.decided:
            return self.rows.last
        index = bisect.bisect_right(self._read, (attempt.done, math.inf))
        return min(self.rows.newest_by(attempt.done), self._read[index][1] if self._read[index:] else self.rows.last)

    def restores_within(self, after: int, last: int) -> list[tuple[int, int]]:
        """For each RESTORE among those versions, the version that it brought back and its own."""
        return [(op.as_of or 0, number) for number, op in self.restores.items() if after < number <= last]

    def new_stamps(self, version: int, keys: Iterable[int]) -> set[int]:
        stamps: set[int] = set()
        for key in keys:
            old, new = self.rows.at(version - 1, key) or Row(), self.rows.at(version, key) or Row()
            stamps |= Row(new.a if new.a != old.a else None, new.b if new.b != old.b else None).stamps()
            stamps |= Row(trail=new.trail).stamps() - Row(trail=old.trail).stamps()
        return stamps

    def left_no_trace(self, write: Write) -> bool:
        """It had nothing to change, or was overwritten by another write of the same version."""
        effect = Effect(write)
        for version in range(write.after, write.versions.stop):
            before = self._outcomes(version, write.keys)
            after = self._apply(effect, version + 1, before)
            if all(before[key] <= after[key] for key in before):
                return True
        for version in write.versions:
            is_changed = write.keys & self.rows.changed.get(version, set())
            if is_changed and self._ways_with(effect, version, self._candidates(version)):
                return True
        return any(self._was_set_back(effect, version) for version in write.versions if version in self.rows.versions)

    def _was_set_back(self, effect: Effect, version: int) -> bool:
        """Its rows are as before, since acknowledged writes that no other version needs followed it in this one."""
        if effect.write.keys & self.rows.changed[version] or self.rows.versions[version].requests < 2:
            return False
        others = {
            other
            for other in self._covering(version, {effect}) | self._candidates(version)
            if other.write.acks or version in other.write.surely_made
            if other.write.surely_made | other.write.set_back_in <= {version}
        }
        ways = self._ways_with(effect, version, others)
        for needed in frozenset.intersection(*ways) if ways else ():
            needed.write.set_back_in.add(version)
        return bool(ways)

    def _ways_with(self, effect: Effect, version: int, others: set[Effect]) -> list[frozenset[Effect]]:
        groups = [(effects, keys) for effects, keys in _overlapping({effect, *others}) if effect in effects]
        return [way for effects, keys in groups for way in self._ways(version, effects, keys) if effect in way]

    def has_rival(self, write: Write, version: int) -> bool:
        """Another write may have given one of its keys a row earlier in the same version."""
        return any(
            other is not write and version in other.versions and other.keys & write.keys
            for other in self.writes
            if other.acks or version in other.may_have_made
        )

    def _writes(self, ops: list[Op]) -> list[Write]:
        writes: dict[str | None, Write] = {}
        for op in ops:
            if op.kind == "write":
                writes.setdefault(op.key, Write(op, keyed.steps_of(op))).attempts += op.attempts
        for write in writes.values():
            write.after = self.known_before(min(attempt.sent for attempt in write.attempts))
            last = min(map(self.over_by, write.acks), default=self.rows.last)
            told = next((ack.version for ack in write.acks if ack.version is not None), None)
            if told is not None:
                write.versions = range(max(told, write.after + 1), min(told, last) + 1)
            elif not write.is_void:
                write.versions = range(write.after + 1, last + 1)
        return list(writes.values())

    def _candidates(self, version: int) -> set[Effect]:
        changed = self.rows.changed[version]
        stamped = {write for stamp in self.new_stamps(version, changed) for write in self.by_stamp[stamp]}
        writes = [write for write in stamped.union(self._open[version]) if write.keys & changed]
        effects = {Effect(write) for write in writes if version in write.versions}
        while more := self._covering(version, effects) - effects:
            effects |= more
        for write in writes:
            is_resent = write.is_lines and not write.is_void and self._resent_after(write, version) is not None
            if is_resent and any(self._has_been_deleted(write, key, version) for key in write.keys):
                effects.add(Effect(write, restores=True))
        return effects

    def _resent_after(self, write: Write, version: int) -> int | None:
        """The oldest version that an attempt can have read, if the lines have come twice and one is open."""
        sent = [(start, attempt) for attempt in write.attempts if (start := self.known_before(attempt.sent)) < version]
        starts = [start for start, attempt in sent if version <= self.over_by(attempt)]
        return min(starts) if starts and len(sent) > 1 else None

    def _has_been_deleted(self, write: Write, key: int, version: int) -> bool:
        """Its point is missing before the version, or has been since the lines can first have been applied."""
        applied = min(write.may_have_made, default=write.after)
        rows = self.rows.between(min(applied, version - 1), version - 1, key)
        since_there = rows if write.may_have_made else itertools.dropwhile(lambda row: row is None, rows)
        return rows[-1] is None or None in since_there

    def _put_back(self, write: Write, key: int, version: int, row: Row | None) -> set[Row | None]:
        """What lines that come again may make of a point, having compared themselves with any recent row of it.

        A missing point comes back whole, unless they saw it. One that others have put back in part gets the fields
        of all those lines that agreed with it, but none that it has had since. That may be left to a later version.
        """
        steps = [step for step in write.steps if key in step.keys]
        start = self._resent_after(write, version) or 0
        met = self.rows.between(start, version - 1, key)
        if row is None:
            return {_merged(None, steps), None} if any(met) else {_merged(None, steps)}
        if not self._has_been_deleted(write, key, version):
            return {row}
        restores = self.restores_within(self.rows.last_made(start, key)[0], version - 1)
        is_undone = any(len(self.rows.between(target, number, key)) > 1 for target, number in restores)
        filled = set()
        for seen in [start, *(number for number in range(start + 1, version) if key in self.rows.changed[number])]:
            blanked = set() if is_undone else self.rows.blanked(seen, key)  # What has been undone does not count.
            unblanked = [step for step in steps if not blanked & set(step.fields)]
            agreeing = [step for step in unblanked if step.would_fill(self.rows.at(seen, key) or Row())]
            filled |= {_merged(row, unblanked), _merged(row, agreeing)}
        return {each for each in filled | {row} if each and all(old in (None, new) for old, new in zip(row, each))}

    def _covering(self, version: int, effects: set[Effect]) -> set[Effect]:
        """Writes that may have followed those effects, and set a value back to what it was before the version."""
        keys = {key for effect in effects for key in effect.write.keys}
        stamps = {
            stamp for key in keys for stamp in (self.rows.at(version, key) or Row())[:2] if isinstance(stamp, int)
        }
        return {Effect(write) for stamp in stamps for write in self.by_stamp[stamp] if version in write.versions}

    def _explain(self, version: int) -> None:
        unclaimed = set(self.rows.changed[version])
        for effects, keys in _overlapping(self._candidates(version)):
            ways = self._ways(version, effects, keys)
            if ways:
                unclaimed -= keys
            for effect in {effect for way in ways for effect in way}:
                is_needed = all(effect in way for way in ways)
                if not effect.restores:
                    effect.write.may_have_made.add(version)
                    effect.write.surely_made.update([version] if is_needed else [])
                elif is_needed:
                    self.restored.add(version)
        if unclaimed:
            self.unexplained.append((version, unclaimed))

    def _ways(self, version: int, effects: set[Effect], keys: set[int]) -> set[frozenset[Effect]]:
        """Each choice of the effects that explains what the version did to the keys."""
        wanted = {key: self.rows.at(version, key) for key in keys}
        ways: set[frozenset[Effect]] = set()
        tried = set()
        pending: list[tuple[frozenset[Effect], Outcomes]] = [(frozenset(), self._outcomes(version - 1, keys))]
        while pending:
            used, outcomes = pending.pop()
            if (state := (used, tuple(outcomes.values()))) in tried:
                continue
            tried.add(state)
            if len(tried) > _MOST_ORDERS:
                self.too_tangled.add(version)
                break
            wrong = [key for key in keys if wanted[key] not in outcomes[key]]
            if not wrong:
                ways.add(used)
            if not all(_may_reach(key, outcomes[key], wanted[key], effects - used) for key in wrong):
                continue
            pending += [(used | {effect}, self._apply(effect, version, outcomes)) for effect in effects - used]
        return ways

    def _outcomes(self, version: int, keys: set[int]) -> Outcomes:
        return {key: frozenset([self.rows.at(version, key)]) for key in keys}

    def _apply(self, effect: Effect, version: int, before: Outcomes) -> Outcomes:
        """An UPDATE or DELETE may pass over a row that has arrived since it was sent. A plain INSERT needs a new key."""
        after, own = dict(before), set()
        if effect.restores:
            for key in effect.write.keys:
                after[key] = frozenset().union(*(self._put_back(effect.write, key, version, row) for row in before[key]))
            return after
        for step in effect.write.steps:
            for key in step.keys:
                rows = {step.applied_to(row) for row in after[key] if step.verb != "insert" or row is None}
                if step.verb not in ("update", "delete"):
                    own.add(key)
                elif key not in own and None in self.rows.between(effect.write.after, version - 1, key):
                    rows |= after[key]
                after[key] = frozenset(rows)
        return after


def _merged(row: Row | None, steps: list[Step]) -> Row | None:
    for step in steps:
        row = step.applied_to(row)
    return row


def _may_reach(key: int, rows: frozenset[Row | None], wanted: Row | None, effects: set[Effect]) -> bool:
    """False only if no order of the effects can make the wanted row of any of the rows."""
    steps = [step for effect in effects for step in effect.write.steps if key in step.keys]
    for name in "ab":
        values = {getattr(row, name, None) for row in rows} | {step.values().get(name) for step in steps}
        if getattr(wanted, name, None) not in values | {None}:
            return False
    return bool(steps)


def _overlapping(effects: set[Effect]) -> Iterator[tuple[set[Effect], set[int]]]:
    """Groups that share no key with each other, and so can be explained apart. Each comes with its keys."""
    left = set(effects)
    while left:
        group = {left.pop()}
        keys = next(iter(group)).write.keys
        while more := {effect for effect in left if effect.write.keys & keys}:
            group, left = group | more, left - more
            keys = keys.union(*(effect.write.keys for effect in more))
        yield group, keys
