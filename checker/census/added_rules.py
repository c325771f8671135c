"""The rules for the load of added.py, and the errors that show that they can fail."""
import collections

DAMAGES = ("table-damaged", "garbled-reads")
CURED = 30  # damage.md gives no time for a good copy to take effect


def allows(op, a, damages):
    """Statuses that the plain rules would not."""
    return op.get("table") == "hurt" and a["status"] == 500 and '"damaged"' in a["error"] and any(f["t0"] < a["t1"] and a["t0"] < f["t1"] + CURED for f in damages)


def check_set(v, table, ops, brief):
    puts = {o["x"]: o for o in ops if o["kind"] == "put"}
    acked = [o for o in puts.values() if o["outcome"] == "ok"]
    prunes, told = [o for o in ops if o["kind"] == "prune" and o["outcome"] == "ok"], set()
    rule = "late_drop_took_the_next_table" if table.startswith("late") else \
        {"future": "delete_took_a_good_reading", "newest": "delete_took_the_newest", "kept": "expired_400_days_early", "hurt": "damage_lost_a_write"}[table]

    def fail(name, xs, see):
        if xs := sorted(set(xs) - {x for n, x in told if n == name}):
            told.update((name, x) for x in xs)
            v.fail(name, table, len(xs), xs[:8], xs[0] in puts and brief(puts[xs[0]]), brief(see))

    for see in (o for o in ops if o["kind"] == "see"):
        if see["outcome"] != "ok":
            if table.startswith("late") and see["attempts"][-1]["status"] == 404:
                v.fail(rule, brief(see))
            continue
        v.counts[f"answers of {table.rstrip('0123456789')} checked"] += 1
        seen = collections.Counter(see["seen"])
        due = [o for o in acked if o["t1"] < see["t0"] or o["version"] <= see["version"]]
        fail("counted_twice", [x for x, n in seen.items() if n > 1], see)
        fail("phantom_rows", [x for x in seen if x not in puts or puts[x]["t0"] > see["t1"]], see)
        fail("seen_before_its_version", [o["x"] for o in acked if o["x"] in seen and o["version"] > see["version"]], see)
        fail("stale_read", [o["x"] for o in due if o["version"] > see["version"]], see)
        due = [o for o in due if o["version"] <= see["version"]]
        pruned = max((o["t0"] for o in prunes if o["t1"] < see["t0"]), default=0)
        if table == "newest":
            for k in {o["k"] for o in due}:
                mine = sorted((o for o in due if o["k"] == k), key=lambda o: o["x"])
                if not any(x >= mine[-1]["x"] and x in puts and puts[x]["k"] == k for x in seen):
                    fail(rule, [mine[-1]["x"]], see)
                fail("delete_missed_rows", [o["x"] for o, later in zip(mine, mine[1:]) if later["t1"] < pruned and o["x"] in seen], see)
        else:
            fail(rule, [o["x"] for o in due if not o["doomed"] and o["x"] not in seen], see)
            fail("delete_missed_rows", [o["x"] for o in due if o["doomed"] and o["t1"] < pruned and o["x"] in seen], see)
    for op in (o for o in ops if o["kind"] == "put_again" and o["outcome"] == "ok"):
        v.counts["repeats beside damage checked"] += 1
        if op["version"] != puts[op["x"]]["version"]:
            v.fail("repeat_got_another_answer", brief(op), brief(puts[op["x"]]))


def judge(v, ops, brief):
    tables = collections.defaultdict(list)
    for op in ops:
        if op["kind"] in ("put", "put_again", "see", "prune"):
            tables[op["table"]].append(op)
            v.counts[f"DELETEs of {op['table']} that took over 5 s"] += op["kind"] == "prune" and op["t1"] - op["t0"] > 5
        elif op["kind"] == "tight_join":
            v.counts["tight joins checked" if op["outcome"] == "ok" else "tight joins that failed or were refused"] += 1
            if op["outcome"] == "ok" and op["got"] != op["expected"]:
                v.fail(f"wrong_join:{op['name']}", brief(op))
        elif op["kind"] == "fault" and op.get("taken"):
            v.fail("wrote_into_a_hole", op)
    for name in [name for name, n in v.counts.items() if name.startswith("DELETEs of") and not n]:
        del v.counts[name]
    for table, some in tables.items():
        check_set(v, table, some, brief)
    lines = {o["x"]: o for o in ops if o["kind"] == "untimed"}
    for see in [o for o in ops if o["kind"] == "see_untimed" and o["seen"] is not None][-1:]:
        seen = collections.Counter(x for x, _ in see["seen"])
        for x, at in see["seen"]:
            v.counts["times of lines checked"] += 1
            if not lines[x]["t0"] - 5 < at < (lines[x]["t1"] if lines[x]["outcome"] == "ok" else see["t1"]) + 5:
                v.fail("line_got_a_wrong_time", at, brief(lines[x]))
        for x, op in lines.items():
            if seen[x] > 1 or op["outcome"] == "ok" and not seen[x]:
                v.fail("counted_twice" if seen[x] else "write_lost", brief(op))


def _last(ops, kind, table):
    return [o for o in ops if o["kind"] == kind and o.get("table", "").startswith(table) and o["outcome"] == "ok"][-1]


def _loses(table, name):
    """One more row was acknowledged, which no answer has."""
    def plant(ops, record):
        see = _last(ops, "see", table)
        ops.append({**_last(ops, "put", see["table"]), "x": 10**9, "doomed": False, "t0": see["t0"] - 1, "t1": see["t0"] - 1, "version": see["version"]})
    plant.__name__ = plant.__qualname__ = name
    return plant


good_reading_deleted, newest_deleted = _loses("future", "good_reading_deleted"), _loses("newest", "newest_deleted")
kept_row_expired, row_lost_to_damage = _loses("kept", "kept_row_expired"), _loses("hurt", "row_lost_to_damage")
reloaded_row_dropped = _loses("late", "reloaded_row_dropped")


def join_doubles_a_row(ops, record):
    [o for o in ops if o["kind"] == "tight_join" and o["got"] == o["expected"]][0].update(name="planted", got=-1)


def join_refused(ops, record):
    _last(ops, "tight_join", "")["attempts"][-1].update(status=422, error="planted")


def line_dated_1970(ops, record):
    _last(ops, "see_untimed", "untimed")["seen"][0][1] = 60


def slow_look(ops, record):
    _last(ops, "see", "kept")["t1"] += 61


PLANTS = {good_reading_deleted: "delete_took_a_good_reading", newest_deleted: "delete_took_the_newest", kept_row_expired: "expired_400_days_early",
          row_lost_to_damage: "damage_lost_a_write", reloaded_row_dropped: "late_drop_took_the_next_table", join_doubles_a_row: "wrong_join:planted",
          line_dated_1970: "line_got_a_wrong_time", slow_look: "query_took_over_60s", join_refused: "undocumented_error_422"}
