# A view forgets a rename when its table is replaced

**Status:** fixed

**Who found it.** An independent test of the core.

**How it showed.** A view had followed `temp` to `temp_f`, and the table had a new `temp`. After `CREATE OR REPLACE TABLE t AS SELECT * FROM t` the view showed the new one, with no error.
A rename that came after a replacement was not followed either.

**Cause.** A view finds a column by its number, and in a table of another origin only by the name that it had when the view was made.

**Fix.** Each column has a mark, which is a hash of its table's origin and its number. A column of a replacement inherits the mark of the one with its name, and a view looks for the mark before the name.
A list of predecessors would have done too, but grows with each replacement, and dbt replaces its tables at every run.

**Test.** `a_view_follows_a_rename_before_and_after_its_table_is_replaced` in `engine/bound_views.rs`, which was seen to fail.

**Cost.** A replaced table's metadata, and each view of it, has about 27 bytes more for each column, under `apiary-inherited-marks`. Views of earlier releases go by the name, as before.
