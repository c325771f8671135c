//! ```sql
//! SELECT sum(k) OVER (w ORDER BY k) FROM (VALUES (1), (2)) t(k) WINDOW w AS (PARTITION BY k) ORDER BY k
//! ----
//! 1
//! 2
//! ```
//!
//! DataFusion 55 answers 1 and 3, because it drops the name of a window that another builds on. It
//! also gives a subquery the windows of the query around it. So every window is written out in full.
//! That includes the default frame, for which DataFusion takes `ROWS` if it believes the key unique.

use std::collections::HashMap;
use std::ops::ControlFlow;

use apiary_exec::error::{Error, Result};
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, NamedWindowDefinition, NamedWindowExpr, Select, WindowSpec, WindowType,
};

use crate::walk::visit_expressions;

/// The windows of one `WINDOW` clause, none of which names another any more.
#[derive(Default)]
pub(super) struct NamedWindows(HashMap<String, WindowSpec>);

impl NamedWindows {
    pub(super) fn of(select: &Select) -> Result<NamedWindows> {
        let mut windows = NamedWindows::default();
        for NamedWindowDefinition(name, definition) in &select.named_window {
            let invalid =
                |why| Error::invalid(format!("the window {name} {why}")).at(name.span.start);
            // It could name itself, and would then be written out for ever.
            let window_function = visit_expressions(definition, |expr| match expr {
                Expr::Function(call) if call.over.is_some() => ControlFlow::Break(()),
                _ => ControlFlow::Continue(()),
            });
            if window_function.is_break() {
                return Err(invalid("cannot have a window function in it"));
            }
            let whole = match definition {
                NamedWindowExpr::NamedWindow(other) => windows.get(other)?.clone(),
                NamedWindowExpr::WindowSpec(spec) => windows.complete(spec)?,
            };
            if windows.0.insert(normalized(name), whole).is_some() {
                return Err(invalid("is defined twice"));
            }
        }
        Ok(windows)
    }

    pub(super) fn write_out(&self, over: &mut WindowType) -> Result<()> {
        let mut whole = match over {
            WindowType::NamedWindow(name) => self.get(name)?.clone(),
            WindowType::WindowSpec(spec) => self.complete(spec)?,
        };
        if !whole.order_by.is_empty() {
            whole.window_frame.get_or_insert_default();
        }
        *over = WindowType::WindowSpec(whole);
        Ok(())
    }

    fn get(&self, name: &Ident) -> Result<&WindowSpec> {
        let missing = || Error::invalid(format!("the window {name} is not defined"));
        self.0.get(&normalized(name)).ok_or_else(|| missing().at(name.span.start))
    }

    /// `spec`, with what it takes from the window that it names.
    fn complete(&self, spec: &WindowSpec) -> Result<WindowSpec> {
        let WindowSpec { window_name, partition_by, order_by, window_frame } = spec;
        let Some(name) = window_name else { return Ok(spec.clone()) };
        let mut whole = self.get(name)?.clone();
        let adds_any = !order_by.is_empty() || window_frame.is_some();
        if !partition_by.is_empty()
            || !order_by.is_empty() && !whole.order_by.is_empty()
            || adds_any && whole.window_frame.is_some()
        {
            let message = format!(
                "a window that builds on {name} can only add an ORDER BY and a frame, \
                 in that order, where {name} has none"
            );
            return Err(Error::invalid(message).at(name.span.start));
        }
        whole.order_by.extend_from_slice(order_by);
        whole.window_frame = whole.window_frame.or_else(|| window_frame.clone());
        Ok(whole)
    }
}

fn normalized(name: &Ident) -> String {
    IdentNormalizer::default().normalize(name.clone())
}
