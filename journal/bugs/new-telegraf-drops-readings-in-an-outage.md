# Telegraf's Postgres output drops its readings while the store is away

**Status:** fixed. Found by an independent test of clients: 41 of 60 readings, none of them acknowledged, were dropped in an outage of 100 s.

**Cause.** An outage was 58030, which in Postgres is a broken disk, and which Telegraf takes as permanent.

**Fix.** It is 57P03, which was already among the codes to try again on. A batch whose commit the outage cuts short still gets 40003, which Telegraf does not send again.

**Test.** `an_outage_has_a_code_on_which_agents_try_again`.
