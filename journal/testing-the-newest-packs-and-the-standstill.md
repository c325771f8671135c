# An independent test of the newest packs and the standstill

It tried [packs of the newest files](packs-of-the-newest-files.md) and [the changes for light questions](what-held-light-questions-up.md) on a release build, beside bcca14fe. The machine was at a load of 100 to 140.

## Packs: nothing found

Three nodes on `rural` took live writes to four tables: a plain one, a keyed one, one of lines, and one with a retention of two minutes.
Twelve kinds of look-up and aggregate were asked, a seventh of them of an earlier version. DuckDB answered each from the files that the Delta log has at the version that the answer named.

**All 8,771 were right.** Another 245 could not be checked, since their version had no files, had lost one, or came after a repair that the script did not yet follow. Over half of the sampled plans read a pack.

| beside them | how many |
| --- | --- |
| `DELETE`, `UPDATE`, and upserts or lines that correct recent points | 71, 78, 113 |
| `RESTORE`, `ALTER TABLE`, and drops of a table that then came back | 28, 36, 6 |
| repairs of a lost new file | 9 |
| objects of packs deleted or garbled | 198 |
| kills, with the card kept, garbled or cut | 10 |

One run had two nodes of bcca14fe too, and one spread every query. **A node of bcca14fe reads no open pack of a table that has the new tier,** so its look-ups are slower until it is upgraded.

Those indexes were too small for the card. So a real one was padded to 130 to 550 kB, and a node was started 14 times: with a good, garbled, cut, old and foreign copy, with the bucket's index damaged or gone, and with the table made again.
Every answer was right, and a good copy spared every read of the index. delta-rs and DuckDB counted the rows of 29 versions rightly, of which 28 had `apiary.mergeOf`.

Packs in pieces were only read, not run.

## The standstill slowed scans on a core that is only shared

A node had one core, with two busy loops on it and no quota. Its steps took over 2.5 times their processor time, so it took the core to be rationed.

| two runs of each | bcca14fe | with the standstill |
| --- | --- | --- |
| a scan alone, s | 11 to 15, and 20 | 10 to 13, and 30 |
| beside three users' look-ups | 14, and 21 | **27, and 48** |
| their median | 0.23, and 0.25 | 0.24, and 0.27 |

There was no ration to save. The background now stands still between a question's steps only if a control group leaves the node fewer cores than its affinity does, as on the lab's boards.
That has a unit test, and **was not timed again.** A quota on a machine of one core goes unnoticed, and so does a hypervisor's. Those behave as bcca14fe did.

## Crowds

A node of 256 MiB had 2 to 5 users of heavy queries, and 20 to 60 of light and middling ones, in four runs of each build. It peaked at 220 to 233 MiB, and bcca14fe at 207 to 235. Nothing hung.
Both started their workers again several times, and answered 429 for it. In one run 26 queries other than the heavy ones waited out their minute, against one on bcca14fe. The standstill may be why, since scans then hold their grants for longer.

## Read, and not run

- `GET /v1/boards` gives no `last_heard` for the living among over 160 nodes, though the release promised the columns of `system.boards`. The changelog says what to ask instead, and the console and `apiary status` take a null.
- Every test that the two changes edited is as strict as before. Two bounds went from 68 kB to 64, and the simulation now counts a receipt as garbage.
