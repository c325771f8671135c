"""Drives real nodes under load and faults, and checks the record against docs/internals/promises.md."""

from __future__ import annotations

import argparse
import hashlib
import itertools
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from . import disks, priority
from .census import model as census_model
from .census import plant
from .lab import Programs
from .record import Record
from .report import judge
from .run import random_faults, run_as_guest, run_in_lab
from .scenarios.harness import runner
from .scenes import SCENES
from .settings import EXTRAS, Settings
from .swarm import Node, Swarm


def seconds(text: str) -> float:
    if not (match := re.fullmatch(r"(\d+)([smh]?)", text)):
        raise ValueError(text)
    return int(match[1]) * {"m": 60, "h": 3_600}.get(match[2], 1)


def names(known: Collection[str]) -> Callable[[str], tuple[str, ...]]:
    def list_of_names(text: str) -> tuple[str, ...]:
        chosen = {"all": tuple(known), "none": ()}.get(text, tuple(text.split(",")))
        if not set(chosen) <= set(known):
            raise ValueError(text)
        return chosen

    return list_of_names


def words(text: str) -> tuple[str, ...]:
    return tuple(text.split(","))


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m checker", description=__doc__)
    parser.add_argument("--nodes", type=int, default=8, help="at least 5 (default: 8)")
    parser.add_argument("--duration", type=seconds, default="75s", help="how long faults keep coming (default: 75s)")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--load", type=int, default=1, help="multiplies the small writers and the readers")
    parser.add_argument("--delete-gap", type=seconds, default="4s", help="mean rest of each of two deleting clients")
    parser.add_argument("--history", type=seconds, default="10s", help="the tables' history option (default: 10s)")
    parser.add_argument("--sweep", type=seconds, help="the nodes' --sweep (default: 30s)")
    parser.add_argument("--bin-dir", type=Path, default=Path("target/release"), help="holds apiary and apiary-lab")
    parser.add_argument("--out", type=Path, help="a new folder for the record and logs (default: under TMPDIR)")
    parser.add_argument("--recheck", type=Path, metavar="FOLDER", help="run nothing, and check this record again")
    parser.add_argument("--table", default="checked", help="how the tables' names begin (default: checked)")
    parser.add_argument("--packs", action="store_true", help="small nodes, and a table that is large enough for packs")
    parser.add_argument("--store-first", action="store_true", help="give the store more of the processors (needs root)")
    parser.add_argument(
        "--extras", type=names(EXTRAS), default=EXTRAS, help=f"all (the default), none, or some of {','.join(EXTRAS)}"
    )
    parser.add_argument("--links", choices=["near", "rural"], default="near", help="the profile between faults")
    parser.add_argument("--format-1", type=Path, metavar="PROGRAM", help="begin on this apiary, and upgrade under load")
    parser.add_argument("--upgrade-from", type=Path, metavar="PROGRAM", help="begin on this build of today's format")
    parser.add_argument("--full", action="store_true", help="add the census clients, and deal every kind of fault")
    parser.add_argument("--faults", type=words, default=(), metavar="KIND,...", help="deal only these")
    parser.add_argument("--without", type=words, default=(), metavar="KIND,...", help="faults, or load of the census")
    parser.add_argument("--directory", action="store_true", help="the bucket is a directory, out of the proxy's reach")
    parser.add_argument("--plant", type=Path, metavar="FOLDER", help="plant errors in the record of a full run")
    staged = parser.add_argument_group("scenes, each on a small swarm of its own, in place of random faults")
    staged.add_argument("--scenes", type=names(SCENES), default=(), help=f"all, or some of {','.join(SCENES)}")
    staged.add_argument("--at-once", type=int, default=3, help="how many scenes run side by side (default: 3)")
    staged.add_argument("--only", default="", metavar="REGEX", help="in the damage scene, only trials so named")
    scripted = parser.add_argument_group("scenarios, which also take --at-once, --upgrade-from and --format-1")
    scripted.add_argument("--scenarios", nargs="+", metavar="TEXT", help="all, quick, or parts of their FILE/NAME")
    scripted.add_argument("--list", action="store_true", help="only name them")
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
    if "upgrade" in args.scenes and not args.upgrade_from:
        parser.error("the upgrade scene needs --upgrade-from")
    if args.format_1 and (args.scenes or args.nodes_at):
        parser.error("--format-1 is for random faults in the lab")
    if (args.full or args.faults or args.without or args.directory) and (args.scenes or args.scenarios or args.nodes_at):
        parser.error("--full, --faults, --without and --directory are for random faults in the lab")
    if args.format_1 and args.upgrade_from and not args.scenarios:
        parser.error("a run begins on --format-1 or on --upgrade-from")
    if args.full and (args.packs or args.sweep):
        parser.error("--full sets the nodes' memory and --sweep")
    args.sweep = args.sweep or (census_model.SWEEP if args.full else 30)
    return args


def play_each(args: argparse.Namespace, folder: Path) -> int:
    """Each scene has a process and a record of its own."""

    def play(scene: str) -> bool:
        command = [sys.executable, "-m", "checker", *sys.argv[1:], "--scenes", scene, "--out", folder / scene]
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        print(f"== {scene}\n{done.stdout}", flush=True)
        return done.returncode != 0

    with ThreadPoolExecutor(args.at_once) as pool:
        failed = list(itertools.compress(args.scenes, pool.map(play, args.scenes)))
    print(f"{len(args.scenes) - len(failed)} scenes passed, {len(failed)} failed", *failed)
    return 1 if failed else 0


def main() -> int:
    args = arguments()
    if args.recheck:
        return 0 if judge(args.recheck) else 1
    if args.plant:
        return 1 if plant.missed(Record.load(args.plant)) else 0
    built, older = args.bin_dir.resolve(), args.upgrade_from and args.upgrade_from.resolve()
    programs = Programs(built / "apiary-lab", built / "apiary", older, args.format_1 and args.format_1.resolve())
    if args.scenarios and args.list:
        print(*runner.choose(args.scenarios), sep="\n")
        return 0
    if args.scenarios:
        return 0 if runner.play_each(runner.choose(args.scenarios), programs, args.out, args.at_once) else 1
    if not args.nodes_at and len(args.scenes) < 2:
        if args.store_first:
            priority.take()
        disks.restart_with_own_mounts()
    if args.out:
        args.out.mkdir(parents=True)
    folder = args.out or Path(tempfile.mkdtemp(prefix="checker-"))
    if len(args.scenes) > 1:
        return play_each(args, folder)
    guest_of = [Node(*entry) for entry in enumerate(args.nodes_at.read_text().split())] if args.nodes_at else []
    nodes = len(guest_of) or args.nodes
    settings = Settings(
        nodes, args.duration, args.seed, args.history, args.load, args.delete_gap, args.sweep, args.table, args.packs
    )
    settings = replace(settings, extras=args.extras, scene="".join(args.scenes), only=args.only, links=args.links)
    settings = replace(settings, full=args.full, faults=args.faults, without=args.without, directory=args.directory)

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
        run_in_lab(programs, folder, settings, SCENES.get(settings.scene, random_faults))
    print(f"load average over 1 and 5 minutes, on {os.cpu_count()} cores: %.0f, %.0f" % os.getloadavg()[:2])
    return 0 if judge(folder) else 1


if __name__ == "__main__":
    sys.exit(main())
