# Reviewing the tests of resends, joining and queues that changed between 85effb34 and 4b1a51a1

An independent review, by a model, put two questions to each existing test or check that these commits changed: was the old one wrong, and is the new one as strict?
The Rust tests were read and not run. The checker's 68 keyed unit tests were run. Where a row says "tried", the case was sent to a release build.

| commit | test or check | old one wrong? | new one as strict? |
| --- | --- | --- | --- |
| b8c3f143 | `test_the_types_of_a_first_attempt_serve_its_resends_and_no_other_write` | **no** | **no: it is now expected to fail** |
| 7d71de2b | `a_client_that_can_ask_another_node_is_refused_in_time_for_that` | yes: it demanded the refusal that starved clients | as exact, for the new rule |
| 7d71de2b | `hang_up_on_a_loner`, which the tests of joining share | no, but it could race | the same assertions; a late hint now passes |
| 63fd3105 | the checker's rules for resent lines | too loose | stricter, **except around a `RESTORE`** |
| 63fd3105 | `test_only_the_last_64_removals_need_be_searched`, and two expected failures that must now pass | too loose | stricter |
| 29e03493 | the checker's rule that a blanked field stays blank | **no** | **no: it excuses a regression of the nodes** |

df81f39b, 70a58e95, 44e8501b, 211597f8 and 98791de4 only add tests.

## Two checks gave way to the nodes

Both were right, and passed on 85effb34. b8c3f143 traded each for another bug, and `docs/known-issues.md` says so.

**Types of a resend.** The test now stops at its first resend, so nothing guards its second half: that a later write is not rounded by old types. That half should be a test of its own.
Tried: the loss is wider than the known issue says. Most widenings give 55000, and a resend with `RETURNING *` gets 0A000 after any new column.
The new test of a replayed program has no `RETURNING`, and the test of `RETURNING *` does not use a driver that asks for types.

**A blanked field.** The nodes fill it again once 64 removals have followed (tried, with 63 and 64). The checker excuses that after 62, since it also counts the blanking and the fill. Its unit test tries only 64, and is expected to fail, so no test holds the edge.

## Excuses that are wider than the nodes need

**Half a point after 64 removals.** b8c3f143 made nodes search eight more deletions, but `_is_left_in_part` still excuses any half point after 64 removals, and its unit test demands that.
So the checker would pass a return of the bug in which only 64 points were filled. Only `many_corrections_do_not_hide_a_deletion_from_a_resend` guards it.

**Any `RESTORE`.** Before 63fd3105 a `RESTORE` counted as one of eight deletions. Now any one after the deletion excuses half a point, even if it undid nothing of that point. Tried: a node fills the field then.
No unit test has a `RESTORE` among resent lines.

## The others

**The queue.** The first refusal moved from 15 s to 30 s, as the rule did. The half that demanded a refusal after 30 s in a moving line is now a test that the client is served.
That test asks for one place, so none has a statement that must run alone in a line that moves.

**Telegraf.** The new unit test shows that an unknown outcome becomes 53000. None shows that a commit of rows keeps 40003, and it does not: tried, a `statement_timeout` doubles a flush.

**The hang-up.** The client used to leave 5 s after the first read. It now leaves 2 s after the hint has landed, since a node goes on only then. No test now holds the "3 s" of `docs/http.md`. Tried: a client that left after 3.3 s was joined.
