# New: a request's files were not counted as memory

**Status:** fixed

**How it showed.** A review of the code found it. No node was seen to run short by it.

**Cause.** `Request::size_bytes` counted rows and key ranges, but not the descriptions of files, which are nearly all of a large request. So the limit on what waits for one table did not bound them.

**Fix.** It counts them. One request takes at most half of the limit, so that one which names every file of a large table still gets through.

**Test.** `the_size_of_a_request_counts_its_files`.

**Cost.** A third request of over 16 MiB for one table on one node gets 429.
