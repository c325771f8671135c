//! Dealing partial states that do not fit in memory into files, by the hash of their group.
//!
//! DataFusion would aggregate them in a hash table, sort that whenever it is full, and merge the
//! sorted runs. When nearly every row is a group of its own, the table gains nothing and the sorting is
//! most of the query. No group is in two files, so each file can be aggregated on its own.

use datafusion::common::Result;
use datafusion::physical_plan::SpillManager;
use datafusion::physical_plan::metrics::SpillMetrics;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Batches, Gathered, Job, hash_partitions, run_on};

const FILES: usize = 32;

/// Rows are dealt about this much at a time, so that each file gets a batch that is worth writing.
const BUFFER_BYTES: usize = 2 << 20;

/// The answer for all of `input`.
pub(super) async fn aggregate(job: Job, mut input: Batches) -> Result<Batches> {
    let metrics = SpillMetrics::new(&job.metrics, job.partition);
    let disk = SpillManager::new(job.context.runtime_env(), metrics, job.input_schema());
    let mut files = Vec::new();
    loop {
        let (buffer, is_last) = fill(&job, &mut input).await?;
        if files.is_empty() {
            // It was not its own size that left no room for it.
            if is_last {
                return Ok(run_on(&job.operator, buffer.into_stream(), &job.context)?.boxed());
            }
            let file = |_| disk.create_in_progress_file("an aggregate");
            files = (0..FILES).map(file).collect::<Result<_>>()?;
        }
        for (file, rows) in files.iter_mut().zip(hash_partitions::by_hash(&job, &buffer, FILES)?) {
            if !rows.is_empty() {
                file.append_batch(&buffer.rows_at(rows.into_iter())?)?;
            }
        }
        if is_last {
            break;
        }
    }
    let files = files.into_iter().filter_map(|mut file| file.finish().transpose());
    let job = Job { spills: job.spills + 1, ..job };
    let answers = stream::iter(Vec::from_iter(files)).and_then(move |file| {
        let (job, rows) = (job.clone(), disk.read_spill_as_stream(file, None));
        async move { job.output(rows?.boxed()).await }
    });
    Ok(answers.try_flatten().boxed())
}

/// The next rows of `input`, and whether they are its last.
async fn fill(job: &Job, input: &mut Batches) -> Result<(Gathered, bool)> {
    let (mut buffer, mut bytes) = (job.gather(), 0);
    while bytes < BUFFER_BYTES {
        let Some(batch) = input.try_next().await? else { return Ok((buffer, true)) };
        bytes += batch.get_array_memory_size();
        // Nothing else can be spilled to make room, so this little is held even if there is none.
        buffer.add(batch)?;
    }
    Ok((buffer, false))
}

#[cfg(test)]
mod tests {
    use apiary_dialect::session;
    use apiary_exec::tree::Walk;
    use arrow::array::AsArray;
    use arrow::datatypes::Int64Type;
    use datafusion::execution::runtime_env::RuntimeEnvBuilder;
    use datafusion::physical_plan::collect;
    use datafusion::prelude::SessionContext;

    use crate::optimizer::bulk::wherever_it_suits;

    #[tokio::test]
    async fn groups_that_do_not_fit_are_each_counted_once() {
        let runtime =
            RuntimeEnvBuilder::new().with_memory_limit(16 << 20, 1.0).build_arc().unwrap();
        let session = SessionContext::new_with_state(session::state(session::config(2), runtime));
        // The keys below 200,000 come three times, and the other 700,000 twice.
        let sql = "SELECT count(*), sum(n * n) FROM (SELECT count(*) AS n FROM range(2000000) \
                   GROUP BY value % 900000, 'a key that is long enough ' || (value % 3))";
        let plan = session.sql(sql).await.unwrap().create_physical_plan().await.unwrap();
        let plan = wherever_it_suits(plan).unwrap().unwrap();
        let answer = collect(plan.clone(), session.task_ctx()).await.unwrap();
        let answer = [0, 1].map(|it| answer[0].column(it).as_primitive::<Int64Type>().value(0));
        assert_eq!(answer, [900_000, 200_000 * 9 + 700_000 * 4]);
        let files = |it: &super::super::Plan| it.metrics()?.spill_count();
        assert!(
            plan.exists(|it| Ok(it.name() == "AggregateExec" && files(it) >= Some(super::FILES)))
                .unwrap()
        );
    }
}
