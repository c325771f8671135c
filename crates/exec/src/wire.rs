//! The values that pass between the node and its [worker](crate::worker). Both are the same program, so nothing
//! here is versioned. Rows are attachments of a [`Message`], so that they are not copied into its body and out again.

use std::any::Any;
use std::cell::RefCell;
use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::{StreamDecoder, StreamReader};
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::error::{Error, ErrorKind, Result};

/// A held value: in the worker its [`Slot`], and in the node a handle.
pub type Object = Arc<dyn Any + Send + Sync>;

/// The arguments of a call, or its reply.
#[derive(Default)]
pub struct Message {
    /// The body, and then the attachments.
    pub parts: Vec<Bytes>,
    pub held: Vec<Object>,
}

thread_local! {
    /// The message that this thread is encoding or decoding. Serde has no other way to pass it down.
    static CURRENT: RefCell<Message> = RefCell::default();
}

impl Message {
    pub fn encode(value: &impl Serialize) -> Result<Message> {
        CURRENT.set(Message { parts: vec![Bytes::new()], held: Vec::new() });
        let (body, mut message) = (postcard::to_stdvec(value), CURRENT.take());
        message.parts[0] = body.map_err(untransferable)?.into();
        Ok(message)
    }

    pub fn decode<T: DeserializeOwned>(self) -> Result<T> {
        let body = self.parts[0].clone();
        CURRENT.set(self);
        let (value, _) = (postcard::from_bytes(&body), CURRENT.take());
        value.map_err(untransferable)
    }
}

fn untransferable(error: postcard::Error) -> Error {
    let message = format!("a value cannot pass between the node and its query worker: {error}");
    Error::new(ErrorKind::Internal, message)
}

fn attach<S: Serializer>(bytes: Vec<u8>, serializer: S) -> std::result::Result<S::Ok, S::Error> {
    let index = CURRENT.with_borrow_mut(|message| {
        message.parts.push(bytes.into());
        message.parts.len() - 1
    });
    index.serialize(serializer)
}

fn attachment<'de, D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Bytes, D::Error> {
    let index = usize::deserialize(deserializer)?;
    Ok(CURRENT.with_borrow_mut(|message| std::mem::take(&mut message.parts[index])))
}

/// A value that stays in the worker, for as long as either process has a clone of this.
pub struct Held<T>(pub Object, PhantomData<fn() -> T>);

struct Slot<T>(Mutex<Option<Arc<T>>>);

impl<T: Send + Sync + 'static> Held<T> {
    pub fn new(value: T) -> Held<T> {
        Held::shared(Arc::new(value))
    }

    pub fn shared(value: Arc<T>) -> Held<T> {
        Held::of(Arc::new(Slot(Mutex::new(Some(value)))))
    }

    pub fn of(object: Object) -> Held<T> {
        Held(object, PhantomData)
    }

    /// The value. Only the worker can have it.
    pub fn get(&self) -> Result<Arc<T>> {
        self.0.downcast_ref::<Slot<T>>().and_then(|slot| slot.0.lock().clone()).ok_or_else(gone)
    }

    /// Puts `value` in the place of the one that is held. Only the worker can.
    pub fn set(&self, value: T) -> Result<()> {
        *self.0.downcast_ref::<Slot<T>>().ok_or_else(gone)?.0.lock() = Some(Arc::new(value));
        Ok(())
    }

    /// The value, which no later call can then use. Only the worker can have it.
    pub fn take(&self) -> Result<T> {
        let value = self.0.downcast_ref::<Slot<T>>().and_then(|slot| slot.0.lock().take());
        value.and_then(Arc::into_inner).ok_or_else(gone)
    }
}

fn gone() -> Error {
    Error::new(ErrorKind::Internal, "a value in the query worker was used after it was given up")
}

impl<T> Clone for Held<T> {
    fn clone(&self) -> Held<T> {
        Held(Arc::clone(&self.0), PhantomData)
    }
}

impl<T> fmt::Debug for Held<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Held")
    }
}

impl<T> Serialize for Held<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        let index = CURRENT.with_borrow_mut(|message| {
            message.held.push(Arc::clone(&self.0));
            message.held.len() - 1
        });
        index.serialize(serializer)
    }
}

impl<'de, T> Deserialize<'de> for Held<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        let index = usize::deserialize(deserializer)?;
        Ok(Held(CURRENT.with_borrow(|message| Arc::clone(&message.held[index])), PhantomData))
    }
}

/// Rows, which travel as an Arrow stream.
pub struct Batch(pub RecordBatch);

impl Serialize for Batch {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        let write = || {
            let mut writer = StreamWriter::try_new(Vec::new(), self.0.schema_ref())?;
            writer.write(&self.0)?;
            Ok::<_, arrow::error::ArrowError>(std::mem::take(writer.get_mut()))
        };
        attach(write().map_err(S::Error::custom)?, serializer)
    }
}

impl<'de> Deserialize<'de> for Batch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        let mut stream = Buffer::from(attachment(deserializer)?);
        let mut decoder = StreamDecoder::new();
        let mut batch = decoder.decode(&mut stream).map_err(D::Error::custom)?;
        // The decoder gives a batch whose body is empty only when it sees what follows.
        if batch.is_none() {
            batch = decoder.decode(&mut Buffer::from([0xff])).map_err(D::Error::custom)?;
        }
        batch.map(Batch).ok_or_else(|| D::Error::custom("a stream has no batch"))
    }
}

/// A schema, which travels as an Arrow stream without batches.
#[derive(Debug, Clone)]
pub struct Columns(pub SchemaRef);

impl Serialize for Columns {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        let stream = StreamWriter::try_new(Vec::new(), &self.0).and_then(StreamWriter::into_inner);
        attach(stream.map_err(S::Error::custom)?, serializer)
    }
}

impl<'de> Deserialize<'de> for Columns {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        let stream = attachment(deserializer)?;
        Ok(Columns(StreamReader::try_new(&stream[..], None).map_err(D::Error::custom)?.schema()))
    }
}

/// A value that travels as JSON, because its stored form leaves fields out, which postcard cannot.
pub struct Json<T>(pub T);

impl<T: Serialize> Serialize for Json<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        attach(serde_json::to_vec(&self.0).map_err(S::Error::custom)?, serializer)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Json<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        serde_json::from_slice(&attachment(deserializer)?).map(Json).map_err(D::Error::custom)
    }
}
