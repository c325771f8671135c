"""The store, the fault proxy and the nodes, as real processes."""
import contextlib, glob, itertools, json, os, re, shutil, signal, socket, subprocess, time, urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

APIARY = os.environ.get("APIARY", "apiary")
EARLIER = os.environ.get("APIARY_EARLIER")  # the binary of another build of this format
FORMAT_1 = os.environ.get("APIARY_FORMAT_1")  # the binary of a release of format 1
FAKETIME = next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)
AWS = dict(AWS_ACCESS_KEY_ID="apiary", AWS_SECRET_ACCESS_KEY="apiarysecret", AWS_REGION="us-east-1", AWS_ALLOW_HTTP="true")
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
            process.send_signal(number)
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
        found = []
        for path in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                found += [int(child) for child in path.read_text().split() if (b"query-worker" in Path(f"/proc/{child}/cmdline").read_bytes()) == is_worker]
        return found

    def memory(self):
        """In MiB, with its query worker and without the program's own pages."""
        with contextlib.suppress(OSError, AttributeError, TypeError):
            return sum(int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) for pid in [self.process.pid, *self.children(True)]) // 1024
        return 0

    def wipe(self):
        shutil.rmtree(self.disk / "cache", ignore_errors=True)


class Cluster:
    """Takes 100 ports from `port`. `work` is scratch, and `out` keeps the logs."""

    def __init__(self, work, out, port, nodes, sweep="30s", spread=("always", "auto", "always", "never"), flags=(), directory=False, clocks=False,
                 cards=False, earlier=0, format_1=False):
        assert FORMAT_1 or not format_1, "set APIARY_FORMAT_1"
        self.format_1 = format_1  # whether every node begins as that release
        assert EARLIER or not earlier, "set APIARY_EARLIER"
        self.earlier = earlier  # how many nodes begin as the other build
        self.work, self.out, self.port, self.sweep, self.spread, self.flags = Path(work), Path(out), port, sweep, spread, flags
        self.root = self.work / "store/jepsen/p"
        self.root.parent.mkdir(parents=True)
        self.url = str(self.root) if directory else "s3://jepsen/p"
        self.clocks = clocks  # whether some nodes run under libfaketime
        self.cards = cards  # whether every other node has a disk that can stall
        self.mounts = os.environ.get("JEPSEN_OWN_MOUNTS") == "1"
        self.store = self.proxy = None
        self.nodes = [Node(self, i) for i in range(nodes)]
        self.ids = itertools.count()

    def __enter__(self):
        try:
            assert self.build("proxy")
            if self.cards and self.mounts and self.build("disk"):
                for node in self.nodes[::2]:
                    node.mount_card()
            self.start_store()
            self.proxy = spawn([self.work / "proxy", "-port", self.port + 1, "-nodes", len(self.nodes), "-wins", self.out / "wins.jsonl",
                                "-upstream", f"http://127.0.0.1:{self.port}"], self.out / "proxy.log")
            await_port(self.port + 1)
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
        for process in filter(None, (self.proxy, self.store)):
            process.kill()
            process.wait()

    def build(self, name):
        return subprocess.call(["go", "build", "-buildvcs=false", "-o", self.work / name, "."], cwd=Path(__file__).parent / name) == 0

    def start_store(self):
        self.store = spawn(["versitygw", "--port", f"127.0.0.1:{self.port}", "--access", "apiary", "--secret", "apiarysecret",
                            "--keep-alive", "--quiet", "posix", self.work / "store"], self.out / "store.log")
        await_port(self.port)

    def start_nodes(self):
        for node in self.nodes:
            node.start()
        for node in self.nodes:
            if not node.await_health():
                raise RuntimeError(f"node {node.i} did not start")

    def control(self, path, method="GET", body=None):
        return json.loads(fetch(self.port + 1, path, method, body and json.dumps(body).encode()))

    @contextlib.contextmanager
    def rule(self, action, match="", **more):
        """A rule of the proxy, for the length of a `with`. Gives its id."""
        id = str(next(self.ids))
        self.control("/rule", "POST", dict(id=id, action=action, match=match, **more))
        try:
            yield id
        finally:
            self.control(f"/rule?id={id}", "DELETE")

    def await_hit(self, id, patience):
        """The node that a `once` rule struck, or None."""
        end = time.time() + patience
        while (hit := self.control(f"/hit?id={id}")) < 0 and time.time() < end:
            time.sleep(0.02)
        return self.nodes[hit] if hit >= 0 else None

    @property
    def direct(self):
        """The environment of a program that goes straight to the store."""
        return {**AWS, "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.port}"}
