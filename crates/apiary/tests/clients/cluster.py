"""The cluster that main.rs started, and a plain way of asking it, against which clients are checked."""

import json
import os
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

CLUSTER = json.loads(os.environ["CLUSTER"])
NODES = CLUSTER["nodes"]
URLS = [node["url"] for node in NODES]
ROOT = Path(__file__).parents[4]
PATIENCE_SECONDS = 120
ENDLESS = "SELECT sum(value % 7) FROM generate_series(1, 1000000000000000)"


def call(url, body=None, method=None, headers=None):
    """The status and the body of an answer, whatever they are."""
    try:
        with urllib.request.urlopen(urllib.request.Request(url, body, headers or {}, method=method)) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()


def eventually(look):
    """The first true thing that `look` returns."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (found := look()):
        assert time.monotonic() < deadline, "waited in vain"
        time.sleep(0.1)
    return found


def sql(statement):
    """The rows of an answer over HTTP, as tuples."""

    def ask():
        status, body = call(f"{URLS[0]}/v1/sql", json.dumps({"sql": statement}).encode())
        assert status in (200, 429, 503), body
        return status == 200 and body

    return [tuple(row.values()) for row in json.loads(eventually(ask))]


def metric(name, url=URLS[0]):
    lines = call(f"{url}/metrics")[1].decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.split("{")[0].split()[0] == name)


def token(*arguments):
    """What `apiary token` prints."""
    done = subprocess.run([CLUSTER["program"], "token", *arguments], capture_output=True, text=True, check=True)
    return done.stdout.strip()
