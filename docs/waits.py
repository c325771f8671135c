"""Draws waits.svg from the figures in journal/where-the-main-job-stands.md. Needs matplotlib."""

from pathlib import Path

import matplotlib.pyplot as plt

TARGETS = {"look-up": 1, "routine aggregate": 2, "dashboard of five": 3, "scan of raw rows": 30}
# For each class in turn: the middle one of three runs' medians, and the longest wait of them all.
WAITS = {
    ("Apiary", "#c77700"): [(0.083, 0.31), (0.131, 0.65), (0.179, 0.45), (1.13, 3.8)],
    ("DuckDB", "#33689c"): [(0.28, 56.8), (6.9, 60), (24.3, 54.9), (13.1, 50.8)],
    ("our first version", "#999999"): [(27.2, 53.5), (23.1, 58.1), (39.2, 57.7), (30.6, 45.6)],
}

plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "apiary", "font.size": 10})
figure, axes = plt.subplots(figsize=(8, 3.4), layout="constrained")
for place, ((name, colour), waits) in enumerate(WAITS.items()):
    rows = [row + (place - 1) * 0.22 for row in range(len(waits))]
    medians, longest = zip(*waits)
    axes.hlines(rows, medians, longest, color=colour, linewidth=3)
    axes.plot(medians, rows, "o", color=colour, label=name)
for row, target in enumerate(TARGETS.values()):
    axes.vlines(target, row - 0.4, row + 0.4, "black", "dotted", label=None if row else "target for p99")
axes.set_xscale("log")
axes.set_xticks([0.1, 1, 10, 60], ["0.1 s", "1 s", "10 s", "60 s"])
axes.set_yticks(range(len(TARGETS)), TARGETS)
axes.invert_yaxis()
axes.spines[["top", "right"]].set_visible(False)
axes.set_title("From the median wait to the longest, with 30 people asking a billion rows", loc="left")
figure.legend(loc="outside lower center", ncols=4, frameon=False)
figure.savefig(Path(__file__).with_suffix(".svg"), metadata={"Date": None})
