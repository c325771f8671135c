//! The list of all the calls that a [worker](crate::worker) takes, and the two ways to start one.

use std::sync::Arc;

use apiary_bucket::Bucket;
use apiary_exec::error::Result;
use apiary_exec::runtime::{Compute, Config};
use apiary_planner::resources::Resources;
use apiary_table::{Memory, Tables};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::distributed::swarm;
use crate::engine::Engine;
use crate::worker::{self, Handler, OWN_CALLS, Retirement, Worker, handler};
use crate::{early, new_files, packer, pg_catalog, plan, planning, read_ahead, views, write};

fn handlers() -> Vec<Handler> {
    let mut handlers = vec![
        handler::<early::OpenSmallTables>(),
        handler::<early::OptimiseEarly>(),
        handler::<new_files::FetchNewFiles>(),
        handler::<packer::Merge>(),
        handler::<pg_catalog::CheckSyntax>(),
        handler::<pg_catalog::Describe>(),
        handler::<pg_catalog::Inspect>(),
        handler::<pg_catalog::ParseInspection>(),
        handler::<plan::ExpectReads>(),
        handler::<plan::RefreshPacks>(),
        handler::<plan::DiscardSummary>(),
        handler::<planning::Plan>(),
        handler::<plan::Start>(),
        handler::<read_ahead::ReadAhead>(),
        handler::<packer::ReadIndexes>(),
        handler::<swarm::Explain>(),
        handler::<swarm::ForecastBytes>(),
        handler::<swarm::IsWorthSpreading>(),
        handler::<swarm::OpenJob>(),
        handler::<swarm::RunLastStep>(),
        handler::<swarm::RunTask>(),
        handler::<swarm::Prepare>(),
        handler::<swarm::ReadActivity>(),
        handler::<swarm::StockCard>(),
        handler::<swarm::Stage>(),
        handler::<swarm::TryHere>(),
        handler::<views::WriteOutViews>(),
        handler::<write::Assign>(),
        handler::<write::CheckMaterialized>(),
        handler::<write::DescribeQuery>(),
        handler::<write::FindCandidates>(),
        handler::<write::FindPassages>(),
        handler::<write::PlanAlteration>(),
        handler::<write::PlanColumns>(),
        handler::<write::PlanConflictUpdate>(),
        handler::<write::ResolveConflicts>(),
        handler::<write::PlanCondition>(),
        handler::<write::PlanChange>(),
        handler::<write::ReturnRows>(),
        handler::<write::TestRows>(),
    ];
    handlers.extend(OWN_CALLS.map(|handler| handler()));
    handlers
}

/// Is the worker of the node at the other end of `socket`, whose process has the id `node`. `heap_in_use` tells
/// the bytes that this one has allocated and not freed.
pub async fn serve_as_worker(
    socket: impl AsyncRead + AsyncWrite + Send + 'static,
    node: u32,
    bucket: Bucket,
    compute: Compute,
    config: Config,
    heap_in_use: fn() -> usize,
) -> Result<Retirement> {
    let resources = Resources::start(bucket, compute, config)?;
    resources.runner.memory.files.share_with_process(node);
    Ok(worker::serve(socket, resources, handlers(), heap_in_use).await)
}

impl Engine {
    /// An engine whose statements run in this process, which they can therefore kill. It is for tests and tools.
    pub fn new(tables: Tables, bucket: Bucket, compute: Compute, config: Config) -> Result<Engine> {
        let memory = Arc::new(Memory::new(config.memory_bytes as usize));
        let resources = Resources::start(bucket.clone(), compute, config)?;
        let worker = Worker::in_this_process(resources.clone(), handlers(), Arc::clone(&memory));
        Ok(Engine::with_worker(tables, bucket, memory, worker, Some(resources)))
    }
}
