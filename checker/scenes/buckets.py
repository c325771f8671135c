"""A node is started on a mistyped bucket, in an empty directory."""

from __future__ import annotations

import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..faults import Nemesis
from ..lab import Lab
from ..stage import Stage

_MISTAKES = ["s3:/farm/x", "s3:farm/x", "s3//farm/x", "s3:\\\\farm\\x", "gs://farm/x", "https://farm/x", " s3://farm/x"]


def play(stage: Stage, lab: Lab, _: Nemesis) -> None:
    def start(bucket: str) -> None:
        here = Path(tempfile.mkdtemp(dir=lab.folder))
        command = lab.command("node", "node", "--bucket", bucket, "--listen", "127.0.0.1:0", patience=15, cwd=here)
        stage.trial("bucket name", bucket, made=[path.name for path in here.iterdir()]).commands.append(command)

    with ThreadPoolExecutor(len(_MISTAKES)) as pool:
        list(pool.map(start, _MISTAKES))
