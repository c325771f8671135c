# K24: a restore makes a revoked token work again

**Status:** fixed

**How it showed.** An admin token that was revoked after a backup opened the restored bucket.

**Cause.** The restore copied the backup's tokens, and only printed a note.

**Fix.** It revokes them all and leaves the bucket shut, unless it is given `--keep-tokens`, as a repair does. A backup of a bucket that had no tokens is restored open.

**Test.** `a_restore_revokes_every_token_and_leaves_the_bucket_shut`, on a backup that `e253b37` took before a revocation.

**Cost.** Clients need new tokens after a restore, unless the owner chooses otherwise.
