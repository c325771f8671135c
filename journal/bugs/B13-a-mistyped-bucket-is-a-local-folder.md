# B13: a mistyped `--bucket` URL stores rows in a local folder

**Status:** fixed

**How it showed.** A node given `s3:/farm` acknowledged writes into a folder of that name.

**Cause.** Any text is a valid name for a directory.

**Fix.** Whatever looks like an attempt at a URL is refused (`location.rs`).

**Test.** `no_command_takes_a_mistyped_url_for_a_directory` in `crates/apiary/tests/node.rs`, and the tests in `crates/bucket/src/location.rs`. The fix came with the earlier, unlanded work, so these tests were not run without it; the scenario fails on 674a16c and holds now.

**Cost.** A directory with such a name must be written `./NAME`.
