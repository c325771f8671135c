# The last run of the whole farm

## The questions, written before the run

1. What is each class's p99 on the whole farm, with 1,000 samples of look-ups and routine questions, and a third of them never asked before?
2. [The last run](the-farm-a-third-time.md) compared builds that had different packs. With the same packs, rows and machines, what do this stretch's changes gain over bcca14fe?
3. Does the pyramid of packs finish after a load, and how soon?
4. Which rows of the table of faults hold, and what do 300 users and `rural-tls` cost?
5. Is every row there after the last fault, and are the answers right, scans first?

One machine cannot say. Its slice has 42 boards, so neither the slowest of 700, nor the size of a job's objects, nor the index of 17,600 files' packs is true there.
