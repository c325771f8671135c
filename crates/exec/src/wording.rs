//! DataFusion's messages about everyday mistakes, put so that the author of the SQL can act on them.
//!
//! They are known only by their words. If those change, the message is passed on as it is.

/// How the functions are called that people most often call otherwise.
const EXAMPLES: [(&str, &str); 5] = [
    ("average", "the mean of a column is avg(x)"),
    ("date_bin", "write date_bin(INTERVAL '1 hour', ts)"),
    ("date_part", "write date_part('hour', ts)"),
    ("date_trunc", "write date_trunc('hour', ts)"),
    ("to_timestamp", "it takes seconds since 1970, or text and a pattern"),
];
const ONLY_OVER_WINDOWS: [&str; 8] =
    ["cume_dist", "dense_rank", "lag", "lead", "ntile", "percent_rank", "rank", "row_number"];

/// `message` in plain words, if it is one of those.
pub(crate) fn plainly(message: &str) -> Option<String> {
    let between = |start: &str, end: &str| {
        let rest = message.split_once(start)?.1;
        Some(rest.split_once(end).map_or(rest, |it| it.0))
    };
    let has_time = |types: &str| types.contains("Timestamp") || types.contains("Date32");
    let is_of_arguments =
        ["No function matches the given", "failed to match any signature", "coercion failed with"];
    if is_of_arguments.iter().any(|words| message.contains(words)) {
        let name = between("'", "'")?.split('(').next()?;
        let given = between(&format!("argument types '{name}("), ")'");
        let given = given
            .map_or("these arguments".to_owned(), |it| format!("the arguments ({})", in_sql(it)));
        let reason = between("failed with: Error during planning: ", ". No function matches");
        let reason = reason.filter(|it| !it.starts_with("Function '"));
        let example = EXAMPLES.iter().find(|it| it.0 == name).map(|it| it.1);
        let advice = Vec::from_iter(example.into_iter().chain(reason)).join(", and ");
        let advice = if advice.is_empty() {
            "check their order, or CAST one to another type"
        } else {
            &advice
        };
        Some(format!("{name} cannot be called with {given}; {advice}"))
    } else if let Some(types) =
        between("Cannot infer common argument type for comparison operation ", "\n")
    {
        let advice = if has_time(types) {
            "a date goes in single quotes, as in '2026-12-01'"
        } else {
            "CAST one side"
        };
        Some(format!("cannot compare {}; {advice}", in_sql(types)))
    } else if let Some(types) = between("Cannot coerce arithmetic expression ", " to valid types") {
        let advice = if has_time(types) {
            "a length of time is written as INTERVAL '1 day'"
        } else {
            "CAST one side"
        };
        Some(format!("cannot compute {}; {advice}", in_sql(types)))
    } else if let Some(column) =
        between("While expanding wildcard, column ", " must appear in the GROUP BY")
    {
        Some(format!(
            "column {column} must be in GROUP BY, or within an aggregate such as min or avg"
        ))
    } else if message
        .starts_with("Physical plan does not support logical expression WindowFunction")
    {
        Some("a function with OVER cannot be used here; compute it in a subquery, or filter by it with QUALIFY".to_owned())
    } else if let Some(name) =
        between("Invalid function '", "'").filter(|it| ONLY_OVER_WINDOWS.contains(it))
    {
        Some(format!(
            "{name} needs a window, as in {name}(...) OVER (PARTITION BY sensor ORDER BY ts)"
        ))
    } else if message.starts_with("Parser error: Error parsing timestamp from '")
        && message.ends_with("parsing date")
    {
        let text = between("from '", "': error parsing date")?;
        Some(format!("Cast error: expected a time such as '2026-07-01 14:30', but found '{text}'"))
    } else {
        None
    }
}

/// `text` with SQL's names for Arrow's types.
fn in_sql(mut text: &str) -> String {
    let mut words = String::new();
    while let Some(first) = text.chars().next() {
        let end = text.find(|it: char| !it.is_ascii_alphanumeric()).unwrap_or(text.len());
        let word;
        (word, text) = text.split_at(end.max(first.len_utf8()));
        words += match word {
            "Boolean" => "BOOLEAN",
            "Int8" => "TINYINT",
            "Int16" => "SMALLINT",
            "Int32" => "INT",
            "Int64" | "UInt64" => "BIGINT",
            "Float32" => "REAL",
            "Float64" => "DOUBLE",
            "Decimal128" => "DECIMAL",
            "Utf8" | "Utf8View" | "LargeUtf8" => "VARCHAR",
            "Binary" | "BinaryView" => "BYTEA",
            "Date32" => "DATE",
            "Timestamp" => "TIMESTAMP",
            "Interval" | "Duration" => "INTERVAL",
            "Null" => "NULL",
            other => other,
        };
        if matches!(word, "Timestamp" | "Interval" | "Duration") && text.starts_with('(') {
            text = text.split_once(')').map_or(text, |it| it.1);
        }
    }
    words
}
