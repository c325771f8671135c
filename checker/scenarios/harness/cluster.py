"""A scenario's swarm: the lab's store and proxy, and nodes that the scenario starts itself, since many judge how a node starts or ends."""
import contextlib, glob, json, os, shutil, signal, socket, subprocess, time, urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from ... import disks, processes
from ...lab import Lab, Programs
from . import ports

APIARY = os.path.abspath(os.environ.get("APIARY", "target/release/apiary"))
LAB = Path(os.environ.get("APIARY_LAB", "target/release/apiary-lab"))
EARLIER = os.environ.get("APIARY_EARLIER")  # the binary of another build of this format
FORMAT_1 = os.environ.get("APIARY_FORMAT_1")  # the binary of a release of format 1
FAKETIME = next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
AWS = dict(AWS_ACCESS_KEY_ID="apiary-lab", AWS_SECRET_ACCESS_KEY="apiary-lab-secret", AWS_REGION="us-east-1", AWS_ALLOW_HTTP="true")
MEMORY = 512
_parent = ThreadPoolExecutor(1)  # a child's death signal follows the thread that made it, so one lasting thread makes them all


def spawn(argv, log, env=None):
    """Starts a process that cannot outlive the harness. It is detached from the terminal, so that a shell's exit sends no SIGHUP to a frozen node."""
    guard = ["setpriv", "--pdeathsig", "KILL"] if shutil.which("setpriv") else []
    with open(log, "ab") as out:
        return _parent.submit(subprocess.Popen, guard + [str(a) for a in argv], stdin=subprocess.DEVNULL, stdout=out, stderr=out,
                              start_new_session=True, env={**os.environ, **(env or {})}).result()


def await_port(port):
    for _ in range(1200):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), 1):
            return
        time.sleep(0.05)
    raise RuntimeError(f"nothing listens on {port}")


def fetch(port, path, method="GET", body=None, timeout=10):
    request = urllib.request.Request(f"http://127.0.0.1:{port}{path}", body, method=method)
    return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=timeout).read()


class Node:
    host, token = "127.0.0.1", None

    def __init__(self, cluster, i):
        self.cluster, self.i, self.process = cluster, i, None
        self.port, self.pg_port = cluster.port + 40 + i, cluster.port + 70 + i
        self.spread = cluster.spread[i % len(cluster.spread)]
        self.disk, self.clock = cluster.work / f"disk{i}", cluster.work / f"clock{i}"
        self.binary = FORMAT_1 if cluster.format_1 else EARLIER if i < cluster.earlier else APIARY
        self.held = False  # whether a fault has it
        self.disk.mkdir()
        self.own_disk = cluster.mounts and subprocess.call(["mount", "-t", "tmpfs", "-o", "size=900m", "disk", self.disk]) == 0
        self.seen_at, self.card = self.disk, None  # where the node finds its disk, and the process that can stall it
        self.set_clock("+0")

    def mount_card(self):
        """Puts FUSE between the node and its disk. SIGSTOP to `self.card` then stalls the disk, and not the node."""
        point = self.cluster.work / f"card{self.i}"
        point.mkdir()
        card = spawn([self.cluster.work / "disk", self.disk, point], self.cluster.out / "disk.log")
        while card.poll() is None and not point.is_mount():
            time.sleep(0.02)
        if card.poll() is None:
            self.seen_at, self.card = point, card

    def set_clock(self, offset):
        self.clock.with_suffix(".new").write_text(offset + "\n")
        self.clock.with_suffix(".new").replace(self.clock)

    def start(self, *flags):
        env = {**AWS, "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.cluster.port + 2 + self.i}", "TMPDIR": str(self.cluster.work)}
        if FAKETIME and self.cluster.clocks and self.i % 3 == 0:
            env.update(LD_PRELOAD=FAKETIME, FAKETIME_TIMESTAMP_FILE=str(self.clock), FAKETIME_CACHE_DURATION="1",
                       FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1")
        self.process = spawn(["nice", "-n", "5", self.binary, "node", "--bucket", self.cluster.url, "--listen", f"127.0.0.1:{self.port}",
                              "--pg-listen", f"127.0.0.1:{self.pg_port}", "--cache-dir", self.seen_at / "cache", "--cache-size", "64MiB",
                              "--memory", f"{MEMORY}MiB", "--threads", 2, "--site", f"shed{self.i % 3}", "--sweep", self.cluster.sweep,
                              "--spread", self.spread, *self.cluster.flags, *flags], self.cluster.out / f"node{self.i}.log", env)

    def send(self, number):
        if self.process:
            self.process.send_signal(number)
            if number in (signal.SIGSTOP, signal.SIGCONT):  # a paused machine runs no query worker either
                for worker in self.children(True):
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(worker, number)

    def stop(self, number=signal.SIGKILL):
        process, self.process = self.process, None
        if process:
            workers = processes.children(process.pid, True)
            process.send_signal(number)
            for worker in workers:  # one that is paused could not see its node die, and would stay for ever
                with contextlib.suppress(ProcessLookupError):
                    os.kill(worker, signal.SIGCONT)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(60)
            process.kill()
            process.wait()

    def await_health(self, patience=60):
        end = time.time() + patience
        while time.time() < end:
            with contextlib.suppress(OSError):
                fetch(self.port, "/healthz", timeout=2)
                return True
            time.sleep(0.2)
        return False

    def children(self, is_worker):
        """The ids of its query worker, or of its other child processes."""
        return processes.children(self.process.pid, is_worker)

    def memory(self):
        return processes.memory_mib(self.process.pid) if self.process else 0

    def wipe(self):
        shutil.rmtree(self.disk / "cache", ignore_errors=True)


class Cluster:
    """Has the 100 ports from `self.port`, of which a scenario may use 30 to 39 and 99. `work` is scratch, and `out` keeps the logs."""

    def __init__(self, work, out, nodes, sweep="30s", spread=("always", "auto", "always", "never"), flags=(), directory=False, clocks=False,
                 cards=False, earlier=0, format_1=False):
        assert FORMAT_1 or not format_1, "set APIARY_FORMAT_1"
        self.format_1 = format_1  # whether every node begins as that release
        assert EARLIER or not earlier, "set APIARY_EARLIER"
        self.earlier = earlier  # how many nodes begin as the other build
        self.work, self.out, self.sweep, self.spread, self.flags = Path(work), Path(out), sweep, spread, flags
        self.claims = contextlib.ExitStack()
        self.port = self.claims.enter_context(ports.claim())
        self.root = self.work / "store/jepsen/p"
        self.url = str(self.root) if directory else "s3://jepsen/p"
        self.clocks = clocks  # whether some nodes run under libfaketime
        self.cards = cards  # whether every other node has a disk that can stall
        self.mounts = disks.can_fill()
        self.nodes = [Node(self, i) for i in range(nodes)]

    def __enter__(self):
        try:
            self.lab = Lab(Programs(LAB, Path(APIARY)), self.work, self.out / "lab.log", seed=0)
            self.claims.callback(self.lab.close)
            self.store_at = self.lab.environment["AWS_ENDPOINT_URL"].removeprefix("http://")
            self.root.parent.mkdir()
            self.lab.order("profile", name="jittery")
            links = [self.lab.order("open_port", site=f"shed{n.i % 3}", node=n.i, at=f"127.0.0.1:{self.port + 2 + n.i}") for n in self.nodes]
            (self.out / "lab.jsonl").write_text(json.dumps(dict(control=self.lab.control, store=self.store_at, links=links)) + "\n")
            if self.cards and self.mounts and self.build("disk"):
                for node in self.nodes[::2]:
                    node.mount_card()
            self.start_nodes()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            if node.card:
                node.card.kill()
                node.card.wait()
                subprocess.call(["umount", "-l", node.seen_at])
            node.stop()
            if node.own_disk:
                subprocess.call(["umount", "-l", node.disk])
        self.claims.close()

    def build(self, name):
        return subprocess.call(["go", "build", "-buildvcs=false", "-o", self.work / name, "."], cwd=Path(__file__).parent / name) == 0

    def start_nodes(self):
        for node in self.nodes:
            node.start()
        for node in self.nodes:
            if not node.await_health():
                raise RuntimeError(f"node {node.i} did not start")

    def counts(self):
        """How many requests the proxy has had, and how many each action has struck."""
        return {"requests": self.lab.order("counts")["total"]["requests"], **self.lab.order("injected")}

    def rule(self, action, match="", **more):
        """A rule of the proxy, for the length of a `with`. Gives its id."""
        return self.lab.injected(action, match, **more)

    def await_hit(self, id, patience):
        """The node that a `once` rule struck, or None."""
        struck = self.lab.await_struck(id, patience)
        return struck and self.nodes[struck["node"]]

    @property
    def direct(self):
        """The environment of a program that goes straight to the store."""
        return {**AWS, "AWS_ENDPOINT_URL": f"http://{self.store_at}"}
