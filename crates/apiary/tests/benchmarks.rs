//! The benchmarks at a tiny size, for their answers alone: no wait is looked at.

use std::path::Path;

use anyhow::Result;
use apiary_lab::bench::mixed::farm::whole::{self, shed::Shed};
use apiary_lab::bench::upkeep::{hour, small, tidy};
use apiary_lab::bench::{fleet, mixed, series, standard};
use apiary_lab::{Rig, RigConfig};
use clap::Parser;
use futures::future::try_join_all;
use serde_json::{Value, json};

fn args<T: Parser>(flags: &str) -> T {
    let common = ["lab", "--binary", env!("CARGO_BIN_EXE_apiary"), "--rows=300000", "--threads=2"];
    T::parse_from(common.into_iter().chain(flags.split_whitespace()))
}

#[tokio::test(flavor = "multi_thread")]
async fn every_shape_of_question_is_answered_exactly_on_a_live_table() -> Result<()> {
    let flags = "--nodes=3 --writers=20 --flush=2s --users=10 --think=500ms --rehearse \
                 --lead-in=0s --duration=6s --peer-duration=1s --limit=5m";
    let report = standard::run(&args(flags)).await?;

    report.verdict.ensure_right()?;
    assert_eq!(report.figures.apiary.failures, [].into());
    assert_eq!(report.figures.peer.expect("the peer was asked").failures, [].into());
    assert!(report.verdict.checked > 2 * 36, "each engine rehearsed 36 queries");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_spelling_of_the_corpus_is_answered_exactly_or_refused() -> Result<()> {
    let report = mixed::singly::run(&args("--nodes=2 --profile=direct --repeats=1")).await?;

    report.verdict.ensure_right()?;
    assert_eq!(report.figures.failures, [].into());
    assert!(report.verdict.checked > 200, "most were refused: {:?}", report.figures.refused);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_corpus_is_answered_exactly_on_live_tables() -> Result<()> {
    let flags = "--nodes=2 --profile=direct --density=real --writers=12 --flush=2s --users=4 \
                 --think=500ms --lead-in=0s --duration=5s --peer-duration=1s --limit=5m";
    let report = mixed::run(&args(flags)).await?;

    report.verdict.ensure_right()?;
    assert_eq!(report.figures.apiary.failures, [].into());
    assert!(report.verdict.checked > 4, "only the counts before and after were checked");
    Ok(())
}

/// The figures of each act on a tiny slice, in which nothing failed and every answer was found right.
async fn tiny_slice(data: &Path, least_answers: usize, flags: &str) -> Result<Vec<Value>> {
    let tiny = "--span=2d --dense=20s --thinned-to=2h --loaders=1 --threads=2 --cores=4 --profile=near \
                --writers=12 --flush=2s --lull=1s --filled-after=1s --asked-every=1s --limit=5m \
                --check-for=30m --oracle-threads=2";
    let data_dir = format!("--data-dir={}", data.display());
    let common = ["lab", "--binary", env!("CARGO_BIN_EXE_apiary"), &data_dir];
    let flags = common.into_iter().chain(tiny.split_whitespace()).chain(flags.split_whitespace());
    let report = mixed::farm::run(&Parser::parse_from(flags)).await?.expect("acts were played");

    report.verdict.ensure_right()?;
    let (right, all) = report.verdict.right_of_all();
    assert!(right == all && all >= least_answers, "{}", report.verdict);
    for (name, act) in report.acts.iter().filter(|(name, _)| name != "steady") {
        assert_eq!(act["failures"], json!({}), "{name}");
        assert_eq!(act["machines"]["deaths"], json!([]), "{name}");
    }
    Ok(report.acts.into_iter().map(|(_, act)| act).collect())
}

fn sample<'a>(act: &'a Value, name: &str) -> &'a Value {
    let mut samples = act["samples"].as_array().into_iter().flatten();
    samples.find(|it| it["name"] == name).unwrap_or_else(|| panic!("{name} was not asked"))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tiny_slice_of_the_farm_answers_exactly_and_counts_what_each_question_costs() -> Result<()>
{
    let flags =
        "--sheds=1 --boards=3 --files=10 --only=tank --acts=probes,corpus,steady --duration=2s";
    let acts = tiny_slice(tempfile::tempdir()?.path(), 26, flags).await?;

    let cost = &sample(&acts[0], "fields-season-empty-disk")["cost"];
    assert!(cost["requests"].as_u64() > Some(2), "{cost}");
    assert!(cost["bytes_down"].as_u64() > Some(100_000), "{cost}");
    assert!(acts[2].as_object().is_some_and(|groups| !groups.is_empty()));
    Ok(())
}

/// The first run loads the bucket and keeps it. Had its writes reached the original, the second run would
/// find rows that its oracle was never told of.
#[tokio::test(flavor = "multi_thread")]
async fn a_tiny_slice_scans_exactly_through_a_power_cut_and_by_postgres_on_empty_cards()
-> Result<()> {
    let data = tempfile::tempdir()?;
    let both = "--sheds=2 --boards=2 --only=moisture --only-readings=moisture,conductivity";
    let flags = format!("{both} --acts=power-cut --later=1s -- --spread always");
    let acts = tiny_slice(data.path(), 8, &flags).await?;
    let jobs = acts[0]["times"]["jobs"].as_array().expect("the jobs are listed");
    assert_eq!(
        Vec::from_iter(jobs.iter().map(|it| &it["name"])),
        ["before", "before", "at-once", "later"]
    );
    assert!(jobs.iter().all(|job| job["ended"][2].is_f64() && job["parts"].is_array()), "{jobs:?}");

    tiny_slice(data.path(), 10, &format!("{both} --acts=empty-disks,scans --postgres"))
        .await
        .map(drop)
}

/// Likewise.
#[tokio::test(flavor = "multi_thread")]
async fn fresh_nodes_few_or_many_answer_exactly_from_copies_of_a_kept_bucket() -> Result<()> {
    let data = tempfile::tempdir()?;
    for nodes in [2, 1] {
        let flags = format!(
            "--data-dir={} --kept=test --nodes={nodes} --writers=5 --flush=1s --users=2 --think=200ms \
             --lead-in=0s --duration=2s --peer-duration=0s --limit=5m",
            data.path().display()
        );
        standard::run(&args(&flags)).await?.verdict.ensure_right()?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_becomes_tidy_and_keeps_its_rows() -> Result<()> {
    let report = tidy::run(&args("--nodes=3 --memory=256MiB --shapes=latest_in_a_field")).await?;

    report.verdict.ensure_right()?;
    assert!(report.tidy.files < 16, "it was loaded in 16 files");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_is_compacted_under_ingest_keeps_its_rows() -> Result<()> {
    let flags = "--nodes=2 --writers=20 --flush=1s --duration=15s --without-upkeep=1s";
    hour::run(&args(flags)).await?.with.verdict.ensure_right()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_small_swarm_takes_readings_of_full_size_and_answers_exactly() -> Result<()> {
    let report = small::run(&args("--writers=10 --flush=1s --think=500ms --duration=6s")).await?;

    assert!((270.0..290.0).contains(&report.figures.bytes_per_row), "{}", report.figures);
    report.verdict.ensure_right()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fleet_answers_exactly_through_an_outage_and_the_loss_of_half_its_sites() -> Result<()> {
    let flags = "--nodes=6 --sites=6 --writers=6 --users=3 --think=500ms --duration=3s --lull=0s \
                 --outage=2s --acts=idle,bill,outage,half";
    let report = fleet::run(&args(flags)).await?;

    report.verdict.ensure_right()?;
    let (_, half) = report.findings.last().expect("the acts were played");
    assert_eq!(half["aftermath"]["killed"], 3);
    assert_eq!(half["failures"], json!({}));
    Ok(())
}

/// The shards and the sheds stand for machines. Each run has new sheds, on the same cards.
#[tokio::test(flavor = "multi_thread")]
async fn a_tiny_whole_farm_answers_exactly_through_its_faults_and_a_restart() -> Result<()> {
    #[derive(Parser)]
    struct History {
        #[command(subcommand)]
        command: mixed::history::Command,
    }
    fn parse<T: Parser>(flags: String) -> T {
        T::parse_from(["lab"].into_iter().chain(flags.split_whitespace()))
    }
    let (scratch, binary) = (tempfile::tempdir()?, env!("CARGO_BIN_EXE_apiary"));
    let (dir, rows) = (scratch.path().display(), "--span=2d --dense=20s --thinned-to=2h");
    let questions = [
        ("look-up", "SELECT max(ts) FROM readings WHERE sensor = '{sensor}' AND ts <= '{now}'"),
        ("routine", "SELECT field, count(*) FROM readings WHERE ts >= '{from}' GROUP BY field"),
        ("value", "SELECT count(*) FROM metrics WHERE value > {10..90}"),
        ("scan", "SELECT count(*) FROM readings WHERE rssi + field > {1..30}"),
    ];
    let corpus =
        questions.map(|(class, sql)| format!("-- question: {class}\n-- class: {class}\n{sql};\n"));
    std::fs::write(scratch.path().join("corpus.sql"), corpus.concat())?;
    let history = |flags: String| parse::<History>(flags).command.run();
    let shards = try_join_all([0, 1].map(|_| Rig::start(RigConfig::new(binary)))).await?;
    let shards = Vec::from_iter(shards.iter().map(Rig::store_endpoint)).join(",");
    let start_shed = async |number| {
        let flags =
            format!("--number={number} --boards=2 --threads=2 --profile=near --cards={dir}");
        let shards = shards.replace("http://", "");
        Shed::start(&parse(format!("{flags} --shards={shards} --binary={binary}"))).await
    };
    let play = async |sheds: &[Shed], name: &str, acts: &str| {
        let flags = "--users=2 --scanners=1 --think=500ms --writers=6 --flush=1s --duration=2s \
                     --lull=1s --filled-after=1s --outage=1s --stall=1s --billed-scans=1 --limit=10m";
        let (first, second) = (sheds[0].ip(), sheds[1].ip());
        let run = format!("--sheds={first},{second} --dir={dir} --name={name} --acts={acts}");
        whole::run::run(&parse(format!("{run} --corpus={dir}/corpus.sql {rows} {flags}"))).await
    };

    let sheds = try_join_all([0, 1].map(&start_shed)).await?;
    let nodes = |shed: usize| format!("--nodes=http://{}:8470", sheds[shed].ip());
    history(format!("create {} {rows}", nodes(0))).await?;
    let load =
        |shed| format!("load {} --share={shed} --shares=2 --as-live=20s {rows}", nodes(shed));
    try_join_all([0, 1].map(load).map(history)).await?;
    let mut findings = play(&sheds, "first", "stalled-cards,outage,bill").await?;
    drop(sheds);
    let sheds = try_join_all([0, 1].map(&start_shed)).await?;
    findings.extend(play(&sheds, "second", "lost-shed,slow-store,crowd").await?);
    drop(sheds);

    let [(_, stall), (_, outage), (_, bill), (_, loss), (_, slow), (_, crowd)] = &findings[..]
    else {
        panic!("six acts")
    };
    for act in [stall, outage, loss, slow, crowd] {
        assert_eq!(act["failures"], json!({}));
    }
    let mut samples = findings.iter().filter_map(|(_, act)| act["samples"].as_array()).flatten();
    assert!(samples.any(|sample| sample["cost"]["rounds"].as_u64() > Some(0)));
    assert_eq!(loss["machines"]["deaths"].as_array().map(Vec::len), Some(2));
    assert!(bill["bytes_stored"]["data"].as_u64() > Some(100_000), "{bill}");
    let transcripts = format!("{dir}/first.transcript {dir}/second.transcript");
    history(format!("check --dir={dir} --threads=2 {rows} {transcripts}")).await
}

#[tokio::test(flavor = "multi_thread")]
async fn many_series_and_their_backfill_are_answered_exactly() -> Result<()> {
    let flags = "--series=5000 --hours=48 --nodes=2 --profile=direct --askings=2";
    let common = ["lab", "--binary", env!("CARGO_BIN_EXE_apiary")];
    series::run(&Parser::parse_from(common.into_iter().chain(flags.split(' ')))).await.map(drop)
}
