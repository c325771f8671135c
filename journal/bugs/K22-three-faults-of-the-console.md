# K22: three faults of the console

**Status:** fixed

| showed as | fix |
| --- | --- |
| Local times from `AT TIME ZONE` were labelled UTC. | Each cell that is an instant says `UTC`, and a chart of local times names their column. The note over the table is gone. |
| A double click on Run stored an `INSERT` twice, if the first ended between the clicks. | The second click of a pair is ignored, as are a held key and the same text within 0.5 s. A statement whose outcome is unknown keeps its id when it is run again. |
| Cancel said "Cancelled" when its request never arrived. | It says so only when the swarm does. Otherwise it says why not, and goes on waiting for the answer. |

**Tests.** `test_only_times_in_utc_are_labelled_so`, `test_a_double_click_on_run_makes_a_change_once` and `test_a_cancel_that_never_arrives_is_not_called_one`, in a real browser.
