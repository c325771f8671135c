"""The checks of the scenes, on sound and on doctored trials."""

from __future__ import annotations

import json
import math
from typing import Any

from checker import queries, rows
from checker.record import BY_CHANCE, NEW_BUILD, Attempt, Command, Fault, Op, Trial

from .history import COUNT, answer, failure, ok
from .test_checks import Case

SIZES = {1: 10, 2: 5}
VERSION = "tables/harmed/_delta_log/00000000000000000007.json"


def census(how: str, sizes: dict[int, int], table: str = "harmed", first: int = 0) -> Op:
    """The first so many rows of batch 1 are left out."""
    found = []
    for batch, size in sizes.items():
        some = rows.generate([batch], [size]).slice(first if batch == 1 else 0).to_pydict()
        found.append([batch, len(some["seq"]), sum(some["seq"]), sum(filter(None, some["value"]))])
    attempt = Attempt(0, 0, 1, 200, 9, rows=rows.canonical(found))
    return Op("query", table, how, sql=queries.every_batch(table), attempts=[attempt])


def repair(**losses: Any) -> Command:
    nothing = {"table": "t", "lost_versions": [], "lost_files": [], "set_aside": [], "lost_keys": []}
    return Command("repair", 0, json.dumps({"tables": [nothing | losses]}))


def damaged(key: str) -> Attempt:
    return Attempt(0, 0, 1, 500, error={"code": "internal", "message": f"{key} is damaged"})


class Scene(Case):
    def add(self, sort: str, name: str = "", **facts: Any) -> Trial:
        self.record.trials.append(trial := Trial(sort, name, facts))
        return trial


class Damage(Scene):
    def setUp(self) -> None:
        super().setUp()
        facts = {"kind": "a version after the last checkpoint", "key": VERSION, "harm": "flipped"}
        self.trial = self.add("damage", acknowledged=list(SIZES.items()), pending=[(3, 5)], **facts)
        self.asked = Op("query", "harmed", "damaged census", attempts=[damaged(VERSION)])
        self.stranger = Op("query", "harmed", "damaged stranger", attempts=[failure(0, 401)])
        self.bystander = Op("write", "bystander", "damaged write", batch=4, size=5, attempts=[ok(0, 1, 5)])
        self.repaired = census("repaired census", SIZES)
        self.trial.ops = [self.stranger, self.asked, self.bystander, self.repaired]
        self.found, self.repair = Command("damaged check", 1, f"  {VERSION}: damaged"), repair()
        self.content = Command("repaired check", 0, "")
        nodes = [Command(f"{phase} node", None, "") for phase in ("damaged", "repaired")]
        self.trial.commands = [self.found, self.repair, self.content, *nodes]

    def answers(self, sizes: dict[int, int]) -> None:
        self.trial.ops[1] = census("damaged census", sizes)

    def test_the_sound_trial_passes(self) -> None:
        self.passes()

    def test_a_right_answer_passes_with_or_without_the_pending_batch(self) -> None:
        for sizes in SIZES, SIZES | {3: 5}:
            self.answers(sizes)
            self.passes()

    def test_a_hole_in_the_ledger_hides_a_batch(self) -> None:
        self.answers({1: 10})
        self.caught_by("damage_gives_no_wrong_answer")

    def test_only_the_loss_of_the_newest_version_cannot_be_noticed(self) -> None:
        self.answers({1: 10})
        self.trial.facts["kind"] = "the newest version"
        self.caught_by("damage_gives_no_wrong_answer")
        self.trial.facts["harm"] = "deleted"
        self.passes()

    def test_a_batch_is_doubled(self) -> None:
        self.answers({1: 10, 2: 10})
        self.caught_by("damage_gives_no_wrong_answer")

    def test_wrong_statistics_hide_a_row(self) -> None:
        self.trial.ops.append(Op("query", "harmed", "damaged query", sql="SELECT count(*) FROM harmed"))
        self.trial.ops[-1].attempts = [answer(0, 9, 15)]
        self.passes()
        self.trial.ops[-1].attempts = [answer(0, 9, 14)]
        self.caught_by("damage_gives_no_wrong_answer")

    def test_a_stranger_is_let_in(self) -> None:
        self.stranger.attempts = [answer(0, 9, 15)]
        self.caught_by("damage_gives_no_wrong_answer")

    def test_a_hint_fails_a_query(self) -> None:
        self.trial.facts["key"] = "hints/harmed/outline"
        self.caught_by("recomputable_objects_cost_only_time")

    def test_the_error_names_nothing(self) -> None:
        self.asked.attempts = [damaged("something")]
        self.caught_by("damage_is_named_and_found")

    def test_the_client_is_blamed(self) -> None:
        self.asked.attempts[0].status = 400
        self.caught_by("damage_is_named_and_found")

    def test_another_table_stops(self) -> None:
        self.bystander.attempts = [damaged(VERSION)]
        self.caught_by("damage_is_named_and_found")

    def test_check_calls_it_sound(self) -> None:
        self.answers(SIZES)
        self.found.status = 0
        self.caught_by("damage_is_named_and_found")

    def test_check_is_not_content_after_repair(self) -> None:
        self.content.status = 1
        self.caught_by("repair_brings_the_table_back")

    def test_the_table_still_fails_after_repair(self) -> None:
        self.repaired.attempts = [damaged(VERSION)]
        self.caught_by("repair_brings_the_table_back")

    def test_repair_must_say_exactly_what_was_lost(self) -> None:
        self.trial.ops[-1] = census("repaired census", {1: 10})
        for reported in 0, 4, 6:
            self.repair.output = repair(lost_files=[{"rows": reported}]).output
            self.caught_by("repair_brings_the_table_back")
        self.repair.output = repair(lost_files=[{"rows": 5}]).output
        self.passes()

    def test_a_write_that_was_acknowledged_amid_the_damage_is_lost(self) -> None:
        self.trial.ops.insert(2, Op("write", "harmed", "damaged write", batch=5, size=5, attempts=[ok(0, 7, 5)]))
        self.caught_by("damage_gives_no_wrong_answer")

    def test_a_run_leaves_a_bucket_that_check_rejects(self) -> None:
        self.add("final check").commands.append(Command("check", 1, "damaged"))
        self.caught_by("the_bucket_ends_sound")


class LiveRepairs(Scene):
    CHECK = "repairs_beside_nodes_lose_only_what_they_say"

    def repaired(self, command: Command, meanwhile: dict[int, int], last: dict[int, int]) -> None:
        self.record.trials.clear()
        trial = self.add("live repair", **{"repair began": 0.5})
        trial.commands.append(command)
        trial.ops = [Op("write", "harmed", batch=n, size=size, attempts=[ok(-9, n, size)]) for n, size in SIZES.items()]
        trial.ops += [census("census", meanwhile), census("last census", last)]

    def test_the_batch_of_a_lost_version_is_away_until_it_is_sent_again(self) -> None:
        reported = repair(lost_versions=[{"first": 2, "last": 2}])
        self.repaired(reported, {1: 10}, SIZES)
        self.passes()
        for meanwhile, last in ({2: 5}, SIZES), ({1: 10}, {1: 10}), ({1: 10}, {1: 10, 2: 10}):
            self.repaired(reported, meanwhile, last)
            self.caught_by(self.CHECK)

    def test_rows_may_be_missing_only_once_repair_has_reported_them(self) -> None:
        self.repaired(repair(lost_files=[{"rows": 5}]), {1: 10}, {1: 10})
        self.passes()
        self.record.trials[0].facts["repair began"] = 5
        self.caught_by(self.CHECK)
        self.repaired(repair(), {1: 10}, {1: 10})
        self.caught_by(self.CHECK)


class Backups(Scene):
    CHECK = "backups_restore_one_recent_version"

    def restored(self, began: float, before: dict[int, int], after: dict[int, int], first: int = 0) -> Trial:
        trial = self.add("backup", began=began)
        trial.commands = [Command("backup", 0, ""), Command("restored node", None, "")]
        trial.ops = [
            Op("query", "t", "restored stranger", attempts=[failure(0, 401)]),
            census("restored census", before, "t", first),
            Op("write", "t", "restored resend", batch=2, size=5, attempts=[ok(0, 2, 5)]),
            census("restored last census", after, "t", first),
        ]
        return trial

    def test_a_batch_is_added_if_and_only_if_the_backup_lacks_it(self) -> None:
        self.restored(3, {1: 10}, SIZES)
        self.restored(7, SIZES, SIZES, first=4)
        self.passes()

    def test_it_lacks_what_was_acknowledged_before_it_began(self) -> None:
        self.restored(7, SIZES, SIZES)
        self.caught_by(self.CHECK)

    def test_it_is_no_version(self) -> None:
        self.restored(3, {2: 5}, {2: 5})
        self.caught_by(self.CHECK)

    def test_it_has_rows_without_their_key(self) -> None:
        self.restored(3, SIZES, {1: 10, 2: 10})
        self.caught_by(self.CHECK)

    def test_it_has_a_key_without_its_rows(self) -> None:
        self.restored(3, {1: 10}, {1: 10})
        self.caught_by(self.CHECK)

    def lost_keys(self, trial: Trial, first: int, table: str = "t", are_applied: bool = True) -> None:
        lost = {"are_applied": are_applied, "versions": {"first": first, "last": 5}}
        trial.commands[0] = repair(table=table, lost_keys=[lost])

    def test_a_batch_is_added_again_only_if_its_own_key_was_reported_and_only_once(self) -> None:
        trial = self.restored(3, SIZES, {1: 10, 2: 10})
        trial.ops[2].key = self.h.write.key  # It was acknowledged with version 1.
        for report in {"first": 2}, {"first": 1, "table": "other"}, {"first": 1, "are_applied": False}:
            self.lost_keys(trial, **report)
            self.caught_by(self.CHECK)
        self.lost_keys(trial, 1)
        self.passes()
        trial.ops[3] = census("restored last census", {1: 10, 2: 15}, "t")
        self.caught_by(self.CHECK)

    def test_a_batch_whose_key_was_lost_is_refused(self) -> None:
        self.lost_keys(trial := self.restored(3, SIZES, SIZES), 1)
        trial.ops[2].key, trial.ops[2].attempts = self.h.write.key, [failure(0, 400)]
        self.caught_by(self.CHECK)

    def test_an_alter_is_refused_only_if_its_key_was_lost_and_its_column_is_there(self) -> None:
        self.record.ops.append(Op("alter", "other", key="a", attempts=[ok(0, 4)]))
        trial = self.restored(3, SIZES, SIZES)
        error = {"code": "invalid_sql", "message": 'there would be two columns named "battery"'}
        refusal = Attempt(0, 0, 1, 400, error=error)
        trial.ops.append(Op("alter", "other", "restored statement", "a", attempts=[refusal]))
        self.lost_keys(trial, 4, "other")
        self.caught_by(self.CHECK)
        trial.ops.append(Op("query", "other", "restored column before", attempts=[failure(0, 400)]))
        self.caught_by(self.CHECK)
        trial.ops[-1].attempts = [ok(0, 9)]
        self.passes()
        other = {"code": "invalid_sql", "message": 'cannot add "battery": unsupported type'}
        for wrong in Attempt(0, 0, 1, 400, error=other), Attempt(0, 0, 1, 409, error=error):
            trial.ops[-2].attempts = [wrong]
            self.caught_by(self.CHECK)
        trial.ops[-2].attempts = [refusal]
        self.lost_keys(trial, 5, "other")
        self.caught_by(self.CHECK)

    def test_it_refuses_keyed_writes(self) -> None:
        self.restored(3, SIZES, SIZES).ops[2].attempts = [failure(0, 503, 1)]
        self.caught_by(self.CHECK)


class Health(Scene):
    def asked(self, second: float, status: int, body: str = "the store is away", how: str = "ready") -> None:
        self.record.faults.append(Fault("cut", 100, 170, [5]))
        self.add("health", "cut").ops.append(
            Op("health", "", how, attempts=[Attempt(5, second, second, status, body=body)])
        )

    def test_either_answer_passes_for_a_minute_after_each_change(self) -> None:
        for second, status in (99, 200), (159, 200), (159, 503), (161, 503), (229, 503), (231, 200):
            self.asked(second, status)
        self.passes()

    def test_ok_though_cut_off(self) -> None:
        self.asked(161, 200)
        self.caught_by("health_tells_the_truth")

    def test_no_reason(self) -> None:
        self.asked(161, 503, "no")
        self.caught_by("health_tells_the_truth")

    def test_never_well_again(self) -> None:
        self.asked(231, 503)
        self.caught_by("health_tells_the_truth")

    def test_not_live_in_an_outage(self) -> None:
        self.asked(161, 503, how="alive")
        self.caught_by("health_tells_the_truth")


class Deaths(Scene):
    def killed(self, seconds: list[float], last: Attempt) -> None:
        self.record.faults += [Fault("claimant-killed", second, math.inf, [7]) for second in seconds]
        self.record.ops.append(Op("poison", "t", BY_CHANCE, sql=COUNT, attempts=[Attempt(7, 30, 31), last]))

    def test_each_death_has_a_minute_of_its_own(self) -> None:
        self.killed([31, 89], answer(148, 5, 11))
        self.passes()

    def test_a_late_answer(self) -> None:
        self.killed([31, 32, 33], answer(95, 5, 11))
        self.assertEqual(self.failing(), {"deaths_by_chance_fail_no_query"})

    def test_a_late_claim(self) -> None:
        self.killed([31, 95], answer(96, 5, 11))
        self.caught_by("deaths_by_chance_fail_no_query")

    def test_a_failure(self) -> None:
        self.killed([31], failure(32, 500))
        self.caught_by("deaths_by_chance_fail_no_query")

    def test_too_few_died(self) -> None:
        self.record.scene = "three-claimants"
        self.add("deaths", deaths=3)
        self.killed([31, 32], answer(33, 5, 11))
        self.caught_by("the_run_proves_something")


class Others(Scene):
    def tagged(self, series: str = "sensor", file: str = "one", count: int = 11) -> None:
        def said(how: str, body: Any) -> Op:
            return Op("statement", "", how, attempts=[Attempt(0, 0, 1, 200, body=[body])])

        self.add("tag", **{"rows": 10, "files before": ["one"], "files after": [file, "two"]}).ops = [
            said("definition before", {"definition": "CREATE TABLE t (a) WITH (series = 'sensor')"}),
            said("misspelt", None),
            said("definition after", {"definition": f"CREATE TABLE t (a, sensr) WITH (series = '{series}')"}),
            said("count", {"n": count}),
        ]

    def test_a_stray_tag_may_become_a_column_and_no_more(self) -> None:
        self.tagged()
        self.passes()
        for doctored in {"series": "sensor,sensr"}, {"file": "new"}, {"count": 10}:
            self.record.trials.clear()
            self.tagged(**doctored)
            self.caught_by("stray_tags_leave_declared_tables_alone")

    def test_a_mistyped_bucket(self) -> None:
        for status, made, passes in (2, [], True), (None, [], False), (1, ["s3:"], False):
            self.record.trials.clear()
            self.add("bucket name", made=made).commands.append(Command("node", status, ""))
            self.assertEqual(self.failing(), set() if passes else {"mistyped_buckets_are_refused"})

    def test_only_the_node_that_is_being_upgraded_may_fail_a_request(self) -> None:
        self.record.faults.append(Fault("upgrade", 0, 30, [0, 1]))
        self.passes()
        self.record.faults[-1].nodes = [1]
        self.assertEqual(self.failing(), {"upgrades_fail_no_request"})

    def test_a_join_may_read_a_newer_version_only_on_another_build(self) -> None:
        self.h.query.attempts[1] = answer(9, 3, 11)
        self.record.faults.append(Fault(NEW_BUILD, 7, 7, [0]))
        self.passes()
        self.record.faults[-1].start = 4
        self.caught_by("joins_get_the_same_answer")

    def test_a_cancelled_query_may_be_answered_only_by_another_build(self) -> None:
        self.record.faults.append(Fault(NEW_BUILD, 1, 1, [2]))
        told = Attempt(0, 6, 7, 200, body={"state": "cancelled", "local": False})
        self.record.ops.append(Op("cancel", "t", key="q", attempts=[told]))
        self.h.query.attempts[1].node = 2
        self.passes()
        self.h.query.attempts.append(answer(10, 2, 15))
        self.caught_by("cancelled_jobs_stay_cancelled")
