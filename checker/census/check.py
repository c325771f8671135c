"""Judges a record. It believes only what clients sent and were told."""
import bisect, collections, itertools
import numpy as np
from . import added_rules, model
from .model import MEMORY

NEVER, LIMIT = 10**12, 60
PG_TROUBLE = (None, "40003", "53000", "58030", "57P01", "57P03")


def brief(op):
    return {k: v for k, v in op.items() if k not in ("answer", "attempts", "seen")} | {"last": op.get("attempts", [None])[-1]}


def note_faults(ops):
    """Tells each op which faults had a node of its own while it was there. That excuses nothing, but shows which violations belong together."""
    faults = [o for o in ops if o["kind"] == "fault" and o["nodes"]]
    for op in (o for o in ops if "attempts" in o):
        op["under"] = sorted({f["name"] for a in op["attempts"] for f in faults if a["node"] in f["nodes"] and f["t0"] < a["t1"] and f["t1"] > a["t0"]})


def faults_behind(evidence):
    return {name for e in evidence if isinstance(e, dict) for name in e.get("under", ())} or {"no fault"}


class Verdict:
    def __init__(self):
        self.broken, self.counts, self.worst = collections.defaultdict(list), collections.Counter(), collections.defaultdict(float)

    def fail(self, rule, *evidence):
        self.broken[rule].append(evidence)


class Timeline:
    """What the clock says of a table's versions."""

    def __init__(self, ops):
        known = [o for o in ops if o.get("version") is not None and "as_of" not in o]
        ended = sorted((o["t1"], o["version"]) for o in known)
        begun = sorted((o["joins"]["t0"] if "joins" in o else o["t0"], o["version"]) for o in known if o["kind"] == "read")
        self.ends, self.highest = [t for t, _ in ended], list(itertools.accumulate((v for _, v in ended), max, initial=-1))
        begun = [(t, version) for t, version in begun if version >= self.before(t)]  # a stale read breaks its own rule, and is no witness for others
        self.starts, self.lowest = [t for t, _ in begun], list(itertools.accumulate((v for _, v in reversed(begun)), min, initial=NEVER))[::-1]

    def before(self, t):
        """The highest version that anybody had been told of by t."""
        return self.highest[bisect.bisect_left(self.ends, t)]

    def after(self, t):
        """The lowest version that a query sent after t has read."""
        return self.lowest[bisect.bisect_right(self.starts, t)]

    def span(self, op):
        """The op took effect, if at all, in a version above the first of these and not above the second."""
        if op.get("version") is not None:
            return op["version"] - 1, op["version"]
        return self.before(op["t0"]), self.after(op["t1"]) if op["outcome"] == "ok" else NEVER


class Table:
    """Works out, for each unit, the span of versions in which it was born and that in which it died; then holds every answer to that."""

    def __init__(self, v, name, ops):
        self.v, self.name, self.time = v, name, Timeline(ops)
        self.writes = {o["b"]: o for o in ops if o["kind"] == "write"}
        self.deletes = [o for o in ops if o["kind"] == "delete" and o["outcome"] != "refused"]
        self.reads = [o for o in ops if o["kind"] == "read" and o["outcome"] == "ok"]
        batches = [self.writes[b] for b in sorted(self.writes)]
        self.unit = np.array([o["b"] * 4 + p for o in batches for p in (0, 1 if o["keyed"] else 2)], dtype=np.int64)
        self.n = np.repeat([o["n"] // 2 for o in batches], 2)
        self.s = self.n * (self.n - 1) + self.n * (self.unit % 4 > 0)
        self.born_lo, self.born_hi = np.repeat([self.time.span(o) for o in batches], 2, axis=0).T.copy()
        self.refused = np.repeat([o["outcome"] == "refused" and len(o["attempts"]) == 1 for o in batches], 2)
        self.acked_at = np.repeat([o["t1"] if o["outcome"] == "ok" else np.inf for o in batches], 2)
        self.sent_at = np.repeat([o["t0"] for o in batches], 2)
        self.died_lo, self.died_hi = np.full((2, len(self.unit)), NEVER)
        self.killer = np.full(len(self.unit), -1)
        self.told = set()

    def fail(self, rule, which, *evidence):
        for b in np.unique(self.unit[which] // 4).tolist():
            if (rule, b) not in self.told:
                self.told.add((rule, b))
                overtaken = rule == "counted_twice" and self.writes[b].get("overtakes")
                self.v.fail("overtaken_lines_counted_twice" if overtaken else rule, self.name, brief(self.writes[b]), *evidence)

    def present(self, read):
        """Which units a census shows. Each must be known, whole and there once."""
        unit, n, s = model.unpack(read["answer"]).T
        at = np.minimum(np.searchsorted(self.unit, unit), len(self.unit) - 1)
        if (self.unit[at] != unit).any() or len(set(unit)) < len(unit):
            self.v.fail("phantom_rows", self.name, unit[self.unit[at] != unit][:5].tolist(), brief(read))
        self.fail("counted_twice", at[n > self.n[at]], brief(read))
        self.fail("half_applied", at[(n < self.n[at]) | (n == self.n[at]) & (s != self.s[at])], brief(read))
        here = np.zeros(len(self.unit), bool)
        here[at] = True
        self.fail("refused_write_applied", here & self.refused, brief(read))
        self.fail("phantom_rows", here & (self.sent_at > read["t1"]), brief(read))
        return here

    def follow_censuses(self):
        censuses = sorted((o for o in self.reads if o["question"] in ("census", "past", "stream")), key=lambda o: o["version"])
        last, last_seen = None, self.born_lo.copy()
        for read in censuses:
            version, here = read["version"], self.present(read)
            self.v.counts["censuses checked"] += 1
            if last and last[0]["version"] == version and (last[1] != here).any():
                self.v.fail("one_version_two_contents", self.name, self.unit[last[1] != here][:5].tolist(), brief(last[0]), brief(read))
            self.fail("seen_before_its_version", here & (self.born_lo >= version), brief(read))
            self.fail("came_back", here & (self.died_hi < NEVER), brief(read))
            begun = np.repeat(here.reshape(-1, 2).any(axis=1), 2)
            self.born_hi[begun] = np.minimum(self.born_hi[begun], version)
            self.born_lo = np.where(self.born_hi > version, np.maximum(self.born_lo, version), self.born_lo)
            last_seen[here] = version
            gone = ~here & (self.born_hi <= version) & (self.died_hi == NEVER)
            self.died_lo[gone], self.died_hi[gone] = last_seen[gone], version
            last = read, here
        self.died_lo[self.died_hi == NEVER] = np.where(self.born_hi < NEVER, NEVER, self.born_lo)[self.died_hi == NEVER]
        if not last or last[0]["version"] < self.born_hi[self.born_hi < NEVER].max(initial=0) or ((self.acked_at < np.inf) & (self.born_hi == NEVER)).any():
            self.v.fail("no_final_census", self.name)

    def explain_deaths(self):
        """Every unit that went must have had a DELETE, and every DELETE must have taken what it says, in one version."""
        dead = self.died_hi < NEVER
        suspects = []
        for op in self.deletes:
            lo, hi = self.time.span(op)
            match = model.deleted_by(op["what"], self.unit)
            suspects.append(match & dead & (np.maximum(self.died_lo, lo) < np.minimum(self.died_hi, hi)) & (self.born_lo < hi))
            if op["outcome"] == "ok":
                self.fail("delete_missed_rows", match & (self.acked_at < op["t0"]) & (self.died_lo >= hi), brief(op))
        number = np.sum(suspects, axis=0) if suspects else np.zeros(len(dead), int)
        self.fail("write_lost", dead & (number == 0))
        for k, (op, maybe) in enumerate(zip(self.deletes, suspects)):
            sure, (lo, hi) = maybe & (number == 1), self.time.span(op)
            if sure.any():
                lo, hi = max(lo, self.died_lo[sure].max()), min(hi, self.died_hi[sure].min())
                if lo >= hi:
                    self.v.fail("delete_not_atomic", brief(op))
                self.died_lo[sure], self.died_hi[sure], self.killer[sure] = lo, hi, k
            if op["outcome"] == "ok" and not self.n[sure].sum() <= op["answer"][0]["count"] <= self.n[maybe].sum():
                self.v.fail("delete_count_wrong", op["answer"], int(self.n[sure].sum()), int(self.n[maybe].sum()), brief(op))
        if all(op["outcome"] == "ok" for op in self.deletes):
            told, went = sum(op["answer"][0]["count"] for op in self.deletes), int(self.n[dead & (number > 0)].sum())
            self.v.counts["rows deleted"] += went
            if told != went:
                self.v.fail("delete_count_wrong", "in all", told, went)

    def state(self, version):
        """The units that the version surely has, and those that it may have."""
        return (self.born_hi <= version) & (self.died_lo >= version), (self.born_lo < version) & (self.died_hi > version)

    def check_postgres(self):
        """Such an answer names no version, so some version of its time must fit it."""
        for read in (o for o in self.reads if o["question"] == "postgres"):
            here = self.present(read)
            lo = max(self.time.before(read["t0"]), self.born_lo[here].max() + 1)
            states = (self.state(version) for version in range(lo, min(self.time.after(read["t1"]), self.time.highest[-1]) + 1))
            if not any((here >= sure).all() and (here <= maybe).all() for sure, maybe in states):
                self.v.fail("fits_no_version", brief(read))
            self.v.counts["postgres answers checked"] += 1

    def check_added_columns(self):
        """No rewrite may lose the values of a column that was added while it ran."""
        column = np.repeat([self.writes[b].get("added") or "" for b in sorted(self.writes)], 2)
        for read in (o for o in self.reads if o["question"] == "added"):
            here, (sure, maybe), filled = self.present(read), self.state(read["version"]), column == read["column"]
            self.fail("values_lost", filled & sure & ~here, brief(read))
            self.fail("phantom_values", here & ~(filled & maybe), brief(read))
            self.v.counts["answers about added columns checked"] += 1

    def check_sizes(self):
        for read in (o for o in self.reads if o["question"] == "size"):
            sure, maybe = self.state(read["version"])
            if not self.n[sure].sum() <= read["rows"] <= self.n[maybe].sum():
                self.v.fail("wrong_size", brief(read), int(self.n[sure].sum()), int(self.n[maybe].sum()))
            self.v.counts["sizes checked"] += 1

    def check_aggregates(self):
        """Where the record leaves open whether a write or a DELETE was in the version, both are tried."""
        parts = [model.rows(b, o["n"], o["keyed"]) for b, o in self.writes.items()]
        rows = {c: np.concatenate([p[c] for p in parts]) for c in parts[0]}
        owner = np.searchsorted(self.unit, rows["b"] * 4 + rows["p"])
        for name, (_, grouping) in model.QUESTIONS.items():
            family = "local_time" if name in model.LOCAL_TIME else "moving_window" if name in model.MOVING else None
            keep, group = grouping(rows)
            groups, group = np.unique(group[keep], return_inverse=True)
            cells, cell = np.unique(owner[keep] * len(groups) + group, return_inverse=True)
            n, s = np.bincount(cell), np.bincount(cell, rows["w"][keep]).astype(np.int64)  # exact: each is far below 2^53
            cell_unit, cell_group = np.divmod(cells, len(groups))
            weight = np.bincount(cell_unit, s, len(self.unit)).astype(np.int64)

            def expected(here):
                on, total = here[cell_unit], np.zeros((2, len(groups)), np.int64)
                np.add.at(total[0], cell_group[on], n[on])
                np.add.at(total[1], cell_group[on], s[on])
                return np.column_stack([groups, *total])[total[0] > 0]

            for read in (o for o in self.reads if o["question"] == name):
                got, version = model.unpack(read["answer"]), read["version"]
                sure, maybe = self.state(version)
                open_ = np.flatnonzero(maybe & ~sure & (weight > 0))
                births = [("write", self.unit[u] // 4) if self.born_hi[u] > version else None for u in open_]
                deaths = [None if self.died_lo[u] >= version or self.died_hi[u] == NEVER else ("delete", self.killer[u]) if self.killer[u] >= 0 else ("unit", u) for u in open_]
                events = {e: k for k, e in enumerate(set(births + deaths) - {None})}
                if len(events) > 16:
                    self.v.counts["aggregates too open to check"] += 1
                    continue
                worlds = np.arange(1 << len(events))
                alive = np.array([(worlds >> events[b] & 1 if b else 1) & (~worlds >> events[d] & 1 if d else 1) | 0 * worlds for b, d in zip(births, deaths)],
                                 dtype=bool).reshape(len(open_), len(worlds))
                fitting = np.flatnonzero(weight[sure].sum() + weight[open_] @ alive == got[:, 2].sum())
                here = sure.copy()
                if len(fitting):
                    here[open_] = alive[:, fitting[0]]
                if not np.array_equal(expected(here), got):
                    self.v.fail(f"wrong_{family}:{name}" if family else "wrong_aggregate", brief(read), "rows and groups", int(got[:, 1].sum()), len(got),
                                "expected about", int(expected(here)[:, 1].sum()), len(expected(here)))
                self.v.counts[f"answers of {family} checked" if family else "aggregates checked"] += 1

    def check_retention(self):
        for read in self.reads:
            here = self.present(read)
            young = (self.acked_at < read.get("joins", read)["t0"]) & (self.sent_at + model.RETENTION - 1 > read["t1"])
            self.fail("expired_early", young & ~here, brief(read))
            self.v.counts["retention answers checked"] += 1
            self.v.counts["retention answers with rows gone"] += bool((~here & (self.acked_at < read["t0"])).any())


def check_order(v, ops):
    """Versions agree with the clock, and what is sent again is told what it was told before."""
    time, first = Timeline(ops), {o.get("id") or o["b"]: o for o in ops if o["kind"] in ("write", "delete", "ddl")}
    for op in (o for o in ops if o.get("outcome") == "ok"):
        version, known = op.get("version"), time.before(op["t0"])
        if op["kind"] == "read" and op["question"] != "postgres":
            joins = op.get("joins")
            if version is None or version != op.get("as_of", version):
                v.fail("version_not_named", brief(op))
            elif "as_of" not in op and version < (time.before(joins["t0"]) if joins else known):
                v.fail("stale_read", known, brief(op))
        elif op["kind"] == "write" and version is not None and version <= known:
            v.fail("written_into_the_past", known, brief(op))
        elif op["kind"] in ("resend", "repeat"):
            was = first.get(op.get("id") or op["b"])
            v.counts["repeats checked"] += 1
            if op.get("altered") or was and was["outcome"] == "ok" and (was["version"], was.get("answer")) != (version, op.get("answer")):
                v.fail("repeat_got_another_answer", brief(op), op.get("answer"), was and brief(was), was and was.get("answer"))


def check_joins(v, ops):
    """Until a job can have been swept, its id gives the same rows of the same version, on any node."""
    died = {o["id"]: max(o["deaths"], default=0) for o in ops if o["kind"] == "fault" and "deaths" in o}  # it was still open then
    reads, answers = [o for o in ops if o["kind"] == "read" and o.get("id")], {}
    joined = {o["id"]: o["joins"] for o in reads if "joins" in o}
    for op in sorted((o for o in reads if o["id"] in joined), key=lambda o: o["t1"]):
        joins = joined[op["id"]]
        if op["t1"] > max(joins["t0"], died.get(op["id"], 0)) + model.SWEEP - 2 or not ("joins" in op or joins["single"]):
            continue  # of several attempts, the one that answered may have stayed on its node
        if op["outcome"] != "ok":
            v.counts["joins that failed"] += "joins" in op
        elif (first := answers.setdefault(op["id"], op)) is not op:
            v.counts.update({"joins compared": 1, "joins compared after the history": op["t0"] > joins["t0"] + 2 * model.HISTORY})
            if (op["version"], op["answer"]) != (first["version"], first["answer"]):
                v.fail("join_gave_another_version", brief(op), brief(first))


def check_script(v, ops):
    """Replays one client's statements on its own table. Sent again, a statement must change nothing and give its first answer."""
    table, copied, answers, last, doubt = None, [], {}, {}, 0
    for op in ops:
        if op["kind"] == "script":
            last, step = op, op["step"]
            if op.get("again"):
                v.counts[f"resent {'no-ops' if op['idle'] else 'INSERT..SELECTs' if step == 'copy' else 'scripted statements'} checked"] += 1
                if op["outcome"] == "ok" and op["answer"] != answers[op["id"]]:
                    v.fail("repeat_got_another_answer", brief(op), op["answer"], answers[op["id"]])
            elif op["outcome"] != "ok":
                doubt = op["t1"] + 130 if op["outcome"] == "unknown" or len(op["attempts"]) > 1 else doubt  # an attempt may yet land
            else:
                answers[op["id"]] = op["answer"]
                if step == "drop":
                    table = None
                elif step == "create":
                    table = table or [["x", f"life{op['n']}"], []]
                elif step == "alter" and table and op["column"] not in table[0]:
                    table = [table[0] + [op["column"]], table[1]]
                elif step == "insert" and table:
                    table = [table[0], table[1] + [op["n"]]]
                elif step == "copy" and table:
                    copied = sorted(copied + [[op["n"], x] for x in table[1]])
        elif op["kind"] == "look" and op["attempts"][-1]["status"] in (200, 404):
            v.counts["scripted tables checked"] += 1
            if op["seen"] != table and op["t0"] > doubt:
                rule = "table_is_not_as_scripted" if not last.get("again") else "resent_noop_took_effect" if last["idle"] else "resent_statement_took_effect"
                v.fail(rule, "expected", table, "saw", op["seen"], brief(last), brief(op))
            table = op["seen"]
        elif op["kind"] == "look_at_copy" and op["outcome"] == "ok":
            v.counts["scripted tables checked"] += 1
            if op["seen"] != copied and op["t0"] > doubt:
                v.fail("insert_select_not_once", "expected", len(copied), "saw", len(op["seen"]), brief(op))
            copied = op["seen"]


def lives(ops):
    """For each life of `s`, its statements by step."""
    found = collections.defaultdict(dict)
    for op in ops:
        if op["kind"] == "ddl":
            found[op["life"]][op["step"]] = op
    return found


def check_remade(v, ops):
    """A table that is made again gets nothing of the old one's, and loses nothing of its own."""
    life_of, table, seen_in = lives(ops), Table(v, "s", ops), collections.defaultdict(set)
    last_began = np.repeat([table.writes[b]["attempts"][-1 if table.writes[b]["door"] == "csv" else 0]["t0"] for b in sorted(table.writes)], 2)
    for read in table.reads:
        number = int(read["columns"][0][4:])
        life, here = life_of[number], table.present(read)
        if read["t1"] < life["create"]["t0"] or read["t0"] > life["drop"]["t1"]:
            v.fail("stale_read", "of a dropped table", brief(read))
        if read["columns"][1:] != [f"added{number}"] and (read["columns"][1:] or life["alter"]["outcome"] == "ok" and read["t0"] > life["alter"]["t1"]):
            v.fail("wrong_columns", brief(read))
        table.fail("write_lost", ~here & (last_began > life["create"]["t1"]) & (table.acked_at < min(read["t0"], life["drop"]["t0"])), brief(read))
        table.fail("half_applied", here != here.reshape(-1, 2)[:, ::-1].ravel(), brief(read))
        for b in (table.unit[here] // 4).tolist():
            seen_in[b].add(number)
        v.counts["answers of the remade table checked"] += 1
    for b, numbers in seen_in.items():
        op = table.writes[b]
        once = op["door"] == "insert" or len(op["attempts"]) == 1
        if once and len(numbers) > 1 or len(op["attempts"]) == 1 and op["t1"] < life_of[max(numbers)]["create"]["t0"]:
            v.fail("row_of_another_life", sorted(numbers), brief(op))
    v.counts["lives of the remade table"] = len(life_of)


def check_errors(v, ops):
    """Only a mistake is refused. All else is 429 or 503, with Retry-After."""
    alive = [(life["create"]["t1"], life["drop"]["t0"]) for life in lives(ops).values() if "drop" in life]
    flips = [o for o in ops if o["kind"] == "fault" and o["name"] in ("flipped-reads", "disk-corrupt", "disks-nicked", "spill-corrupt")]
    damages = [o for o in ops if o["kind"] == "fault" and o["name"] in added_rules.DAMAGES]
    hunted = {o["id"]: len(o["deaths"]) for o in ops if o["kind"] == "fault" and "deaths" in o}
    time = Timeline([o for o in ops if o.get("table") == "m"])
    for op in ops:
        for a in op.get("attempts", ()):
            status = a["status"]
            v.counts[f"replies: {a.get('sqlstate') or status or ('ok by postgres' if 'error' not in a else 'cut short' if a.get('began') else 'none')}"] += 1
            if added_rules.allows(op, a, damages):
                fine = True
            elif status in (404, 409, 410, 500) and "joins" in op and a["t1"] > op["joins"]["t0"] + model.HISTORY:
                fine = True  # jobs.md: its files may have gone
            elif status == 500 or a.get("sqlstate") == "XX000":
                fine = any(f["t0"] < op["t1"] and op["t0"] < f["t1"] and (f["name"] == "flipped-reads" or op.get("question") == "sorted") for f in flips)
            elif a.get("pg"):
                fine = a.get("sqlstate") in PG_TROUBLE
            elif status in (429, 503):
                fine = a["retry_after"] is not None
            elif op.get("door") == "bad":
                fine = status in (None, 400)
            elif op.get("altered") or op["kind"] == "reuse":
                fine = status in (None, 409) or op["kind"] == "reuse" and status == 400
            elif (op["kind"], status) in (("look", 404), ("greedy", 422)):
                fine = True
            elif status is None or status < 300:
                fine = True
            elif op.get("table") == "s" and op["kind"] in ("read", "write"):
                fine = status in (400, 404, 409) and not any(lo < op["t0"] and a["t1"] < hi for lo, hi in alive)
            else:  # a version is kept for its history after the next one, which came after any query that still read it
                fine = status == 404 and "as_of" in op and time.after(a["t1"] - model.HISTORY + 1) > op["as_of"]
            if not fine and (op["kind"] == "repeat" or op.get("again")) and 400 <= status < 500:
                v.fail("applied_statement_refused", a, brief(op))
            elif not fine and op["kind"] == "reuse" and status == 200:
                v.fail("one_id_two_statements", brief(op))
            elif not fine and status == 500 and op.get("id") in hunted:
                v.fail("query_failed_as_claimants_died", hunted[op["id"]], brief(op))
            elif not fine:
                v.fail(f"undocumented_error_{a.get('sqlstate') or status}", a, brief(op))
        if op["kind"] == "clock" and op["now"] is not None:
            off = max(op["t0"] - op["now"], op["now"] - op["t1"])
            v.worst["error of now(), s"] = max(v.worst["error of now(), s"], off)
            if off > 5:
                v.fail("now_is_wrong", off, brief(op))


QUERIES = ("read", "see", "see_untimed", "look", "look_at_copy", "clock", "tight_join")  # a DELETE is a write, which contention may delay


def check_waits(v, ops):
    """The 60 s run from the first attempt. They begin anew when an outage ends, or a fault of the client's own node, or when a claimant is killed."""
    faults, machine = [o for o in ops if o["kind"] == "fault"], [o for o in ops if o["kind"] == "machine"]
    deaths, hunted = [t for f in faults for t in f.get("deaths", ())], {f["id"] for f in faults if "deaths" in f}
    outages = [f for f in faults if f["excuses"]]
    for op in (o for o in ops if "attempts" in o):
        if op["retried"] and op["outcome"] == "unknown":
            v.fail("never_finished", brief(op))
        excused = [(f["t0"], f["t1"]) for f in outages if f["t0"] < op["t1"] and f["t1"] > op["t0"]] + \
                  [(max(f["t0"], a["t0"]), min(f["t1"], a["t1"])) for a in op["attempts"] for f in faults
                   if a["node"] in f["nodes"] and f["t0"] < a["t1"] and f["t1"] > a["t0"]]
        excused += [(t, t) for t in deaths if op["t0"] < t < op["t1"]]
        since, wait = op["t0"], 0
        for lo, hi in sorted(excused) + [(op["t1"], op["t1"])]:
            wait, since = max(wait, lo - since), max(since, hi)
        wait -= op.get("dawdle", 0) * sum(a.get("began") == 200 for a in op["attempts"])
        v.worst[f"wait of a {op['kind']}, store well, s"] = max(v.worst[f"wait of a {op['kind']}, store well, s"], wait)
        v.worst[f"wait of a {op['kind']}, in all, s"] = max(v.worst[f"wait of a {op['kind']}, in all, s"], op["t1"] - op["t0"])
        if op["kind"] in QUERIES and wait > LIMIT:
            share = starved(machine, op["t0"], op["t1"])
            if share > 0.05:
                v.fail("over_60s_on_a_starved_store", round(wait), "starved", share, brief(op))
            else:
                v.fail("over_60s_after_last_claimant_died" if op.get("id") in hunted else "query_took_over_60s", round(wait), "starved", share, brief(op))
    v.worst["requests that took the store itself over 0.5 s, %"] = 100 * starved(machine, 0, np.inf)


def starved(machine, t0, t1):
    """The share of requests, between those times, that the store was slow to answer although no fault asked for that."""
    some = [o for o in machine if t0 < o["t1"] < t1 + 1]
    return sum(o.get("slow", 0) for o in some) / max(1, sum(o.get("requests", 0) for o in some))


def check_nodes(v, ops):
    """A node stays within its memory, says when it cannot serve, and does not wait for its disk."""
    def outage(t0, t1):
        return any(o["kind"] == "fault" and o["excuses"] and o["t0"] < t1 and o["t1"] > t0 for o in ops)

    over = set()
    for op in ops:
        if op["kind"] == "machine":
            v.worst[f"memory of a node, of {MEMORY} MiB"] = max(v.worst[f"memory of a node, of {MEMORY} MiB"], *op["mib"])
            was, over = over, {i for i, mib in enumerate(op["mib"]) if mib > MEMORY}
            for i in over - was:
                doing = [o for o in ops if o["kind"] in ("wide_delete", "greedy") for a in o["attempts"] if a["node"] == i and a["t0"] < op["t1"] < a["t1"] + 2]
                v.fail("memory_exceeded" + (f":{doing[0]['kind']}" if doing else ""), "node", i, op["mib"][i], "MiB at", op["t1"])
        elif op["kind"] == "wide_delete" and op["outcome"] == "ok" and op["expected"] not in (None, op["answer"][0]["count"]):
            v.fail("delete_count_wrong", op["answer"], brief(op))
        elif op["kind"] == "health":
            v.counts["cut-off nodes watched"] += 1
            if any(status == 200 and t > op["t0"] + LIMIT for t, status in op["during"]):
                v.fail("healthy_while_cut_off", op["node"], op["match"] or "all requests", op["t0"])
            if op["after"][-1][1] != 200 and not outage(op["t1"], op["after"][-1][0]):
                v.fail("unhealthy_after_the_cut", op["node"], op["match"] or "all requests", op["t1"])
        elif op["kind"] == "fault" and op.get("stalled_for", 0) >= 45:
            for o in (o for o in ops if o["kind"] == "write" or o.get("question") in ("census", "fields") and not o.get("job") and o.get("id")):
                a = o["attempts"][0]
                if a["node"] in op["nodes"] and op["t0"] < a["t0"] < op["t0"] + 10 and not outage(a["t0"], a["t1"]):
                    v.counts["requests to a node with a stalled disk"] += 1
                    if a["t1"] > op["t1"] - 1:
                        v.fail("waited_for_a_stalled_disk", brief(o))


def judge(ops):
    v = Verdict()
    note_faults(ops)
    of = {name: [o for o in ops if o.get("table") == name] for name in ("m", "lp", "lo", "r", "s")}
    for name in ("m", "lp", "lo"):
        table = Table(v, name, of[name])
        table.follow_censuses()
        table.explain_deaths()
        if name == "m":
            table.check_postgres()
            table.check_added_columns()
            table.check_sizes()
            table.check_aggregates()
    Table(v, "r", of["r"]).check_retention()
    check_remade(v, of["s"])
    for some in of.values():
        check_order(v, some)
    for name in {o["table"] for o in ops if o["kind"] == "script"}:
        check_script(v, [o for o in ops if o.get("table") == name])
    added_rules.judge(v, ops, brief)
    check_joins(v, ops)
    check_nodes(v, ops)
    check_errors(v, ops)
    check_waits(v, ops)
    for op in ops:
        if op["kind"] == "harness_error" or op["kind"] == "audit" and not op["passed"]:
            v.fail(op.get("name", op["kind"]), op)
        if op["kind"] in ("write", "delete", "ddl", "alter"):
            v.counts.update({f"{op['kind']}s {op['outcome']}": 1, "lines that overtook their first request": op.get("overtakes", 0)})
        elif op["kind"] == "read":
            v.counts.update({"answers of jobs": op.get("job", 0), "answers of jobs with a task run twice": op.get("raced", 0) > 0})
            v.counts.update({"sampled plans": "rollup" in op, "sampled plans with rollups": op.get("rollup", 0)})
    return v
