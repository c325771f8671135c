"""Runs Home Assistant's core with only its InfluxDB integration, set up as in docs/recipes.md, and three sensors.

The arguments are the URL of a forwarder, and a folder for Home Assistant's settings.
"""

import asyncio
import sys
from urllib.parse import urlsplit

from homeassistant import config_entries, core, loader, setup
from homeassistant.helpers import translation

SENSORS = [("air", "3.5", "°C"), ("damp", "80", "%"), ("sun", "400", "W/m²")]


async def report(url: str, folder: str) -> None:
    hass = core.HomeAssistant(folder)
    hass.config.skip_pip = True
    hass.config_entries = config_entries.ConfigEntries(hass, {})
    loader.async_setup(hass)
    translation.async_setup(hass)
    node = urlsplit(url)
    influxdb = {"api_version": 2, "ssl": False, "host": node.hostname, "port": node.port}
    influxdb |= {"token": "any", "organization": "farm", "bucket": "home"}
    assert await setup.async_setup_component(hass, "influxdb", {"influxdb": influxdb})
    while True:
        for name, state, unit in SENSORS:
            attributes = {"unit_of_measurement": unit, "friendly_name": name.title()}
            hass.states.async_set(f"sensor.{name}", state, attributes, force_update=True)
        await asyncio.sleep(2)


asyncio.run(report(*sys.argv[1:]))
