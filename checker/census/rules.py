"""Puts a run's record, with its faults, before the census's rules."""

from __future__ import annotations

from collections import Counter

from ..record import Record
from . import check


def judge(record: Record) -> check.Verdict:
    """The census's clients note times by the wall clock, and the rest of the record by the run's."""
    began_at = next(op["began_at"] for op in record.census if op["kind"] == "settings")
    faults = [
        fault.details
        | {"kind": "fault", "name": fault.kind, "nodes": fault.nodes, "excuses": fault.store_unwell}
        | {"t0": began_at + fault.start, "t1": began_at + fault.end}
        for fault in record.faults
    ]
    return check.judge(record.census + faults)


def report(record: Record) -> dict[str, list[str]]:
    """Prints what the census exercised, and gives the violations of each rule that was broken."""
    verdict = judge(record)
    print("census:", ", ".join(f"{name} {n}" for name, n in sorted(verdict.counts.items()) if n))
    print("worst in the census:", "; ".join(f"{name}: {value:.1f}" for name, value in sorted(verdict.worst.items())))
    for rule, cases in verdict.broken.items():
        under = Counter(name for case in cases for name in check.faults_behind(case))
        print(f"where {rule} was broken, the client's node was under", dict(under))
    return {rule: list(map(str, cases)) for rule, cases in verdict.broken.items()} or {"every rule of the census": []}
