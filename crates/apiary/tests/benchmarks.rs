//! The benchmarks at a tiny size, for their answers alone: no wait is looked at.

use anyhow::Result;
use apiary_lab::bench::mixed::farm::whole::{self, shed::Shed};
use apiary_lab::bench::upkeep::{hour, small, tidy};
use apiary_lab::bench::{capacity, fleet, headline, mixed, scaling, scans, series, standard};
use apiary_lab::{Rig, RigConfig};
use clap::Parser;
use futures::future::try_join_all;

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

#[tokio::test(flavor = "multi_thread")]
async fn a_tiny_slice_of_the_farm_answers_exactly_and_counts_what_each_question_costs() -> Result<()>
{
    let data = tempfile::tempdir()?;
    let flags = "--dense=20s --thinned-to=5d --files=10 --loaders=1 --threads=2 --sheds=1 --boards=3 \
                 --gateways=1 --writers=12 --flush=2s --asked-every=1s --only=tank --profile=near \
                 --limit=5m --check-for=30m";
    let data_dir = format!("--data-dir={}", data.path().display());
    let common = ["lab", "--binary", env!("CARGO_BIN_EXE_apiary"), &data_dir];
    let args = mixed::farm::Args::parse_from(common.into_iter().chain(flags.split_whitespace()));
    let report = mixed::farm::run(&args).await?;

    report.verdict.ensure_right()?;
    assert_eq!(report.figures.failures, [].into());
    assert!(report.verdict.checked > 25 && report.verdict.unchecked == 0, "{}", report.verdict);
    let cold = report.figures.samples.iter().find(|it| it.name == "fields-season-empty-disk");
    let (requests, bytes) = cold.expect("every probe is asked").requests_and_bytes();
    assert!(requests > 2 && bytes > 100_000, "{requests} requests, {bytes} bytes");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tiny_slice_scans_exactly_by_postgres_on_empty_cards_and_while_a_shed_is_lost()
-> Result<()> {
    let data = tempfile::tempdir()?;
    let flags = "--dense=20s --thinned-to=5d --files=0 --loaders=1 --threads=2 --sheds=2 --boards=2 \
                 --gateways=1 --writers=12 --flush=2s --asked-every=1s --only=moisture --profile=near \
                 --only-readings=moisture,conductivity --acts=empty-disks,scans,lost-shed --postgres \
                 --limit=5m --check-for=30m";
    let data_dir = format!("--data-dir={}", data.path().display());
    let common = ["lab", "--binary", env!("CARGO_BIN_EXE_apiary"), &data_dir];
    let args = mixed::farm::Args::parse_from(common.into_iter().chain(flags.split_whitespace()));
    let report = mixed::farm::run(&args).await?;

    report.verdict.ensure_right()?;
    assert_eq!(report.figures.failures, [].into());
    assert!(report.verdict.checked > 10 && report.verdict.unchecked == 0, "{}", report.verdict);
    Ok(())
}

/// The first run loads the bucket and keeps it. Had the writes to one copy reached the original, the
/// runs after it would find rows that their oracles were never told of.
#[tokio::test(flavor = "multi_thread")]
async fn fresh_nodes_few_or_many_answer_exactly_from_copies_of_a_kept_bucket() -> Result<()> {
    let data = tempfile::tempdir()?;
    let kept =
        |flags| format!("--data-dir={} --kept=test --nodes=2 {flags}", data.path().display());
    let writing = "--writers=5 --flush=1s";

    let flags = format!("{writing} --users=2 --most-users=2 --think=200ms --step=2s");
    capacity::run(&args(&kept(flags))).await?.verdict.ensure_right()?;
    let flags = format!("{writing} --cold=1 --warm=1 --peers=duckdb");
    let headline = headline::run(&args(&kept(flags))).await?.verdict;
    let scans = scans::run(&args(&kept("--repeats=1".to_owned()))).await?.verdict;
    let scaling = scaling::run(&args(&kept("--repeats=1".to_owned()))).await?.verdict;

    for (verdict, answers) in [(headline, 4), (scans, 20), (scaling, 8)] {
        verdict.ensure_right()?;
        assert_eq!(verdict.checked, answers);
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
    assert_eq!(half["failures"], serde_json::json!({}));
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
                     --lull=1s --outage=1s --stall=1s --billed-scans=1 --limit=10m";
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
    findings.extend(play(&sheds, "second", "lost-shed").await?);
    drop(sheds);

    let [(_, stall), (_, outage), (_, bill), (_, loss)] = &findings[..] else {
        panic!("four acts")
    };
    for act in [stall, outage, loss] {
        assert_eq!(act["failures"], serde_json::json!({}));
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
