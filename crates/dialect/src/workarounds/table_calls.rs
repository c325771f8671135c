//! ```sql
//! SELECT (SELECT max(value) FROM generate_series(1, 3)) AS a, (SELECT max(value) FROM generate_series(1, 5)) AS b
//! ----
//! 3 5
//! ```
//!
//! DataFusion 55 answers 3 and 3. It compares scans by their names, and names every call of a table
//! function alike, so it takes these two subqueries for one. Here a call's arguments are in its name.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::common::{DFSchema, Result, TableReference};
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::{Expr, LogicalPlanBuilder};
use datafusion::sql::sqlparser::ast::{
    FunctionArg, FunctionArgExpr, Ident, ObjectNamePart, TableFactor, TableFunctionArgs, VisitorMut,
};

use crate::limits::expansion::check_constant;
use crate::limits::limit_constant;
use crate::time_zone::{TableCall, TimeZone, table_call};
use crate::views;
use crate::walk::VisitMut;

/// Puts the alias of a view before the name of each table function in it, which is called in the view's zone.
struct WithinView<'a>(&'a Ident);

impl VisitorMut for WithinView<'_> {
    type Break = Infallible;

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name, args: Some(_), .. } | TableFactor::Function { name, .. } =
            factor
        {
            name.0.splice(..name.0.len() - 1, [ObjectNamePart::Identifier(self.0.clone())]);
        }
        ControlFlow::Continue(())
    }
}

#[derive(Debug)]
pub struct NameTableCalls;

impl RelationPlanner for NameTableCalls {
    fn plan_relation(
        &self,
        mut factor: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        if let TableFactor::Derived { subquery, alias: Some(alias), .. } = &mut factor
            && views::zone_in(&alias.name.value).is_some()
        {
            let ControlFlow::Continue(()) = subquery.visit(&mut WithinView(&alias.name));
        }
        let (TableFactor::Table {
            name, alias, args: Some(TableFunctionArgs { args, .. }), ..
        }
        | TableFactor::Function { name, alias, args, .. }) = &factor
        else {
            return Ok(RelationPlanning::Original(Box::new(factor)));
        };
        let mut arguments = Vec::new();
        for argument in args {
            let FunctionArg::Unnamed(FunctionArgExpr::Expr(argument)) = argument else {
                return Ok(RelationPlanning::Original(Box::new(factor)));
            };
            arguments.push(context.sql_expr_to_logical_expr(argument.clone(), &DFSchema::empty())?);
        }
        arguments.iter().try_for_each(check_constant)?;
        let function = context.object_name_to_table_reference(name.clone())?.table().to_owned();
        let call = format!(
            "{function}({})",
            Vec::from_iter(arguments.iter().map(Expr::to_string)).join(", ")
        );
        let of_view = name.0.first().and_then(|it| views::zone_in(&it.as_ident()?.value));
        let zone = of_view.unwrap_or_else(|| TimeZone::of(context.context_provider().options()));
        let rows = match table_call(&function, arguments, &zone)? {
            TableCall::Rows(rows) => rows,
            TableCall::Scan(arguments, note) => {
                let arguments = arguments.into_iter().map(limit_constant).collect::<Result<_>>()?;
                let source =
                    context.context_provider().get_table_function_source(&function, arguments)?;
                LogicalPlanBuilder::scan(TableReference::bare(call + note), source, None)?
            }
        };
        let plan = rows.alias(TableReference::bare(format!("{function}()")))?;
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan.build()?, alias.clone()))))
    }
}
