# R37: a `write` token, which "can destroy nothing", overwrote any keyed row or point

**Status:** fixed

**Found by** an independent reading of the manual, whose pages on tokens and on keys disagreed.

**Cause.** The scope was checked by the kind of statement. Keys and points came later, and let an append replace values.

**Fix.** An append can be told to keep stored values. One check, after the merge in `upsert/plan.rs`, then refuses any change to a value that is not NULL, whatever the rule or the door.
Lines that would replace one are set apart as rejected lines, and the others are stored. A new `write` token is recorded as one that only adds, unless it is made with `--may-replace`; older tokens lack that mark and keep the right.

A new name for the scope would have been tidier, but nodes of b51c7532 would then fail to read the settings, and let nobody in. They ignore the mark, and that release's `apiary token` drops it if it rewrites the settings.

A write of many megabytes that fills a stored row's NULL, and also corrects one of its own earlier rows, is refused, since the two then share a file.

**Test.** `a_write_token_replaces_a_value_only_if_it_was_made_to`. `a_bucket_of_format_2_opens_whole` shows that an older token keeps the right.

**Cost.** The committer does not resolve such a token's overlapping writes, so their own node reads the files: a few more round trips for each. It was not timed. Such a token's upsert in a transaction is not redone after a conflict, and gets 40001.
