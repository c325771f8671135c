"""Shows that the checker can fail: each error is planted in a copy of a real record, and must trip its rule."""
import multiprocessing
import numpy as np
import check, model


def reads(ops, *questions):
    return sorted((o for o in ops if o["kind"] == "read" and o["table"] == "m" and o["outcome"] == "ok" and o["question"] in questions),
                  key=lambda o: o["t0"])


def middle(some):
    return some[len(some) // 2]


def edit(ops, change):
    """Changes what every census says of one acknowledged batch that nothing deleted."""
    final = model.unpack(reads(ops, "census")[-1]["answer"])[:, 0]
    b = middle([o["b"] for o in ops if o["kind"] == "write" and o["outcome"] == "ok" and o["table"] == "m" and o["b"] * 4 + 1 in final])
    for read in reads(ops, "census", "past", "stream", "postgres"):
        a = model.unpack(read["answer"])
        read["answer"] = model.pack(change(a, a[:, 0] // 4 == b))


def lost_batch(ops, wins):
    edit(ops, lambda a, it: a[~it])


def doubled_batch(ops, wins):
    edit(ops, lambda a, it: a * np.where(it[:, None], [1, 2, 2], 1))


def half_batch(ops, wins):
    edit(ops, lambda a, it: a - np.where(it[:, None], [0, 1, 0], 0))


def stale_read(ops, wins):
    some = reads(ops, "census")
    middle(some).update(answer=some[2]["answer"], version=some[2]["version"])


def stale_rows_under_a_fresh_version(ops, wins):
    some = reads(ops, "census")
    middle(some)["answer"] = some[2]["answer"]


def stale_postgres_read(ops, wins):
    reads(ops, "postgres")[-1]["answer"] = reads(ops, "census")[2]["answer"]


def sum_off_by_one(ops, wins):
    read = reads(ops, "fields")[-1]
    a = model.unpack(read["answer"])
    a[0, 2] += 1
    read["answer"] = model.pack(a)


def added_column_lost(ops, wins):
    read = [o for o in reads(ops, "added") if len(model.unpack(o["answer"]))][-1]
    read["answer"] = model.pack(model.unpack(read["answer"])[1:])


def refused_write_applied(ops, wins):
    middle([o for o in ops if o["kind"] == "write" and o["table"] == "m" and o["outcome"] == "ok" and len(o["attempts"]) == 1])["outcome"] = "refused"


def delete_miscounted(ops, wins):
    middle([o for o in ops if o["kind"] == "delete" and o["outcome"] == "ok"])["answer"][0]["count"] += 1


def resend_got_a_new_version(ops, wins):
    middle([o for o in ops if o["kind"] == "resend" and o["version"]])["version"] += 1


def slow_query(ops, wins):
    read = reads(ops, "census")[-1]
    read["t1"] += 61


def zombie_commit(ops, wins):
    first = {w["key"]: w for w in sorted(wins, key=lambda w: -w["done"])}  # a slot that is won again after trimming counts for nothing
    w = middle([w for w in first.values() if "/m/_delta_log/" in w["key"] and w["sure"] and '"carrier"' in w["head"]])
    ops.append(dict(kind="nodes", t1=w["sent"] - 1, expired=check.re.findall(r'"(\w{16})"', w["head"])))


def slow_query_after_claimants_died(ops, wins):
    read = [o for o in reads(ops, "census") if o["id"]][-1]
    ops.append(dict(kind="fault", name="claimants", nodes=[], excuses=False, t0=read["t0"], t1=read["t1"], id=read["id"], deaths=[read["t1"]]))
    read["t1"] += 61


def query_fails_as_claimants_die(ops, wins):
    read = [o for o in reads(ops, "values") if o["id"] and "joins" not in o][-1]
    ops.append(dict(kind="fault", name="claimants", nodes=[], excuses=False, t0=read["t0"], t1=read["t1"], id=read["id"], deaths=[read["t1"]] * 6))
    read["attempts"][-1]["status"], read["outcome"], read["retried"] = 500, "unknown", False


def script(ops, t="d0"):
    return [o for o in ops if o.get("table") == t]


def resent(ops, idle):
    """The look that follows a statement which was sent again."""
    for t in ("d0", "d1"):
        for before, op, look in zip(script(ops, t), script(ops, t)[1:], script(ops, t)[2:]):
            if op.get("again") and op["idle"] == idle and look["kind"] == before["kind"] == "look" and look["seen"] and look["seen"] == before["seen"]:
                return look
    raise IndexError


def resent_noop_drops_the_table(ops, wins):
    resent(ops, True)["seen"] = None


def resent_statement_adds_a_row(ops, wins):
    resent(ops, False)["seen"][1].append(0)


def table_changes_by_itself(ops, wins):
    [look for op, look in zip(script(ops), script(ops)[1:]) if op.get("step") == "insert" and not op.get("again") and look.get("seen")][0]["seen"][1].pop()


def insert_select_doubled(ops, wins):
    [o for o in ops if o["kind"] == "look_at_copy" and o["seen"]][0]["seen"] *= 2


def resent_statement_refused(ops, wins):
    op = [o for o in ops if o.get("again") and o["outcome"] == "ok"][-1]
    op["attempts"][-1]["status"], op["outcome"] = 404, "refused"


def id_used_for_another_table(ops, wins):
    op = [o for o in ops if o["kind"] == "set_up"][-1]
    ops.append({**op, "kind": "reuse"})


def overtaken_lines_doubled(ops, wins):
    read = [o for o in ops if o["kind"] == "read" and o["table"] == "lo" and o["outcome"] == "ok"][-1]
    a = model.unpack(read["answer"])
    b = [o["b"] for o in ops if o.get("overtakes") and o["b"] * 4 in a[a[:, 1] == 3, 0]][0]
    read["answer"] = model.pack(a * np.where(a[:, :1] // 4 == b, [1, 2, 2], 1))


def foreign_404_taken_for_no_table(ops, wins):
    read = middle([o for o in reads(ops, "census") if "joins" not in o])
    read["attempts"][-1]["status"], read["outcome"] = 404, "refused"


def join_at_another_version(ops, wins):
    joins = [o for o in reads(ops, "census", *model.QUESTIONS) if "joins" in o and o["t1"] < o["joins"]["t0"] + model.SWEEP - 2]
    [o for o in joins if any(p is not o and (p["id"], p["version"]) == (o["id"], o["version"]) for p in joins)][0]["version"] += 1


def one_row_too_many(ops, question):
    read = reads(ops, question)[-1]
    a = model.unpack(read["answer"])
    a[0, 1] += 1
    read["answer"] = model.pack(a)


def row_in_the_wrong_local_day(ops, wins):
    one_row_too_many(ops, "local_days")


def moving_sum_wrong(ops, wins):
    one_row_too_many(ops, "moving_integers")


def size_wrong(ops, wins):
    reads(ops, "size")[-1]["rows"] *= 2


def memory_exceeded(ops, wins):
    [o for o in ops if o["kind"] == "machine"][0]["mib"][0] = 513


def watched(ops, during, after):
    ops.append(dict(kind="health", node=0, match="", t0=0, t1=72, during=[(61, during)], after=[(134, after)]))


def healthy_while_cut_off(ops, wins):
    watched(ops, 200, 200)


def never_healthy_again(ops, wins):
    watched(ops, 503, 503)


def write_waits_for_a_stalled_disk(ops, wins):
    a = [o for o in ops if o["kind"] == "write"][0]["attempts"][0]
    ops.append(dict(kind="fault", name="stall_disk", nodes=[a["node"]], excuses=False, t0=a["t0"] - 1, t1=a["t1"]))


def healthy_node_fenced(ops, wins):
    beat = [w for w in wins if w["head"].startswith('{"beat"')][0]
    wins.append({**beat, "head": '{"fence"', "done": beat["done"] + 1e-6})


def node_stays_unwell(ops, wins):
    [o for o in ops if o.get("name") == "node_does_not_recover" and o["passed"]][0]["passed"] = False


def node_panics(ops, wins):
    ops.append(dict(kind="audit", name="node_panicked", passed=False))


PLANTS = {lost_batch: "write_lost", doubled_batch: "counted_twice", half_batch: "half_applied", stale_read: "stale_read",
          stale_rows_under_a_fresh_version: "came_back", stale_postgres_read: "fits_no_version", sum_off_by_one: "wrong_aggregate",
          added_column_lost: "values_lost", refused_write_applied: "refused_write_applied", delete_miscounted: "delete_count_wrong",
          resend_got_a_new_version: "repeat_got_another_answer", slow_query: "query_took_over_60s", zombie_commit: "expired_node_committed",
          slow_query_after_claimants_died: "over_60s_after_last_claimant_died", query_fails_as_claimants_die: "query_failed_as_claimants_died",
          resent_noop_drops_the_table: "resent_noop_took_effect", resent_statement_adds_a_row: "resent_statement_took_effect",
          table_changes_by_itself: "table_is_not_as_scripted", insert_select_doubled: "insert_select_not_once",
          resent_statement_refused: "applied_statement_refused", id_used_for_another_table: "one_id_two_statements",
          overtaken_lines_doubled: "overtaken_lines_counted_twice", foreign_404_taken_for_no_table: "undocumented_error_404",
          join_at_another_version: "join_gave_another_version", row_in_the_wrong_local_day: "wrong_local_time:local_days",
          moving_sum_wrong: "wrong_moving_window:moving_integers", size_wrong: "wrong_size", memory_exceeded: "memory_exceeded",
          healthy_while_cut_off: "healthy_while_cut_off", never_healthy_again: "unhealthy_after_the_cut",
          write_waits_for_a_stalled_disk: "waited_for_a_stalled_disk", healthy_node_fenced: "healthy_node_fenced",
          node_stays_unwell: "node_does_not_recover", node_panics: "node_panicked"}


def count(plant):
    """How often the plant's rule is broken once it has been planted. It runs in a process of its own, which has a copy of the record."""
    try:
        plant(*record)
    except IndexError:
        return None
    # Only check_aggregates breaks these rules, and it breaks no other. It takes most of the time.
    family, _, name = PLANTS[plant].partition(":")
    if family not in ("wrong_aggregate", "wrong_local_time", "wrong_moving_window"):
        check.Table.check_aggregates = lambda table: None
    elif name:
        model.QUESTIONS = {name: model.QUESTIONS[name]}
    return len(check.judge(*record).broken[PLANTS[plant]])


def missed(ops, wins):
    """The plants that went unnoticed. The record must have been made with all of the load."""
    global record
    record, before, unnoticed = (ops, wins), check.judge(ops, wins).broken, []
    with multiprocessing.get_context("fork").Pool(8, maxtasksperchild=1) as pool:
        for (plant, rule), after in zip(PLANTS.items(), pool.imap(count, PLANTS)):
            caught = (after or 0) > len(before[rule])
            print(f"  {plant.__name__}: {'caught by ' + rule if caught else 'MISSED' if after is not None else 'NOT PLANTED: the record has no such request'}")
            unnoticed += [] if caught else [plant.__name__]
    return unnoticed
