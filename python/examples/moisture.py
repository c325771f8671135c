"""Plots the daily moisture of five fields, in local days.

    cargo run --release -- demo
    pip install './python[pandas]' matplotlib
    python python/examples/moisture.py moisture.png
"""

import sys

import apiary
import matplotlib.pyplot as plt

QUESTION = """
    SELECT time_bucket('1 day', ts, 'Europe/London') AS day, field, avg(moisture) AS moisture
    FROM readings
    WHERE field BETWEEN 1 AND 5 AND ts BETWEEN now() - INTERVAL '6 months' AND now()
    GROUP BY day, field
"""

answer = apiary.Client().sql(QUESTION)
days = answer.to_pandas().pivot(index="day", columns="field", values="moisture")

figure, axes = plt.subplots(figsize=(10, 4.5), layout="constrained")
axes.plot(days, label=[f"field {field}" for field in days.columns])
axes.set(title=f"Soil moisture, as of version {answer.versions['readings']}", ylabel="mean of the day")
figure.legend(loc="outside right upper")
figure.savefig(sys.argv[1] if len(sys.argv) > 1 else "moisture.png")
