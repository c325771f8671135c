//! Random faults in jobs with a wide stage, timed from the last of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_bucket::Verb;
use apiary_bucket::sim::Profile;
use apiary_swarm::Build;
use apiary_swarm::jobs::{Error, Fault, Input, JobState, Kind, Stage, TaskId};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::swarm::{Sum, Swarm, Twist, secs};

fn var(name: &str, otherwise: u64) -> u64 {
    std::env::var(name).map_or(otherwise, |it| it.parse().unwrap())
}

async fn start(seed: u64, nodes: usize) -> (Arc<Swarm>, &'static str) {
    let (profile, name) = match seed % 3 {
        0 => (Profile::near(), "near"),
        1 => (Profile::rural(), "rural"),
        _ => (Profile::hostile(), "hostile"),
    };
    let swarm = Swarm::start(seed, profile, 0).await;
    let all = (0..nodes).map(|it| swarm.add_node_with(Build::default(), Some(it as u32)));
    let all = Vec::from_iter(all.map(|it| swarm.node(it)));
    join_all(all.iter().map(|it| it.member.joined())).await;
    swarm.env().sleep(secs(60.0)).await;
    for client in 0..var("BUSY", 0) {
        let (jobs, env) = (swarm.node(0).jobs, swarm.env().clone());
        let ask = async move {
            for turn in 0.. {
                let spec = Sum::of(nodes, 0.5).spec(Kind::Query);
                let id = format!("other-{client}-{turn}");
                let answer = async { jobs.submit(&id, spec).await?.wait().await };
                env.timeout(secs(60.0), answer).await;
                env.sleep(secs(0.5)).await;
            }
        };
        swarm.env().spawn(ask).detach();
    }
    (swarm, name)
}

async fn storm(seed: u64) {
    let nodes = [40, 40, 70, 100][(seed / 3 % 4) as usize];
    let (swarm, profile) = start(seed, nodes).await;
    let env = swarm.env();
    let below = |n: usize| env.random_u64() as usize % n;
    let leaves = [nodes, nodes, nodes * 2, 34][below(4)];
    let leaves = if var("NARROW", 0) == 1 { nodes * 2 + 1 } else { leaves };
    let consumers = if leaves > 64 { [0, 8][below(2)] } else { 0 };
    let sum = Sum { consumers, ..Sum::of(leaves, [0.3, 1.0, 3.0][below(3)]) };
    let stuck = Arc::new(Mutex::new((BTreeSet::new(), BTreeSet::new())));
    let bad = stuck.clone();
    swarm.script(move |node, _| match &*bad.lock() {
        (it, _) if it.contains(&node) => Twist::TakeLonger(secs(1e6)),
        (_, it) if it.contains(&node) => Twist::Fail(Fault::Node("disk".into())),
        _ => Twist::None,
    });
    let (log, hurt) = (Mutex::new(Vec::new()), Mutex::new(BTreeSet::new()));
    let (began, asked) = (env.now(), Mutex::new(0));
    let last = Mutex::new(began);
    let well = || {
        let well = Vec::from_iter(swarm.alive().into_iter().filter(|it| !hurt.lock().contains(it)));
        well[below(well.len())]
    };
    let is_left = below(4) == 0 && var("BUSY", 0) == 0;
    let ask = async |first: bool| loop {
        let node = well();
        if first {
            *asked.lock() = node;
        }
        let jobs = swarm.node(node).jobs;
        let answer = async { jobs.submit("q", sum.spec(Kind::Query)).await?.wait().await };
        let gone = async {
            while swarm.alive().contains(&node) {
                env.sleep(secs(0.1)).await;
            }
        };
        let outcome = tokio::select! { biased; () = gone => None, it = env.timeout(secs(20.0), answer) => it };
        match outcome {
            Some(Ok(results)) => break Ok(sum.check(&results)),
            Some(Err(Error::Bucket(_))) | None if is_left && hurt.lock().contains(&node) => {
                while swarm.open_jobs() > 0 {
                    env.sleep(secs(0.5)).await;
                }
            }
            Some(Err(Error::Bucket(_))) | None => {}
            Some(Err(error)) => break Err(error),
        }
    };
    let fault = async |_| {
        env.sleep(secs(0.5 + below(80) as f64 / 10.0)).await;
        let (aim, kind) = (below(5), var("KIND", below(9) as u64) as usize);
        let runners = |later: bool| {
            let runs = swarm.runs.lock();
            let runs = runs.iter().rev().filter(|it| (it.1.stage > 0) == later);
            Vec::from_iter(runs.map(|it| it.0).take(3))
        };
        let mut victims = match aim {
            0 => vec![*asked.lock()],
            1 => runners(true),
            2 => runners(false),
            3 => Vec::from_iter((0..nodes / 10).map(|_| well())),
            _ => Vec::from_iter((0..nodes / 4).map(|_| well()).chain([*asked.lock()])),
        };
        victims.retain(|it| (*it > 0 || var("BUSY", 0) == 0) && hurt.lock().insert(*it));
        let names = ["kill", "restart", "fresh", "pause", "cut", "stall", "stuck", "broken", "noput"];
        log.lock().push(format!("{:.1?} {} aim{aim} x{}", env.since(began), names[kind], victims.len()));
        *last.lock() = env.now();
        let links = Vec::from_iter(victims.iter().map(|&it| swarm.node(it).link));
        for (&node, link) in victims.iter().zip(&links) {
            match kind {
                0..=2 => swarm.kill(node),
                3 => link.pause(),
                4 => link.cut(),
                5 => link.stall(),
                6 => drop(stuck.lock().0.insert(node)),
                7 => drop(stuck.lock().1.insert(node)),
                _ => link.hold_back(|verb, _| verb == Verb::Put),
            }
        }
        env.sleep(secs([2.0, 10.0, 45.0, 300.0][below(4)])).await;
        for (&node, link) in victims.iter().zip(&links) {
            match kind {
                1 => drop(swarm.add_node_with(Build::default(), Some(node as u32))),
                2 => drop(swarm.add_node()),
                3 => link.resume(),
                4 | 5 | 8 => link.heal(),
                _ => {}
            }
        }
    };
    let (clients, faults) = (1 + below(2), 1 + below(3));
    let answers = env.timeout(secs(400.0), join_all((0..clients).map(|it| ask(it == 0))));
    let faults = async {
        join_all((0..faults).map(fault)).await;
        std::future::pending::<()>().await
    };
    let outcome = tokio::select! { biased; it = answers => it, () = faults => None };
    let took = env.since(*last.lock()).as_secs_f64();
    println!("R {took:.1} seed {seed} {profile} n{nodes} l{leaves} c{consumers} t{:?} left={is_left} {outcome:?} {:?}", sum.leaf_time, log.lock());
    if var("SHOW", 0) == 1 {
        swarm.store.set_profile(Profile::near());
        let progress = swarm.node(well()).jobs.progress("q").await.unwrap().unwrap();
        for (stage, it) in progress.stages.iter().enumerate() {
            for (index, task) in it.tasks.iter().enumerate().filter(|it| stage > 0 || it.1.attempts.len() > 1) {
                println!("{stage}.{index} {:?}", Vec::from_iter(task.attempts.iter().map(|it| (it.node.to_string()[..4].to_owned(), it.state, it.began_ms))));
            }
        }
        for (key, bytes) in swarm.store.contents("jobs/").iter().filter(|it| it.0.contains("/rounds/")) {
            println!("{} {:.400}", &key[key.len() - 3..], String::from_utf8_lossy(bytes));
        }
    }
}

/// Its victims come back with the same disk, as under a service manager.
async fn poison(seed: u64) {
    let (swarm, profile) = start(seed, 40).await;
    let env = swarm.env();
    let poison = TaskId { stage: (seed / 3 % 2) as usize, index: 1 };
    let twist = if seed / 6 % 2 == 0 { Twist::KillNode } else { Twist::KillNodeAtOnce };
    swarm.script(move |_, task| if task == poison { twist.clone() } else { Twist::None });
    let restarts = seed / 12 % 2 == 0;
    let leaves = if var("NARROW", 0) == 1 { 81 } else { 40 };
    drop(swarm.submit(0, "q", Sum::of(leaves, 1.0)).await);
    let (mut disks, mut deaths, began) = (Vec::from_iter((0..40).map(Some)), 0, env.now());
    while swarm.open_jobs() > 0 && env.since(began) < secs(200.0) {
        env.sleep(secs(1.0)).await;
        for node in 0..disks.len() {
            if !swarm.alive().contains(&node) && let Some(disk) = disks[node].take() {
                deaths += 1;
                if restarts {
                    swarm.add_node_with(Build::default(), Some(disk));
                    disks.push(Some(disk));
                }
            }
        }
    }
    let took = env.since(began).as_secs_f64();
    let outcome = swarm.join(swarm.alive()[0], "q").await.map(drop);
    println!("P {took:.1} deaths={deaths} restarts={restarts} {poison} {profile} seed {seed} {outcome:?}");
}

async fn cancel(seed: u64) {
    let (swarm, profile) = start(seed, 40).await;
    let (env, sum) = (swarm.env(), Sum::of(40, 1.0));
    let (a, b) = tokio::join!(biased; swarm.submit(0, "q", sum), swarm.submit(1, "q", sum));
    let cancel = async {
        env.sleep(secs(env.random_fraction() * 8.0)).await;
        if seed % 2 == 0 {
            (5..9).for_each(|it| swarm.kill(it));
        }
        swarm.node(2).jobs.cancel("q").await.unwrap().unwrap().state
    };
    let (a, b, state) = tokio::join!(biased; swarm.wait(&a), swarm.wait(&b), cancel);
    env.sleep(secs(15.0)).await;
    let runs = swarm.runs.lock().len();
    env.sleep(secs(40.0)).await;
    let (more, open) = (swarm.runs.lock().len() - runs, swarm.open_jobs());
    let all = [a, b, swarm.join(3, "q").await].map(|it| it.map(|it| sum.check(&it)));
    println!("C {all:?} cancelled={} more={more} open={open} | {profile} seed {seed}", state == JobState::Cancelled);
}

/// Several wide stages, each after the relays of the last, with nodes that are stuck throughout.
async fn deep(seed: u64) {
    let (swarm, profile) = start(seed, 40).await;
    let (env, sum) = (swarm.env(), Sum::of(40, 1.0));
    let mut spec = sum.spec(Kind::Query);
    let (levels, bad, kind) = (1 + seed / 3 % 4, [0, 1, 3, 10][(seed / 12 % 4) as usize], seed / 48 % 3);
    let width = if var("NARROW", 0) == 1 { 81 } else { 40 };
    for _ in 0..levels {
        let stage = spec.stages.len();
        spec.stages.push(Stage { affinities: vec![None; width], inputs: vec![Input::Whole(stage - 1)] });
        spec.stages.push(Stage { affinities: vec![None; width.div_ceil(32)], inputs: vec![Input::Grouped { stage, size: 32 }] });
        spec.stages.push(Stage { affinities: vec![None], inputs: vec![Input::Whole(stage + 1)] });
    }
    match kind {
        0 => swarm.script(move |node, _| if (1..=bad).contains(&node) { Twist::TakeLonger(secs(1e6)) } else { Twist::None }),
        1 => (1..=bad).for_each(|it| swarm.kill(it)),
        _ => (1..=bad).for_each(|it| swarm.node(it).link.pause()),
    }
    let began = env.now();
    let job = swarm.node(0).jobs.submit("q", spec).await.unwrap();
    let results = swarm.wait(&job).await.unwrap();
    let took = env.since(began).as_secs_f64();
    let answer = u64::from_le_bytes(results.last_key_value().unwrap().1[0][..].try_into().unwrap());
    assert_eq!(answer, 820 * (width as u64).pow(levels as u32));
    println!("D {took:.1} wide={} bad={bad} {} {profile} seed {seed}", levels + 1, ["stuck", "killed", "paused"][kind as usize]);
}

#[test]
fn wide_storms() {
    for seed in var("FROM", 0)..var("TO", 1) {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().unwrap();
        let run = || match var("MODE", 0) {
            0 => runtime.block_on(storm(seed)),
            1 => runtime.block_on(poison(seed)),
            2 => runtime.block_on(cancel(seed)),
            _ => runtime.block_on(deep(seed)),
        };
        if std::panic::catch_unwind(std::panic::AssertUnwindSafe(run)).is_err() {
            println!("PANIC seed {seed}");
        }
    }
}
