# An `executemany` stores its rows twice on a busy node

**Status:** fixed. Found by an independent test of clients beside slow uploads: 522 of 4,910 batches were doubled, with no error.

**Cause.** A pipeline's rows are run as one statement, and one by one if that fails. It could fail after its rows were held, when memory was set aside for them.

**Fix.** The transaction goes back to where it was before the rows are run one by one.

**Test.** `a_pipeline_that_is_short_of_memory_holds_each_row_once` in the clients suite.
