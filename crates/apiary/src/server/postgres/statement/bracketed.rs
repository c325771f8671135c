//! JDBC's simple mode sends no parameters. It writes each into the text, in brackets: `('2026-07-01 14:00:00+02')`.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::keyword;

/// Whether `text` is spelt as by `setTimestamp` or `setDate`: a date, a space, and then no letter or space.
fn is_in_its_form(text: &str) -> bool {
    let is_plain = |part: &str| part.chars().all(|it| it.is_ascii_digit() || ":.+-".contains(it));
    text.split_once(' ')
        .is_some_and(|(date, time)| date.len() == 10 && is_plain(date) && is_plain(time))
}

/// The places among `tokens` of the times that are written so. The brackets of a call, a list or a row do not count.
pub(super) fn times(tokens: &[&Token]) -> Vec<usize> {
    use Keyword::{AND, BETWEEN, CASE, DISTINCT, ELSE, FROM, HAVING, NOT, ON, OR};
    use Keyword::{SELECT, THEN, VALUES, WHEN, WHERE};
    // For each open bracket, whether a comma now parts the rows of `VALUES`.
    let (mut are_rows, mut places) = (vec![false], Vec::new());
    for (at, token) in tokens.iter().enumerate() {
        let is_among_rows = are_rows.last_mut().expect("the outermost is never closed");
        if let [before, Token::LParen, Token::SingleQuotedString(text), Token::RParen, ..] =
            &tokens[at.saturating_sub(1)..]
            && at > 0
            && match before {
                Token::Word(_) => {
                    let word = keyword(before);
                    matches!(word, SELECT | DISTINCT | FROM | WHERE | HAVING | ON)
                        || matches!(word, BETWEEN | AND | OR | NOT | CASE | WHEN | THEN | ELSE)
                }
                Token::Comma => !*is_among_rows,
                _ => true,
            }
            && is_in_its_form(text)
        {
            places.push(at + 1);
        }
        match token {
            Token::Word(_) => *is_among_rows = keyword(token) == VALUES,
            Token::LParen => are_rows.push(false),
            Token::RParen if are_rows.len() > 1 => _ = are_rows.pop(),
            _ => {}
        }
    }
    places
}
