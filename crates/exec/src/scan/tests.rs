use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use arrow::array::{AsArray, Float64Array, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Field, Int64Type, Schema, TimeUnit, TimestampMicrosecondType};
use datafusion::common::DFSchema;
use datafusion::physical_plan::collect;
use datafusion::prelude::{SessionConfig, SessionContext};
use futures::TryStreamExt;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;

use super::*;

const LATENCY: Duration = Duration::from_millis(100);

struct Fixture {
    store: Arc<dyn ObjectStore>,
    session: SessionContext,
    files: Vec<ScanFile>,
    rows: i64,
}

fn schema() -> SchemaRef {
    let fields = [
        Field::new("n", DataType::Int64, false),
        Field::new("x", DataType::Float64, true),
        Field::new("t", DataType::Int64, true),
        Field::new("ts", DataType::Timestamp(TimeUnit::Microsecond, None), true),
    ];
    Arc::new(Schema::new(fields.to_vec()))
}

impl Fixture {
    /// Files of these many rows, in which `n` counts up and `x` is 1, but NaN once in 100,000.
    /// `t` is `n`, but NULL once in 400,000, and `ts` is the same as a time.
    async fn new(file_rows: impl IntoIterator<Item = i64>) -> Self {
        let slow = ThrottleConfig { wait_get_per_call: LATENCY, ..ThrottleConfig::default() };
        let store: Arc<dyn ObjectStore> = Arc::new(ThrottledStore::new(InMemory::new(), slow));
        let (mut files, mut rows) = (Vec::new(), 0);
        for count in file_rows {
            let n = Int64Array::from_iter_values(rows..rows + count);
            let x: Float64Array = n.unary(|n| if n % 100_000 == 7 { f64::NAN } else { 1.0 });
            let t: Int64Array = n.unary_opt(|n| (n % 400_000 != 250_000).then_some(n));
            let ts = Arc::new(t.reinterpret_cast::<TimestampMicrosecondType>());
            let batch =
                RecordBatch::try_new(schema(), vec![Arc::new(n), Arc::new(x), Arc::new(t), ts])
                    .unwrap();
            let groups = WriterProperties::builder().set_max_row_group_row_count(Some(100_000));
            let mut writer = ArrowWriter::try_new(vec![], schema(), Some(groups.build())).unwrap();
            writer.write(&batch).unwrap();
            let bytes = apiary_table::Checksums::seal(writer).unwrap();
            let (key, size_bytes) = (format!("t/{rows}.parquet"), bytes.len() as u64);
            store.put(&key.as_str().into(), bytes.into()).await.unwrap();
            files.push(ScanFile::unchecked(key.into(), size_bytes, count as u64));
            rows += count;
        }
        let reader = Arc::new(Reader::new(Arc::clone(&store), 64 << 20));
        let session = SessionContext::new_with_config(SessionConfig::new().with_extension(reader));
        Self { store, session, files, rows }
    }

    fn filter(&self, filter: &str) -> Arc<dyn PhysicalExpr> {
        let columns = DFSchema::try_from(schema()).unwrap();
        let filter = self.session.parse_sql_expr(filter, &columns).unwrap();
        self.session.create_physical_expr(filter, &columns).unwrap()
    }

    fn scan(&self, filter: &str, partitions: usize) -> ScanExec {
        let filter = self.filter(filter);
        ScanExec::try_new("t", schema(), vec![0], Some(filter), self.files.clone(), partitions)
            .unwrap()
    }

    async fn read(&self, scan: ScanExec) -> Result<Vec<i64>> {
        Ok(sorted(&collect(Arc::new(scan), self.session.task_ctx()).await?))
    }
}

/// Counts the rows of all finished partitions.
#[derive(Debug, Default)]
struct Tally(AtomicU64);

impl Auditor for Tally {
    fn weigh(&self, _: &ScanFile, rows: u64) -> u64 {
        rows
    }

    fn finish(&self, _: usize, total: u64) {
        self.0.fetch_add(total, Relaxed);
    }
}

fn sorted(batches: &[RecordBatch]) -> Vec<i64> {
    let values = batches.iter().flat_map(|it| it.column(0).as_primitive::<Int64Type>().values());
    let mut values: Vec<_> = values.copied().collect();
    values.sort_unstable();
    values
}

#[tokio::test(start_paused = true)]
async fn partitions_that_run_apart_read_each_row_once() {
    let fixture = Fixture::new([750_000, 3, 40_000, 300_000, 1]).await;
    let context = fixture.session.task_ctx();
    for partitions in [1, 3, 16] {
        let mut batches = Vec::new();
        for partition in 0..partitions {
            let scan = fixture.scan("n >= 0", partitions);
            let stream = scan.execute(partition, Arc::clone(&context)).unwrap();
            batches.extend(stream.try_collect::<Vec<_>>().await.unwrap());
        }
        assert!(sorted(&batches).into_iter().eq(0..fixture.rows));
    }
}

#[tokio::test(start_paused = true)]
async fn one_partition_fetches_many_tiny_files_at_once_and_only_once() {
    let fixture = Fixture::new([10; 600]).await;
    let cold = tokio::time::timeout(12 * LATENCY, fixture.read(fixture.scan("true", 1)));
    assert_eq!(cold.await.unwrap().unwrap().len(), 6_000);
    let warm = tokio::time::timeout(LATENCY / 2, fixture.read(fixture.scan("true", 1)));
    assert_eq!(warm.await.unwrap().unwrap().len(), 6_000);
}

#[tokio::test(start_paused = true)]
async fn row_groups_and_pages_that_cannot_match_are_skipped() {
    let fixture = Fixture::new([500_000]).await;
    // `t` is not among the columns that are read, so only statistics can tell.
    let rows = fixture.read(fixture.scan("t = 345678 AND x > 0", 2)).await.unwrap();
    assert!(rows.contains(&345_678));
    assert!(rows.len() < 25_000, "read {} rows", rows.len());
}

#[tokio::test(start_paused = true)]
async fn a_scan_that_knows_only_some_columns_prunes_each_by_its_own_statistics() {
    let fixture = Fixture::new([500_000]).await;
    // As for a rollup. In the file `t` is not first, and no value of what is first is NULL.
    let known = Arc::new(schema().project(&[2, 0]).unwrap());
    let columns = DFSchema::try_from(Arc::clone(&known)).unwrap();
    let filter = fixture.session.parse_sql_expr("t IS NULL", &columns).unwrap();
    let filter = fixture.session.create_physical_expr(filter, &columns).ok();
    let scan = ScanExec::try_new("t", known, vec![1], filter, fixture.files.clone(), 1).unwrap();
    assert!(fixture.read(scan).await.unwrap().contains(&250_000));
}

#[tokio::test(start_paused = true)]
async fn a_test_of_a_column_that_was_added_since_prunes_nothing() {
    let fixture = Fixture::new([500_000]).await;
    let added = Schema::new(vec![Field::new("added", DataType::Int64, true)]);
    let table = Arc::new(Schema::try_merge([Schema::clone(&schema()), added]).unwrap());
    let columns = DFSchema::try_from(Arc::clone(&table)).unwrap();
    let filter = fixture.session.parse_sql_expr("added IS NULL", &columns).unwrap();
    let filter = fixture.session.create_physical_expr(filter, &columns).ok();
    let scan = ScanExec::try_new("t", table, vec![0], filter, fixture.files.clone(), 1).unwrap();
    assert_eq!(fixture.read(scan).await.unwrap().len(), 500_000);
}

#[tokio::test(start_paused = true)]
async fn only_the_series_asked_for_are_decoded_and_every_row_is_accounted_for() {
    let fixture = Fixture::new([500_000]).await;
    for (filter, expected) in [
        ("t = 250001", &[250_001][..]),
        ("t IN (7, 250000, 250001, 499999, 900000)", &[7, 250_001, 499_999]),
        ("n IN (5, 6, 7, 8) AND t IN (7, 8, 9, 10)", &[7, 8]),
        ("t = 250000", &[]),
    ] {
        let (filter, files) = (Some(fixture.filter(filter)), fixture.files.clone());
        let scan = ScanExec::try_new("t", schema(), vec![0, 2], filter, files, 1).unwrap();
        let tally = Arc::new(Tally::default());
        assert_eq!(fixture.read(scan.audited_by(tally.clone())).await.unwrap(), expected);
        assert_eq!(tally.0.load(Relaxed), 500_000);
    }
}

#[tokio::test(start_paused = true)]
async fn bounds_that_would_mislead_skip_nothing() {
    let fixture = Fixture::new([200_000]).await;
    for filter in ["x > 5", "x <> 1", "n < 0 OR x > 5", "CAST(n AS TIMESTAMP)::TIME < '00:00:01'"] {
        let rows = fixture.read(fixture.scan(filter, 1)).await.unwrap();
        assert_eq!(rows.len(), 200_000, "{filter}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_missing_or_damaged_file_is_named_until_it_is_put_back() {
    type Damage = fn(&[u8]) -> Option<Vec<u8>>;
    let damages: [Damage; 5] = [
        |_| None,
        |good| Some(good[..good.len() - 9].to_vec()),
        |good| Some([&good[..good.len() - 5], &[0x80], &good[good.len() - 4..]].concat()),
        |good| Some(vec![0; good.len()]),
        |good| Some([&[0xff; 64], &good[64..]].concat()),
    ];
    for (damage, victim) in damages.into_iter().flat_map(|damage| [(damage, 0), (damage, 1)]) {
        let fixture = Fixture::new([100, 200_000]).await;
        let key = &*fixture.files[victim].key;
        let good = fixture.store.get(&key.into()).await.unwrap().bytes().await.unwrap();
        match damage(&good) {
            Some(bad) => drop(fixture.store.put(&key.into(), bad.into()).await.unwrap()),
            None => fixture.store.delete(&key.into()).await.unwrap(),
        }
        let error = fixture.read(fixture.scan("true", 2)).await.unwrap_err();
        assert!(error.to_string().contains(&format!("data file {key}")), "{error}");

        fixture.store.put(&key.into(), good.into()).await.unwrap();
        assert_eq!(fixture.read(fixture.scan("true", 2)).await.unwrap().len(), 200_100);
    }
}

#[tokio::test(start_paused = true)]
async fn no_flipped_bit_in_a_footer_is_decoded_even_if_the_file_has_no_rows() {
    for rows in [0, 10] {
        let fixture = Fixture::new([rows]).await;
        let (file, store) = (&fixture.files[0], &fixture.store);
        let (path, reader) = ((*file.key).into(), Reader::new(Arc::clone(store), 1 << 20));
        let sound = store.get(&path).await.unwrap().bytes().await.unwrap();
        // Nothing reads the four bytes that begin a file.
        for bit in 32..sound.len() * 8 {
            let mut flipped = sound.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            store.put(&path, flipped.into()).await.unwrap();
            let refusal = reader.open(file).await.expect_err("a flipped bit was believed");
            assert!(!refusal.is::<parquet::errors::ParquetError>(), "bit {bit}: {refusal}");
        }
        store.put(&path, sound.into()).await.unwrap();
        assert_eq!(reader.open(file).await.unwrap().metadata.schema().fields().len(), 4);
    }
}
