//! Runs the SQL with which each workaround opens, on Apiary's session and on DataFusion's own.

use std::path::{Path, PathBuf};

use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::Result;
use datafusion::prelude::{SessionConfig, SessionContext};
use datafusion::sql::parser::{DFParserBuilder, Statement};
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};

use super::{Grammar, query_syntax, respell, respell_tokens};
use crate::passes::statement_to_plan;
use crate::session;

const PARTITIONS: usize = 2;

/// A block of `sql` in the comment at the top of a file.
struct Example {
    statements: Vec<String>,
    /// The right rows of the last statement, with spaces between their values, or `error`.
    answer: Vec<String>,
}

fn examples(file: &Path) -> Vec<Example> {
    let source = std::fs::read_to_string(file).unwrap();
    let comment: Vec<_> =
        source.lines().map_while(|it| it.strip_prefix("//!")).map(str::trim).collect();
    let example = |block: &str| {
        let block = block.split("\n```").next().unwrap();
        let (sql, answer) =
            block.split_once("\n----").expect("an example has an answer after ----");
        Example {
            statements: sql.split(";\n").map(String::from).collect(),
            answer: answer.lines().skip(1).map(String::from).collect(),
        }
    };
    comment.join("\n").split("```sql\n").skip(1).map(example).collect()
}

fn sources(folder: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { sources(&path) } else { vec![path] }).collect()
}

async fn answer(example: &Example, is_ours: bool) -> Result<Vec<String>> {
    let context = match is_ours {
        true => SessionContext::new_with_state(session::state(
            session::config(PARTITIONS),
            Default::default(),
        )),
        false => {
            SessionContext::new_with_config(SessionConfig::new().with_target_partitions(PARTITIONS))
        }
    };
    let mut batches = Vec::new();
    for sql in &example.statements {
        let state = context.state();
        let plan = match is_ours {
            true => {
                let mut tokens = Tokenizer::new(&Grammar, sql).tokenize_with_location().unwrap();
                tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
                let tokens = respell_tokens(&tokens).unwrap_or(tokens);
                let mut parser = DFParserBuilder::new(tokens).with_dialect(&Grammar).build()?;
                let mut tree = parser.parse_statement()?;
                if let Statement::Statement(statement) = &mut tree {
                    query_syntax::rewrite(statement)?;
                }
                respell(&mut tree)?;
                statement_to_plan(&state, tree).await?
            }
            false => state.create_logical_plan(sql).await?,
        };
        batches = context.execute_logical_plan(plan).await?.collect().await?;
    }
    let (mut rows, options) = (Vec::new(), FormatOptions::new().with_null("NULL"));
    for batch in &batches {
        let columns = batch.columns().iter().map(|it| ArrayFormatter::try_new(it, &options));
        let columns = columns.collect::<std::result::Result<Vec<_>, _>>()?;
        let row = |row| columns.iter().map(|it| it.value(row).to_string()).collect::<Vec<_>>();
        rows.extend((0..batch.num_rows()).map(|at| row(at).join(" ")));
    }
    Ok(rows)
}

#[tokio::test]
async fn each_workaround_gives_the_right_answer_where_datafusion_still_does_not() {
    let mut faults = Vec::new();
    for file in sources(Path::new("src")) {
        let (examples, name) = (examples(&file), file.display());
        let is_workaround = file.starts_with("src/workarounds")
            && !["mod.rs", "tests.rs"].iter().any(|it| file.ends_with(it));
        if is_workaround && examples.is_empty() {
            faults.push(format!("{name} must open with the SQL that fails without it"));
        }
        for example in examples {
            let is_right = |answer: &Result<Vec<String>>| match answer {
                Ok(rows) => *rows == example.answer,
                Err(_) => example.answer == ["error"],
            };
            let sql = example.statements.join("; ");
            let ours = answer(&example, true).await;
            if !is_right(&ours) {
                faults.push(format!("{name} does not work: {sql} gives {ours:?}"));
            }
            let theirs = answer(&example, false).await;
            println!("{name}: DataFusion gives {theirs:?}");
            if is_right(&theirs) {
                faults.push(format!("DataFusion no longer needs this part of {name}: {sql}"));
            }
        }
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}
