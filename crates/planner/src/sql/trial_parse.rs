//! Questions about `pg_catalog` are parsed by a library whose parser cannot be [timed](parsing). So
//! each is first parsed here, in the same dialect, to show that this ends.

use std::any::TypeId;

use apiary_dialect::limits::parsing;
use apiary_exec::error::Error;
use datafusion::sql::sqlparser::dialect::{Dialect, PostgreSqlDialect, Precedence};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::TokenWithSpan;

pub(super) fn check_parsing_ends(tokens: &[TokenWithSpan]) -> Result<(), Error> {
    let from = |at: usize| Parser::new(&Timed).with_tokens_with_locations(tokens[at..].to_vec());
    parsing::within_time(tokens.len(), || {
        // The library replaces some phrases that do not parse, and would then read on past them.
        if from(0).parse_statements().is_err() {
            (1..tokens.len()).for_each(|at| _ = from(at).parse_expr());
        }
    })
}

#[derive(Debug)]
struct Timed;

macro_rules! as_postgres {
    ($($method:ident($($argument:ident: $kind:ty)?) -> $answer:ty;)* $(,$switch:ident)*) => {
        $(fn $method(&self $(, $argument: $kind)?) -> $answer {
            parsing::step();
            PostgreSqlDialect {}.$method($($argument)?)
        })*
        $(as_postgres!($switch() -> bool;);)*
    };
}

impl Dialect for Timed {
    as_postgres! {
        dialect() -> TypeId;
        is_identifier_start(letter: char) -> bool;
        is_identifier_part(letter: char) -> bool;
        is_reserved_for_identifier(word: Keyword) -> bool;
        get_next_precedence(parser: &Parser) -> Option<Result<u8, ParserError>>;
        prec_value(precedence: Precedence) -> u8;
        , supports_filter_during_aggregation, supports_group_by_expr, allow_extract_custom
        , allow_extract_single_quotes, supports_create_index_with_clause
        , supports_explain_with_utility_options, supports_listen_notify
        , supports_factorial_operator, supports_bitwise_shift_operators, supports_comment_on
        , supports_load_extension, supports_named_fn_args_with_colon_operator
        , supports_named_fn_args_with_expr_name, supports_empty_projections
        , supports_array_typedef_with_brackets, supports_geometric_types, supports_set_names
        , supports_alter_column_type_using, supports_notnull_operator, supports_interval_options
        , supports_insert_table_alias, supports_create_table_like_parenthesized
        , supports_select_wildcard_with_alias, supports_comma_separated_trim
        , supports_xml_expressions, supports_comment_optimizer_hint
    }
}
