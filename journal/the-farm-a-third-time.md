# The whole farm, a third time

## The questions, written before the run

1. [The last run](the-farm-after-races-and-halos.md) ended before its code did: rounds have since dealt their tiles differently. Where does the time go on what has landed (4f9ef176)?
2. Which questions are slowest on the farm's real table, and in what? The work on plans, searches and early reads is to be ordered by that.
3. Do this stretch's changes to hearing, dealing, the scheduler, early reads and writes gain among 700 boards what they gain in the simulation and on the slice? Builds take turns on the same machines and rows.
4. How much of `rural-tls`'s extra 0.7 s was the connections, and how much the restart before it?
5. Are the answers right, when the check has many machines and not one?

One machine cannot say. Its slice has 42 boards, so neither the slowest of 700 nor the jobs' own objects are true, and its six months have few files.
