# The console doubles an `INSERT`, and uploads into the wrong table

**Status:** fixed

**Found by** an independent test in a real browser.

| how it showed | cause | fix | test in `mishaps.py` |
| --- | --- | --- | --- |
| An `INSERT` whose reply was lost was applied again at another node, as the page advised. | Its id was in the browser's storage, which is apart for each node. | The id of a change is kept in the bucket, under the hash of its text, until a page has shown the outcome. | `test_a_change_keeps_its_id_at_another_node` |
| A file that was chosen just after a click on a second table went into the first. | The first table's form stayed until two requests had been answered. | It goes at the click. A file that is chosen in a dialog which was already open is refused. | `test_no_file_goes_into_a_table_that_has_just_been_left` |

**Rejected.** An id made from the text would drop a deliberate second `INSERT`. An id in a comment of the statement serves only who copies the text, and not who types it again.

**The other direction.** If the swarm does not hear that an outcome was shown, the next run of that text would pass for a resend. So the browser also remembers the ids that it has shown (`test_a_change_that_was_shown_is_new_though_the_swarm_has_not_heard_so`).
Another browser that runs the same text meanwhile does get the earlier change, and its page says when that was first sent.

**Cost.** Two more requests to the node for each change that is typed into the console, and five to the store.
