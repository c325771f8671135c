#!/usr/bin/env python3
"""Runs the scripted scenarios, each on a swarm of its own, several at once. See README.md."""
import argparse, importlib.util, os, queue, subprocess, sys, tempfile, time, traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import probes
from cluster import Cluster
from run import enter_own_mounts

VERDICTS = {0: "held", 1: "BROKEN"}


def discover():
    """Each scenario by FILE/NAME."""
    found = {f"probes/{name}": scenario for name, scenario in probes.PROBES.items()}
    for path in sorted((Path(__file__).parent / "scenarios").glob("*.py")):
        probes.PROBES.clear()
        spec = importlib.util.spec_from_file_location(path.stem, path)
        spec.loader.exec_module(importlib.util.module_from_spec(spec))
        found |= {f"{path.stem}/{name}": scenario for name, scenario in probes.PROBES.items()}
    return found


def play(scenario, swarm, out, port):
    if swarm.get("cards"):
        enter_own_mounts()
    try:
        with tempfile.TemporaryDirectory(prefix="jepsen-work-") as work, Cluster(work, out, port, **{"sweep": "20m", **swarm}) as cluster:
            expected, got = scenario(probes.Swarm(cluster), "t")
            print("    the proxy's actions:", cluster.control("/counts"))
    except Exception:
        traceback.print_exc(file=sys.stdout)
        return 2
    print(f"expected {expected}, got {got}")
    return int(got != expected)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="TEXT", help="only scenarios whose FILE/NAME contains one of these")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 4))
    parser.add_argument("--port", type=int, default=24000, help="the first of 100 for each job")
    parser.add_argument("--out", type=Path, help="the folder for logs; default: a temporary one, which is kept")
    parser.add_argument("--list", action="store_true")
    parser.add_argument("--play", help=argparse.SUPPRESS)
    args, scenarios = parser.parse_args(), discover()
    if args.play:
        return play(*scenarios[args.play], args.out, args.port)
    if unknown := [text for text in args.names if not any(text in name for name in scenarios)]:
        parser.error(f"no scenario has {', '.join(unknown)}")
    chosen = [name for name in scenarios if not args.names or any(text in name for text in args.names)]
    if args.list:
        return print(*chosen, sep="\n")
    out, ports = args.out or Path(tempfile.mkdtemp(prefix="scenarios-")), queue.Queue()
    print("logs in", out, flush=True)
    for job in range(args.jobs):
        ports.put(args.port + 100 * job)

    def run(name):
        (out / name).mkdir(parents=True)
        port, began = ports.get(), time.time()
        with open(out / name / "scenario.log", "w") as log:
            command = ["timeout", "-s", "KILL", "900", sys.executable, "-u", __file__, "--play", name, "--out", out / name, "--port", str(port)]
            verdict = VERDICTS.get(status := subprocess.call(command, stdout=log, stderr=log), "COULD NOT RUN")
            if status not in (0, 1, 2):
                print(f"the scenario's process ended with status {status}", file=log)
        ports.put(port)
        last = (out / name / "scenario.log").read_text(errors="replace").strip().rsplit("\n", 1)[-1]
        print(f"{verdict:13} {name} ({time.time() - began:.0f} s)" + ("" if verdict == "held" else f": {last[:160]}"), flush=True)
        return verdict

    with ThreadPoolExecutor(args.jobs) as pool:
        verdicts = list(pool.map(run, chosen))
    print(f"{verdicts.count('held')} held, {verdicts.count('BROKEN')} broken, {verdicts.count('COULD NOT RUN')} could not run")
    return int(set(verdicts) != {"held"})


if __name__ == "__main__":
    sys.exit(main())
