# A change of type beside a rename goes to the wrong column

**Status:** fixed

**Who found it.** An independent test of the core left the lead.

**How it showed.** One `ALTER TABLE` made `a` a `TIMESTAMPTZ` and then swapped the names `a` and `b`. The other column became the `TIMESTAMPTZ`.

**Cause.** That declaration rewrites nothing, so it is made after the changes of columns, and it still went by the earlier name. Whether a `NUMERIC` has a scale was likewise looked up under its later name.

**Fix.** All that is known of a column's type moves with its name through the statement (`planner/src/sql/alter.rs`).

**Test.** `a_column_can_be_declared_anew_and_keeps_its_instants`. Its new statement was seen to give the wrong columns on the earlier build.

**Cost.** None.
