//! Reads Parquet in a process of its own.
//!
//! A Parquet file declares sizes in a dozen places, some of them inside compressed pages, and the
//! reader allocates what it is told; a deep schema overflows its stack. Neither can be caught. So
//! the node starts a copy of itself that may allocate only so much, gives it the file, and reads
//! back a plain Arrow stream. A bomb ends the copy, and the node reports that.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::os::fd::AsFd;
use std::process::{ChildStdout, Command, ExitCode, Stdio};

use arrow::datatypes::{DataType, FieldRef, Schema, TimeUnit};
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use parquet::basic::Type as PhysicalType;
use parquet::errors::ParquetError;
use parquet::file::metadata::ParquetMetaData;
use parquet::file::reader::ChunkReader;
use parquet::schema::types::TypePtr;
use rustix::process::{Resource, Rlimit, setrlimit};

use super::ipc::Source;
use super::{BATCH_BYTES, BATCH_ROWS, Error, Flaw, Limits, page_checksums};
use crate::allocator::{self, CountedChild};

/// The hidden subcommand that runs [`main`].
pub const SUBCOMMAND: &str = "read-parquet";

/// Many times what the slowest board needs for the largest honest file.
const MAX_CPU_SECONDS: u64 = 300;

/// The heap of a copy of the program that has only just started.
const STARTING_BYTES: usize = 5 << 20;

/// The node's end of the child. Dropping it ends the child.
pub(super) struct Child {
    process: std::process::Child,
    output: ChildStdout,
    limits: Limits,
    _counted: CountedChild,
}

impl Child {
    pub(super) fn start(file: Bytes, limits: Limits) -> Result<Child, Error> {
        let mut process = own_program()
            .and_then(|program| {
                Command::new(program)
                    .args([SUBCOMMAND, &file.len().to_string(), &limits.working_bytes.to_string()])
                    .env_clear() // It has no use for the store's credentials.
                    .stdin(Stdio::piped())
                    .stdout(Stdio::piped())
                    .stderr(Stdio::piped())
                    .spawn()
            })
            .map_err(Error::NoReader)?;
        let counted = CountedChild::new(process.id(), STARTING_BYTES + file.len());
        // The child reads the whole file before it writes, so this cannot wait for ever. If the
        // child dies first, reading from it will tell why.
        let _ = process.stdin.take().expect("stdin is piped").write_all(&file);
        let output = process.stdout.take().expect("stdout is piped");
        Ok(Child { process, output, limits, _counted: counted })
    }

    /// Why the child's output ended early.
    fn failure(&mut self) -> Error {
        let mut complaint = String::new();
        if let Some(stderr) = self.process.stderr.take() {
            let _ = stderr.take(300).read_to_string(&mut complaint);
        }
        let status = match self.process.wait() {
            Ok(status) => status,
            Err(error) => return Error::NoReader(error),
        };
        if status.code() == Some(allocator::EXIT_OVER_LIMIT) {
            return Error::TooLarge(format!(
                "the Parquet file needs more than the {} MiB that this node has for reading one; \
                 write it with smaller pages and row groups",
                self.limits.working_bytes >> 20
            ));
        }
        if was_stopped_from_outside(status) {
            return Error::NoReader(io::Error::other(status.to_string()));
        }
        Flaw::new(format!("the body is not a whole Parquet file: {}", complaint.trim())).into()
    }
}

/// Such a death says nothing about the file, so the client should send it again.
fn was_stopped_from_outside(status: std::process::ExitStatus) -> bool {
    use rustix::process::Signal;
    use std::os::unix::process::ExitStatusExt;
    let outside = [Signal::KILL, Signal::TERM, Signal::INT, Signal::HUP];
    outside.iter().any(|signal| status.signal() == Some(signal.as_raw()))
}

/// Linux can name the running program even after an upgrade has replaced its file.
pub(crate) fn own_program() -> io::Result<std::path::PathBuf> {
    if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { std::env::current_exe() }
}

impl Source for Child {
    fn next_bytes(&mut self, len: usize) -> Result<Bytes, Error> {
        let mut bytes = vec![0; len];
        self.output.read_exact(&mut bytes).map_err(|_| self.failure())?;
        Ok(bytes.into())
    }

    /// The child marks the end of its stream only once it has read the whole file.
    fn finish(&mut self) -> Result<(), Error> {
        Ok(())
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// The child's whole life: Parquet from standard input, Arrow to standard output.
pub fn main(file_bytes: usize, working_bytes: usize) -> ExitCode {
    std::panic::set_hook(Box::new(|_| eprintln!("it is damaged")));
    let _ = setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
    let cpu = Rlimit { current: Some(MAX_CPU_SECONDS), maximum: Some(MAX_CPU_SECONDS + 1) };
    let _ = setrlimit(Resource::Cpu, cpu);
    match transcode(file_bytes, working_bytes) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("{:.200}", error.to_string());
            ExitCode::FAILURE
        }
    }
}

fn transcode(file_bytes: usize, working_bytes: usize) -> anyhow::Result<()> {
    let mut file = vec![0; file_bytes];
    io::stdin().read_exact(&mut file)?;
    allocator::limit_growth(working_bytes);

    let builder = open_parquet(Bytes::from(file))?;
    let groups = builder.metadata().row_groups();
    let declared_rows: i64 = groups.iter().map(|group| group.num_rows()).sum();
    let row_bytes = groups.iter().map(|group| group.total_byte_size() / group.num_rows().max(1));
    let row_bytes = row_bytes.max().unwrap_or(1).max(8 * builder.schema().fields().len() as i64);
    let batch_rows = (BATCH_BYTES / row_bytes.max(1) as usize).clamp(1, BATCH_ROWS);

    // The standard handle would search all the rows for line ends.
    let pipe = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let schema = super::with_pandas_notes(builder.schema(), builder.metadata());
    let mut output = StreamWriter::try_new(BufWriter::new(pipe), &schema)?;
    let mut rows = 0;
    for batch in builder.with_batch_size(batch_rows).build()? {
        let batch = batch?;
        rows += batch.num_rows() as i64;
        output.write(&batch)?;
    }
    anyhow::ensure!(rows == declared_rows, "it declares {declared_rows} rows but holds {rows}");
    output.finish()?;
    Ok(output.flush()?)
}

/// If files have been joined end to end, the last one's footer may fit the first one's pages, and the
/// other rows would be dropped. The first one's footer then lies between those pages and the last footer.
fn check_is_one_file(
    file: &impl ChunkReader,
    metadata: &ParquetMetaData,
) -> parquet::errors::Result<()> {
    const MAGIC: [u8; 4] = *b"PAR1";
    const TAIL_BYTES: u64 = 8;
    let length = file.get_bytes(file.len() - TAIL_BYTES, 4)?;
    let footer_bytes = u32::from_le_bytes(*length.first_chunk().expect("four bytes were read"));
    let footer_start = (file.len() - TAIL_BYTES).saturating_sub(footer_bytes.into());
    let chunks = metadata.row_groups().iter().flat_map(|group| group.columns());
    let ranges = chunks.filter(|chunk| chunk.num_values() > 0).map(|chunk| chunk.byte_range());
    let pages_end = ranges.map(|(start, bytes)| start + bytes).max().unwrap_or(0).min(footer_start);

    // The last file's own pages would follow. Without room for those, an index may be quoting a value.
    let room = (footer_start - pages_end).saturating_sub(pages_end);
    let between = BufReader::new(file.get_read(pages_end)?.take(room));
    let mut last = [0xff; 9];
    for (offset, byte) in (0..).zip(between.bytes()) {
        last.rotate_left(1);
        last[8] = byte?;
        // A footer ends with a zero, and is followed by its length.
        if let [0, a, b, c, d, magic @ ..] = last
            && magic == MAGIC
            && (1..offset).contains(&u64::from(u32::from_le_bytes([a, b, c, d])))
        {
            let why = "it is several files joined together; send each by itself";
            return Err(ParquetError::General(why.into()));
        }
    }
    Ok(())
}

/// A reader that gives each column the plain Arrow type that holds all of its values.
pub fn open_parquet<F: ChunkReader + 'static>(
    file: F,
) -> parquet::errors::Result<ParquetRecordBatchReaderBuilder<F>> {
    let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    let mut metadata = ArrowReaderMetadata::load(&file, options)?;
    check_is_one_file(&file, metadata.metadata())?;
    page_checksums::check(&file, metadata.metadata())?;

    // Spark writes timestamps as INT96. Read as nanoseconds, those outside the years 1677 to 2262
    // would wrap round without a word.
    let stored = metadata.parquet_schema().root_schema().get_fields();
    let is_int96 = |column: &TypePtr| {
        column.is_primitive() && column.get_physical_type() == PhysicalType::INT96
    };
    if stored.iter().any(is_int96) {
        let widen = |(field, column): (&FieldRef, _)| {
            let field = field.as_ref().clone();
            let micros = DataType::Timestamp(TimeUnit::Microsecond, None);
            if is_int96(column) { field.with_data_type(micros) } else { field }
        };
        let fields: Vec<_> = metadata.schema().fields().iter().zip(stored).map(widen).collect();
        let options = ArrowReaderOptions::new().with_schema(Schema::new(fields).into());
        metadata = ArrowReaderMetadata::try_new(metadata.metadata().clone(), options)?;
    }
    Ok(ParquetRecordBatchReaderBuilder::new_with_metadata(file, metadata))
}
