//! A JSON array with one object for each row, each on its own line. Every object has every column.

use std::sync::{Arc, LazyLock};

use apiary_query::wide_decimals;
use arrow::array::{Array, ArrowPrimitiveType, AsArray, Decimal256Array, RecordBatch};
use arrow::datatypes::{DataType, Field, FieldRef, Float32Type, Float64Type};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use serde::Serialize;

use super::{Cells, Part, plain_columns};

static OPTIONS: LazyLock<EncoderOptions> = LazyLock::new(|| {
    EncoderOptions::default().with_explicit_nulls(true).with_encoder_factory(Arc::new(Faithful))
});

pub(super) struct Writer {
    /// `"name":` for each column, with a comma before all but the first.
    keys: Arc<[Vec<u8>]>,
    started: bool,
}

impl Writer {
    pub(super) fn new(names: &[String]) -> Writer {
        let key = |(column, name): (usize, &String)| {
            let mut key = if column == 0 { Vec::new() } else { vec![b','] };
            write_json(name, &mut key);
            key.push(b':');
            key
        };
        Writer { keys: names.iter().enumerate().map(key).collect(), started: false }
    }

    pub(super) fn rows(&mut self, batch: RecordBatch) -> Part {
        let (keys, is_first) = (Arc::clone(&self.keys), !self.started);
        self.started |= batch.num_rows() > 0;
        Box::new(move || rows(&keys, &batch, is_first))
    }

    pub(super) fn finish(self) -> Vec<u8> {
        Vec::from(if self.started { "]\n" } else { "[]\n" })
    }
}

fn rows(keys: &[Vec<u8>], batch: &RecordBatch, is_first: bool) -> Result<Vec<u8>, ArrowError> {
    let columns = plain_columns(batch)?;
    let field = |column: &dyn Array| Arc::new(Field::new("", column.data_type().clone(), true));
    let fields: Vec<FieldRef> = columns.iter().map(|column| field(column)).collect();
    let encoders = fields.iter().zip(&columns).map(|(f, c)| make_encoder(f, c, &OPTIONS));
    let mut encoders: Vec<NullableEncoder> = encoders.collect::<Result<_, _>>()?;

    let mut out = Vec::new();
    for row in 0..batch.num_rows() {
        out.extend_from_slice(if is_first && row == 0 { b"[{" } else { b",\n{" });
        for (key, encoder) in keys.iter().zip(&mut encoders) {
            out.extend_from_slice(key);
            if encoder.is_null(row) {
                out.extend_from_slice(b"null");
            } else {
                encoder.encode(row, &mut out);
            }
        }
        out.push(b'}');
    }
    Ok(out)
}

/// Takes over, at any depth, the types that Arrow's encoders would lose values of.
#[derive(Debug)]
struct Faithful;

impl EncoderFactory for Faithful {
    fn make_default_encoder<'a>(
        &self,
        _field: &'a FieldRef,
        array: &'a dyn Array,
        _options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let encoder: Box<dyn Encoder> = match array.data_type() {
            DataType::Float32 => Box::new(Floats::<Float32Type>::of(array)),
            DataType::Float64 => Box::new(Floats::<Float64Type>::of(array)),
            DataType::Decimal256(..) => Box::new(WideDecimals(array.as_primitive())),
            DataType::Union(..) => Box::new(Texts::of(array)?),
            // Arrow's would put the text of an error in the place of a time that it cannot write.
            time if time.is_temporal() => Box::new(Texts::of(array)?),
            _ => return Ok(None),
        };
        Ok(Some(NullableEncoder::new(encoder, array.logical_nulls())))
    }
}

/// The shortest digits that read back as the same float. JSON has no numbers for NaN and the
/// infinities, and `null` would pass them off as missing, so they are strings.
struct Floats<'a, T: ArrowPrimitiveType>(&'a [T::Native]);

impl<'a, T: ArrowPrimitiveType> Floats<'a, T> {
    fn of(array: &'a dyn Array) -> Self {
        Floats(array.as_primitive::<T>().values())
    }
}

impl<T: ArrowPrimitiveType<Native: Into<f64> + Serialize>> Encoder for Floats<'_, T> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        match self.0[row].into() {
            f64::INFINITY => write_json("Infinity", out),
            f64::NEG_INFINITY => write_json("-Infinity", out),
            value if value.is_nan() => write_json("NaN", out),
            _ => write_json(&self.0[row], out),
        }
    }
}

struct WideDecimals<'a>(&'a Decimal256Array);

impl Encoder for WideDecimals<'_> {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        out.extend(wide_decimals::text_of(self.0, row).bytes());
    }
}

/// Values as strings. They are all written out first, because an [`Encoder`] cannot fail.
struct Texts {
    text: String,
    offsets: Vec<usize>,
}

impl Texts {
    fn of(array: &dyn Array) -> Result<Texts, ArrowError> {
        let cells = Cells::new(array)?;
        let mut texts = Texts { text: String::new(), offsets: vec![0] };
        for row in 0..array.len() {
            if !cells.is_null(row) {
                cells.write(row, &mut texts.text)?;
            }
            texts.offsets.push(texts.text.len());
        }
        Ok(texts)
    }
}

impl Encoder for Texts {
    fn encode(&mut self, row: usize, out: &mut Vec<u8>) {
        write_json(&self.text[self.offsets[row]..self.offsets[row + 1]], out);
    }
}

fn write_json(value: &(impl Serialize + ?Sized), out: &mut Vec<u8>) {
    serde_json::to_writer(out, value).expect("strings and numbers can be written to memory");
}
