//! `COPY ... TO STDOUT`. Values are encoded as for any answer, and each row is then framed anew.

use bytes::{Buf, BufMut, BytesMut};
use pgwire::messages::PgWireBackendMessage as Reply;
use pgwire::messages::copy::{CopyDone, CopyOutResponse};

use super::Session;
use super::run::Cursor;
use crate::formats::decode::{BINARY_SIGNATURE, CopyFormat, CopyOptions};
use crate::formats::encode::bytes_to_write;
use crate::server::postgres::columns::{Columns, Formats};
use crate::server::postgres::error::Result;

impl Session {
    /// Returns how many rows were sent.
    pub(super) async fn copy_out(
        &mut self,
        mut cursor: Cursor,
        options: &CopyOptions,
    ) -> Result<usize> {
        let is_binary = options.format == CopyFormat::Binary;
        let formats = vec![i16::from(is_binary); cursor.schema.fields().len()];
        let columns = Columns::new(&cursor.schema, &Formats(formats.clone()))?;
        let response = CopyOutResponse::new(is_binary.into(), formats.len() as i16, formats);
        self.outbox.push(Reply::CopyOutResponse(response));
        if options.has_header {
            let names = cursor.schema.fields().iter().map(|it| Some(it.name().as_bytes()));
            let mut header = BytesMut::new();
            message(&mut header, |out| line(names, options, out));
            self.outbox.push_encoded(header);
        }

        // Drivers expect the binary header in one message with whatever follows it.
        let mut prefix = if is_binary { [BINARY_SIGNATURE, &[0; 8]].concat() } else { Vec::new() };
        let mut rows = 0;
        while let Some(batch) = cursor.next(usize::MAX).await? {
            if batch.num_rows() == 0 {
                continue;
            }
            rows += batch.num_rows();
            let (columns, options, prefix) =
                (columns.clone(), options.clone(), std::mem::take(&mut prefix));
            let bytes = 2 * bytes_to_write(&batch);
            let encode = move || Ok(reframe(&columns.encode(&batch)?, &prefix, &options));
            self.send_piece(bytes, encode).await?;
        }
        if is_binary {
            let mut trailer = BytesMut::new();
            message(&mut trailer, |out| out.extend(prefix.iter().chain(&[0xff; 2])));
            self.outbox.push_encoded(trailer);
        }
        self.outbox.push(Reply::CopyDone(CopyDone::new()));
        Ok(rows)
    }
}

/// Makes a `CopyData` of each `DataRow` in `rows`. The first begins with `prefix`.
fn reframe(mut rows: &[u8], mut prefix: &[u8], options: &CopyOptions) -> BytesMut {
    let mut messages = BytesMut::with_capacity(prefix.len() + rows.len());
    while rows.try_get_u8().is_ok() {
        let (bytes, mut row);
        bytes = rows.get_u32() as usize - size_of::<u32>();
        (row, rows) = rows.split_at(bytes);
        message(&mut messages, |out| {
            out.put(std::mem::take(&mut prefix));
            if options.format == CopyFormat::Binary {
                return out.put(row);
            }
            let count = row.get_u16();
            let mut value = || {
                let bytes = usize::try_from(row.get_i32()).ok()?;
                row.split_off(..bytes)
            };
            line((0..count).map(|_| value()), options, out)
        });
    }
    messages
}

fn message(out: &mut BytesMut, write: impl FnOnce(&mut BytesMut)) {
    out.put_u8(b'd');
    let start = out.len();
    out.put_u32(0);
    write(out);
    let bytes = (out.len() - start) as u32;
    out[start..start + size_of::<u32>()].copy_from_slice(&bytes.to_be_bytes());
}

fn line<'a>(
    values: impl Iterator<Item = Option<&'a [u8]>>,
    options: &CopyOptions,
    out: &mut BytesMut,
) {
    for (at, value) in values.enumerate() {
        if at > 0 {
            out.put_u8(options.delimiter);
        }
        match value {
            None => out.put_slice(options.null.as_bytes()),
            Some(value) if options.format == CopyFormat::Csv => quote(value, options, out),
            Some(value) => escape(value, options.delimiter, out),
        }
    }
    out.put_u8(b'\n');
}

fn quote(value: &[u8], options: &CopyOptions, out: &mut BytesMut) {
    let is_special = |byte: &u8| *byte == options.delimiter || matches!(byte, b'"' | b'\r' | b'\n');
    let is_mistakable = value == options.null.as_bytes() || value == b"\\.";
    if !(options.quotes_all || is_mistakable || value.iter().any(is_special)) {
        return out.put_slice(value);
    }
    for part in value.split(|byte| *byte == b'"') {
        [b"\"", part, b"\""].iter().for_each(|it| out.put_slice(it));
    }
}

fn escape(value: &[u8], delimiter: u8, out: &mut BytesMut) {
    let is_special = |byte: &u8| *byte == delimiter || matches!(byte, 8..=13 | b'\\');
    for part in value.split_inclusive(is_special) {
        match part {
            [plain @ .., last] if is_special(last) => {
                let letter = b"btnvfr".get(usize::from(last.wrapping_sub(8))).unwrap_or(last);
                out.put_slice(plain);
                out.put_slice(&[b'\\', *letter]);
            }
            plain => out.put_slice(plain),
        }
    }
}
