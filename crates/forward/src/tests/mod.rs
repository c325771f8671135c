mod card;
mod shed;

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;

use self::card::START_NANOS;
use self::shed::{DAY_NANOS, Shed, add, keyed, points, rows, whole};
use crate::clock::SECOND_NANOS;
use crate::*;

/// A reading's table, whether its sender was told that it was queued, and when it was sent.
type Sent = (&'static str, bool, i64);

/// Sends batches of every kind, some of them bad, over a link that loses requests and replies, until all have drained.
/// A forwarder that dies is started again, as a rule after a power cut.
fn play(shed: &mut Shed) -> BTreeMap<String, Sent> {
    const ROUNDS: usize = 3;
    let (mut sent, mut round) = (BTreeMap::<String, Sent>::new(), 0);
    shed.nodes.loss = 0.15;
    loop {
        if let Some(spool) = shed.try_start() {
            let mut drain = Drain::new(&spool);
            while !shed.board.0.lock().is_dead {
                if round >= ROUNDS && spool.is_empty() {
                    return sent;
                }
                round += 1;
                assert!(round < 200, "it does not drain");
                for tables in [&["a", "lines", "a"][..], &["b"], &["a", "lines"]] {
                    let mut batches = Vec::new();
                    for &table in tables.iter().filter(|_| round <= ROUNDS) {
                        let luck = shed.board.0.lock().random.random_range(0..6);
                        let is_bad = luck == 0 && table != "lines";
                        let count = sent.len() + batches.len();
                        let text = format!("{count:03}{}", if is_bad { "bad" } else { "" });
                        let batch = match (table, luck) {
                            ("lines", _) => points(table, &[(&text, Time::OfArrival)]),
                            (_, 1) => keyed(table, &text),
                            (_, 2) => whole(table, &text),
                            _ => rows(table, &text),
                        };
                        batches.push(((table, text), batch));
                    }
                    let (labels, batches): (Vec<_>, Vec<_>) = batches.into_iter().unzip();
                    for ((table, text), outcome) in labels.into_iter().zip(spool.add(&batches)) {
                        sent.insert(text, (table, outcome.is_ok(), shed.board.0.lock().now_nanos));
                    }
                    shed.wait(10 * SECOND_NANOS);
                }
                let _ = drain.pass(&mut shed.nodes, true);
            }
        }
        let mut machine = shed.board.0.lock();
        if machine.random.random_bool(0.7) {
            machine.cut_power();
        }
        // Somebody alters the table, so what was refused before could now be applied beside its halves.
        shed.nodes.refused = shed.nodes.refused.filter(|_| machine.random.random());
    }
}

fn check(shed: &Shed, sent: &BTreeMap<String, Sent>, case: &str) {
    let mut stored = BTreeSet::new();
    for (table, lines) in &shed.nodes.tables {
        assert!(lines.is_sorted_by(|a, b| a[..3] < b[..3]), "{case}: doubled or moved: {lines:?}");
        for line in lines {
            let (text, nanos) = line.split_once(' ').unwrap_or((line, ""));
            assert_eq!(table, sent[text].0, "{case}");
            if table == "lines" {
                let error = nanos.parse::<i64>().unwrap().abs_diff(sent[text].2) as i64;
                assert!(error < 3 * SECOND_NANOS, "{case}: {line} has the wrong time");
            }
            stored.insert(text);
        }
    }
    let (aside, untimed) = (shed.set_aside(".body"), shed.set_aside("-untimed.body"));
    for (text, (_, is_queued, _)) in sent {
        let is_in =
            |files: &BTreeSet<String>| files.iter().any(|it| it.lines().any(|it| it == text));
        let is_aside = if text.ends_with("bad") { is_in(&aside) } else { is_in(&untimed) };
        assert!(stored.contains(&**text) || is_aside || !is_queued, "{case}: {text} is lost");
        assert!(!(stored.contains(&**text) && is_aside), "{case}: {text} is stored and set aside");
    }
}

#[test]
fn a_power_cut_or_a_failed_call_at_any_step_loses_and_doubles_nothing() {
    for seed in 0..12 {
        let mut calm = Shed::new(seed);
        let sent = play(&mut calm);
        check(&calm, &sent, &format!("seed {seed}"));
        assert!(sent.values().all(|it| it.1) && calm.set_aside("-untimed.body").is_empty());
        let steps = calm.board.0.lock().steps;
        for step in 0..steps {
            // The second death falls in the recovery from the first.
            let twice = vec![step, step + 3 + (step * 7 + seed as usize) % 40];
            for (deaths, failing_step) in [(vec![step], None), (twice, None), (vec![], Some(step))]
            {
                let case = format!("seed {seed}, deaths {deaths:?}, failure {failing_step:?}");
                let mut shed = Shed::new(seed);
                shed.board.0.lock().deaths = deaths;
                shed.board.0.lock().failing_step = failing_step;
                let sent = play(&mut shed);
                check(&shed, &sent, &case);
            }
        }
    }
}

fn numbers(count: usize) -> Vec<String> {
    (0..count).map(|it| format!("{it:04}")).collect()
}

#[test]
fn a_backlog_goes_in_one_request_for_each_table_and_a_bad_batch_costs_only_itself() {
    let mut shed = Shed::new(0);
    let (spool, good) = (shed.start(), numbers(1_000));
    add(&spool, good.iter().flat_map(|it| [rows("a", it), rows("b", it)]));
    shed.pass(&spool);
    assert_eq!(shed.nodes.requests, 2);

    add(&spool, good.iter().map(|it| rows("c", if it == "0700" { "bad" } else { it })));
    shed.pass(&spool);
    assert!(shed.nodes.requests <= 2 + 21 && spool.is_empty());
    assert_eq!(shed.table("c"), [&good[..700], &good[701..]].concat());
    assert_eq!(shed.set_aside(".body"), ["bad\n".to_owned()].into());
    assert!(shed.set_aside(".json").first().unwrap().contains("a bad row"));
}

#[test]
fn batches_with_keys_share_a_request_and_a_bad_one_costs_only_itself() {
    let mut shed = Shed::new(0);
    let (spool, good) = (shed.start(), numbers(1_000));
    add(&spool, good.iter().flat_map(|it| [keyed("a", it), keyed("a", it)]));
    shed.pass(&spool);
    assert_eq!((shed.nodes.requests, shed.table("a")), (1, good.iter().map(|it| &**it).collect()));

    add(&spool, good[..200].iter().map(|it| keyed("b", if it == "0070" { "bad" } else { it })));
    shed.pass(&spool);
    assert!(shed.nodes.requests <= 1 + 17 && spool.is_empty());
    assert_eq!(shed.table("b"), [&good[..70], &good[71..200]].concat());
    assert_eq!(shed.set_aside(".body"), ["bad".to_owned()].into());
}

#[test]
fn a_retry_that_comes_too_late_takes_no_other_batch_with_it() {
    let mut shed = Shed::new(0);
    let spool = shed.start();
    add(&spool, ["1", "2"].map(|it| keyed("a", it)));
    shed.pass(&spool);
    add(&spool, ["3", "2", "4", "5"].map(|it| keyed("a", it)));
    shed.wait(3 * DAY_NANOS);
    shed.pass(&spool);
    assert_eq!(shed.table("a"), ["1", "2", "3", "4", "5"]);
    assert_eq!(shed.set_aside(".body"), ["2".to_owned()].into());
}

#[test]
fn a_retry_is_known_after_four_thousand_other_keys_and_restarts() {
    let (mut shed, all) = (Shed::new(0), numbers(9_000));
    for batches in all.chunks(100) {
        let spool = shed.start();
        add(&spool, batches.iter().map(|it| keyed("a", it)));
        shed.pass(&spool);
    }
    let spool = shed.start();
    add(&spool, all[5_000..5_100].iter().map(|it| keyed("a", it)));
    shed.wait(3 * DAY_NANOS);
    shed.pass(&spool);
    assert_eq!((shed.table("a").len(), shed.nodes.requests), (9_000, 91));
    assert_eq!(
        shed.board.0.lock().names("").iter().filter(|it| it.starts_with("keys")).count(),
        17
    );
}

#[test]
fn batches_with_keys_that_were_in_doubt_for_too_long_are_set_aside_each_with_its_own() {
    let mut shed = Shed::new(0);
    let spool = shed.start();
    add(&spool, ["one", "two"].map(|it| keyed("a", it)));
    shed.nodes.loses_replies = true;
    shed.pass(&spool);
    shed.nodes.loses_replies = false;
    shed.wait(3 * DAY_NANOS);
    shed.pass(&spool);
    assert_eq!(shed.set_aside(".body"), ["one", "two"].map(String::from).into());
    assert!(shed.set_aside(".json").iter().any(|it| it.contains(r#""key": "two""#)));
}

#[test]
fn a_power_cut_at_any_step_of_gathered_batches_with_keys_loses_and_doubles_nothing() {
    for step in 0..200 {
        let mut shed = Shed::new(step as u64);
        let spool = shed.start();
        add(&spool, ["1", "2", "1", "bad", "3", "2", "4"].map(|it| keyed("a", it)));
        let steps = shed.board.0.lock().steps;
        shed.board.0.lock().deaths = vec![steps + step];
        let _ = Drain::new(&spool).pass(&mut shed.nodes, true);
        shed.board.0.lock().deaths.clear();
        shed.board.0.lock().cut_power();
        shed.pass(&shed.start());
        assert_eq!(shed.table("a"), ["1", "2", "3", "4"], "{step}");
        assert_eq!(shed.set_aside(".body"), ["bad".to_owned()].into(), "{step}");
    }
}

#[test]
fn a_table_that_is_stuck_or_refuses_everything_holds_up_no_other() {
    let mut shed = Shed::new(0);
    shed.nodes.stuck_table = Some("a");
    for text in ["1", "2"] {
        let spool = shed.start();
        add(&spool, (0..500).map(|_| rows("c", "bad")).chain([rows("a", text), rows("b", text)]));
    }
    let spool = shed.start();
    shed.pass(&spool);
    assert_eq!((shed.table("a"), shed.table("b")), (vec![], vec!["1", "2"]));
    assert!(shed.nodes.requests < 50);
    for text in ["3", "4"] {
        add(&spool, [rows("a", text)]);
        shed.pass(&spool);
    }
    assert_eq!(shed.board.0.lock().names(".batches").len(), 3, "what must wait is still gathered");
    shed.nodes.stuck_table = None;
    shed.pass(&spool);
    assert_eq!(shed.table("a"), ["1", "2", "3", "4"]);
}

#[test]
fn only_what_was_in_doubt_while_its_key_was_forgotten_is_set_aside() {
    let mut shed = Shed::new(0);
    let spool = shed.start();
    add(&spool, [keyed("b", "sent twice")]);
    shed.pass(&spool);
    add(&spool, [rows("a", "in doubt"), keyed("a", "behind it")]);
    shed.nodes.loses_replies = true;
    shed.pass(&spool);
    (shed.nodes.loses_replies, shed.nodes.is_cut_off) = (false, true);
    add(&spool, [keyed("b", "sent twice"), rows("a", "later")]);
    shed.pass(&spool);

    shed.wait(3 * DAY_NANOS);
    assert_eq!(spool.backlog().age_seconds, 3 * 86_400);
    shed.board.0.lock().cut_power();
    shed.nodes.is_cut_off = false;
    shed.pass(&shed.start());
    assert_eq!(shed.table("a"), ["in doubt", "behind it", "later"]);
    assert_eq!(shed.table("b"), ["sent twice"]);
    assert_eq!(shed.set_aside(".body"), ["in doubt\n", "sent twice"].map(String::from).into());
}

#[test]
fn a_board_that_booted_in_1970_stores_right_times_or_none() {
    let mut shed = Shed::new(0);
    let (given, untimed) = (Time::Given(START_NANOS), Time::OfArrival);
    shed.board.0.lock().cut_power();
    add(&shed.start(), [points("t", &[("never dated", untimed), ("dated", given)])]);
    shed.board.0.lock().cut_power();
    shed.wait(5 * SECOND_NANOS);
    let arrived = shed.board.0.lock().now_nanos;
    let own = Time::Given(4 * SECOND_NANOS);
    add(&shed.start(), [points("t", &[("x", untimed), ("x", untimed), ("of 1970", own)])]);
    let spool = shed.start();
    shed.wait(DAY_NANOS);
    spool.learn_time(arrived + DAY_NANOS).unwrap();
    shed.board.0.lock().cut_power();
    shed.pass(&shed.start());

    let stored = [("dated", START_NANOS), ("x", arrived), ("x", arrived + 1)];
    assert_eq!(shed.table("t"), stored.map(|(text, nanos)| format!("{text} {nanos}")));
    let probably = arrived - SECOND_NANOS;
    let aside = [
        "# 0 ns after the boot\nnever dated\n".to_owned(),
        format!("# probably {probably}\nof 1970 4000000000\n"),
    ];
    assert_eq!(shed.set_aside(".body"), aside.into());
}

#[test]
fn a_line_keeps_the_time_with_which_it_was_first_sent() {
    let mut shed = Shed::new(0);
    let spool = shed.start();
    add(&spool, [points("t", &[("x", Time::OfArrival)])]);
    shed.nodes.loses_replies = true;
    shed.pass(&spool);
    shed.nodes.loses_replies = false;
    shed.nodes.clock_error_nanos = 60 * SECOND_NANOS;
    shed.pass(&spool);
    assert!(spool.is_empty() && shed.table("t").len() == 1);
}

#[test]
fn lines_that_were_dated_just_before_the_calendar_was_put_right_are_not_stored() {
    let mut shed = Shed::new(0);
    shed.board.0.lock().calendar_error_nanos = -DAY_NANOS;
    let spool = shed.start();
    shed.wait(5 * SECOND_NANOS);
    shed.board.0.lock().calendar_error_nanos = 0;
    let (before, after) = (START_NANOS - DAY_NANOS, START_NANOS + 5 * SECOND_NANOS);
    add(&spool, [points("t", &[("before", Time::Given(before)), ("after", Time::Given(after))])]);
    shed.pass(&spool);
    assert_eq!(shed.table("t"), [format!("after {after}")]);
    let aside = format!("# probably {START_NANOS}\nbefore {before}\n");
    assert_eq!(shed.set_aside(".body"), [aside].into());
}

#[test]
fn a_full_spool_or_card_refuses_new_batches_and_still_drains() {
    for is_card in [false, true] {
        let mut shed = Shed::new(0);
        shed.limit_bytes = if is_card { u64::MAX } else { 16 << 10 };
        let (spool, all) = (shed.start(), numbers(1_000));
        add(&spool, [rows("b", "first")]);
        if is_card {
            let mut machine = shed.board.0.lock();
            machine.capacity_bytes = machine.used_bytes() + (16 << 10);
        }
        let outcomes = Vec::from_iter(all.iter().flat_map(|it| spool.add(&[rows("a", it)])));
        let taken = outcomes.iter().take_while(|it| it.is_ok()).count();
        assert!(taken > 50 && outcomes[taken..].iter().all(|it| *it == Err(Refusal::Full)));
        assert!(taken < all.len());
        shed.pass(&spool);
        assert_eq!(shed.table("a"), all[..taken]);
        add(&spool, [rows("a", "there is room again")]);
    }
}

#[test]
fn damage_to_any_byte_costs_one_batch_and_is_reported() {
    let all = numbers(3);
    for (is_in_doubt, place) in (0..300).flat_map(|it| [(false, it), (true, it)]) {
        let mut shed = Shed::new(0);
        let spool = shed.start();
        add(&spool, all.iter().map(|it| rows("a", it)));
        if is_in_doubt {
            shed.nodes.loses_replies = true;
            shed.pass(&spool);
            shed.nodes.loses_replies = false;
            shed.flip(".plan", |bytes| place % bytes);
        }
        shed.flip(".batches", |bytes| place % bytes);
        shed.pass(&spool);
        assert_eq!(shed.table("a").len(), if is_in_doubt { 3 } else { 2 });
        assert!(shed.table("a").is_sorted_by(|a, b| a < b) && spool.is_empty());
        assert_eq!((shed.set_aside("-damaged.body").len(), spool.backlog().set_aside), (1, 1));
    }
}

#[test]
fn a_segment_whose_plan_is_lost_is_not_sent_blind() {
    let mut shed = Shed::new(0);
    let spool = shed.start();
    add(&spool, [rows("a", "1")]);
    shed.nodes.loses_replies = true;
    shed.pass(&spool);
    shed.flip(".plan", |_| 0);
    shed.flip(".plan", |bytes| bytes - 1);
    shed.pass(&spool);
    assert_eq!((shed.nodes.requests, shed.set_aside(".body")), (1, ["1\n".to_owned()].into()));
}

#[test]
fn a_folder_has_one_forwarder_at_a_time() {
    let folder = tempfile::tempdir().unwrap();
    let first = Directory::open(&folder.path().join("a/spool")).unwrap();
    assert!(Directory::open(&folder.path().join("a/spool")).is_err());
    drop(first);
    Directory::open(&folder.path().join("a/spool")).unwrap();
}

#[test]
fn batches_that_follow_damage_to_the_open_segment_still_drain() {
    let (mut shed, folder) = (Shed::new(0), tempfile::tempdir().unwrap());
    let disk = Box::new(Directory::open(folder.path()).unwrap());
    let spool = Spool::open(disk, Box::new(shed.board.clone()), 1 << 20, false, 0).unwrap();
    add(&spool, [rows("a", "1")]);
    let files = std::fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap().path());
    let segments = files.filter(|it| it.extension().is_some_and(|it| it == "batches"));
    segments.for_each(|it| std::fs::write(it, "cut").unwrap());
    add(&spool, [rows("a", "2")]);
    shed.pass(&spool);
    assert_eq!((shed.table("a"), spool.backlog().set_aside), (vec!["2"], 1));
}

#[test]
fn later_batches_wait_a_while_for_a_segment_that_cannot_be_read() {
    for comes_back in [true, false] {
        let mut shed = Shed::new(0);
        add(&shed.start(), [rows("a", "1")]);
        let spool = shed.start();
        add(&spool, [rows("a", "2")]);
        let first = shed.board.0.lock().names(".batches").remove(0);
        shed.board.0.lock().unreadable_file = Some(first);
        let mut drain = Drain::new(&spool);
        drain.pass(&mut shed.nodes, true).unwrap_err();
        match comes_back {
            true => shed.board.0.lock().unreadable_file = None,
            false => shed.wait(600 * SECOND_NANOS),
        }
        assert_eq!(drain.pass(&mut shed.nodes, true).is_ok(), comes_back);
        assert_eq!(shed.table("a"), if comes_back { vec!["1", "2"] } else { vec!["2"] });
    }
}

/// Starts a forwarder on a card that has no room beside its reserve, and lets it drain what it can.
fn drain_full_card(shed: &mut Shed) -> Spool {
    let (spool, used_bytes) = (shed.start(), shed.board.0.lock().used_bytes());
    shed.board.0.lock().capacity_bytes = used_bytes;
    let mut drain = Drain::new(&spool);
    (0..3).for_each(|_| drop(drain.pass(&mut shed.nodes, true)));
    spool
}

#[test]
fn a_refused_batch_for_which_the_card_has_no_room_holds_up_no_other_table() {
    // Some of these would just fit into the reserve, and leave no room for a plan.
    for less_bytes in (0..1_500).step_by(50) {
        let (mut shed, bad) =
            (Shed::new(0), "bad".to_owned() + &"x".repeat((1 << 20) - less_bytes));
        add(&shed.start(), [rows("a", &bad), rows("b", "1")]);
        add(&shed.start(), [rows("a", "1"), rows("b", "2")]);
        let spool = drain_full_card(&mut shed);
        assert_eq!((shed.table("a"), shed.table("b")), (vec![], vec!["1", "2"]), "{less_bytes}");

        shed.board.0.lock().capacity_bytes = usize::MAX;
        shed.pass(&spool);
        assert_eq!((shed.table("a"), spool.backlog().set_aside), (vec!["1"], 1));
    }
}

#[test]
fn damage_for_which_the_card_has_no_room_holds_up_nothing() {
    let mut shed = Shed::new(0);
    add(&shed.start(), [rows("a", "1")]);
    let segment = shed.board.0.lock().names(".batches").remove(0);
    shed.board.0.lock().content(&segment).unwrap().extend(vec![0; 2 << 20]);
    assert!(drain_full_card(&mut shed).is_empty());
    assert_eq!(shed.table("a"), ["1"]);
}

#[test]
fn after_a_leap_of_the_calendar_either_way_just_the_lines_with_wrong_times_are_set_aside() {
    let minutes = |count: i64| count * 60 * SECOND_NANOS;
    for error in [-DAY_NANOS, minutes(-5), minutes(5), DAY_NANOS] {
        for (error_before, error_after) in [(error, 0), (0, error)] {
            let mut shed = Shed::new(0);
            shed.board.0.lock().calendar_error_nanos = error_before;
            let spool = shed.start();
            spool.learn_time(START_NANOS).unwrap();
            shed.board.0.lock().calendar_error_nanos = error_after;
            let times = [error_before, error_after].map(|it| ("x", Time::Given(START_NANOS + it)));
            add(&spool, [points("t", &times)]);
            shed.pass(&spool);
            let case = format!("from {error_before} to {error_after}");
            assert_eq!(shed.table("t"), [format!("x {START_NANOS}")], "{case}");
            let aside = format!("# probably {START_NANOS}\nx {}\n", START_NANOS + error);
            assert_eq!(shed.set_aside(".body"), [aside].into(), "{case}");
        }
    }
}

#[test]
fn lines_that_a_trusted_calendar_dates_have_a_nanosecond_each() {
    let mut shed = Shed::new(0);
    let board = || Box::new(shed.board.clone());
    let spool = Spool::open(board(), board(), 1 << 30, true, 0).unwrap();
    add(&spool, (0..2).map(|_| points("t", &[("x", Time::OfArrival); 2])));
    shed.pass(&spool);
    assert_eq!(shed.table("t"), [0, 1, 2, 3].map(|it| format!("x {}", START_NANOS + it)));
}

/// A batch of lines that all have the time `START_NANOS + nanos`.
fn lines_at(nanos: i64, lines: &[&str]) -> Packed {
    points("t", &Vec::from_iter(lines.iter().map(|&it| (it, Time::Given(START_NANOS + nanos)))))
}

#[test]
fn a_batch_shares_no_write_with_one_that_it_corrects() {
    for (first, (nanos, second), writes) in [
        (&["t,a=1,b=2 v=1"][..], (0, "t,a=1,b=2 v=2"), 2),
        (&["t,a=1,b=2 v=1"], (0, "  T,b=2,A=1 v=2"), 2),
        (&["t v=1"], (0, "t v=2"), 2),
        (&[r"t,a=x\ y\,z,b=2 v=1"], (0, r"t,b=2,a=x\ y\,z v=2"), 2),
        (&["t v=1", "t v=2"], (0, "t v=1"), 2),
        (&["t v=2", "t v=1"], (0, "t v=2"), 2),
        (&["t,a=1 v=1"], (0, "t,a=1 v=1"), 1),
        (&["t,a=1 v=1"], (1, "t,a=1 v=2"), 1),
        (&["t,a=1,b=2 v=1"], (0, "t,a=2,b=1 v=2"), 1),
        (&[r"t,a=x\ y v=1"], (0, r"t,a=x\ z v=2"), 1),
    ] {
        let mut shed = Shed::new(0);
        let spool = shed.start();
        add(&spool, [lines_at(0, first), lines_at(9, &["t v=0"]), lines_at(nanos, &[second])]);
        shed.pass(&spool);
        assert_eq!(shed.nodes.writes.len(), writes, "{first:?}, then {second}");
        assert_eq!(shed.table("t").len(), first.len() + 2);
    }
}

#[test]
fn six_hours_of_repeats_take_one_write_and_a_correction_one_more() {
    let mut shed = Shed::new(0);
    let spool = shed.start();
    let repeats = |from: i64| (from..from + 1_080).map(|it| lines_at(it / 3, &["t,a=1 v=1"]));
    add(&spool, repeats(0).chain([lines_at(0, &["t,a=1 v=2"])]).chain(repeats(1_080)));
    shed.pass(&spool);
    let counts = Vec::from_iter(shed.nodes.writes.iter().map(|it| it.lines().count()));
    assert_eq!(counts, [1_080, 1_081]);
}

#[test]
fn corrections_stay_apart_and_in_order_through_a_power_cut_at_any_step() {
    let lines = ["t v=1", "t v=2", "t v=3"];
    for step in 0..80 {
        let mut shed = Shed::new(step as u64);
        let spool = shed.start();
        add(&spool, lines.map(|it| lines_at(0, &[it])));
        let steps = shed.board.0.lock().steps;
        shed.board.0.lock().deaths = vec![steps + step];
        let _ = Drain::new(&spool).pass(&mut shed.nodes, true);
        shed.board.0.lock().deaths.clear();
        shed.board.0.lock().cut_power();
        shed.pass(&shed.start());
        assert_eq!(shed.nodes.writes, lines.map(|it| format!("{it} {START_NANOS}\n")), "{step}");
    }
}
