# B75: the Python client refuses the same rows, says `Refused` after a commit, and gives up on cut headers

**Status:** fixed

**How it showed.** The same table in other chunks got 409 under its key. A committed write whose answer was lost raised `Refused` when the next address gave 404. An answer cut among its headers raised `JSONDecodeError`.

**Cause.** A key stood for the bytes as they lay in memory. Earlier attempts were forgotten. Bodies were read after the loop of retries.

**Fix.** Parts are cut by the size of their values and copied before they are encoded. A refusal that follows an attempt of unknown outcome is `Unavailable`, with the key. An answer that cannot be read is asked for again.

**Test.** `values.Package` in `tests/clients`.

**Cost.** One more copy of each part. Text is now sent with 64-bit offsets, so a write that an older client left half done may be refused with 409 under its key, and must be finished by that client. A wrong statement that met a 429 or a lost answer first raises `Unavailable`.
