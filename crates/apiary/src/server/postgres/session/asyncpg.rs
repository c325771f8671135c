//! Before asyncpg first sends or reads an array, it turns `jit` off and asks what the array holds. Both
//! statements are beyond `pg_catalog`, and are replaced by others with the answers that it needs.

use pgwire::api::Type;
use pgwire::messages::extendedquery::Parse;
use postgres_types::Kind;

const TURNS_JIT_OFF: &str =
    "SELECT current_setting('jit') AS cur, set_config('jit', 'off', false) AS new";
/// Its text changes with asyncpg's version, but has all of these. A user may well have a query of that name.
const ASKS_FOR_TYPES: [&str; 4] = [
    "WITH RECURSIVE typeinfo_tree(",
    "pg_catalog.pg_type AS t",
    "ti.oid = any($1::oid[])",
    "elemtype::regtype::text AS elemtype_name",
];

pub(super) fn simplify(parse: &mut Parse) {
    if parse.query.split_whitespace().eq(TURNS_JIT_OFF.split(' ')) {
        parse.query = "SELECT 'off' AS cur, 'off' AS new".to_owned();
    } else if parse.query.starts_with(ASKS_FOR_TYPES[0])
        && ASKS_FOR_TYPES.iter().all(|it| parse.query.contains(it))
    {
        (parse.query, parse.type_oids) = (array_types(), vec![Type::OID_ARRAY.oid()]);
    }
}

/// A query of the arrays whose oids are in `$1`.
fn array_types() -> String {
    // Those of every type that we use are lower.
    let arrays = (0..2048).filter_map(Type::from_oid).filter_map(|array| match array.kind() {
        Kind::Array(item) => Some(format!("({}, '{}', {})", array.oid(), array.name(), item.oid())),
        _ => None,
    });
    format!(
        "SELECT *, 'pg_catalog' AS ns, X'2c' AS elemdelim, NULL AS basetype, NULL AS range_subtype,
           NULL AS attrtypoids, NULL AS elemtype_name
         FROM (VALUES {}) AS arrays(oid, name, elemtype) WHERE oid = ANY($1)",
        Vec::from_iter(arrays).join(", ")
    )
}
