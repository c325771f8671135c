"""An MQTT broker at the address in the argument, which retains sensors' numbers and an uplink as ChirpStack 4 sends it.

It prints a line when it is ready.
"""

import asyncio
import json
import sys

from amqtt.broker import Broker

UPLINK = {
    "time": "2026-07-01T12:00:00.500000123+00:00",
    "deviceInfo": {"deviceName": "Gewächshaus 7", "devEui": "a840410000000007", "tags": {"shed": "3"}},
    "fCnt": 9,
    "object": {"BatV": 3.3, "water_SOIL": "23.10", "temp_SOIL": "NULL", "probe": "007"},
    "rxInfo": [{"gatewayId": "0016c001f153a14c", "rssi": -36}],
}
MESSAGES = {"farm/north/moisture": "0.25", "application/1/device/a840410000000007/event/up": json.dumps(UPLINK)}
# Telegraf holds up to 1,000 messages that it has not acknowledged.
MESSAGES |= {f"farm/{sensor}/rain": "1" for sensor in range(1200)}


async def serve(address: str) -> None:
    anybody = {"amqtt.plugins.authentication.AnonymousAuthPlugin": {"allow_anonymous": True}}
    broker = Broker({"listeners": {"default": {"type": "tcp", "bind": address}}, "plugins": anybody})
    await broker.start()
    for topic, message in MESSAGES.items():
        await broker.retain_message(None, topic, message.encode(), qos=1)
    print("ready", flush=True)
    await asyncio.Event().wait()


asyncio.run(serve(sys.argv[1]))
