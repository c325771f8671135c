//! The steps of one merge, and the threads that they run on.
//!
//! One thread reads the inputs into a [`Sorter`]. Then one takes the rows out in order while another encodes
//! them, and meanwhile the file before is summarised, checked and uploaded.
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

use super::buffer::Series;
use super::cut::{Census, Cut, Outputs};
use super::order::Order;
use super::policy::{self, Sizes};
use super::sorter::{MergedRuns, Run, Sorter};
use super::span::Span;

/// How far merging may get ahead of encoding.
const BATCHES_AHEAD: usize = 4;
const LONGEST_ROW_OF_A_RUN_BYTES: usize = 16 << 10;

/// The inputs that are still to be sorted, or the rest of them, each with its weight.
type Unsorted = VecDeque<(u64, Run)>;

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
        let schema = self.definition.stored_schema().clone();
        let incompressible = self.step(move || Incompressible::of_inputs(contents, &schema)).await;
        let order =
            Arc::new(Order::new(self.definition.clone(), outputs).map_err(Error::internal)?);
        let (mut runs, mut unsorted) = self.open(inputs, &order.outputs)?;
        loop {
            runs.extend(self.sort(&mut unsorted, &order, &incompressible).await?);
            let (merge_order, runs) = (order.clone(), std::mem::take(&mut runs));
            let rows = (self.step(|| MergedRuns::new(merge_order, runs)).await?, order.clone());
            let writer =
                Writer::new(rows, incompressible.clone(), weight_bytes, self.sizes, self.threads());
            self.write(writer, compaction).await?;
            if unsorted.is_empty() {
                return Ok(());
            }
        }
    }

    async fn write(&self, writer: Writer, compaction: &mut Compaction) -> Result<()> {
        let (mut finished, mut writer) = (None, Some(writer));
        while finished.is_some() || writer.is_some() {
            let add = async {
                let Some(file) = finished.take() else { return Ok(()) };
                compaction.add(file).await
            };
            let write = async {
                let Some(writer) = writer.take() else { return Ok((None, None)) };
                self.step(|| writer.next_file()).await
            };
            ((), (finished, writer)) = futures::try_join!(add, write)?;
        }
        Ok(())
    }

    fn threads(&self) -> usize {
        match self.effort {
            Effort::Light => 1,
            Effort::Heavy { threads } => threads,
        }
    }

    async fn step<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        match self.effort {
            Effort::Light => self.env.compute_at_low_priority(work).await,
            Effort::Heavy { .. } => self.env.compute_in_background(work).await,
        }
    }

    async fn choose_outputs(&self, inputs: &[Input], level: u8) -> Result<Outputs> {
        let Some(column) = super::time_column(self.definition) else {
            return Ok(Outputs::default());
        };
        let [of_times, of_series] = [(); 2].map(|()| inputs.iter().map(Input::preview).collect());
        let (definition, wanted) = (self.definition.clone(), (self.cut, level, self.rows_per_file));
        let room_bytes = self.sizes.buffer_bytes();
        let choose = move || {
            let census = take_census(of_times, &definition, column)?;
            census.outputs(wanted, |most| count_series(of_series, &definition, (most, room_bytes)))
        };
        self.step(choose).await
    }

    /// The inputs that are runs as they stand, and the others. Each is freed once it has been read.
    fn open(&self, mut inputs: Vec<Input>, outputs: &Outputs) -> Result<(Vec<Run>, Unsorted)> {
        let most_open = self.sizes.open_files(self.definition);
        let is_run = |input: &Input| self.is_run(input, outputs);
        inputs.sort_by_cached_key(|input| Reverse(is_run(input).then_some(input.file().rows)));
        let runs = inputs.iter().take(most_open).take_while(|input| is_run(input)).count();
        let open = |input: Input| Ok(Box::new(input.batches()?) as Run);
        let unsorted = inputs.split_off(runs).into_iter().map(|input| {
            let weight_bytes = policy::weight_bytes(input.file(), self.definition);
            let opened_later = std::iter::once(input).flat_map(move |input| {
                open(input).unwrap_or_else(|error| Box::new(std::iter::once(Err(error))))
            });
            (weight_bytes, Box::new(opened_later) as Run)
        });
        let unsorted = unsorted.collect();
        Ok((inputs.into_iter().map(open).collect::<Result<_>>()?, unsorted))
    }

    /// Makes runs of as much of `unsorted` as there is room for.
    async fn sort(
        &self,
        unsorted: &mut Unsorted,
        order: &Arc<Order>,
        incompressible: &Incompressible,
    ) -> Result<Vec<Run>> {
        let mut sorter = Sorter::new(order.clone(), incompressible, self.sizes)?;
        while !sorter.is_full()
            && let Some(mut helping) = self.next_helping(unsorted)
        {
            let read = move || {
                while !sorter.is_full()
                    && let Some((_, input)) = helping.front_mut()
                {
                    match input.next() {
                        Some(batch) => sorter.push(&batch?)?,
                        None => drop(helping.pop_front()),
                    }
                }
                Ok::<_, Error>((sorter, helping))
            };
            (sorter, helping) = self.step(read).await?;
            helping.into_iter().rev().for_each(|left| unsorted.push_front(left));
        }
        self.step(|| sorter.finish()).await
    }

    /// Whether `input` is in order already, large enough to be worth keeping open, and has no rows so long
    /// that many such inputs could not be.
    fn is_run(&self, input: &Input, outputs: &Outputs) -> bool {
        let slice_minutes =
            input.file().sorted_layout(self.definition).and_then(|it| it.slice_minutes);
        policy::weight_bytes(input.file(), self.definition) >= self.sizes.run_bytes()
            && matches!(self.cut, Cut::Keep(_))
            && slice_minutes.is_some_and(|it| outputs.slice_minutes(0) == Some(it))
            && input.preview().longest_row_bytes() <= LONGEST_ROW_OF_A_RUN_BYTES
    }

    /// Enough inputs for one step, unless none are left.
    fn next_helping(&self, queue: &mut Unsorted) -> Option<Unsorted> {
        let (mut helping, mut bytes) = (VecDeque::new(), 0);
        while bytes < self.sizes.run_bytes()
            && let Some(input @ (weight_bytes, _)) = queue.pop_front()
        {
            bytes += weight_bytes;
            helping.push_back(input);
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

/// How many series `inputs` have, or `u64::MAX` if they are over the `most`, or take more than `room_bytes`.
fn count_series(
    inputs: Vec<Contents>,
    definition: &Definition,
    (most, room_bytes): (u64, usize),
) -> Result<u64> {
    let table = definition.stored_schema();
    let columns = definition.options.series.iter().flat_map(|name| table.index_of(name));
    let columns = Arc::new(table.project(&Vec::from_iter(columns)).map_err(Error::internal)?);
    let mut series = Series::new(definition, &columns)?;
    for input in inputs.into_iter().filter(|_| !columns.fields().is_empty()) {
        for batch in input.batches(columns.clone())? {
            series.number(&batch?)?;
            if series.count() > most || series.size_bytes() > room_bytes {
                return Ok(u64::MAX);
            }
        }
    }
    Ok(series.count())
}

/// Sorted rows on their way into files, one file at a time.
pub(super) struct Writer {
    merge: MergedRuns,
    order: Arc<Order>,
    incompressible: Incompressible,
    expected_bytes: usize,
    most_bytes: usize,
    /// Whether a second thread does the merging.
    has_helper: bool,
}

impl Writer {
    /// For rows that are expected to take about so many `bytes`.
    pub(super) fn new(
        (merge, order): (MergedRuns, Arc<Order>),
        incompressible: Incompressible,
        bytes: u64,
        sizes: Sizes,
        threads: usize,
    ) -> Writer {
        Writer {
            merge,
            order,
            incompressible,
            expected_bytes: bytes.min(sizes.merge_bytes) as usize * 9 / 8,
            most_bytes: 2 * sizes.merge_bytes as usize,
            has_helper: threads > 1,
        }
    }

    /// The next file, and the writer again unless it has no rows left.
    pub(super) fn next_file(mut self) -> Result<(Option<SortedFile>, Option<Writer>)> {
        let Writer { merge, order, incompressible, expected_bytes, most_bytes, has_helper } =
            &mut self;
        let Some(output) = merge.next_output()? else { return Ok((None, None)) };
        let mut file = SortedFile::with(
            &order.definition,
            order.outputs.span(output).map(Span::hours),
            order.outputs.slice_minutes(output),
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
        Ok((Some(file), merge.next_output()?.and(Some(self))))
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
