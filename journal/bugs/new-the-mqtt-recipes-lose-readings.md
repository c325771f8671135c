# The MQTT recipes lose readings in an outage, and make text of numbers

**Status:** fixed

**Found by** an independent trial as a new user.

**Cause.** Telegraf acknowledges an MQTT message only once an output has delivered it, and stops reading at 1,000 undelivered ones. So its buffer on disk never filled, and Mosquitto dropped what passed its own 1,000. What did arrive later got the time of that arrival.

Mosquitto 2.0.20 and Telegraf 1.37.2 were sent 62 messages a second for each recipe, for 280 s. A mock node answered 503 for 240 s of them. The machine was busy.

| recipe | of 17,360 plain readings | of as many uplinks | the latest time was late by |
| --- | --- | --- | --- |
| as it was | 4,232 | 4,233 | 244 s |
| with a processor that copies each metric | 17,360 | 17,360 | 0.45 s |

**Fix.** A copy is not tracked, so the message is acknowledged at once and the copy goes to the buffer on disk. Mosquitto's queue is unbounded too, for the times when Telegraf is stopped.

**Rejected.** `max_undelivered_messages = 60000` also kept all in that trial, but lasts 16 minutes at this rate, and holds them in memory.

**Cost.** A message that Telegraf has acknowledged and not yet written is lost if it crashes in that instant.

**Numbers as text.** A second processor makes floats of them. Other text goes to a column of its own, since one `"NULL"` in the first uplink would otherwise make a column of text, and have every later uplink rejected.

**Test.** `test_the_recipes_bring_mqtt_and_chirpstack_through_telegraf` has an output that is always away, and 1,200 messages.
