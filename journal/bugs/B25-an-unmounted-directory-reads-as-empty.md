# B25: a directory whose disk has gone reads as an empty bucket

**Status:** partly fixed: on a machine that has no note of the bucket, and whose `/etc/fstab` and mount units do not name the disk, a node still begins a new one, which cannot be cured for a node that is started by hand. The service in `deploy/` [is told its bucket](K13-a-board-begins-a-new-bucket.md)

**How it showed.** With the disk unmounted, a running node answered from a stale version, and refused writes with 404.

**Cause.** Each missing file was taken for an empty slot.

**Fix.** A missing file is an empty slot only while `.staging` is there, and a node knows its bucket by an id in the settings.

A node that *started* on an empty mount point began a new bucket there, and the mount then hid what it had stored. Now a node notes in its `--cache-dir` each directory that it has served (`node/mount.rs`). If it finds no bucket in one of those, it makes nothing there, answers 503 with the reason, and serves once the disk is back. And no command makes a bucket or an archive below a mount point that `/etc/fstab` names and that is not mounted (`bucket/src/backend/mounts.rs`), which needs no note.

A node has no `--cache-dir` unless it is given one, and ZFS, mount units and automounters do without `/etc/fstab`. So a node whose bucket is on a disk of its own also notes the mount point among its user's state, and waits while the directory is empty and on another disk. A bucket that was removed on purpose, from a disk that is there, stops no node by this note.

An enabled mount unit of systemd now counts as a line of `/etc/fstab` does (`a_directory_waits_for_the_disk_of_a_mount_unit_that_is_enabled`; not tried with a real systemd). It had been passed over in the argument that follows.

What is left is a machine without any note, because it is new, or was wiped, or its user has no home, and whose disk is mounted by hand, by a script or by ZFS. Only ZFS knows of that beforehand, and it is not asked. Otherwise its directory is empty, and every file and mount is as at a first start, at which a node must begin a bucket with no set-up (P100). So no fix is possible. The rows that it stored are still there, under the mount. An S3 prefix that has been emptied is still begun again by a node that restarts, as the manual says.

**Test.** `a_directory_that_is_unmounted_under_running_nodes_is_an_outage` in `crates/apiary/tests/damage`. The fix came with the earlier, unlanded work, so these tests were not run without it; the scenario fails on 674a16c and holds now. `a_node_that_restarts_before_its_directory_is_mounted_begins_no_bucket` there was expected to fail, and now passes. `a_directory_waits_only_for_a_disk_that_it_is_on` is for the reading of `/etc/fstab`; `a_node_without_a_cache_waits_for_the_disk_that_its_bucket_was_on` for the second note; no test mounts a real disk. `a_node_that_has_lost_its_cache_too_begins_no_bucket_on_a_mount_point` is expected to fail.

**Cost.** One more look at the disk for each empty slot. To begin a new bucket in a directory that a node has served, remove `served-directories` from its cache directory, as its log says. A node may write one small file in its user's home. The bucket's format is unchanged.

**Meanwhile.** Give the node a `--cache-dir` on another disk, or name the bucket's disk in `/etc/fstab`.

**Review.** An independent review found the case of a node that restarts. A second one reran the scenario and the demo, and tried odd lines of `/etc/fstab`. A folder that is bound from a tmpfs, such as `/var/tmp` from `/tmp`, was taken for unmounted, so a node waited there for ever (`a_folder_that_is_bound_from_memory_is_mounted`). Every mount point was also looked at, which a share whose server has gone could block; now only those that seem unmounted are. And a line that is out of date left no way to start but to edit it; the message now names a folder to make.

A third review found the rewritten test stricter than the old one: the directory must stay wholly empty, and the node must then serve the old rows. It added the second note, which nobody else has attacked yet.

A later review ran real nodes on a second file system. They started after the bucket or its parent had been removed, and with a home that cannot be written. One waited, and made nothing, while the disk was away, and started once the note was removed. `demo`, run twice, left nothing in the home.

A review read the code for mount units, with no systemd to try. A bucket that has been begun is never refused. A new one was if it lay below a unit that is enabled and yet masked. The unit of that name in `/etc/systemd/system` or `/run/systemd/system` is now read in its place, as systemd does (`a_directory_does_not_wait_for_a_mount_unit_that_is_masked`).
A unit with a condition is still waited for, on purpose: the condition is often that the disk is there. The error says how to go on. The test of enabled units has since been seen to fail without its fix.
