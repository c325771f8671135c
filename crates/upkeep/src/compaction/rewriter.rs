//! The steps of one merge, and the threads that they run on.
//!
//! Memory allows a node only one heavy merge, so that one is spread over its cores. Several
//! threads sort the inputs into runs. Then one thread merges the runs while another encodes the
//! rows, and meanwhile the file before is summarised, checked and uploaded.
//!
//! Each step on a thread is short, since a merge that is dropped stops only between steps.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};

use apiary_bucket::Env;
use apiary_table::{
    Compaction, Contents, Definition, Error, Incompressible, Input, Result, SortedFile,
};
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::cut::{Census, Cut, Outputs};
use super::order::Order;
use super::policy::{self, Sizes};
use super::sorter::{MergedRuns, Run, Sorter};
use super::span::Span;

/// More would only make shorter runs, since they share the memory.
const MOST_THREADS: usize = 4;
/// How far merging may get ahead of encoding.
const BATCHES_AHEAD: usize = 4;

pub(super) struct Rewriter<'a> {
    pub(super) env: &'a Env,
    pub(super) definition: &'a Arc<Definition>,
    pub(super) sizes: Sizes,
    pub(super) cut: Cut,
    pub(super) rows_per_file: f64,
    pub(super) effort: Effort,
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Effort {
    /// One thread, which gives way only if it takes long.
    Light,
    /// Up to this many, which give way from the start.
    Heavy { threads: usize },
}

impl Rewriter<'_> {
    /// Gives `compaction` the rows of its `inputs`, cut and sorted.
    pub(super) async fn run(&self, compaction: &mut Compaction, inputs: Vec<Input>) -> Result<()> {
        let weight_bytes: u64 =
            inputs.iter().map(|it| policy::weight_bytes(it.file(), self.definition)).sum();
        let outputs = self.choose_outputs(&inputs, compaction.level()).await?;
        let contents: Vec<_> = inputs.iter().map(Input::preview).collect();
        let incompressible = self.step(move || Incompressible::among(&contents)).await;
        let order =
            Arc::new(Order::new(self.definition.clone(), outputs).map_err(Error::internal)?);
        let runs = self.sort(inputs, &order, &incompressible).await?;

        let merge_order = order.clone();
        let mut writer = Writer {
            merge: self.step(|| MergedRuns::new(merge_order, runs)).await?,
            order,
            incompressible,
            expected_bytes: weight_bytes.min(self.sizes.merge_bytes) as usize * 9 / 8,
            most_bytes: 2 * self.sizes.merge_bytes as usize,
            has_helper: self.threads() > 1,
        };
        let mut finished = None;
        loop {
            let add = async {
                let Some(file) = finished.take() else { return Ok(()) };
                compaction.add(file).await
            };
            let write = self.step(|| Ok((writer.next_file()?, writer)));
            ((), (finished, writer)) = futures::try_join!(add, write)?;
            if finished.is_none() {
                return Ok(());
            }
        }
    }

    fn threads(&self) -> usize {
        match self.effort {
            Effort::Light => 1,
            Effort::Heavy { threads } => threads.clamp(1, MOST_THREADS),
        }
    }

    async fn step<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        match self.effort {
            Effort::Light => self.env.compute_meekly(work).await,
            Effort::Heavy { .. } => self.env.compute_in_background(work).await,
        }
    }

    async fn choose_outputs(&self, inputs: &[Input], level: u8) -> Result<Outputs> {
        let Some(column) = super::time_column(self.definition) else {
            return Ok(Outputs::default());
        };
        if let Cut::Keep(span) = self.cut {
            return Ok(Outputs::only(span));
        }
        let contents: Vec<_> = inputs.iter().map(Input::preview).collect();
        let definition = self.definition.clone();
        let census = self.step(move || take_census(contents, &definition, column)).await?;
        Ok(census.outputs(self.cut, level, self.rows_per_file))
    }

    /// Each input is freed once it has been read.
    async fn sort(
        &self,
        mut inputs: Vec<Input>,
        order: &Arc<Order>,
        incompressible: &Incompressible,
    ) -> Result<Vec<Run>> {
        let most_open = self.sizes.open_files(self.definition);
        inputs.sort_by_key(|input| Reverse(self.is_run(input).then_some(input.file().rows)));
        let runs = inputs.iter().take(most_open).take_while(|input| self.is_run(input)).count();
        let (unsorted, sorted) = (inputs.split_off(runs), inputs);

        let sorters = self.threads().min(unsorted.len()).min(most_open);
        let buffer_bytes = self.sizes.merge_bytes as usize / sorters.max(2);
        let queue = Mutex::new(VecDeque::from(unsorted));
        let sort_some = async |_| {
            let mut sorter = Sorter::new(order.clone(), incompressible, buffer_bytes);
            while let Some(inputs) = self.next_helping(&queue) {
                let read = move || {
                    for input in inputs {
                        input.batches()?.try_for_each(|batch| sorter.push(batch?))?;
                    }
                    Ok::<_, Error>(sorter)
                };
                sorter = self.step(read).await?;
            }
            self.step(|| sorter.finish()).await
        };
        let made = try_join_all((0..sorters).map(sort_some)).await?;
        let open = |input: Input| Ok(Box::new(input.batches()?) as Run);
        sorted.into_iter().map(open).chain(made.into_iter().flatten().map(Ok)).collect()
    }

    /// Whether `input` is in order already, and large enough to be worth keeping open.
    fn is_run(&self, input: &Input) -> bool {
        let slice_minutes = input.file().shelved(self.definition).and_then(|it| it.slice_minutes);
        policy::weight_bytes(input.file(), self.definition) >= self.sizes.run_bytes()
            && matches!(self.cut, Cut::Keep(span) if slice_minutes == Some(span.slice_minutes()))
    }

    /// Enough inputs for one step, unless none are left.
    fn next_helping(&self, queue: &Mutex<VecDeque<Input>>) -> Option<Vec<Input>> {
        let (mut queue, mut helping, mut bytes) = (queue.lock(), Vec::new(), 0);
        while bytes < self.sizes.run_bytes()
            && let Some(input) = queue.pop_front()
        {
            bytes += policy::weight_bytes(input.file(), self.definition);
            helping.push(input);
        }
        (!helping.is_empty()).then_some(helping)
    }
}

fn take_census(inputs: Vec<Contents>, definition: &Definition, column: usize) -> Result<Census> {
    let times = Arc::new(definition.schema.project(&[column]).map_err(Error::internal)?);
    let mut census = Census::new(inputs.iter().map(|input| input.file.rows).sum());
    for input in inputs {
        for batch in input.batches(times.clone())? {
            definition.times_micros(&batch?).iter().for_each(|times| census.count(times));
        }
    }
    Ok(census)
}

/// Sorted rows on their way into files, one file at a time.
struct Writer {
    merge: MergedRuns,
    order: Arc<Order>,
    incompressible: Incompressible,
    expected_bytes: usize,
    most_bytes: usize,
    /// Whether a second thread does the merging.
    has_helper: bool,
}

impl Writer {
    fn next_file(&mut self) -> Result<Option<SortedFile>> {
        let Writer { merge, order, incompressible, expected_bytes, most_bytes, has_helper } = self;
        let Some(output) = merge.next_output()? else { return Ok(None) };
        let span = order.outputs.span(output);
        let (hours, slice_minutes) = (span.map(Span::hours), span.map(Span::slice_minutes));
        let mut file = SortedFile::with(
            &order.definition,
            hours,
            slice_minutes,
            *expected_bytes,
            incompressible,
        )?;

        let is_full = AtomicBool::new(false);
        let mut batches = std::iter::from_fn(|| match is_full.load(Relaxed) {
            true => None,
            false => merge.next_for(output).transpose(),
        });
        let write = |batch: Result<_>| {
            file.write(&batch?)?;
            is_full.fetch_or(file.size_bytes() > *most_bytes, Relaxed);
            Ok::<_, Error>(())
        };
        match has_helper {
            true => try_for_each_ahead(batches, write)?,
            false => batches.try_for_each(write)?,
        }
        Ok(Some(file))
    }
}

/// Consumes all `items` on this thread, while another of the same priority produces them.
fn try_for_each_ahead<T: Send>(
    mut items: impl Iterator<Item = T> + Send,
    consume: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let (sender, receiver) = mpsc::sync_channel(BATCHES_AHEAD);
    std::thread::scope(|scope| {
        scope.spawn(move || items.try_for_each(|item| sender.send(item)).ok());
        receiver.into_iter().try_for_each(consume)
    })
}
