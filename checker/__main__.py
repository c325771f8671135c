"""Drives real nodes under load and faults, and checks the record against docs/promises.md."""

from __future__ import annotations

import argparse
import hashlib
import os
import re
import sys
import tempfile
from pathlib import Path

from .report import judge
from .run import run
from .settings import Settings


def seconds(text: str) -> float:
    if not (match := re.fullmatch(r"(\d+)([smh]?)", text)):
        raise ValueError(text)
    return int(match[1]) * {"m": 60, "h": 3_600}.get(match[2], 1)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m checker", description=__doc__)
    parser.add_argument("--nodes", type=int, default=8, help="at least 5 (default: 8)")
    parser.add_argument("--duration", type=seconds, default="75s", help="how long faults keep coming (default: 75s)")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--load", type=int, default=1, help="multiplies the small writers and the readers")
    parser.add_argument("--delete-gap", type=seconds, default="4s", help="mean rest of each of two deleting clients")
    parser.add_argument("--history", default="10 seconds", help="the tables' history option (default: 10 seconds)")
    parser.add_argument("--sweep", type=seconds, default="30s", help="the nodes' --sweep (default: 30s)")
    parser.add_argument("--bin-dir", type=Path, default=Path("target/release"), help="holds apiary and apiary-lab")
    parser.add_argument("--out", type=Path, help="a new folder for the record and logs (default: under TMPDIR)")
    parser.add_argument("--recheck", type=Path, metavar="FOLDER", help="run nothing, and check this record again")
    args = parser.parse_args()
    if args.recheck:
        return 0 if judge(args.recheck) else 1
    if args.nodes < 5:
        parser.error("--nodes must be at least 5")
    if args.out:
        args.out.mkdir(parents=True)
    folder = args.out or Path(tempfile.mkdtemp(prefix="checker-"))
    with (args.bin_dir / "apiary").open("rb") as binary:
        digest = hashlib.file_digest(binary, "sha256").hexdigest()
    settings = Settings(args.nodes, args.duration, args.seed, args.history, args.load, args.delete_gap, args.sweep)
    about = f"{settings}, apiary sha256 {digest}"
    (folder / "about.txt").write_text(about + "\n")
    print(about, flush=True)
    run(args.bin_dir.resolve(), folder, settings)
    print(f"load average over 1 and 5 minutes, on {os.cpu_count()} cores: %.0f, %.0f" % os.getloadavg()[:2])
    return 0 if judge(folder) else 1


if __name__ == "__main__":
    sys.exit(main())
