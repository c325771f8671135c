"""A shed whose link is cut, with real nodes on the lab's `rural-queued` store. It takes too long for CI.

    outage.py recipes --telegraf FILE --mosquitto FILE    docs/recipes.md through a cut of 20 minutes, with random kills
    outage.py backlog --hours 6                           how long a backlog takes to drain, and in how much memory

`mosquitto_pub` must be on the PATH, and the ports 1883 and 8086 free for the first. It fails if a reading is lost, doubled or misdated.
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import re
import socket
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

ROOT = Path(__file__).parents[3]
READINGS_A_SECOND = 62
NODES = 3


class Shed:
    def __init__(self, stack: contextlib.ExitStack, programs: Path, port: int) -> None:
        self.stack, self.apiary, self.port = stack, str(programs / "apiary"), port
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        lab = ["cluster", "--nodes", str(NODES), "--sites", "1", "--profile", "rural-queued"]
        node = ["--", "--memory", "640MiB", "--threads", "2"]
        announcement = self.start(programs / "apiary-lab", *lab, *node, stdout=subprocess.PIPE).stdout
        assert announcement
        self.cluster = json.loads(announcement.readline())
        self.urls = [node["url"] for node in self.cluster["nodes"]]
        self.admin, self.token = self.make_token("admin"), self.make_token("write")
        self.start_forwarder()

    def start(self, *command: str | Path, **options: Any) -> subprocess.Popen:
        process = self.stack.enter_context(subprocess.Popen(command, text=True, **options))
        self.stack.callback(process.kill)
        return process

    def make_token(self, scope: str) -> str:
        command = [self.apiary, "token", "create", scope, "--scope", scope, "--bucket", self.cluster["bucket"]]
        return subprocess.check_output(command, env=self.cluster["env"], text=True).strip()

    def start_forwarder(self) -> None:
        flags = ["--listen", f"127.0.0.1:{self.port}", "--spool", f"{self.folder}/spool", "--to", ",".join(self.urls)]
        self.forwarder = self.start(self.apiary, "forward", *flags, env={"APIARY_TOKEN": self.token})

    def order(self, do: str, **rest: Any) -> Any:
        return json.loads(call(self.cluster["control"], "", {"do": do, **rest}) or "null")

    def sql(self, statement: str) -> list[tuple]:
        answer = patiently(lambda: call(f"{random.choice(self.urls)}/v1/sql", self.admin, {"sql": statement}))
        return [tuple(row.values()) for row in json.loads(answer)]

    def metric(self, name: str) -> int:
        page = patiently(lambda: call(f"http://127.0.0.1:{self.port}/metrics", self.token))
        return int(re.findall(rf"^apiary_forward_{name} (\d+)", page, re.MULTILINE)[0])

    def wait_until_drained(self) -> None:
        while self.metric("backlog_bytes"):
            time.sleep(0.2)

    def puts(self) -> tuple[int, int]:
        """How many the nodes have made, and their bytes."""
        puts = [it for name, it in self.order("counts")["by_class"].items() if name.startswith("PUT")]
        return sum(it["requests"] for it in puts), sum(it["bytes_up"] for it in puts)

    def peak_mib(self) -> int:
        return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{self.forwarder.pid}/status").read_text())[0]) >> 10


def call(url: str, token: str, body: dict | None = None) -> str:
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    request = urllib.request.Request(url, body and json.dumps(body).encode(), headers)
    with urllib.request.urlopen(request, timeout=120) as answer:
        return answer.read().decode()


def patiently(attempt: Callable[[], str]) -> str:
    for _ in range(120):
        with contextlib.suppress(OSError):
            return attempt()
        time.sleep(1)
    return attempt()


@contextlib.contextmanager
def meanwhile(step: Callable[[], None]) -> Iterator[None]:
    """Takes `step` again and again, on another thread."""
    is_over = threading.Event()

    def repeat() -> None:
        while not is_over.is_set():
            step()

    thread = threading.Thread(target=repeat, daemon=True)
    thread.start()
    yield
    assert thread.is_alive()
    is_over.set()
    thread.join()


def recipes(shed: Shed, options: argparse.Namespace) -> None:
    manual, luck = (ROOT / "docs/recipes.md").read_text(), random.Random(options.seed)
    for kind, name in ("toml", "telegraf.conf"), ("conf", "mosquitto.conf"):
        text = "".join(re.findall(rf"```{kind}\n(.*?)```", manual, re.DOTALL))
        (shed.folder / name).write_text(text.replace("/var/lib/telegraf", str(shed.folder)))
    (shed.folder / "buffer").mkdir()
    shed.start(options.mosquitto, "-c", "mosquitto.conf", cwd=shed.folder)
    time.sleep(2)
    shed.start(options.telegraf, "--config", "telegraf.conf", cwd=shed.folder, env={"APIARY_TOKEN": shed.token})
    time.sleep(5)
    topics = [f"farm/s{it}/moisture" for it in range(4)] + ["application/1/device/a8/event/up"]
    *sensors, network = (shed.start("mosquitto_pub", "-q", "1", "-l", "-t", it, stdin=subprocess.PIPE) for it in topics)
    sent: list[float] = []
    kills: Counter[str] = Counter()
    began = time.time()

    def publish() -> None:
        time.sleep(max(0, began + len(sent) / READINGS_A_SECOND - time.time()))
        sent.append(round(time.time(), 6))
        print(sent[-1], file=sensors[len(sent) % len(sensors)].stdin, flush=True)
        at, device = datetime.fromtimestamp(sent[-1], UTC).isoformat(), f"d{len(sent) % READINGS_A_SECOND}"
        uplink = {"time": at, "deviceInfo": {"deviceName": device, "devEui": device}, "object": {"sent": sent[-1]}}
        print(json.dumps(uplink), file=network.stdin, flush=True)

    def kill() -> None:
        time.sleep(luck.uniform(0, 20))
        if luck.random() < 0.5:
            kills["forwarder"] += 1
            shed.forwarder.kill()
            shed.forwarder.wait()
            time.sleep(luck.uniform(0, 10))
            shed.start_forwarder()
        else:
            kills["node"] += 1
            shed.order("kill", node=(node := luck.randrange(NODES)))
            time.sleep(luck.uniform(0, 10))
            shed.order("launch", node=node)

    with meanwhile(publish), meanwhile(kill):
        time.sleep(options.margin_s)
        shed.order("cut", scope="all", way="both")
        time.sleep(options.cut_s)
        backlog = shed.metric("backlog_bytes"), shed.metric("backlog_age_seconds")
        shed.order("heal", scope="all")
        time.sleep(options.margin_s)
    time.sleep(60)  # Telegraf backs off after a failure.
    shed.wait_until_drained()
    print(
        f"{len(sent)} readings for each recipe; kills: {dict(kills)}; the backlog had {backlog[0]} bytes and {backlog[1]} s"
    )
    is_right = shed.metric("set_aside") == 0
    for table, column in ("moisture", "value"), ("uplinks", "object_sent"):
        rows = shed.sql(f"SELECT {column}, extract(epoch FROM time) - {column} AS late FROM {table}")
        stored, late_s = Counter(it[0] for it in rows), max(abs(it[1]) for it in rows)
        lost, doubled = (Counter(sent) - stored).total(), (stored - Counter(sent)).total()
        print(f"{table}: {lost} lost, {doubled} doubled, times off by at most {late_s:.3f} s")
        is_right &= lost == doubled == 0 and late_s < 2
    assert is_right


def backlog(shed: Shed, options: argparse.Namespace) -> None:
    columns = "time TIMESTAMP, field VARCHAR, sensor VARCHAR, moisture DOUBLE, temperature DOUBLE, n BIGINT"
    shed.sql(f"CREATE TABLE soil ({columns}) WITH (time_column = 'time', series = 'field,sensor')")
    shed.sql("CREATE TABLE other AS SELECT value FROM range(1000)")
    waits: list[float] = []

    def ask() -> None:
        began = time.time()
        shed.sql("SELECT sum(value) FROM other WHERE value % 7 = 0")
        waits.append(time.time() - began)
        time.sleep(0.3)

    def describe_waits() -> str:
        text = f"median {statistics.median(waits):.2f} s, slowest {max(waits):.2f} s, of {len(waits)}"
        waits.clear()
        return text

    for _ in range(40):
        ask()
    del waits[:10]
    idle = describe_waits()
    shed.order("cut", scope="all", way="both")
    luck, seconds = random.Random(options.seed), int(options.hours * 3600)
    first, rows = int(time.time()) - seconds, seconds * READINGS_A_SECOND
    connection = http.client.HTTPConnection("127.0.0.1", shed.port)
    for start in range(0, rows, options.batch_rows):
        lines = [] if options.format == "lines" else ["time,field,sensor,moisture,temperature,n"]
        for n in range(start, min(rows, start + options.batch_rows)):
            at, sensor = first + n // READINGS_A_SECOND, n % READINGS_A_SECOND
            field, moisture, heat = sensor // 8, luck.randrange(200, 400) / 1000, luck.randrange(1000, 1500) / 100
            if options.format == "lines":
                lines.append(
                    f"soil,field={field},sensor=s{sensor:04} moisture={moisture},temperature={heat},n={n}i {at}"
                )
            else:
                lines.append(
                    f"{datetime.fromtimestamp(at, UTC).isoformat()},{field},s{sensor:04},{moisture},{heat},{n}"
                )
        path = "/api/v2/write?precision=s" if options.format == "lines" else "/v1/tables/soil/rows"
        headers = {"Authorization": f"Bearer {shed.token}", "Content-Type": "text/csv"}
        headers |= {"Idempotency-Key": str(start)} if options.format == "keyed" else {}
        connection.request("POST", path, "\n".join(lines), headers)
        answer = connection.getresponse()
        assert (answer.read(), answer.status)[1] == 202
    spooled, before = shed.metric("backlog_bytes"), shed.puts()
    shed.order("heal", scope="all")
    began = time.time()
    with meanwhile(ask):
        shed.wait_until_drained()
        took_s, after = time.time() - began, shed.puts()
    print(
        f"{rows} rows, {spooled >> 20} MiB in the spool, drained in {took_s:.0f} s; peak memory {shed.peak_mib()} MiB"
    )
    print(f"a light question: before, {idle}; meanwhile, {describe_waits()}")
    print(f"the shed made {after[0] - before[0]} PUTs meanwhile, of {(after[1] - before[1]) >> 20} MiB")
    assert shed.sql("SELECT count(*), sum(n), max(n) FROM soil") == [(rows, rows * (rows - 1) // 2, rows - 1)]
    assert shed.peak_mib() <= 64 and shed.metric("set_aside") == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("act", choices=["recipes", "backlog"])
    parser.add_argument("--programs", type=Path, default=ROOT / "target/release")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--telegraf", default="telegraf")
    parser.add_argument("--mosquitto", default="mosquitto")
    parser.add_argument("--cut-s", type=int, default=1200)
    parser.add_argument("--margin-s", type=int, default=120, help="of readings and kills before the cut, and after it")
    parser.add_argument("--hours", type=float, default=6)
    parser.add_argument("--format", choices=["lines", "csv", "keyed"], default="lines")
    parser.add_argument("--batch-rows", type=int, default=10 * READINGS_A_SECOND)
    options = parser.parse_args()
    os.environ.pop("APIARY_TOKEN", None)
    with contextlib.ExitStack() as stack:
        if options.act == "recipes":
            recipes(Shed(stack, options.programs, 8086), options)
        else:
            with socket.create_server(("127.0.0.1", 0)) as free:
                port = free.getsockname()[1]
            backlog(Shed(stack, options.programs, port), options)


if __name__ == "__main__":
    main()
