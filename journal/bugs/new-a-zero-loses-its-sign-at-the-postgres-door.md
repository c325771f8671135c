# A negative zero comes back as 0 from the Postgres door

**Status:** fixed

**How it showed.** An independent review stored `-0e0`, and read `0` in the text format. Postgres sends `-0`, and HTTP and the binary format kept the sign.

**Cause.** The library that writes floats as text drops it.

**Fix.** The node writes `-0` itself.

**Test.** `test_a_zero_keeps_its_sign_as_text` in `values.Postgres`.

**Cost.** None.

**Review.** Within an array the sign was still dropped. That is mended, and in the test.
