# New: an alert skips periods while its webhook is down

**Status:** fixed

**How it showed.** In an independent test of the operator's tools, a key fired for 20 periods while the webhook answered 503, and no notice ever named it.

**Cause.** One loop evaluated and posted, so the pause before a retry, or a post that hung, held up the next evaluation.

**Fix.** They are two loops, side by side.

**Test.** `an_alert_is_evaluated_while_its_webhook_does_not_answer`.

**Cost.** One more request for each attempt at posting.
