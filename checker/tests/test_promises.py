"""The list of promises gives each one verdict, and its summary agrees with them."""

import re
import unittest
from collections import Counter
from pathlib import Path

PAGE = (Path(__file__).parents[2] / "docs/internals/promises.md").read_text()
RESULT, _, REST = PAGE.partition("## The current result")[2].partition("\n## ")
ROWS = re.findall(r"^\| ([PQ]\d+) \| ([^|]+) \|", REST.partition("## Where documents disagree")[0], re.MULTILINE)
VERDICTS = ["held", "broken", "not checkable here", "not checked"]


class Promises(unittest.TestCase):
    def test_none_is_missing_or_listed_twice(self):
        last = {kind: max(int(name[1:]) for name, _ in ROWS if name[0] == kind) for kind in "PQ"}
        every = {f"{kind}{number}" for kind in last for number in range(1, last[kind] + 1)}
        self.assertCountEqual([name for name, _ in ROWS], every - {"P46", "P88"})

    def test_the_summary_counts_the_verdicts_of_one_commit(self):
        counts = Counter(verdict for _, verdict in ROWS)
        self.assertLessEqual(set(counts), set(VERDICTS))
        *others, last = (f"{counts[verdict]} {verdict}" for verdict in VERDICTS)
        self.assertRegex(RESULT, rf"The verdicts are of `[0-9a-f]{{8}}`: {', '.join(others)} and {last}\.")

    def test_the_summary_says_why_each_is_broken_or_cannot_be_checked(self):
        explained = re.findall(r"[PQ]\d+", " ".join(re.findall(r"^\|[^|]+\|", RESULT, re.MULTILINE)))
        self.assertEqual(set(explained), {name for name, verdict in ROWS if verdict in VERDICTS[1:3]})
