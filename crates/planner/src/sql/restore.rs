//! `RESTORE [TABLE] name TO VERSION [AS OF] 7`, or `... TO TIMESTAMP [AS OF] '2026-06-01 12:00'`, as in Delta Lake.

use apiary_dialect::text::parse;
use apiary_dialect::workarounds::Grammar;
use apiary_exec::error::{Error, Result};
use apiary_table::{AsOf, Version};
use chrono::DateTime;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::create_as::is_word;
use super::{Mention, Write};

/// The statement, if it is a `RESTORE`.
pub(super) fn parse(tokens: &[TokenWithSpan]) -> Result<Option<Write>> {
    let Some((_, rest)) = tokens.split_first().filter(|(verb, _)| is_word(&verb.token, "restore"))
    else {
        return Ok(None);
    };
    let mut parser = Parser::new(&Grammar).with_tokens_with_locations(rest.to_vec());
    _ = parser.parse_keyword(Keyword::TABLE);
    let table = Mention::of(&parser.parse_object_name(false)?)?.name;
    _ = parser.parse_keyword(Keyword::TO);
    let unit = parser.parse_one_of_keywords(&[Keyword::VERSION, Keyword::TIMESTAMP]);
    _ = parser.parse_keywords(&[Keyword::AS, Keyword::OF]);
    let as_of = match (unit, parser.next_token().token) {
        (Some(Keyword::VERSION), Token::Number(number, _)) => {
            number.parse().ok().map(Version).map(AsOf::Version)
        }
        (Some(Keyword::TIMESTAMP), Token::SingleQuotedString(time)) => {
            parse::timestamp(&time).and_then(DateTime::from_timestamp_micros).map(AsOf::Time)
        }
        _ => None,
    };
    while parser.consume_token(&Token::SemiColon) {}
    match (as_of, parser.next_token().token) {
        (Some(as_of), Token::EOF) => Ok(Some(Write::Restore { table, as_of })),
        _ => Err(Error::invalid(
            "the form is RESTORE TABLE name TO VERSION 7, or TO TIMESTAMP '2026-06-01 12:00'",
        )),
    }
}
