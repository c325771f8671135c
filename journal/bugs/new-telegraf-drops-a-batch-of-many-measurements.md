# Telegraf's output for InfluxDB 1 dropped a batch of over 128 measurements

**Status:** fixed up to 1,024 measurements

**Found by** an independent test of clients, with the real Telegraf.

**Cause.** Such a body got 413. The output for InfluxDB 2 halves its batch then, but that for InfluxDB 1 drops it.

**Fix.** `/write` takes 1,024 measurements, which is more than Telegraf's default batch has lines, if together they have no more columns than 128 tables can. That keeps the bound on the memory of their plans.

**Test.** `a_client_that_would_drop_its_batch_may_name_more_measurements`.

**Cost.** None for other bodies.
