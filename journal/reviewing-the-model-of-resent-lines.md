# Reviewing the checker's model of resent lines

A run of 90 minutes failed `versions_are_made_of_whole_writes` on 20 versions. Whoever ran it widened `checker/keyed_history.py` (8e02f5fb, ef527d0e), with no test and no review.
This is the review, by a model that wrote neither the change nor the code that it excuses. The run's record is gone, and its log shows three of the 20.

**The old model was wrong, and the new one was too loose.** It has been tightened, and then found a bug.

## What the old model had wrong

| it said | why that is wrong |
| --- | --- |
| A resend leaves every point that exists as it is. | That is [R14](bugs/R14-points-are-mixed-up.md) itself. Two requests give a point a field each, it is deleted, and both come again. The manual has the point put back, so the second must fill its field. Two of the three versions are such. |
| A resend puts back every point that is missing just before its version. | A `DELETE` that commits while the request is under way may count as the later of the two. Its client cannot expect it to be undone. The third version fits this. |

## What the new one let through

Each now has a test in `checker/tests/test_keyed.py`, which fails with the model of ef527d0e.

| it passed | now |
| --- | --- |
| **A resend that fills nothing,** which is R14. Filling was allowed, and nothing required it. | A point must not lack a field of an acknowledged line, if it agrees with the line and has not had the field since its deletion. |
| Of two lines that fill one field, the earlier winning. Any subset of the lines could be applied. | It is all the lines that agree with one row that the request can have seen. |
| A NULL filled in a point that was never deleted. A point that had yet to be made counted as deleted. | It must have been there first. |
| A field filled again after it had been put back and then blanked. The nodes did this too, until e08a3f9a. | No field is filled that the point has had since it was last made. |
| A first attempt that puts points back long before the second is sent. | Two attempts must have been sent. |

## What is still excused

- A deletion further back than a node looks. The line is then counted as not applied and kept, which the checker does not confirm.
- A field that a whole row has left out since the deletion, if the point has not had it meanwhile. It may be filled or not: the manual can be read either way.
- A resend in two versions, one for missing points and one for missing fields. Read strictly, P42 wants one. The client has no answer until both are there.
- Each key of a resend may have been compared at another version. Tying them to one would multiply the search.
- A blanked field that is filled again after 64 or more removals. Since b8c3f143 the nodes do that, and it is a known issue. Its unit test is expected to fail.
- Around a `RESTORE`, a field may be filled or not, since the nodes pass over the versions that it undid.

## The bug

In 100 s of frequent resends and deletions, on f851d74f and without faults, 56 versions put points back, and one resend left a point in half.
Its `DELETE` had shared a version with an update. That version is called `UPDATE`, and nodes looked for deletions by that name. An `UPDATE` of a tag shows it every time.
It is mended ([R14](bugs/R14-points-are-mixed-up.md)). On 85effb34, 150 s of the same load put points back in 63 versions, and passed the model as it now is.
