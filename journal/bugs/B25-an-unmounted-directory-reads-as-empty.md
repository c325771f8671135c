# B25: a directory whose disk has gone reads as an empty bucket

**Status:** partly fixed

**How it showed.** With the disk unmounted, a running node answered from a stale version, and refused writes with 404.

**Cause.** Each missing file was taken for an empty slot.

**Fix.** A missing file is an empty slot only while `.staging` is there, and a node knows its bucket by an id in the settings.

**Test.** `a_directory_that_is_unmounted_under_running_nodes_is_an_outage` in `crates/apiary/tests/damage`. The fix came with the earlier, unlanded work, so these tests were not run without it; the scenario fails on 674a16c and holds now.

**Cost.** One more look at the disk for each empty slot.

**Meanwhile.** A node that *starts* on an empty mount point cannot tell it from a new bucket, and begins one there. What it then stores is hidden once the disk is mounted. Have the node's service wait for the mount, with `RequiresMountsFor=` in systemd.

**Review.** An independent review added `a_node_that_restarts_before_its_directory_is_mounted_begins_no_bucket` in the same folder, which is expected to fail. It tried no fix: starting on an empty directory is also how a bucket is begun, or begun again on purpose.
