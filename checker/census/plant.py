"""Shows that the checker can fail: each error is planted in a copy of a real record, and must trip its rule."""
import dataclasses, multiprocessing
import numpy as np
from ..model import Model
from ..record import Attempt, Op
from ..report import CHECKS
from . import added_rules, check, model, rules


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


def lost_batch(ops, record):
    edit(ops, lambda a, it: a[~it])


def doubled_batch(ops, record):
    edit(ops, lambda a, it: a * np.where(it[:, None], [1, 2, 2], 1))


def half_batch(ops, record):
    edit(ops, lambda a, it: a - np.where(it[:, None], [0, 1, 0], 0))


def stale_read(ops, record):
    some = reads(ops, "census")
    middle(some).update(answer=some[2]["answer"], version=some[2]["version"])


def stale_rows_under_a_fresh_version(ops, record):
    some = reads(ops, "census")
    middle(some)["answer"] = some[2]["answer"]


def stale_postgres_read(ops, record):
    reads(ops, "postgres")[-1]["answer"] = reads(ops, "census")[2]["answer"]


def sum_off_by_one(ops, record):
    read = reads(ops, "fields")[-1]
    a = model.unpack(read["answer"])
    a[0, 2] += 1
    read["answer"] = model.pack(a)


def added_column_lost(ops, record):
    read = [o for o in reads(ops, "added") if len(model.unpack(o["answer"]))][-1]
    read["answer"] = model.pack(model.unpack(read["answer"])[1:])


def refused_write_applied(ops, record):
    middle([o for o in ops if o["kind"] == "write" and o["table"] == "m" and o["outcome"] == "ok" and len(o["attempts"]) == 1])["outcome"] = "refused"


def delete_miscounted(ops, record):
    middle([o for o in ops if o["kind"] == "delete" and o["outcome"] == "ok"])["answer"][0]["count"] += 1


def resend_got_a_new_version(ops, record):
    middle([o for o in ops if o["kind"] == "resend" and o["version"]])["version"] += 1


def slow_query(ops, record):
    read = reads(ops, "census")[-1]
    read["t1"] += 61


def zombie_commit(ops, record):
    version = middle([v for v in record.receipts if v.table == "m" and v.carrier])
    before = min(r.sent for r in record.requests if r.verb == "PUT" and r.key == version.key) / 1e6 - 1
    record.ops.append(Op("roster", "", attempts=[Attempt(0, before, before, 200, body={version.carrier: "expired"})]))


def slow_query_after_claimants_died(ops, record):
    read = [o for o in reads(ops, "census") if o["id"]][-1]
    ops.append(dict(kind="fault", name="claimants", nodes=[], excuses=False, t0=read["t0"], t1=read["t1"], id=read["id"], deaths=[read["t1"]]))
    read["t1"] += 61


def query_fails_as_claimants_die(ops, record):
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


def resent_noop_drops_the_table(ops, record):
    resent(ops, True)["seen"] = None


def resent_statement_adds_a_row(ops, record):
    resent(ops, False)["seen"][1].append(0)


def table_changes_by_itself(ops, record):
    [look for op, look in zip(script(ops), script(ops)[1:]) if op.get("step") == "insert" and not op.get("again") and look.get("seen")][0]["seen"][1].pop()


def insert_select_doubled(ops, record):
    [o for o in ops if o["kind"] == "look_at_copy" and o["seen"]][0]["seen"] *= 2


def resent_statement_refused(ops, record):
    op = [o for o in ops if o.get("again") and o["outcome"] == "ok"][-1]
    op["attempts"][-1]["status"], op["outcome"] = 404, "refused"


def id_used_for_another_table(ops, record):
    op = [o for o in ops if o["kind"] == "set_up"][-1]
    ops.append({**op, "kind": "reuse"})


def overtaken_lines_doubled(ops, record):
    read = [o for o in ops if o["kind"] == "read" and o["table"] == "lo" and o["outcome"] == "ok"][-1]
    a = model.unpack(read["answer"])
    b = [o["b"] for o in ops if o.get("overtakes") and o["b"] * 4 in a[a[:, 1] == 3, 0]][0]
    read["answer"] = model.pack(a * np.where(a[:, :1] // 4 == b, [1, 2, 2], 1))


def foreign_404_taken_for_no_table(ops, record):
    read = middle([o for o in reads(ops, "census") if "joins" not in o])
    read["attempts"][-1]["status"], read["outcome"] = 404, "refused"


def join_at_another_version(ops, record):
    joins = [o for o in reads(ops, "census", *model.QUESTIONS) if "joins" in o and o["t1"] < o["joins"]["t0"] + model.SWEEP - 2]
    [o for o in joins if any(p is not o and (p["id"], p["version"]) == (o["id"], o["version"]) for p in joins)][0]["version"] += 1


def one_row_too_many(ops, question):
    read = reads(ops, question)[-1]
    a = model.unpack(read["answer"])
    a[0, 1] += 1
    read["answer"] = model.pack(a)


def row_in_the_wrong_local_day(ops, record):
    one_row_too_many(ops, "local_days")


def moving_sum_wrong(ops, record):
    one_row_too_many(ops, "moving_integers")


def size_wrong(ops, record):
    reads(ops, "size")[-1]["rows"] *= 2


def memory_exceeded(ops, record):
    [o for o in ops if o["kind"] == "machine"][0]["mib"][0] = 513


def watched(ops, during, after):
    ops.append(dict(kind="health", node=0, match="", t0=0, t1=72, during=[(61, during)], after=[(134, after)]))


def healthy_while_cut_off(ops, record):
    watched(ops, 200, 200)


def never_healthy_again(ops, record):
    watched(ops, 503, 503)


def write_waits_for_a_stalled_disk(ops, record):
    a = [o for o in ops if o["kind"] == "write"][0]["attempts"][0]
    ops.append(dict(kind="fault", name="disk-stalled", stalled_for=45, nodes=[a["node"]], excuses=False, t0=a["t0"] - 1, t1=a["t1"]))


def healthy_node_fenced(ops, record):
    beat = [r for r in record.requests if r.key.startswith("nodes/") and "beat" in (r.body or {})][0]
    lease, _, slot = beat.key.rpartition("/")
    record.requests.append(dataclasses.replace(beat, key=f"{lease}/{int(slot) + 1:020}", node=beat.node + 1, sent=beat.sent + 1, body={"fence": {}}))


def node_stays_unwell(ops, record):
    [o for o in ops if o.get("name") == "node_does_not_recover" and o["passed"]][0]["passed"] = False


def node_panics(ops, record):
    record.crashes.append("panicked at")


PLANTS = {lost_batch: "write_lost", doubled_batch: "counted_twice", half_batch: "half_applied", stale_read: "stale_read",
          stale_rows_under_a_fresh_version: "came_back", stale_postgres_read: "fits_no_version", sum_off_by_one: "wrong_aggregate",
          added_column_lost: "values_lost", refused_write_applied: "refused_write_applied", delete_miscounted: "delete_count_wrong",
          resend_got_a_new_version: "repeat_got_another_answer", slow_query: "query_took_over_60s", zombie_commit: "nodes_listed_as_expired_commit_nothing",
          slow_query_after_claimants_died: "over_60s_after_last_claimant_died", query_fails_as_claimants_die: "query_failed_as_claimants_died",
          resent_noop_drops_the_table: "resent_noop_took_effect", resent_statement_adds_a_row: "resent_statement_took_effect",
          table_changes_by_itself: "table_is_not_as_scripted", insert_select_doubled: "insert_select_not_once",
          resent_statement_refused: "applied_statement_refused", id_used_for_another_table: "one_id_two_statements",
          overtaken_lines_doubled: "overtaken_lines_counted_twice", foreign_404_taken_for_no_table: "undocumented_error_404",
          join_at_another_version: "join_gave_another_version", row_in_the_wrong_local_day: "wrong_local_time:local_days",
          moving_sum_wrong: "wrong_moving_window:moving_integers", size_wrong: "wrong_size", memory_exceeded: "memory_exceeded",
          healthy_while_cut_off: "healthy_while_cut_off", never_healthy_again: "unhealthy_after_the_cut",
          write_waits_for_a_stalled_disk: "waited_for_a_stalled_disk", healthy_node_fenced: "well_nodes_are_not_fenced",
          node_stays_unwell: "node_does_not_recover", node_panics: "nodes_do_not_crash", **added_rules.PLANTS}
OF_THE_LEDGER = {check.__name__: check for check in CHECKS}


def count(plant):
    """How often the plant's rule is broken before and after it is planted. It runs in a process of its own, which has a copy of the record."""
    rule = PLANTS[plant]
    # Only check_aggregates breaks these rules, and it breaks no other. It takes most of the time.
    family, _, name = rule.partition(":")
    if family not in ("wrong_aggregate", "wrong_local_time", "wrong_moving_window"):
        check.Table.check_aggregates = lambda table: None
    elif name:
        model.QUESTIONS = {name: model.QUESTIONS[name]}
    broken = lambda: len(list(OF_THE_LEDGER[rule](record, Model(record))) if rule in OF_THE_LEDGER else rules.judge(record).broken[rule])
    before = broken()
    try:
        plant(record.census, record)
    except IndexError:
        return before, None
    return before, broken()


def missed(original):
    """The plants that went unnoticed. The record must have been made with all of the load."""
    global record
    record, unnoticed = original, []
    with multiprocessing.get_context("fork").Pool(4, maxtasksperchild=1) as pool:
        for (plant, rule), (before, after) in zip(PLANTS.items(), pool.imap(count, PLANTS)):
            caught = (after or 0) > before
            print(f"  {plant.__name__}: {'caught by ' + rule if caught else 'MISSED' if after is not None else 'NOT PLANTED: the record has no such request'}")
            unnoticed += [] if caught else [plant.__name__]
    print(f"{len(PLANTS) - len(unnoticed)} planted errors were caught, {len(unnoticed)} were not")
    return unnoticed
