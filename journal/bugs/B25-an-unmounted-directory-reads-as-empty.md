# B25: a directory whose disk has gone reads as an empty bucket

**Status:** partly fixed: a node that has no note of its bucket, on a disk that `/etc/fstab` does not name, still begins a new one

**How it showed.** With the disk unmounted, a running node answered from a stale version, and refused writes with 404.

**Cause.** Each missing file was taken for an empty slot.

**Fix.** A missing file is an empty slot only while `.staging` is there, and a node knows its bucket by an id in the settings.

A node that *started* on an empty mount point began a new bucket there, and the mount then hid what it had stored. Now a node notes in its `--cache-dir` each directory that it has served (`node/mount.rs`). If it finds no bucket in one of those, it makes nothing there, answers 503 with the reason, and serves once the disk is back. And no command makes a bucket or an archive below a mount point that `/etc/fstab` names and that is not mounted (`bucket/src/backend/mounts.rs`), which needs no note.

What is left cannot be told from a first start: the directory is empty, and nothing else on the machine says that it should not be. A note outside the cache directory would stop every node whose bucket was removed on purpose. An S3 prefix that has been emptied is still begun again by a node that restarts, as the manual says.

**Test.** `a_directory_that_is_unmounted_under_running_nodes_is_an_outage` in `crates/apiary/tests/damage`. The fix came with the earlier, unlanded work, so these tests were not run without it; the scenario fails on 674a16c and holds now. `a_node_that_restarts_before_its_directory_is_mounted_begins_no_bucket` there was expected to fail, and now passes. `a_directory_waits_only_for_a_disk_that_it_is_on` is for the reading of `/etc/fstab`; no test mounts a real disk. `a_node_that_has_lost_its_cache_too_begins_no_bucket_on_a_mount_point` is expected to fail.

**Cost.** One more look at the disk for each empty slot. To begin a new bucket in a directory that a node has served, remove `served-directories` from its cache directory, as its log says. The bucket's format is unchanged.

**Meanwhile.** Give the node a `--cache-dir` on another disk, or name the bucket's disk in `/etc/fstab`.

**Review.** An independent review found the case of a node that restarts. A second one reran the scenario and the demo, and tried odd lines of `/etc/fstab`. A folder that is bound from a tmpfs, such as `/var/tmp` from `/tmp`, was taken for unmounted, so a node waited there for ever (`a_folder_that_is_bound_from_memory_is_mounted`). Every mount point was also looked at, which a share whose server has gone could block; now only those that seem unmounted are. And a line that is out of date left no way to start but to edit it; the message now names a folder to make.
