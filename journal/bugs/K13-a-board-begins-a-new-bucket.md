# K13: a board that starts before its disk is mounted begins a new bucket

**Status:** fixed for the service in `deploy/`. A node that is started by hand still needs no set-up, and so is as in [B25](B25-an-unmounted-directory-reads-as-empty.md).

**How it showed.** With an unmounted disk or a misspelt prefix, a node began a bucket, and took rows that the swarm never saw.

**Cause.** Nothing in an empty store tells that from a first start.

**Fix.** `--bucket-id` names the bucket. Such a node makes nothing, and waits with 503 until that bucket is there. `apiary bucket-id` prints the id, and `deploy/install` fills it in.
The unit's default is `any`, so a board whose settings are from an earlier release begins no bucket either.

**Test.** `crates/apiary/tests/upgrades/service.rs` starts a node with the unit's command and settings on an empty mount point, on another bucket, on its own, and on an empty prefix. No real systemd was used.

**Cost.** A few more GETs at start. A restored bucket has a new id, which the boards must be given. A bucket of the first release has no id, and matches any.
