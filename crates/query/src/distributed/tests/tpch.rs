//! The 22 queries of TPC-H, forced through many tasks, against the published answers.

use apiary_lab::queries::tpch;
use futures::{StreamExt, stream};

use super::rig::{Rig, forced};

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn tpch_gives_the_published_answers() {
    let mut rig = Rig::new();
    for (table, files) in tpch::TABLES {
        let files =
            (0..files).map(|file| tokio::task::spawn_blocking(move || tpch::file(table, file)));
        let files: Vec<_> = stream::iter(files).buffered(8).map(Result::unwrap).collect().await;
        rig.add(table, files[0].schema(), files).await;
    }
    let rig = &rig;
    let queries = stream::iter(1..=22).for_each_concurrent(3, |number| async move {
        let plan = rig.plan(&tpch::query(number), forced()).await.unwrap();
        let outputs = rig.run(&plan).await.unwrap();
        tpch::check(number, &rig.answer(&plan, &outputs).await.unwrap()).unwrap();

        // No large table went through a single task.
        let text = plan.explain(&rig.context()).await.unwrap();
        let lines: Vec<_> = text.lines().map(str::trim).collect();
        for [mark, scan] in lines.array_windows().filter(|[_, it]| it.starts_with("ScanExec")) {
            assert!(mark.starts_with("Some files") || scan.contains("files=1,"), "{text}");
        }
        assert!(outputs.values().flatten().count() >= 6, "{text}");
    });
    queries.await;
}
