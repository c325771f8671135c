"""Backups are taken while clients write and tables are compacted and collected. Each is restored, and used."""

from __future__ import annotations

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from .. import damage, materialized, queries, rows
from ..faults import Nemesis
from ..lab import Lab
from ..record import Trial
from ..run import audit, load
from ..stage import Stage
from .cold import cold_node

_NODES = 5
_BACKUPS = 3
_DAWDLING = 45.0


def play(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    def meanwhile() -> None:
        time.sleep(20)
        with ThreadPoolExecutor(1) as pool:
            copying = pool.submit(_copy_in_key_order, stage, lab)
            for number in range(_BACKUPS):
                _back_up(stage, lab, number)
                time.sleep(5)
            copying.result()

    lab.start_nodes(_NODES, stage.settings.sweep)
    audit(stage, lab, nemesis, load(stage, meanwhile))


def _back_up(stage: Stage, lab: Lab, number: int) -> None:
    """All go to one archive. The second is first begun and killed."""
    archive, bucket = f"{lab.bucket}-archive", f"{lab.bucket}-restored-{number}"
    if number == 1:
        lab.command("killed backup", "backup", "--to", archive, patience=0.3)
    trial = stage.trial("backup", f"number {number + 1}", began=lab.now())
    trial.commands.append(lab.command("backup", "backup", "--to", archive))
    trial.facts["ended"] = lab.now()
    trial.commands.append(lab.command("restore", "restore", "--from", archive, "--bucket", bucket, "--keep-tokens"))
    _use(stage, lab, trial, bucket)


def _copy_in_key_order(stage: Stage, lab: Lab) -> None:
    """As a tool that knows nothing of Apiary would, with a long wait between the runs of keys and the tables."""
    bucket = f"{lab.bucket}-copied"
    trial = stage.trial("backup", "a copy in key order", began=lab.now())
    for part in sorted(lab.prefix.iterdir()):
        if part.name == "tables":
            time.sleep(_DAWDLING)
        for key in damage.keys(part):
            (target := lab.directory_of(bucket) / part.name / key).parent.mkdir(parents=True, exist_ok=True)
            with suppress(FileNotFoundError):
                shutil.copy2(part / key, target)
    trial.facts["ended"] = lab.now()
    trial.commands.append(lab.command("repair", "repair", "--bucket", bucket, "--yes", "--json"))
    _use(stage, lab, trial, bucket)


def _use(stage: Stage, lab: Lab, trial: Trial, bucket: str) -> None:
    """Keyed batches from before, during and after the backup are all sent again."""
    table = stage.settings.table
    trial.commands.append(lab.command("check", "check", "--bucket", bucket))
    with cold_node(lab, bucket, trial, "restored") as visit:
        if not visit:
            return
        visit.come_without_a_token(table)
        for name in table, f"{table}_archive", f"{table}_lines":
            visit.ask("census", name, queries.every_batch(name))
        # A plain copy may have a view from before its table.
        if "materialized-view" in stage.settings.extras and trial.command("restore"):
            visit.send(materialized.question(stage))
        keyed = {
            op.batch: op
            for op in list(stage.ops)
            if op.kind == "write" and op.table == table and op.key and op.ack and op.size < 100 and op.how != "lines"
        }
        ops = list(keyed.values())
        for op in list(stage.ops):
            if op.kind == "alter" and op.table == table:  # The backup may be from before it, and later batches need it.
                count = f"SELECT count({rows.ADDED_COLUMN}) AS n FROM {table}"
                visit.ask("column before", table, count)
                visit.send_again(op)
                visit.ask("column after", table, count)
        visit.write_each("resend", ops[:-100][:: len(ops) // 100 + 1] + ops[-100:])
        visit.write("write", stage.batch(table, "csv", 5, keyed=True))
        visit.ask("last census", table, queries.every_batch(table))
