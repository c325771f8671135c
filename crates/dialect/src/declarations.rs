//! How the columns of a table were declared, which their types do not wholly show.

use std::sync::Arc;

use apiary_table::Definition;
use datafusion::execution::SessionState;
use datafusion::logical_expr::TableSource;

/// An extension of a session that finds the definition of a table.
#[derive(Clone, Copy)]
pub struct Declarations(pub fn(&dyn TableSource) -> Option<Arc<Definition>>);

impl Declarations {
    pub(crate) const NONE: Declarations = Declarations(|_| None);

    pub(crate) fn in_session(state: &SessionState) -> Declarations {
        state.config().get_extension().map_or(Declarations::NONE, |it| *it)
    }

    /// `None` for what is not a stored table, such as a series.
    pub(crate) fn of(self, table: &dyn TableSource) -> Option<Arc<Definition>> {
        self.0(table)
    }
}
