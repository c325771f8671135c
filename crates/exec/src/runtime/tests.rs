//! How one node's threads and memory are shared out.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use arrow::array::{ArrayRef, Int64Array};
use datafusion::common::runtime::SpawnedTask;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use tokio::task::{coop, yield_now};

use super::*;

/// So much that the size of the test's own process is no concern.
const NODE_BYTES: usize = 100 << 30;
const PERCENT: usize = NODE_BYTES / 100;

pub fn runner() -> Runner {
    runner_in(Env::system())
}

fn runner_in(env: Env) -> Runner {
    let memory_bytes = NODE_BYTES as u64;
    let config = Config { memory_bytes, spill_dir: None, disk_cache: None, trim_heap: || {} };
    Runner::new(env, Compute::start(1).unwrap(), config).unwrap()
}

pub async fn light(runner: &Runner) -> Permit {
    runner.admit(Class::Light, &Account::default()).await.unwrap()
}

/// Takes a light statement through the admission classes, as the node does.
async fn serve<T, F>(
    runner: &Runner,
    account: &Account,
    sql: &str,
    attempt: impl Fn(Permit) -> F,
) -> Result<T>
where
    F: Future<Output = Result<T>>,
{
    let (mut permit, mut position) = runner.admit_statement(account, statement_hash(sql)).await?;
    loop {
        match attempt(permit).await {
            Err(error) if error.is_cut_short() => {}
            outcome => return outcome,
        }
        permit = runner.admit_again(Duration::ZERO, account, position.take()).await?;
    }
}

pub(super) async fn having_had(runner: &Runner, cpu: Duration) -> Permit {
    let permit = light(runner).await;
    permit.account().task_is_ready();
    permit.account().task_starts();
    permit.account().task_stops(cpu, cpu);
    permit
}

fn operator(permit: &Permit, can_spill: bool) -> MemoryReservation {
    MemoryConsumer::new("test").with_can_spill(can_spill).register(&permit.runtime.memory_pool)
}

/// Keeps its thread for a while, and then lets the scheduler choose again.
async fn step() {
    std::thread::sleep(Duration::from_millis(1));
    yield_now().await;
}

#[tokio::test]
async fn the_tasks_that_a_large_query_spawns_stand_still_while_a_smaller_one_is_ready() {
    let (runner, steps) = (runner(), Arc::new(AtomicUsize::new(0)));
    let large = having_had(&runner, Duration::from_secs(3_600)).await;
    let small = having_had(&runner, Duration::from_secs(60)).await;
    let (counted, seen) = (Arc::clone(&steps), Arc::clone(&steps));
    let _endless = large.run(async move {
        let partition = async move {
            loop {
                step().await;
                counted.fetch_add(1, SeqCst);
            }
        };
        SpawnedTask::<Result<()>>::spawn(partition).await.unwrap()
    });
    let until_past = async |count| {
        while steps.load(SeqCst) <= count {
            runner.env.sleep(Duration::from_millis(1)).await;
        }
    };
    until_past(0).await;
    let watch = small.run(async move {
        let before = seen.load(SeqCst);
        for _ in 0..20 {
            step().await;
        }
        Ok((before, seen.load(SeqCst)))
    });
    let (before, after) = watch.await.unwrap();
    assert_eq!(before, after);
    until_past(after).await;
    assert!(large.account().profile().preempted >= Duration::from_millis(20));
}

#[tokio::test]
async fn a_moment_counts_for_one_activity_and_a_thread_without_a_core_has_no_processor_time() {
    const A_WHILE: Duration = Duration::from_millis(100);
    let runner = runner();
    let (permit, env) = (light(&runner).await, runner.env.clone());
    let work = permit.run(async move {
        let _sending = UnderWay::new(Activity::Send);
        let fetching = UnderWay::new(Activity::Fetch);
        let reading = UnderWay::new(Activity::Disk);
        std::thread::sleep(A_WHILE);
        drop(reading);
        env.sleep(2 * A_WHILE).await;
        drop(fetching);
        Ok(())
    });
    work.await.unwrap();
    let profile = permit.account().profile();
    assert!(profile.running >= A_WHILE && profile.core >= A_WHILE / 2, "{profile:?}");
    assert!(profile.cpu < A_WHILE / 2 && profile.computing() < A_WHILE / 2, "{profile:?}");
    assert!(profile.fetch + profile.preempted + profile.running >= 3 * A_WHILE, "{profile:?}");
    assert_eq!((profile.disk, profile.send), Default::default());
}

/// How many steps the large query of a client makes while another client's smaller one makes 20.
async fn steps_beside_a_smaller_query(is_older: bool) -> usize {
    let (runner, steps) = (runner(), Arc::new(AtomicUsize::new(0)));
    let mut queries = [("small", 60), ("large", 3_600)];
    queries.rotate_left(usize::from(is_older));
    let mut permits = Vec::new();
    for (client, seconds) in queries {
        let account = Account::of(User::named(client));
        account.opened();
        account.task_is_ready();
        account.task_starts();
        account.task_stops(Duration::from_secs(seconds), Duration::from_secs(seconds));
        permits.push(runner.admit(Class::Light, &account).await.unwrap());
        step().await;
    }
    permits.rotate_left(usize::from(is_older));
    let (counted, seen) = (Arc::clone(&steps), Arc::clone(&steps));
    let _endless = permits[1].run::<(), _>(async move {
        loop {
            step().await;
            counted.fetch_add(1, SeqCst);
        }
    });
    while steps.load(SeqCst) == 0 {
        runner.env.sleep(Duration::from_millis(1)).await;
    }
    let watch = permits[0].run(async move {
        let before = seen.load(SeqCst);
        for _ in 0..20 {
            step().await;
        }
        Ok(seen.load(SeqCst) - before)
    });
    watch.await.unwrap()
}

#[tokio::test]
async fn a_long_query_takes_turns_with_those_that_another_client_had_sent_before_it() {
    let steps = steps_beside_a_smaller_query(false).await;
    assert!((15..=25).contains(&steps), "it made {steps} steps beside the other's 20");
}

#[tokio::test]
async fn a_long_query_stands_still_for_a_smaller_one_that_another_client_sends_after_it() {
    assert_eq!(steps_beside_a_smaller_query(true).await, 0);
}

/// How many steps a task of a job makes, which has had `cpu`, while `question` makes 20.
async fn steps_of_a_job_beside(runner: &Runner, question: &Permit, cpu: Duration) -> usize {
    let (task, steps) = (having_had(runner, cpu).await, Arc::new(AtomicUsize::new(0)));
    task.account().traffic().forgo_allowance();
    let (counted, seen) = (Arc::clone(&steps), Arc::clone(&steps));
    let _endless = task.run::<(), _>(async move {
        loop {
            step().await;
            counted.fetch_add(1, SeqCst);
        }
    });
    while steps.load(SeqCst) < 100 {
        runner.env.sleep(Duration::from_millis(1)).await;
    }
    let watch = question.run(async move {
        let before = seen.load(SeqCst);
        for _ in 0..20 {
            step().await;
        }
        Ok(seen.load(SeqCst) - before)
    });
    watch.await.unwrap()
}

#[tokio::test]
async fn a_question_that_has_only_waited_for_a_core_stays_in_the_foreground() {
    let runner = runner();
    let question = light(&runner).await;
    question.account().task_is_ready();
    question.account().task_starts();
    question.account().task_stops(Duration::from_secs(8), Duration::from_millis(100));
    let thread = question.run(async { Ok(std::thread::current().name().map(str::to_owned)) });
    assert_eq!(thread.await.unwrap().as_deref(), Some("query"));
}

#[tokio::test]
async fn a_new_task_of_a_job_is_in_the_background_only_while_a_light_question_is_under_way() {
    let runner = runner();
    let (task, account) = (light(&runner).await, Account::of(User::named("client")));
    task.account().traffic().forgo_allowance();
    let thread_of = async |permit: &Permit| {
        permit.run(async { Ok(std::thread::current().name().unwrap().to_owned()) }).await.unwrap()
    };
    assert_eq!(thread_of(&task).await, "query");
    let question = runner.admit(Class::Light, &account).await.unwrap();
    assert_eq!([thread_of(&question).await, thread_of(&task).await], ["query", "query-long"]);
    drop(question);
    thread_of(&task).await;
    assert_eq!(thread_of(&task).await, "query");
}

#[tokio::test]
async fn a_new_job_does_not_pass_a_question_that_has_just_come_to_the_background() {
    let runner = runner();
    let question = having_had(&runner, Duration::from_millis(501)).await;
    question.account().opened();
    assert_eq!(steps_of_a_job_beside(&runner, &question, Duration::from_millis(400)).await, 0);
}

#[tokio::test]
async fn a_task_that_has_had_its_slice_is_made_to_yield() {
    let permit = light(&runner()).await;
    let budgets = permit.run(async {
        std::thread::sleep(Duration::from_millis(10));
        let before = coop::has_budget_remaining();
        cancel::check()?;
        let after = coop::has_budget_remaining();
        coop::consume_budget().await;
        Ok([before, after, coop::has_budget_remaining()])
    });
    assert_eq!(budgets.await, Ok([true, false, true]));
}

#[tokio::test]
async fn a_light_query_grows_into_free_memory_and_a_small_one_finds_some_even_then() {
    let runner = runner();
    let (large, middling, small) =
        (light(&runner).await, light(&runner).await, light(&runner).await);
    let [table, other_table, tiny] = [&large, &middling, &small].map(|it| operator(it, false));
    table.try_grow(GRANTS_PERCENT * PERCENT).unwrap();
    other_table.try_grow(6 * PERCENT).unwrap();
    assert!(other_table.try_grow(PERCENT).is_err() && !middling.share.may_run_long());
    tiny.try_grow(2 * PERCENT).unwrap();
    assert_eq!((large.next_class(), middling.next_class()), (Class::Alone, Class::Heavy));

    let account = Account::default();
    let mut heavy = runner.admit(Class::Heavy, &account).boxed();
    assert!((&mut heavy).now_or_never().is_none());
    drop((table, large));
    let _heavy = heavy.await.unwrap();
    other_table.try_grow(PERCENT).unwrap();
    drop((other_table, tiny));
    assert_eq!(runner.memory.reserved_bytes(), 0);
}

#[tokio::test]
async fn only_a_young_query_borrows_what_is_granted_and_idle() {
    let runner = runner();
    let _all = runner.admit(Class::Alone, &Account::default()).await.unwrap();
    let (young, old) = (light(&runner).await, having_had(&runner, Duration::from_secs(60)).await);
    assert!(operator(&young, false).try_grow(15 * PERCENT).is_ok());
    assert!(operator(&old, false).try_grow(7 * PERCENT).is_err());
}

#[tokio::test]
async fn an_operator_spills_sooner_if_its_query_can_get_no_grant() {
    let runner = runner();
    let spills_at_percent = async || {
        let permit = light(&runner).await;
        let sort = operator(&permit, true);
        (0..).find(|_| sort.try_grow(PERCENT).is_err())
    };
    assert_eq!(spills_at_percent().await, Some(6));
    let _all = runner.admit(Class::Alone, &Account::default()).await.unwrap();
    assert_eq!(spills_at_percent().await, Some(3));
}

#[tokio::test]
async fn an_aggregate_has_room_to_combine_its_runs_once_their_merge_has_taken_all_it_may() {
    let runner = runner();
    let permit = light(&runner).await;
    let aggregate = MemoryConsumer::new("FinalHashAggregateStream[0]").with_can_spill(true);
    let replay = aggregate.register(&permit.runtime.memory_pool);
    let merge = replay.new_empty();
    assert_eq!((0..).find(|_| merge.try_grow(PERCENT).is_err()), Some(6));
    replay.try_grow(PERCENT).expect("the part that cannot spill was told to");
    assert!(merge.try_grow(PERCENT).is_err());
}

/// On a small node every heavy query has all the memory that there is, as this one does.
#[tokio::test]
async fn a_query_that_waits_for_its_client_lets_other_heavy_work_in() {
    let (runner, account) = (Arc::new(runner()), Account::default());
    let permit = runner.admit(Class::Alone, &account).await.unwrap();
    let batch = RecordBatch::new_empty(Arc::new(arrow::datatypes::Schema::empty()));
    let _unread = runner.stream(permit, |_| stream::repeat(Ok(batch.clone()))).await.unwrap();
    let heavy = runner.env.timeout(Duration::from_secs(2), runner.admit(Class::Heavy, &account));
    assert!(heavy.await.is_some(), "B83: a slow reader keeps heavy work waiting");
}

#[tokio::test]
async fn a_query_that_needs_its_grant_puts_its_rows_on_disk_for_a_slow_client() {
    let (runner, account) = (Arc::new(runner()), Account::default());
    let permit = runner.admit(Class::Alone, &account).await.unwrap();
    let batch = |n: i64| {
        let numbers = Arc::new(Int64Array::from_iter_values(n * 50_000..(n + 1) * 50_000));
        RecordBatch::try_from_iter([("n", numbers as ArrayRef)]).unwrap()
    };
    let sorted = |permit: &Permit| {
        let sort = operator(permit, false);
        sort.try_grow(20 * PERCENT).unwrap();
        stream::iter(0..40).map(move |n| Ok((batch(n), &sort).0))
    };
    let unread = runner.stream(permit, sorted).await.unwrap();
    let _heavy = runner.admit(Class::Heavy, &account).await.expect("heavy work has its turn");
    assert!(unread.try_collect::<Vec<_>>().await.unwrap() == Vec::from_iter((0..40).map(batch)));
}

/// Whoever wakes a task may hold a lock that the task takes as it is dropped.
#[tokio::test]
async fn a_task_that_is_woken_after_the_threads_have_stopped_is_not_dropped_by_its_waker() {
    use std::thread::{self, ThreadId};

    use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

    struct Witness(UnboundedSender<ThreadId>);

    impl Drop for Witness {
        fn drop(&mut self) {
            self.0.send(thread::current().id()).ok();
        }
    }

    let ((wakers, mut waker), (drops, mut dropped)) = (unbounded_channel(), unbounded_channel());
    let (runner, witness) = (runner(), Witness(drops));
    let permit = light(&runner).await;
    let _waiting = permit.run(async move {
        let _witness = witness;
        std::future::poll_fn(|context| {
            wakers.send(context.waker().clone()).ok();
            std::task::Poll::<Result<()>>::Pending
        })
        .await
    });
    let waker = waker.recv().await.unwrap();
    // Time for its slice to end.
    runner.env.sleep(Duration::from_millis(100)).await;
    runner.compute.scheduler().close();
    waker.wake();
    assert_ne!(dropped.recv().await.unwrap(), thread::current().id());
}

/// How many of 44 endless statements, which come just after a light one, are tried before it.
async fn tried_before_a_light_statement(text: fn(usize) -> String) -> usize {
    let (runner, account, tried) = (runner(), Account::default(), AtomicUsize::new(0));
    let mut places = Vec::new();
    while let Some(place) = runner.admission.enter_light(account.user()).now_or_never() {
        places.push(place);
    }
    let fast_path =
        (0..admission::FAST_PATH_PLACES).map(|_| runner.admission.enter_fast_path(account.user()));
    let fast_path = futures::future::join_all(fast_path).await;
    let light = serve(&runner, &account, "light", |_| async { Ok(tried.load(SeqCst)) });
    let endless = async |permit: Permit| {
        tried.fetch_add(1, SeqCst);
        let spin = async {
            loop {
                yield_now().await;
            }
        };
        permit.run::<(), _>(spin).await
    };
    let texts = Vec::from_iter((0..44).map(text));
    let heavy = texts.iter().map(|sql| serve(&runner, &account, sql, &endless));
    let mut light = pin!(coop::unconstrained(light));
    let mut heavy = Vec::from_iter(heavy.map(|it| Box::pin(coop::unconstrained(it))));
    assert!((&mut light).now_or_never().is_none());
    heavy.iter_mut().for_each(|it| assert!(it.now_or_never().is_none()));
    drop(fast_path);
    tokio::select! {
        tried = light => tried.unwrap(),
        _ = futures::future::join_all(heavy) => panic!("they never end"),
    }
}

#[tokio::test]
async fn copies_of_a_heavy_statement_are_not_all_tried_before_a_light_one() {
    let tried = tried_before_a_light_statement(|_| "heavy".into()).await;
    assert!(tried < 20, "{tried} were tried");
}

/// It takes a starved machine seconds to find out that they are heavy. Here it never does.
#[tokio::test(start_paused = true)]
async fn copies_of_one_statement_leave_a_place_in_the_fast_path_and_all_have_their_turn() {
    let (runner, account) = (runner_in(Env::simulated(1)), Account::default());
    let places = std::iter::from_fn(|| runner.admission.enter_light(account.user()).now_or_never());
    let _places = Vec::from_iter(places);
    let (started, step) = (runner.env.now(), Duration::from_secs(1));
    let slow = async |_permit: Permit| {
        runner.env.sleep(step).await;
        Ok(())
    };
    let copies = (0..20).map(|_| serve(&runner, &account, "slow", &slow));
    let light = async {
        runner.env.sleep(step / 10).await;
        serve(&runner, &account, "light", |_| async { Ok(()) }).await?;
        Ok(runner.env.since(started))
    };
    let (_, light_at) = tokio::try_join!(futures::future::try_join_all(copies), light).unwrap();
    assert!(light_at < step / 2, "copies of one statement held up a light one: {light_at:?}");
}

/// Forty take the admission class for a second.
#[tokio::test]
#[should_panic(expected = "a crowd of different heavy statements held up a light one")]
async fn different_heavy_statements_are_not_all_tried_before_a_light_one() {
    let tried = tried_before_a_light_statement(|n| format!("heavy {n}")).await;
    assert!(tried < 40, "a crowd of different heavy statements held up a light one");
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_queries_hold_every_grant_makes_way_for_another() {
    let runner = Arc::new(runner_in(Env::simulated(1)));
    let [greedy, modest] = ["greedy", "modest"].map(|name| Account::of(User::named(name)));
    let mut endless = Vec::new();
    while let Some(permit) = runner.admit_for_long(runner.env.now(), &greedy).now_or_never() {
        endless.push(runner.stream(permit.unwrap(), |_| stream::pending()));
    }
    let turn = runner.env.timeout(2 * LIGHT_TIME, runner.admit_for_long(runner.env.now(), &modest));
    tokio::select! {
        turn = turn => assert!(turn.is_some(), "one client's long queries kept another's from its turn"),
        _ = futures::future::join_all(endless) => panic!("they never end"),
    }
    assert_eq!(greedy.profile().restarts, 1);
}

#[tokio::test]
#[should_panic(expected = "one client's long answers kept another's query from its turn")]
async fn a_client_whose_long_answers_hold_every_grant_makes_way_for_another() {
    let runner = Arc::new(runner());
    let [greedy, modest] = ["greedy", "modest"].map(|name| Account::of(User::named(name)));
    let numbers = Arc::new(Int64Array::from_iter_values(0..HELD_BACK_BYTES as i64));
    let batch = RecordBatch::try_from_iter([("n", numbers as ArrayRef)]).unwrap();
    let mut answers = Vec::new();
    while let Some(permit) = runner.admit_for_long(runner.env.now(), &greedy).now_or_never() {
        let rows = |_: &_| stream::iter([Ok(batch.clone())]).chain(stream::pending());
        answers.push(runner.stream(permit.unwrap(), rows).await.unwrap());
    }
    let turn = runner.env.timeout(2 * LIGHT_TIME, runner.admit_for_long(runner.env.now(), &modest));
    assert!(turn.await.is_some(), "one client's long answers kept another's query from its turn");
}

#[tokio::test(start_paused = true)]
async fn a_query_that_finds_no_memory_at_its_first_try_is_refused_a_minute_after_it_came() {
    let (runner, account) = (Arc::new(runner_in(Env::simulated(1))), Account::default());
    let _all = runner.admit(Class::Alone, &account).await.unwrap();
    let (came, permit) = (runner.env.now(), light(&runner).await);
    runner.env.sleep(Duration::from_secs(20)).await;
    // The simulated clock stands still while this waits for a real thread.
    let (ended, end) = std::sync::mpsc::channel::<()>();
    let _still = tokio::task::spawn_blocking(move || end.recv());
    let stopped = |_: &_| stream::iter([Err(Error::stopped())]);
    let let_time_pass = async {
        while runner.admission.queued() == 0 {
            yield_now().await;
        }
        drop(ended);
    };
    let (outcome, ()) = tokio::join!(runner.stream(permit, stopped), let_time_pass);
    assert_eq!(outcome.err().map(|error| error.kind()), Some(ErrorKind::Overloaded));
    assert_eq!(runner.env.since(came).as_secs(), 60);
}

/// Its rows take a fifth of a second more than twice the time of a light query, for want of nothing but the store.
async fn delayed_rows(runner: &Arc<Runner>, permit: Permit) -> Result<Rows> {
    let delay = 2 * LIGHT_TIME + 2 * LOOK_INTERVAL;
    let end = |env: Env| {
        stream::once(async move { env.sleep(delay).await }).flat_map(|()| stream::empty())
    };
    runner.stream(permit, |_| end(runner.env.clone())).await
}

#[tokio::test]
async fn a_light_question_that_is_delayed_does_not_wait_for_the_grants_of_scans() {
    let runner = Arc::new(runner());
    let _scans = runner.admit(Class::Alone, &Account::default()).await.unwrap();
    let heavy = having_had(&runner, Duration::from_secs(5)).await;
    let heavy_account = heavy.account().clone();
    let mut questions = Vec::new();
    for _ in 0..admission::DELAYED_PLACES {
        questions.push(delayed_rows(&runner, light(&runner).await));
    }
    let answers = runner.env.timeout(10 * LIGHT_TIME, futures::future::try_join_all(questions));
    let mut heavy = pin!(delayed_rows(&runner, heavy));
    tokio::select! {
        answers = answers => assert!(answers.is_some_and(|it| it.is_ok()), "they waited for a grant"),
        _ = &mut heavy => panic!("a heavy query ran without a grant"),
    }
    assert_eq!((heavy_account.profile().restarts, runner.admission.queued()), (1, 1));
}

/// Sleeping stands for waiting for a core.
#[tokio::test]
async fn planning_is_cut_short_for_what_it_computes_and_not_for_its_wait_for_a_core() {
    let (runner, done) = (runner(), Arc::new(AtomicBool::new(false)));
    let _scans = runner.admit(Class::Alone, &Account::default()).await.unwrap();
    let plan = async |step: Box<dyn Fn() -> bool + Send>| {
        let (permit, _) = runner.admit_statement(&Account::default(), 0).await.unwrap();
        let planning = async move {
            while step() {}
            Ok(())
        };
        permit.run(planning).await
    };
    let starved = || {
        std::thread::sleep(LIGHT_TIME + 10 * LOOK_INTERVAL);
        false
    };
    assert_eq!(plan(Box::new(starved)).await, Ok(()));
    let is_done = Arc::clone(&done);
    let endless = plan(Box::new(move || !is_done.load(SeqCst))).await;
    done.store(true, SeqCst);
    assert!(endless.unwrap_err().is_cut_short());
}

#[tokio::test(start_paused = true)]
async fn a_query_that_has_waited_for_its_grant_remembers_when_it_came() {
    let (runner, account) = (runner_in(Env::simulated(1)), Account::default());
    let came = runner.env.now();
    runner.env.sleep(Duration::from_secs(20)).await;
    assert_eq!(runner.admit_for_long(came, &account).await.unwrap().arrived, came);
}

#[tokio::test]
async fn a_client_keeps_its_oldest_query_and_none_makes_way_in_vain() {
    let (runner, greedy) = (runner(), Account::of(User::named("greedy")));
    let mut permits = Vec::new();
    for _ in 0..3 {
        permits.push(runner.admit(Class::Heavy, &greedy).await.unwrap());
    }
    permits.iter().for_each(|it| it.share.can_make_way.store(true, Relaxed));
    let goes = |places| {
        let next = runner.memory.next_to_make_way(places)?;
        permits.iter().position(|it| Arc::ptr_eq(&it.share, &next))
    };
    assert_eq!([0, 1, 24, 25].map(goes), [None, Some(2), Some(2), None]);
    permits[2].share.can_make_way.store(false, Relaxed);
    assert_eq!([12, 13].map(goes), [Some(1), None]);
}

#[tokio::test]
async fn a_full_node_empties_its_cache_first_and_never_stops_a_query_that_has_taken_nothing() {
    #[derive(Debug)]
    struct Full(AtomicUsize);
    impl Cache for Full {
        fn bytes(&self) -> usize {
            self.0.load(SeqCst)
        }
        fn clear(&self) {
            self.0.store(0, SeqCst);
        }
        fn set_capacity(&self, bytes: usize) {
            self.0.fetch_min(bytes, SeqCst);
        }
    }
    // The test's own process is larger than this.
    let config =
        Config { memory_bytes: 1 << 20, spill_dir: None, disk_cache: None, trim_heap: || {} };
    let runner = Runner::new(Env::system(), Compute::start(1).unwrap(), config).unwrap();
    let cache = Arc::new(Full(AtomicUsize::new(1 << 17)));
    runner.memory.reclaim_from(Arc::clone(&cache) as _);
    let (idle, large) = (light(&runner).await, light(&runner).await);
    let reservation = operator(&large, false);
    reservation.grow(1 << 16);
    let stopped =
        runner.env.timeout(Duration::from_secs(30), large.share.stopped.cancelled()).await;
    assert_eq!((stopped, cache.bytes()), (Some(()), 0));
    runner.env.sleep(Duration::from_millis(600)).await;
    assert!(!idle.share.stopped.is_cancelled());
}

#[tokio::test]
async fn a_crowd_loses_its_newest_queries_unless_they_are_small_or_have_sent_rows() {
    let config =
        Config { memory_bytes: 100 << 30, spill_dir: None, disk_cache: None, trim_heap: || {} };
    let runner = Runner::new(Env::system(), Compute::start(1).unwrap(), config).unwrap();
    let (mut held, mut shares) = (Vec::new(), Vec::new());
    let (small, has_sent_rows) = (9, 10);
    for query in 0..12 {
        let permit = light(&runner).await;
        let reservation = operator(&permit, false);
        reservation.grow(if query == small { 1 << 20 } else { 2 << 30 });
        *permit.share.awaits_first_rows.lock() = query != has_sent_rows;
        shares.push(Arc::clone(&permit.share));
        held.push((permit, reservation));
    }
    runner.memory.thin_crowd(&shares, 70);
    let stopped = (0..12).filter(|&query| shares[query].stopped.is_cancelled());
    assert_eq!(Vec::from_iter(stopped), [8, 11]);
    assert!(shares[8].blame(Error::stopped()).may_fit_alone());
    assert_eq!(shares[8].next_class(), Class::Heavy);
}

/// Sleeping stands for waiting for a core.
#[tokio::test]
async fn a_thread_that_works_for_nobody_is_stuck_only_once_it_has_used_seconds_of_a_processor() {
    let (runner, tick) = (runner(), Duration::from_millis(20));
    let (permit, scheduler) = (light(&runner).await, runner.compute.scheduler());
    let (starved, done) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicBool::new(false)));
    let (is_starved, is_done) = (Arc::clone(&starved), Arc::clone(&done));
    let _planning = permit.run(async move {
        while !is_done.load(SeqCst) {
            if is_starved.load(SeqCst) {
                std::thread::sleep(tick);
            }
        }
        Ok(())
    });
    while !permit.account().is_running() {
        runner.env.sleep(tick).await;
    }
    drop(permit);
    while scheduler.waste().is_empty() {
        runner.env.sleep(tick).await;
    }
    starved.store(true, SeqCst);
    runner.env.sleep(Duration::from_secs(5)).await;
    let was_stuck = runner.has_stuck_threads(true);
    starved.store(false, SeqCst);
    while !runner.has_stuck_threads(true) {
        runner.env.sleep(tick).await;
    }
    let waste = scheduler.waste().remove(0);
    done.store(true, SeqCst);
    assert!(!was_stuck && waste.cpu > Duration::from_secs(4), "{was_stuck}, {waste:?}");
}

#[tokio::test]
async fn a_query_is_not_too_large_for_what_was_there_before_it_or_for_what_the_node_has_taken() {
    let runner = runner();
    let permit = runner.admit(Class::Alone, &Account::default()).await.unwrap();
    assert_eq!([9, 11].map(|it| permit.share.is_too_large_at(it * PERCENT, 0)), [false, true]);
    assert_eq!([4, 6].map(|it| runner.memory.crowds(&permit.share, it * PERCENT)), [false, true]);
}
