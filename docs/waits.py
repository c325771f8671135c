"""Draws waits.svg from the figures in journal/the-mixed-run.md. Needs matplotlib."""

from pathlib import Path

import matplotlib.pyplot as plt

TARGETS = {
    "look-up": 1,
    "routine aggregate": 2,
    "dashboard of five": 3,
    "thresholds and percentiles": 3,
    "scan of raw rows": 30,
}
# For each class in turn, the median and the longest wait. A query is given up at 60 s.
WAITS = {
    ("Apiary", "#c77700"): [(0.121, 1.2), (0.149, 13.8), (0.249, 3.66), (0.218, 1.91), (1.06, 60)],
    ("DuckDB", "#33689c"): [(3.7, 60), (12.9, 60), (60, 60), (48.6, 60), (32.4, 60)],
}

plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "apiary", "font.size": 10})
figure, axes = plt.subplots(figsize=(8, 3.4), layout="constrained")
for place, ((name, colour), waits) in enumerate(WAITS.items()):
    rows = [row + (place - 0.5) * 0.26 for row in range(len(waits))]
    medians, longest = zip(*waits)
    axes.hlines(rows, medians, longest, color=colour, linewidth=3)
    axes.plot(medians, rows, "o", color=colour, label=name)
for row, target in enumerate(TARGETS.values()):
    axes.vlines(target, row - 0.4, row + 0.4, "black", "dotted", label=None if row else "target for p99")
axes.set_xscale("log")
axes.set_xticks([0.1, 1, 10, 60], ["0.1 s", "1 s", "10 s", "60 s, failed"])
axes.set_yticks(range(len(TARGETS)), TARGETS)
axes.invert_yaxis()
axes.spines[["top", "right"]].set_visible(False)
axes.set_title("From the median wait to the longest, with 30 people asking a billion rows", loc="left")
figure.legend(loc="outside lower center", ncols=4, frameon=False)
figure.savefig(Path(__file__).with_suffix(".svg"), metadata={"Date": None})
