//! Prepared writes that are sent again under their ids, after their tables' columns have changed.
//!
//! A driver converts its values to the types that it is told, and an id is bound to the values as they were
//! written in. So a resend is described as its committed attempt was. But the driver keeps that description for
//! its later writes, and would send 2 for 2.25. So each id is checked against it, and a parameter has today's
//! type wherever that [serves](serves_for) both.

use apiary_query::{Inspector, TablesSeen};
use apiary_table::Standing;
use bytes::Bytes;
use pgwire::api::Type;

use super::Session;
use crate::server::postgres::columns::Formats;
use crate::server::postgres::error::{Error, Result};
use crate::server::postgres::statement::Command;

/// How the parameters of a prepared write stand to the id under which it was last bound.
#[derive(Default)]
pub(super) struct Fit {
    /// `None` until it has been bound.
    id: Option<Option<String>>,
    /// Whether some have the types of an earlier attempt, and not today's.
    has_earlier_types: bool,
    /// Those that they had for the committed attempt under that id, unless they are the same.
    first_types: Option<Vec<Type>>,
}

/// The tables as a committed attempt left them, and the types that they give to its parameters.
pub(super) struct Committed {
    pub(super) inspector: Inspector,
    pub(super) types: Vec<Type>,
}

impl Session {
    /// For a write that has been committed under the present id, if its tables have other columns by now.
    pub(super) async fn as_committed(&mut self, name: &str) -> Result<Option<Committed>> {
        let is_write = matches!(self.prepared(name)?.statement.command, Command::Write { .. });
        let Some(id) = self.login.settings.query_id().filter(|_| is_write) else { return Ok(None) };
        let Some(then) = Box::pin(self.login.node.tables.as_committed_under(id)).await? else {
            return Ok(None);
        };
        let mut inspector = self.inspector().clone();
        inspector.look_within(Some(then), self.start_time.get().copied());
        match self.types_by(name, inspector.clone(), &TablesSeen::default()).await {
            // It is not what was committed, or that has changed the columns itself.
            Err(error) if error.is_of_statement() => Ok(None),
            types => Ok(Some(Committed { inspector, types: types? })),
        }
    }

    /// Gives the parameters of a statement that has just been typed by today's tables what its resend needs.
    pub(super) fn take_types_of(&mut self, name: &str, committed: &Committed) -> Result<()> {
        let prepared = self.prepared(name)?;
        for (kind, first) in prepared.types.iter_mut().flatten().zip(&committed.types) {
            if !serves_for(kind, first) {
                (*kind, prepared.fit.has_earlier_types) = (first.clone(), true);
            }
        }
        prepared.fit.id = None;
        Ok(())
    }

    /// The types and values that the committed attempt under the present id had for these `values`, unless they are
    /// the same. Fails if the statement has been described with types that will not do under this id.
    pub(super) async fn as_first_sent(
        &mut self,
        name: &str,
        values: &[Option<Bytes>],
        formats: &Formats,
    ) -> Result<Option<(Vec<Type>, Vec<Option<Bytes>>)>> {
        let id = self.login.settings.query_id().map(str::to_owned);
        let prepared = self.prepared(name)?;
        if prepared.types == prepared.declared {
            return Ok(None);
        }
        let types = Vec::from_iter(prepared.types.iter().flatten().cloned());
        if prepared.fit.id.as_ref() != Some(&id) {
            let first_types = Box::pin(self.first_types(name, &types)).await?;
            let fit = &mut self.prepared(name)?.fit;
            (fit.id, fit.first_types) = (Some(id), first_types);
        }
        let Some(first) = self.prepared(name)?.fit.first_types.clone() else { return Ok(None) };
        let value = |at: usize| match values[at].as_deref() {
            Some(sent) if formats.is_binary(at) => narrowed(sent, &types[at], &first[at]),
            _ => None,
        };
        let values = (0..values.len()).map(|at| value(at).or_else(|| values[at].clone())).collect();
        Ok(Some((first, values)))
    }

    async fn first_types(&mut self, name: &str, types: &[Type]) -> Result<Option<Vec<Type>>> {
        let first = self.as_committed(name).await?.map(|it| it.types);
        let has_earlier_types = self.prepared(name)?.fit.has_earlier_types;
        if first.as_deref().map_or(!has_earlier_types, |it| it == types) {
            return Ok(None);
        }
        let inspector = self.inspector().clone();
        let today = self.types_by(name, inspector, &TablesSeen::default()).await?;
        match first {
            None if today == types => Ok(None),
            // It was prepared before a change, and may have made that attempt with its own types.
            Some(_) if !has_earlier_types && today != types => Ok(None),
            Some(first) if types.iter().zip(&first).all(|(it, first)| serves_for(it, first)) => {
                Ok(Some(first))
            }
            _ => Err(self.stale_write().await?),
        }
    }

    /// The error for a write that must be prepared again. Drivers do that by themselves, but not within a block.
    /// There the usual error would say that a resend had not been applied, and no other has them prepare it again.
    pub(super) async fn stale_write(&mut self) -> Result<Error> {
        let id = self.login.settings.query_id().filter(|_| self.transaction.is_open());
        let standing = match id {
            Some(id) => Box::pin(self.login.node.tables.standing(id)).await?,
            None => None,
        };
        Ok(match standing {
            Some(Standing::Done) => Error::stale_resend(),
            _ => Error::stale_statement(),
        })
    }
}

/// Whether a value that is sent as `kind` shows what a driver would have sent if it had been asked for `first`.
fn serves_for(kind: &Type, first: &Type) -> bool {
    kind == first
        || matches!(
            (kind, first),
            (&Type::INT4, &Type::INT2)
                | (&Type::INT8, &Type::INT2 | &Type::INT4)
                | (&Type::FLOAT8, &Type::INT2 | &Type::INT4 | &Type::INT8 | &Type::FLOAT4)
        )
}

/// What that is, in binary. `None` if it is the same, or there is no such value.
fn narrowed(sent: &[u8], kind: &Type, first: &Type) -> Option<Bytes> {
    let whole = match *kind {
        Type::INT4 => i32::from_be_bytes(sent.try_into().ok()?).into(),
        Type::INT8 => i64::from_be_bytes(sent.try_into().ok()?),
        Type::FLOAT8 => match f64::from_be_bytes(sent.try_into().ok()?) {
            it if *first == Type::FLOAT4 => return Some((it as f32).to_be_bytes().to_vec().into()),
            it => it as i64,
        },
        _ => return None,
    };
    Some(Bytes::from(match *first {
        Type::INT2 => i16::try_from(whole).ok()?.to_be_bytes().to_vec(),
        Type::INT4 => i32::try_from(whole).ok()?.to_be_bytes().to_vec(),
        Type::INT8 => whole.to_be_bytes().to_vec(),
        _ => return None,
    }))
}
