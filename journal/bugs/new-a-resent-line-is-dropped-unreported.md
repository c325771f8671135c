# A resent line that corrects an expired point is dropped unreported

**Status:** fixed

**Found by** an independent test under random faults.

**How it showed.** A batch had a new point, and a correction of one that had expired into a materialized view. Its node died between committing the first and keeping the second among the rejected lines. The resend got 204, and the correction was nowhere.

**Cause.** A resend is known by its key before any line is judged. It then puts back absent points, which leaves out an expired key in silence.

**Fix.** Points that are still absent after that are judged as on a first sending. If all of a table's lines are kept out so, they count as unapplied, since a 400 would deny that they were applied once.

**Tests.** `test_a_correction_is_rejected_again_when_its_batch_is_sent_again` and the one after it, in `expired.py`.
