//! Bodies of rows. The table must gain just the rows that were acknowledged, and stay readable.

use std::fmt;
use std::io::Write;
use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, TimeUnit};
use arrow::ipc::CompressionType;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::{WriterProperties, WriterVersion};
use reqwest::Method;

use super::{Attack, Victim, is_success, mutate};
use crate::Ack;
use crate::dice::Dice;

/// Each column's name, its type in the table, and some values.
const COLUMNS: [(&str, &str, &[&str]); 10] = [
    ("ts", "TIMESTAMP NOT NULL", &["2026-07-01T12:00:00Z", "1969-12-31T23:59:59.999999+05:45"]),
    ("sensor", "VARCHAR", &["a", "Ångström, by the far side of the dyke"]),
    ("tiny", "TINYINT", &["-128", "7"]),
    ("big", "BIGINT", &["127", "0"]),
    ("single", "REAL", &["0.5", "-1024"]),
    ("level", "DOUBLE", &["0.25", "3"]),
    ("price", "DECIMAL(9, 2)", &["9999999.99", "-0.01"]),
    ("alarm", "BOOLEAN", &["true", "false"]),
    ("day", "DATE", &["2028-02-29", "1900-01-01"]),
    ("raw", "BYTEA", &["00ff", "c0de"]),
];

/// The table is emptied once it has this many rows, so that reading it all stays quick.
const MOST_ROWS: u64 = 30_000;

pub(super) struct Rows {
    acknowledged: u64,
}

pub(super) struct Body {
    content_type: &'static str,
    encoding: &'static str,
    bytes: Vec<u8>,
}

impl Rows {
    pub(super) async fn on(victim: &Victim) -> Result<Rows> {
        let columns = COLUMNS.map(|(name, declared, _)| format!("{name} {declared}")).join(", ");
        let options = "time_column = 'ts', series = 'sensor'";
        victim
            .client
            .sql_patiently(&format!("CREATE TABLE t ({columns}) WITH ({options})"))
            .await?;
        Ok(Rows { acknowledged: 0 })
    }
}

impl Attack for Rows {
    type Case = Body;

    fn make(&self, dice: &Dice) -> Body {
        let rows = Sample::new(dice);
        let (content_type, bytes) = match dice.roll(0..=5) {
            0 => ("text/csv", damage_text(dice, &rows.csv())),
            1 => ("application/x-ndjson", damage_text(dice, &rows.ndjson())),
            2 | 3 => ("application/vnd.apache.arrow.stream", mutate::bytes(dice, rows.arrow(dice))),
            _ => ("application/vnd.apache.parquet", mutate::bytes(dice, rows.parquet(dice))),
        };
        let encoding = dice.pick(&["identity", "identity", "identity", "gzip", "zstd"]);
        let bytes = match encode(encoding, bytes).expect("writing to memory succeeds") {
            encoded if encoding != "identity" && dice.one_in(3) => mutate::bytes(dice, encoded),
            encoded => encoded,
        };
        Body { content_type, encoding, bytes }
    }

    async fn send(&mut self, body: &Body, Victim { client, .. }: &Victim) -> Result<bool> {
        let request = (client.request(Method::POST, "/v1/tables/t/rows"))
            .header("Content-Type", body.content_type)
            .header("Content-Encoding", body.encoding);
        let response = request.body(body.bytes.clone()).send().await?;
        let (status, reply) = (response.status().as_u16(), response.bytes().await?);
        let is_accepted = is_success(status, &reply)?;
        let added = if is_accepted { serde_json::from_slice::<Ack>(&reply)?.rows } else { 0 };

        let (expected, rows) = (self.acknowledged + added, client.table("t").await?.rows);
        self.acknowledged = rows;
        ensure!(rows == expected, "after a {status} the table has {rows} rows, not {expected}");
        if is_accepted {
            let read = client.sql("SELECT * FROM t").await;
            if read.is_err() || rows > MOST_ROWS {
                client.sql_patiently("DELETE FROM t").await?;
                self.acknowledged = 0;
            }
            let read: usize = read?.batches.iter().map(RecordBatch::num_rows).sum();
            ensure!(read as u64 == rows, "{read} of the table's {rows} rows were read");
        }
        Ok(is_accepted)
    }
}

fn damage_text(dice: &Dice, text: &str) -> Vec<u8> {
    match dice.one_in(5) {
        true => mutate::bytes(dice, text.into()),
        false => mutate::words(dice, text, &COLUMNS.map(|(name, ..)| name)).into(),
    }
}

fn encode(encoding: &str, plain: Vec<u8>) -> std::io::Result<Vec<u8>> {
    match encoding {
        "zstd" => zstd::encode_all(&plain[..], 1),
        "gzip" => {
            let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            gzip.write_all(&plain)?;
            gzip.finish()
        }
        _ => Ok(plain),
    }
}

/// Some of the columns, each with its type in the table and its values.
struct Sample(Vec<(&'static str, &'static str, Vec<Option<&'static str>>)>);

impl Sample {
    fn new(dice: &Dice) -> Sample {
        let rows = dice.pick(&[1, 2, 3, 20]);
        let columns = COLUMNS.into_iter().filter(|(name, ..)| *name == "ts" || dice.one_in(3));
        let columns = columns.map(|(name, declared, values)| {
            let value = |_| (name == "ts" || !dice.one_in(4)).then(|| dice.pick(values));
            (name, declared, (0..rows).map(value).collect())
        });
        Sample(columns.collect())
    }

    fn lines(&self, field: impl Fn(&str, &str, Option<&str>) -> String) -> Vec<String> {
        let line = |row: usize| {
            let fields = self.0.iter().map(|(name, kind, values)| field(name, kind, values[row]));
            fields.collect::<Vec<_>>().join(",")
        };
        (0..self.0[0].2.len()).map(line).collect()
    }

    fn csv(&self) -> String {
        let names: Vec<_> = self.0.iter().map(|(name, ..)| *name).collect();
        let lines = self.lines(|_, _, value| value.map(|it| format!("{it:?}")).unwrap_or_default());
        format!("{}\n{}\n", names.join(","), lines.join("\n"))
    }

    fn ndjson(&self) -> String {
        let lines = self.lines(|name, declared, value| match (value, declared) {
            (Some(text), "TIMESTAMP NOT NULL" | "VARCHAR" | "DATE" | "BYTEA") => {
                format!("{name:?}:{text:?}")
            }
            _ => format!("{name:?}:{}", value.unwrap_or("null")),
        });
        lines.iter().map(|line| format!("{{{line}}}\n")).collect()
    }

    /// Each column in one of the Arrow types that its own can be had from.
    fn batch(&self, dice: &Dice) -> RecordBatch {
        use DataType::*;
        let unit = dice.pick(&[TimeUnit::Second, TimeUnit::Microsecond, TimeUnit::Nanosecond]);
        let dictionary = |values| Dictionary(Box::new(Int16), Box::new(values));
        let columns = self.0.iter().map(|(name, declared, values)| {
            let kinds = match *declared {
                "TIMESTAMP NOT NULL" => {
                    vec![Timestamp(unit, None), Timestamp(unit, Some("+01:00".into()))]
                }
                "VARCHAR" => vec![Utf8, LargeUtf8, Utf8View, dictionary(Utf8)],
                "TINYINT" | "BIGINT" => vec![Int8, Int64, Float64, dictionary(Int32)],
                "REAL" | "DOUBLE" => vec![Float32, Float64, Decimal128(12, 4)],
                "DECIMAL(9, 2)" => vec![Decimal128(9, 2), Decimal128(38, 20), Decimal256(50, 3)],
                "BOOLEAN" => vec![Boolean],
                "DATE" => vec![Date32, Date64],
                _ => vec![Binary, LargeBinary, BinaryView],
            };
            let text: ArrayRef = Arc::new(StringArray::from(values.clone()));
            (name, cast(&text, &dice.pick(&kinds)).expect("the values fit"))
        });
        RecordBatch::try_from_iter(columns).expect("the columns are equally long")
    }

    fn arrow(&self, dice: &Dice) -> Vec<u8> {
        let codecs = [None, None, Some(CompressionType::LZ4_FRAME), Some(CompressionType::ZSTD)];
        let (batch, codec) = (self.batch(dice), dice.pick(&codecs));
        let write = || {
            let options = IpcWriteOptions::try_new(8, false, arrow::ipc::MetadataVersion::V5)?;
            let options = options.try_with_compression(codec)?;
            let mut writer =
                StreamWriter::try_new_with_options(Vec::new(), &batch.schema(), options)?;
            (0..dice.roll(1..=2)).try_for_each(|_| writer.write(&batch))?;
            writer.into_inner()
        };
        write().expect("writing to memory succeeds")
    }

    fn parquet(&self, dice: &Dice) -> Vec<u8> {
        let codecs =
            [Compression::UNCOMPRESSED, Compression::SNAPPY, Compression::ZSTD(Default::default())];
        let properties = WriterProperties::builder()
            .set_compression(dice.pick(&codecs))
            .set_dictionary_enabled(dice.one_in(2))
            .set_writer_version(
                dice.pick(&[WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0]),
            );
        let batch = self.batch(dice);
        let write = || {
            let mut writer =
                ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build()))?;
            writer.write(&batch)?;
            writer.into_inner()
        };
        write().expect("writing to memory succeeds")
    }
}

impl fmt::Debug for Body {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}, {}: {}", self.content_type, self.encoding, self.bytes.escape_ascii())
    }
}
