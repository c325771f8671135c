"""The faults. Each is a method, which holds its victims for as long as it lasts and writes itself into the record."""
import contextlib, json, os, random, re, shutil, signal, threading, time, uuid
from clients import attempt
from cluster import APIARY, FAKETIME, Node

# What a node is doing, known by the request that it makes.
MOMENTS = {"commit": r"^PUT .*/m/_delta_log/\d+\.json", "ticket": r"^PUT .*/lanes/m/", "compaction": r"^PUT .*/summaries/m/",
           "task": r"^PUT .*/tasks/\d+\.\d+/0*0$", "output": r"^PUT .*/tasks/\d+\.\d+/0*1$", "job": r"^PUT .*/jobs/[^/]+/job",
           "checkpoint": r"^PUT .*checkpoint\.parquet", "floor": r"^PUT .*/floors/[^/]+/\d+", "ddl": r"^PUT .*/s/_delta_log/\d+\.json",
           "collection": r"^(DELETE .*/tables/m/|POST .*delete)", "keys": r"^PUT .*/keys/", "lines": r"^PUT .*/lanes/lp/"}
# Sorts of request that one node may lose, while all its others go through.
FAMILIES = ("^PUT .*/nodes/", "^PUT .*/nodes/", "^GET .*/nodes/", "^GET .*/floors/", "^PUT .*/floors/", "^GET .*/_delta_log/", "^PUT .*/_delta_log/",
            "^GET .*/lanes/", "^PUT .*/data/", "^GET .*/data/", "/board/", "/roster/", "^PUT .*/jobs/", "^(DELETE|POST)")
# What a gateway says when it has lost its way to the store, and what versitygw says of an access key that has been withdrawn.
FOREIGN = ("404 page not found\n", "<html><body><h1>404 Not Found</h1></body></html>", "<Error><Code>XAdminUserNotFound</Code></Error>")
OF_NODES = ("selective selective selective flap stutter kill kill_site term pause cut one_way late_writes slow_replies corrupt_disk full_disk clock "
            "foreign_404 claimants long_cut stall_disk "
            "aim_commit aim_commit aim_ticket aim_compaction aim_task aim_output aim_job "
            "aim_checkpoint aim_floor aim_ddl aim_collection aim_lines aim_keys").split()
OF_STORE = "outage store_restart blackout throttle slow_store".split()  # these excuse waiting
MILD = "stale_lists truncate lost_replies replays conflicts spoil_hints lull delete_cache corrupt_spill".split()  # under these the store counts as well
ALL = OF_NODES + OF_STORE + MILD


class Nemesis:
    def __init__(self, cluster, load, record, seed, kinds):
        self.cluster, self.load, self.record, self.kinds = cluster, load, record, kinds
        self.rng, self.lock, self.store_lock = random.Random(f"{seed}/faults"), threading.Lock(), threading.Lock()
        self.stop, self.threads, self.old_hints = threading.Event(), [], {}

    def run(self, duration, gap):
        end, deck = time.time() + duration, []
        if self.cluster.earlier:
            self.load.background(self.upgrade, random.Random(0), duration)
            self.threads.append(self.load.threads[-1])
        while time.time() < end:
            time.sleep(self.rng.uniform(0.5, 1.5) * gap)
            self.look_at_nodes()
            if not self.kinds:
                continue
            deck = deck or self.rng.sample(self.kinds, len(self.kinds))
            if deck[-1] in OF_NODES and sum(n.held for n in self.cluster.nodes) >= len(self.cluster.nodes) // 2:
                continue
            kind, rng = deck.pop(), random.Random(self.rng.random())
            self.load.background(*((self.aim, rng, kind[4:]) if kind.startswith("aim_") else (getattr(self, kind), rng)))
            self.threads.append(self.load.threads[-1])
        self.stop.set()
        for thread in self.threads:
            thread.join()
        self.look_at_nodes()

    def look_at_nodes(self):
        for node in self.cluster.nodes:
            process = node.process
            if process and not node.held and process.poll() is not None:
                self.record.add(kind="exit", node=node.i, code=process.returncode, t1=time.time())
                node.start()

    @contextlib.contextmanager
    def fault(self, name, nodes=(), **details):
        t0 = time.time()
        try:
            yield
        finally:
            self.record.add(kind="fault", name=name, nodes=[n.i for n in nodes], excuses=name in OF_STORE, t0=t0, t1=time.time(), **details)
            for node in nodes:
                node.held = False

    def take(self, rng, count=1, where=lambda node: True):
        with self.lock:
            free = [n for n in self.cluster.nodes if not n.held and where(n)]
            victims = rng.sample(free, min(count, len(free)))
            for node in victims:
                node.held = True
            return victims

    def hold(self, rng, node, seconds):
        """Waits, while sending the victim requests that stay with it."""
        for part in (0.1, 0.8, 0.1):
            if not self.stop.is_set():
                self.load.pester(node)
            time.sleep(seconds * part)

    # ---- nodes

    def restart(self, rng, node, number=signal.SIGKILL, disk=None):
        node.stop(number)
        cache, old = node.disk / "cache", self.cluster.work / f"old{node.i}"
        if disk == "corrupt":
            self.flip_bytes(rng, node)
        elif disk == "empty":
            node.wipe()
        elif disk == "old" and cache.exists():  # this disk is put by, and one that was put by earlier comes back, even another node's
            with self.lock:
                earlier = [d for d in self.cluster.work.glob("old*")]
                shutil.copytree(cache, self.cluster.work / "swap")
                if earlier:
                    node.wipe()
                    shutil.copytree(rng.choice(earlier), cache)
                shutil.rmtree(old, ignore_errors=True)
                (self.cluster.work / "swap").rename(old)
        self.stop.wait(rng.uniform(0, 12))
        node.start()
        node.await_health(120)

    def kill(self, rng, count=1, name="kill", number=signal.SIGKILL):
        victims = self.take(rng, count)
        disks = [rng.choice(("same", "old", "old", "empty", "corrupt")) for _ in victims]
        with self.fault(name, victims, disks=disks):
            for node in victims:
                node.send(number)
            for node, disk in zip(victims, disks):
                self.restart(rng, node, 0 if number != signal.SIGKILL else number, disk)

    def upgrade(self, rng, duration):
        """From a fifth of the run to four fifths, one node after another is stopped or killed, and comes back as the new build on its old disk."""
        self.stop.wait(duration * 0.2)
        while any(n.binary != APIARY for n in self.cluster.nodes):
            due = time.time() + 1
            for node in self.take(rng, where=lambda n: n.binary != APIARY):
                due += duration * 0.6 / len(self.cluster.nodes) - 1
                with self.fault("upgrade", [node]):
                    node.binary = APIARY
                    self.restart(rng, node, rng.choice((signal.SIGTERM, signal.SIGKILL)))
            time.sleep(max(0, due - time.time()) if not self.stop.is_set() else 0.2)

    def kill_site(self, rng):
        self.kill(rng, len(self.cluster.nodes) // 3, "kill_site")

    def term(self, rng):
        self.kill(rng, 1, "term", signal.SIGTERM)

    def freeze(self, rng, node):
        node.send(signal.SIGSTOP)
        self.hold(rng, node, rng.choice((45, 45, 60, 90)))
        node.send(signal.SIGCONT)

    def pause(self, rng):
        for node in self.take(rng):
            with self.fault("pause", [node]):
                self.freeze(rng, node)

    def flap(self, rng):
        """A board with a bad power supply."""
        for node in self.take(rng):
            with self.fault("flap", [node]):
                for _ in range(12):
                    node.stop()
                    node.start()
                    self.stop.wait(rng.uniform(0.3, 5))
                node.await_health(120)

    def stutter(self, rng):
        """Frozen nine tenths of the time, yet seldom long enough to be fenced."""
        for node in self.take(rng):
            with self.fault("stutter", [node]):
                for _ in range(15):
                    node.send(signal.SIGSTOP)
                    time.sleep(rng.uniform(1, 5))
                    node.send(signal.SIGCONT)
                    time.sleep(rng.uniform(0.1, 0.5))

    def on_link(self, rng, name, seconds, action, match="", **more):
        for node in self.take(rng):
            with self.fault(name, [node], action=action, match=match, **more), self.cluster.rule(action, match, nodes=[node.i], **more):
                self.hold(rng, node, seconds)

    def cut(self, rng):
        self.on_link(rng, "cut", rng.uniform(10, 55), "drop", secs=rng.choice((0, 30)))

    def one_way(self, rng):
        self.on_link(rng, "one_way", rng.uniform(10, 55), "lose_reply", rng.choice(("", "^PUT")), secs=rng.choice((0, 30)))

    def late_writes(self, rng):
        self.on_link(rng, "late_writes", rng.uniform(5, 25), "late", "^(PUT|DELETE|POST)", secs=rng.choice((8, 60, 60, 120)), status=rng.choice((0, 500)))

    def slow_replies(self, rng):
        self.on_link(rng, "slow_replies", 25, "slow_reply", "^GET", secs=rng.choice((4, 14)), chance=rng.choice((0.3, 1)))

    def selective(self, rng):
        self.on_link(rng, "selective", rng.uniform(20, 60), rng.choice(("drop", "late", "lose_reply", "slow_reply")), rng.choice(FAMILIES), secs=rng.choice((12, 25)))

    def foreign_404(self, rng):
        """A gateway answers in the store's place, always or now and then."""
        self.on_link(rng, "foreign_404", rng.uniform(10, 40), "refuse", status=404, body=rng.choice(FOREIGN), chance=rng.choice((1, 1, 0.2)))

    def long_cut(self, rng):
        """For over a minute the node cannot reach the store, or cannot heartbeat. Its /healthz is watched then, and until it is well again."""
        def health():
            time.sleep(2)
            return time.time(), attempt(node, "/healthz", method="GET", leave=5)[0]["status"]

        for node in self.take(rng):
            match, during, after = rng.choice(("", "", "^PUT .*/nodes/")), [], []
            with self.fault("long_cut", [node], match=match):
                with self.cluster.rule("drop", match, nodes=[node.i], secs=rng.choice((0, 30)), first=True):  # or a slow store lets it through
                    t0 = time.time()
                    self.load.pester(node)
                    while time.time() < t0 + 72:
                        during.append(health())
                t1 = time.time()
                while time.time() < t1 + 62 and not (after and after[-1][1] == 200):
                    after.append(health())
            self.record.add(kind="health", node=node.i, match=match, t0=t0, t1=t1, during=during, after=after)

    def stall_disk(self, rng):
        """The brief's SD card: every call on the node's disk blocks for 45 s, while the node itself runs."""
        for node in self.take(rng, where=lambda n: n.card):
            with self.fault("stall_disk", [node]):
                node.card.send_signal(signal.SIGSTOP)
                self.hold(rng, node, 45)
                node.card.send_signal(signal.SIGCONT)

    def claimants(self, rng):
        """Asks a question, and kills each node that claims its first task, before the heartbeat that names the task has landed."""
        id, wanted, deaths, met, rule = uuid.uuid4().hex, rng.choice((2, 3, 3, 4, 6)), [], set(), self.cluster.rule
        asked = threading.Thread(target=self.load.read, args=(random.Random(rng.random()), "values"), daemon=True,
                                 kwargs=dict(id=id, node=self.load.spreader(rng), rejoin=[rng.uniform(0, 15) for _ in range(3)]))
        with rule("slow", "^PUT .*/jobs/[^/]+/job", contains=id, secs=1, once=True) as trap:  # shows the job's key before anybody can claim
            asked.start()
            self.load.threads.append(asked)
            if not self.cluster.await_hit(trap, 10):
                return
        key = re.search("/jobs/([^/]+)/", self.cluster.control(f"/line?id={trap}"))[1]
        with self.fault("claimants", id=id, deaths=deaths), rule("slow_reply", rf"^PUT .*/jobs/{key}/.*/tasks/0\.0/", secs=1), \
                rule("linger", "^PUT .*/nodes/", contains=key, secs=1.5):
            while len(deaths) < wanted and asked.is_alive() and not self.stop.wait(0.05):
                a, data = attempt(self.load.pick(rng, True), f"/v1/queries/{id}", method="GET", leave=1)
                stages = json.loads(data)["stages"] if a["status"] == 200 else []
                for claim in stages[0]["tasks"][0]["attempts"] if stages and stages[0]["tasks"] else ():
                    if claim["state"] == "running" and claim["node"] not in met and len(deaths) < wanted:
                        met.add(claim["node"])
                        who = self.cluster.control(f"/who?id={claim['node']}")
                        for node in self.take(rng, where=lambda n: n.i == who):
                            node.send(signal.SIGKILL)
                            deaths.append(time.time())
                            self.load.background(self.revive, random.Random(rng.random()), node)
                            self.threads.append(self.load.threads[-1])

    def revive(self, rng, node):
        with self.fault("claimant_killed", [node]):
            self.restart(rng, node)

    def aim(self, rng, moment):
        """Strikes whoever makes a certain request: it lands a minute late, or lands and is not answered, and its sender dies, freezes,
        or works on without heartbeats."""
        action, blow = rng.choice(("late", "lose_reply")), rng.choice(("kill", "freeze", "mute"))
        with self.cluster.rule(action, MOMENTS[moment], secs=rng.choice((20, 60)), once=True) as id:
            hit = None
            for _ in range(40):
                hit = hit or not self.stop.is_set() and self.cluster.await_hit(id, 1)
        for node in self.take(rng, where=lambda n: n is hit):
            with self.fault(f"aim_{moment}", [node], action=action, blow=blow):
                if blow == "mute":
                    with self.cluster.rule("late", "^PUT .*/nodes/", nodes=[node.i], secs=40):
                        self.hold(rng, node, 40)
                else:
                    self.freeze(rng, node) if blow == "freeze" else self.restart(rng, node)

    def flip_bytes(self, rng, node, under="cache"):
        for path in [os.path.join(folder, f) for folder, _, files in os.walk(node.disk / under) for f in files]:
            with contextlib.suppress(OSError), open(path, "r+b") as f:
                if size := os.fstat(f.fileno()).st_size:
                    at = rng.randrange(size)
                    if rng.random() < 0.2:
                        f.truncate(at)
                    else:
                        os.pwrite(f.fileno(), bytes([os.pread(f.fileno(), 1, at)[0] ^ 1 << rng.randrange(8)]), at)

    def corrupt_disk(self, rng):
        with self.fault("corrupt_disk"):
            for node in rng.sample(self.cluster.nodes, len(self.cluster.nodes) // 2):
                self.flip_bytes(rng, node)

    def corrupt_spill(self, rng):
        """A node sorts more than fits, and its disk spoils what it spills."""
        nodes = [n for n in self.cluster.nodes if n.spread != "always" and not n.held]
        if nodes and "spill" in self.load.on:
            node = rng.choice(nodes)
            with self.fault("corrupt_spill", node=node.i):
                self.load.background(self.load.read, random.Random(rng.random()), "sorted", node=node)
                for _ in range(20):
                    time.sleep(0.3)
                    self.flip_bytes(rng, node, "cache/spill")

    def delete_cache(self, rng):
        """cache.md: it may be deleted at any time."""
        node = rng.choice(self.cluster.nodes)
        with self.lock, self.fault("delete_cache", node=node.i):
            node.wipe()

    def full_disk(self, rng):
        for node in self.take(rng, where=lambda n: n.own_disk):
            with self.fault("full_disk", [node]):
                with contextlib.suppress(OSError), open(node.disk / "filler", "wb", buffering=0) as f:
                    for _ in range(1000):
                        f.write(bytes(1 << 20))
                if rng.random() < 0.5:
                    self.restart(rng, node)
                self.hold(rng, node, 15)
                (node.disk / "filler").unlink()

    def clock(self, rng):
        """Only every third node runs under libfaketime. The clock stays wrong."""
        for node in rng.sample(self.cluster.nodes[::3], 2) if FAKETIME else ():
            offset = rng.choice(("+0", "+100", "-100", "+14m", "-14m", "+2d", "-2d", "+10y", "-50y"))
            with self.fault("clock", node=node.i, offset=offset):
                node.set_clock(offset)

    # ---- the store

    def on_store(self, name, seconds, action, match="", **more):
        with self.store_lock if name in OF_STORE else contextlib.nullcontext():
            with self.fault(name, action=action, **more), self.cluster.rule(action, match, **more):
                self.stop.wait(seconds)

    def outage(self, rng):
        how = rng.choice((dict(action="drop", secs=0), dict(action="drop", secs=30), dict(action="refuse", status=503), dict(action="lose_reply", secs=5)))
        self.on_store("outage", rng.choice((5, 15, 40)), **how)

    def store_restart(self, rng):
        with self.store_lock, self.fault("store_restart"):
            self.cluster.store.kill()
            self.cluster.store.wait()
            self.stop.wait(rng.uniform(0, 8))
            self.cluster.start_store()

    def blackout(self, rng):
        """Every node that no other fault has dies at the same instant."""
        with self.store_lock:
            victims = self.take(rng, len(self.cluster.nodes))
            with self.fault("blackout", victims):
                for step in (lambda n: n.send(signal.SIGKILL), Node.stop, Node.start, Node.await_health):
                    for node in victims:
                        step(node)

    def throttle(self, rng):
        self.on_store("throttle", 12, "refuse", status=503, chance=rng.choice((0.3, 0.7)))

    def slow_store(self, rng):
        self.on_store("slow_store", 12, "slow", secs=rng.choice((0.7, 2)))

    def lull(self, rng):
        """The clients go quiet, so that the faults that follow meet a sleeping swarm."""
        with self.fault("lull"):
            self.load.quiet.set()
            self.stop.wait(30)
            self.load.quiet.clear()

    def stale_lists(self, rng):
        self.on_store("stale_lists", 90, "stale", "list-type=2", secs=60)

    def truncate(self, rng):
        self.on_store("truncate", 30, "truncate", "^GET", chance=0.05)

    def lost_replies(self, rng):
        self.on_store("lost_replies", 40, "lose_reply", "^PUT", chance=0.03, status=rng.choice((0, 500, 503)))

    def replays(self, rng):
        self.on_store("replays", 30, "replay", "^(PUT|DELETE|POST)", chance=0.3, secs=rng.choice((15, 40, 75)))

    def conflicts(self, rng):
        """Amazon's answer to two conditional writes that collide: 409, with nothing written."""
        self.on_store("conflicts", 30, "refuse", r"^PUT .*(\d{20}|\d{20}\.json)$", chance=0.05, status=409)

    def flip(self, rng):
        """Not in ALL, since the protocol trusts what a GET gives. A 500 is then allowed, but a wrong answer is not."""
        self.on_store("flip", 30, "flip", r"^GET .*/(data|summaries|packs|out)/", chance=0.02)

    def spoil_hints(self, rng):
        """protocol.md: a hint may be lost, stale or overwritten at no cost but time."""
        root = self.cluster.root
        with self.fault("spoil_hints"):
            for pattern in ("hints/*/*", "floors/*/hint", "tables/*/_delta_log/_last_checkpoint", "packs/*/*"):
                for path in root.glob(pattern):
                    with contextlib.suppress(OSError):
                        old = self.old_hints.setdefault(path, path.read_bytes())
                        path.unlink() if rng.random() < 0.5 else path.write_bytes(old)
