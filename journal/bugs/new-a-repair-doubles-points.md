# A repair leaves two rows for one point of line protocol

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A point was deleted and sent again, and the version of the `DELETE` was lost.

**Cause.** Only a primary key was made unique again after a repair.

**Fix.** So are points, by their tags, time and nanoseconds. Rows that are no points are left alone.

**Test.** `a_point_whose_deletion_was_lost_gives_way_to_the_later_one`.

**Cost.** A repair that loses anything reads the tags and times of the whole table once more, while the table is out of use.
