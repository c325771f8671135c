"""A swarm dies in the middle of its work. In each copy of its bucket one object is then flipped, emptied or deleted.

`apiary check` looks at the copy, a new node uses it, `apiary repair` mends it, and both are tried again.
"""

from __future__ import annotations

import re
import shutil
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from random import Random

from deltalake import DeltaTable

from .. import damage, queries
from ..client import Call, Client
from ..damage_checks import report_of_repair
from ..faults import Nemesis
from ..lab import Lab
from ..record import Op
from ..run import limited
from ..stage import Stage, insist, write_call
from .cold import cold_node

TABLE, BYSTANDER = "harmed", "bystander"
_AT_ONCE = 16  # Most of them are waiting.
_BATCHES = 130
_DELICATE = r"a version after|the last (keys/|lanes/|hints/.*/outline)"  # Much depends on which bit it is.
_MORE_FLIPS = 6
_OUTLINE = {"version": b'"next":', "id": b'"id":"', "column": b"valu", "type": b"doubl", "options": b"sens"}
_SHUFFLED = (
    f"SELECT n, count(*) AS groups FROM (SELECT batch, seq, ts, count(*) AS n FROM {TABLE} GROUP BY 1, 2, 3) GROUP BY 1"
)
_HOURLY = f"SELECT date_trunc('day', ts) AS t, field, count(*) AS n, sum(value) AS total FROM {TABLE} GROUP BY 1, 2"

Harm = Callable[[Path, Random], None]


@dataclass
class Original:
    """What the swarm had been sent when it died."""

    acknowledged: list[Op] = field(default_factory=list)
    pending: Op | None = None  # Its ticket is in the bucket, and no version has it.
    job: str = ""  # The id of a query whose first stage is done.


def play(stage: Stage, lab: Lab, _: Nemesis) -> None:
    lab.order("profile", name="direct")
    lab.start_nodes(3, 5, spread="always")
    with limited(stage, 600):
        original = _live_and_die(stage, lab, stage.client("original", stage.trial("original", "before the damage")))
    cases = [("nothing", "", "unharmed", lambda *_: None), *_cases(lab.prefix)]
    cases = [case for case in cases if re.search(stage.settings.only, f"{case[0]} {case[2]}")]
    with ThreadPoolExecutor(_AT_ONCE) as pool:
        list(pool.map(lambda case: _try(stage, lab, original, *case), cases))


def _live_and_die(stage: Stage, lab: Lab, client: Client) -> Original:
    original = Original()

    def run(op: Op) -> None:
        insist(client, op, Call.sql(op))

    def write(count: int, size: int) -> None:
        for _ in range(count):
            op = stage.batch(TABLE, "arrow", size, keyed=True)
            insist(client, op, write_call(op))
            original.acknowledged.append(op)

    run(stage.create(BYSTANDER))
    run(stage.create(TABLE, history=5))
    write(4, 20_000)
    while not all(any(lab.prefix.glob(kind)) for kind in (f"floors/{TABLE}/0*", f"summaries/{TABLE}/*")):
        write(1, 5)
        time.sleep(1)
    # From here on nothing is collected, so whatever is harmed is still there to be found.
    run(Op("alter", TABLE, key=stage.key(), sql=f"ALTER TABLE {TABLE} SET (history = '1 day')"))
    time.sleep(3)
    while len(list(lab.prefix.glob(f"tables/{TABLE}/_delta_log/*.parquet"))) < 2 or _newest(lab.prefix) < _BATCHES:
        write(10, 5)
    while not 20 <= _newest(lab.prefix) % 100 < 80 or not any(lab.prefix.glob(f"keys/{TABLE}/*")):
        write(10, 5)
    write(3, 5)

    job = Op("query", TABLE, key=stage.key(), sql=_SHUFFLED)
    original.job, original.pending = job.key or "", stage.batch(TABLE, "csv", 5, keyed=True)
    with ThreadPoolExecutor(2) as pool:
        for key, op, call in (
            ("jobs/*/*/tasks/1.*/*", job, Call.sql(job)),
            (f"tables/{TABLE}/_delta_log/*.json", original.pending, write_call(original.pending)),
        ):
            lab.order("trap", name=key, stage="before_store", requests={"verb": "PUT", "key": key})
            pool.submit(client.once, op, call)
            lab.order("caught", name=key)
        for node in lab.nodes:
            lab.order("kill", node=node.index)
    return original


def _versions(prefix: Path) -> list[Path]:
    return sorted(prefix.glob(f"tables/{TABLE}/_delta_log/*.json"))


def _newest(prefix: Path) -> int:
    return int(_versions(prefix)[-1].stem)


def _cases(prefix: Path) -> Iterator[tuple[str, str, str, Harm]]:
    """(kind, key, the harm's name, the harm). Kinds go by the shape of a key, so a new one is not overlooked."""
    table = DeltaTable(prefix / "tables" / TABLE)
    live = sorted((Path(uri) for uri in table.file_uris()), key=lambda path: path.stat().st_size)
    versions = _versions(prefix)
    recent = next(v for v in versions[-2::-1] if any(file.name in v.read_text() for file in live))
    chosen = {
        "the newest version": versions[-1],
        "a version after the last checkpoint": recent,
        "a version before the last checkpoint": versions[-(_newest(prefix) % 100) - 10],
        "a small live file": live[0],
        "a large live file": live[-1],
    }
    shapes = defaultdict(list)
    for key in damage.keys(prefix):
        if BYSTANDER not in key and prefix / key not in live + versions:
            shapes[re.sub(r"[0-9a-f]{8,}|\d+", "*", key)].append(prefix / key)
    for shape, paths in shapes.items():
        paths.sort(key=lambda path: path.stat().st_mtime_ns)
        if "/out/" in shape:
            paths.sort(key=lambda path: path.stat().st_size)
        chosen[f"the last {shape}"] = paths[-1]
        if len(paths) > 1 and not shape.startswith(("jobs/", "hints/", "summaries/", f"tables/{TABLE}/data/")):
            chosen[f"the last but one {shape}"] = paths[-2]
    for kind, path in chosen.items():
        key = str(path.relative_to(prefix))
        yield from ((kind, key, name, harm) for name, harm in damage.HARMS.items())
        if re.match(_DELICATE, kind):
            yield from ((kind, key, f"flipped again ({n})", damage.HARMS["flipped"]) for n in range(1, _MORE_FLIPS + 1))
    yield "a version after the last checkpoint", str(recent.relative_to(prefix)), "misstated", _flip_statistics
    hole = str(versions[-7].relative_to(prefix))
    yield "a version after the last checkpoint", hole, "deleted with the next two", _delete_three
    for part, before in _OUTLINE.items():
        yield "the outline", f"hints/{TABLE}/outline", f"wrong in its {part}", partial(_flip_after, before)


def _delete_three(path: Path, _: Random) -> None:
    for number in range(int(path.stem), int(path.stem) + 3):
        path.with_stem(f"{number:020}").unlink()


def _flip_after(text: bytes, path: Path, _: Random) -> None:
    damage.flip_bit(path, path.read_bytes().index(text) + len(text), 1)


def _flip_statistics(path: Path, _: Random) -> None:
    """One bit makes the least batch of a file seem greater, or its greatest less."""
    least, greatest, *_ = re.finditer(rb'"batch\\":\d*(\d)', path.read_bytes())
    damage.flip_bit(path, (greatest if int(greatest[1]) % 2 else least).start(1), 0)


def _try(stage: Stage, lab: Lab, original: Original, kind: str, key: str, harmed: str, harm: Harm) -> None:
    assert original.pending
    trial = stage.trial("damage", f"{kind} {harmed}", kind=kind, key=key, harm=harmed)
    trial.facts["is_chosen"] = bool(stage.settings.only)
    trial.facts["acknowledged"] = [(op.batch, op.size) for op in original.acknowledged]
    trial.facts["pending"] = [(original.pending.batch, original.pending.size)]
    bucket = f"{lab.bucket}-copy-{stage.number()}"
    copy = Path(shutil.copytree(lab.prefix, lab.directory_of(bucket)))
    harm(copy / key, Random(f"{stage.settings.seed} {trial.name}"))

    def use(phase: str, token: str | None = None) -> None:
        trial.commands.append(lab.command(f"{phase} check", "check", "--bucket", bucket))
        with cold_node(lab, bucket, trial, phase, token) as visit:
            if not visit:
                return
            if key.startswith("hints/"):  # A node relies on some of them only while it has read nothing else.
                visit.write("write", stage.batch(TABLE, "csv", 5, keyed=True))
            for op in original.acknowledged[-4:]:  # Before compaction replaces their files, and their statistics.
                visit.ask("query", TABLE, f"SELECT count(*) AS n FROM {TABLE} WHERE batch = {op.batch}")
            visit.come_without_a_token(TABLE)
            visit.ask("census", TABLE, queries.every_batch(TABLE))
            visit.ask("query", TABLE, _HOURLY)
            if phase == "damaged" and (not key or key.startswith(("jobs/", "board/", "nodes/"))):
                visit.ask("job", TABLE, _SHUFFLED, original.job)
            visit.write("write", stage.batch(BYSTANDER, "csv", 5, keyed=True))
            if visit.write("write", stage.batch(TABLE, "csv", 5, keyed=True)).ack:
                visit.write_each("resend", [op for op in [*original.acknowledged, original.pending] if op.size < 100])
            visit.ask("last census", TABLE, queries.every_batch(TABLE))

    use("damaged")
    trial.commands.append(lab.command("repair", "repair", "--bucket", bucket, "--yes", "--json"))
    if key.startswith("settings/") and report_of_repair(trial).get("lost_tokens"):  # It has revoked them all.
        use("repaired", lab.token_command("create", "anew", "--scope", "admin", "--bucket", bucket))
    else:
        use("repaired")
    shutil.rmtree(copy, ignore_errors=True)  # A request of the killed node may still be landing.
