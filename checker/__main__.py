"""Drives real nodes under load and faults, and checks the record against docs/promises.md."""

from __future__ import annotations

import argparse
import hashlib
import os
import re
import sys
import tempfile
from pathlib import Path

from . import disks, priority
from .report import judge
from .run import run_as_guest, run_in_lab
from .settings import Settings
from .swarm import Node, Swarm


def seconds(text: str) -> float:
    if not (match := re.fullmatch(r"(\d+)([smh]?)", text)):
        raise ValueError(text)
    return int(match[1]) * {"m": 60, "h": 3_600}.get(match[2], 1)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m checker", description=__doc__)
    parser.add_argument("--nodes", type=int, default=8, help="at least 5 (default: 8)")
    parser.add_argument("--duration", type=seconds, default="75s", help="how long faults keep coming (default: 75s)")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--load", type=int, default=1, help="multiplies the small writers and the readers")
    parser.add_argument("--delete-gap", type=seconds, default="4s", help="mean rest of each of two deleting clients")
    parser.add_argument("--history", type=seconds, default="10s", help="the tables' history option (default: 10s)")
    parser.add_argument("--sweep", type=seconds, default="30s", help="the nodes' --sweep (default: 30s)")
    parser.add_argument("--bin-dir", type=Path, default=Path("target/release"), help="holds apiary and apiary-lab")
    parser.add_argument("--out", type=Path, help="a new folder for the record and logs (default: under TMPDIR)")
    parser.add_argument("--recheck", type=Path, metavar="FOLDER", help="run nothing, and check this record again")
    parser.add_argument("--table", default="checked", help="how the tables' names begin (default: checked)")
    parser.add_argument("--packs", action="store_true", help="small nodes, and a table that is large enough for packs")
    parser.add_argument("--store-first", action="store_true", help="give the store more of the processors (needs root)")
    guest = parser.add_argument_group("as a guest, of nodes that somebody else runs and harms")
    guest.add_argument("--nodes-at", type=Path, metavar="FILE", help="their base URLs, one on each line")
    guest.add_argument("--store-dir", type=Path, metavar="DIR", help="the store's directory that holds tables/")
    args = parser.parse_args()
    if args.nodes < 5:
        parser.error("--nodes must be at least 5")
    if bool(args.nodes_at) != bool(args.store_dir):
        parser.error("--nodes-at and --store-dir go together")
    if args.store_dir and any(args.store_dir.glob(f"tables/{args.table}*")):
        parser.error("an earlier run has used that --table")
    return args


def main() -> int:
    args = arguments()
    if args.recheck:
        return 0 if judge(args.recheck) else 1
    if not args.nodes_at:
        if args.store_first:
            priority.take()
        disks.restart_with_own_mounts()
    if args.out:
        args.out.mkdir(parents=True)
    folder = args.out or Path(tempfile.mkdtemp(prefix="checker-"))
    guest_of = [Node(*entry) for entry in enumerate(args.nodes_at.read_text().split())] if args.nodes_at else []
    nodes = len(guest_of) or args.nodes
    settings = Settings(
        nodes, args.duration, args.seed, args.history, args.load, args.delete_gap, args.sweep, args.table, args.packs
    )

    def announce(about: str) -> None:
        (folder / "about.txt").write_text(f"{settings}, {about}\n")
        print(f"{settings}, {about}", flush=True)

    if guest_of:
        announce("as a guest")
        run_as_guest(Swarm(args.store_dir, guest_of, os.environ.get("APIARY_TOKEN")), folder, settings)
    else:
        with (args.bin_dir / "apiary").open("rb") as binary:
            announce(f"apiary sha256 {hashlib.file_digest(binary, 'sha256').hexdigest()}")
        if not disks.can_fill():
            print("this system allows no mount namespace, so no disk will be full")
        print(f"the store has {'a higher priority than' if priority.is_taken() else 'the same priority as'} the nodes")
        run_in_lab(args.bin_dir.resolve(), folder, settings)
    print(f"load average over 1 and 5 minutes, on {os.cpu_count()} cores: %.0f, %.0f" % os.getloadavg()[:2])
    return 0 if judge(folder) else 1


if __name__ == "__main__":
    sys.exit(main())
