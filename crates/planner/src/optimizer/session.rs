//! The rules of this folder that run among DataFusion's own.

use std::sync::Arc;

use apiary_dialect::declarations::Declarations;
use datafusion::execution::SessionStateBuilder;

use super::distinct_keys::PushFiltersOnKeys;
use super::series_order::{
    EvaluateSortedWindows, FilterWindowArguments, SortBeforeMerging, UseSeriesOrder,
};
use super::top_rows::KeepTopRows;
use super::window_limits::LimitWindows;
use crate::catalog::mapped;
use crate::summary::variance::merged_m2;
use crate::summary::whole_variance::merged_whole_m2;

/// Adds them to the [dialect's session](apiary_dialect::session::builder), and tells that how columns were declared.
pub fn add_rules(mut builder: SessionStateBuilder) -> SessionStateBuilder {
    let config = builder.config().as_mut().expect("the dialect sets it");
    config.set_extension(Arc::new(Declarations(mapped::definition_of)));
    // The SQL that a materialized view stands for calls these by name.
    builder.aggregate_functions().get_or_insert_default().extend([merged_m2(), merged_whole_m2()]);
    let rules = &mut builder.optimizer().as_mut().expect("the dialect sets it").rules;
    let moves_filters = rules.iter_mut().filter(|it| it.name() == "push_down_filter");
    moves_filters.for_each(|it| *it = Arc::new(PushFiltersOnKeys(Arc::clone(it))));
    let rules = &mut builder.physical_optimizers().as_mut().expect("the dialect sets them").rules;
    let hides_orders = rules.iter().position(|it| it.name() == "sort_afresh");
    let hides_orders = hides_orders.expect("the dialect has that rule");
    rules.insert(hides_orders, Arc::new(KeepTopRows));
    rules.insert(hides_orders, Arc::new(UseSeriesOrder { is_for_tasks: false }));
    let mends_windows = rules.iter().position(|it| it.name() == "wait_for_peers");
    let mends_windows = mends_windows.expect("the dialect has that rule");
    rules.insert(mends_windows, Arc::new(EvaluateSortedWindows));
    rules.insert(mends_windows, Arc::new(LimitWindows));
    rules.push(Arc::new(SortBeforeMerging));
    builder.with_analyzer_rule(Arc::new(FilterWindowArguments))
}
