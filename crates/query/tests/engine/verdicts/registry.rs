//! What a session offers, and so what must have a verdict.

use std::collections::BTreeSet;

use apiary_query::session;
use datafusion::logical_expr::Operator;

/// A complaint for each function and operator that none of the claims in `tried` uses.
pub(super) fn without_verdict(tried: &BTreeSet<&str>) -> Vec<String> {
    let words = tried.iter().flat_map(|sql| {
        let is_name = |it: char| it.is_ascii_alphanumeric() || it == '_';
        sql.split_inclusive(move |it| !is_name(it)).filter_map(|word| word.strip_suffix('('))
    });
    // Such as `current_date`, which takes no brackets.
    let bare = tried
        .iter()
        .flat_map(|sql| sql.split([' ', '(', ')']))
        .filter(|it| it.starts_with("current_"));
    let called: BTreeSet<_> = words.chain(bare).collect();

    let state = session::state(session::config(1), Default::default());
    let names = state.scalar_functions().keys().chain(state.higher_order_functions().keys());
    let names =
        names.chain(state.aggregate_functions().keys()).chain(state.window_functions().keys());
    let names = names.chain(state.table_functions().keys());
    let functions = names.filter(|name| !called.contains(name.as_str())).cloned();
    let is_used = |sign: &&str| tried.iter().any(|sql| sql.contains(&format!(" {sign} ")));
    let operators = OPERATORS.iter().copied().filter(|sign| !is_used(sign)).map(String::from);
    let missing: BTreeSet<_> = functions.chain(operators).collect();
    missing.iter().map(|name| format!("{name} has no verdict on which the peers agree")).collect()
}

macro_rules! operators {
    ($($name:ident $sign:literal)*, unplanned: $($unplanned:ident)*) => {
        const OPERATORS: &[&str] = &[$($sign),*];
        // This stops compiling when DataFusion gains an operator.
        const _: fn(Operator) = |it| match it { $(Operator::$name)|* | $(Operator::$unplanned)|* => {} };
    };
}

operators! {
    Eq "=" NotEq "<>" Lt "<" LtEq "<=" Gt ">" GtEq ">=" And "AND" Or "OR"
    IsDistinctFrom "IS DISTINCT FROM" IsNotDistinctFrom "IS NOT DISTINCT FROM"
    Plus "+" Minus "-" Multiply "*" Divide "/" Modulo "%" StringConcat "||"
    RegexMatch "~" RegexIMatch "~*" RegexNotMatch "!~" RegexNotIMatch "!~*"
    LikeMatch "~~" ILikeMatch "~~*" NotLikeMatch "!~~" NotILikeMatch "!~~*"
    BitwiseAnd "&" BitwiseOr "|" BitwiseXor "#" BitwiseShiftRight ">>" BitwiseShiftLeft "<<"
    AtArrow "@>" ArrowAt "<@",
    // DataFusion parses these, and then refuses them whatever their operands are.
    unplanned: IntegerDivide Arrow LongArrow HashArrow HashLongArrow AtAt HashMinus AtQuestion
    Question QuestionAnd QuestionPipe Colon
}
