//! Puts the tables, functions and types of datafusion-pg-catalog into a session.

use std::sync::{Arc, LazyLock};

use apiary_dialect::session::{CATALOG, PG_CATALOG, SCHEMA};
use apiary_dialect::workarounds::Microseconds;
use arrow::datatypes::FieldRef;
use datafusion::catalog::CatalogProvider;
use datafusion::common::Result;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::ScalarUDF;
use datafusion::logical_expr::planner::TypePlanner;
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion::sql::sqlparser::ast::DataType as SqlType;
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::pg_catalog::generate_series_arg_coercion::CoerceIntArgsToBigInt;
use datafusion_pg_catalog::pg_catalog::oid_type_planner::PgOidTypePlanner;
use datafusion_pg_catalog::setup_pg_catalog;

use super::functions;
use super::tables::{Database, PgCatalog};

/// A session with nothing but what the library adds. There is one for the process: its tables take 5 MiB,
/// and can never be freed, since its schema and the catalog that holds it refer to each other.
static LIBRARY: LazyLock<SessionState> = LazyLock::new(|| {
    let config = SessionConfig::new().with_default_catalog_and_schema(CATALOG, SCHEMA);
    let context =
        SessionContext::new_with_state(SessionStateBuilder::new().with_config(config).build());
    setup_pg_catalog(&context, CATALOG, EmptyContextProvider).expect("its tables are built in");
    context.state()
});

/// `state`, with a `pg_catalog` that describes `database`.
pub(super) fn with_pg_catalog(
    state: SessionState,
    database: Arc<Database>,
) -> Result<SessionState> {
    let library = catalog_of(&LIBRARY).schema(PG_CATALOG).expect("the library has made it");
    let schema = PgCatalog { database: Arc::clone(&database), library };
    catalog_of(&state).register_schema(PG_CATALOG, Arc::new(schema))?;

    let start = state.execution_props().clone();
    let state =
        SessionStateBuilder::new_from_existing(state).with_type_planner(Arc::new(BothTypes));
    let context = SessionContext::new_with_state(state.build());
    for function in LIBRARY.scalar_functions().values() {
        context.register_udf(ScalarUDF::clone(function));
    }
    for (name, table) in LIBRARY.table_functions() {
        context.register_udtf(name, Arc::clone(table.function()));
    }
    CoerceIntArgsToBigInt::widen(&context);
    functions::register(&context, database);
    let mut state = context.state();
    *state.execution_props_mut() = start;
    Ok(state)
}

fn catalog_of(state: &SessionState) -> Arc<dyn CatalogProvider> {
    state.catalog_list().catalog(CATALOG).expect("every session has it")
}

/// Apiary's types, and Postgres's `regclass` and its like.
#[derive(Debug)]
struct BothTypes;

impl TypePlanner for BothTypes {
    fn plan_type_field(&self, sql_type: &SqlType) -> Result<Option<FieldRef>> {
        match Microseconds.plan_type_field(sql_type)? {
            None => PgOidTypePlanner.plan_type_field(sql_type),
            ours => Ok(ours),
        }
    }
}
