//! The interactive shell of `apiary sql`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use apiary_query::{tokenize, verb_of_write};
use clap::ValueEnum;
use datafusion::sql::sqlparser::tokenizer::{Location, Token};
use rustyline::error::ReadlineError;
use rustyline::{Config, DefaultEditor};

use super::output::Format;
use super::sql::Session;

const HISTORY_ENTRIES: usize = 1000;
const HELP: &str = "\
End a statement with a semicolon. Ctrl-C cancels, and Ctrl-D leaves.
  \\d            list the tables
  \\d TABLE      describe a table
  \\f FORMAT     write answers as table, csv or json
  \\q            leave";

pub(super) async fn run(session: &mut Session) -> Result<()> {
    let config = Config::builder().max_history_size(HISTORY_ENTRIES)?.build();
    let mut editor = DefaultEditor::with_config(config)?;
    // History is a convenience, so a home that cannot be written is no reason to stop.
    let history = history_path();
    let _ = history.as_ref().map(|path| editor.load_history(path));
    eprintln!("End a statement with a semicolon. \\? is for help.");

    let mut typed = String::new();
    loop {
        let prompt = if typed.is_empty() { "apiary> " } else { "     -> " };
        match editor.readline(prompt) {
            Ok(line) => typed += &line,
            Err(ReadlineError::Interrupted) => typed.clear(),
            Err(ReadlineError::Eof) => return Ok(()),
            Err(error) => return Err(error.into()),
        }
        let is_command = typed.trim_start().starts_with('\\');
        if matches!(typed.trim(), "\\q" | "exit" | "quit") {
            return Ok(());
        } else if !is_command && statements(&typed).1.is_some() {
            typed.push('\n');
            continue;
        }

        let entry = std::mem::take(&mut typed);
        editor.add_history_entry(entry.trim())?;
        let _ = history.as_ref().map(|path| editor.append_history(path));
        let outcome = match is_command {
            true => run_command(&entry, session).await,
            false => run_statements(&entry, session).await,
        };
        if let Err(error) = outcome {
            eprintln!("error: {error:#}");
        }
    }
}

fn history_path() -> Option<PathBuf> {
    Some(std::env::home_dir()?.join(".apiary_history"))
}

async fn run_statements(script: &str, session: &mut Session) -> Result<()> {
    for statement in statements(script).0 {
        session.run(statement).await?;
    }
    Ok(())
}

async fn run_command(command: &str, session: &mut Session) -> Result<()> {
    match command.trim().trim_end_matches(';').split_whitespace().collect::<Vec<_>>()[..] {
        ["\\d" | "\\dt"] => session.run("SHOW TABLES").await?,
        ["\\d", table] => session.run(&format!("DESCRIBE {table}")).await?,
        ["\\f", format] => match Format::from_str(format, true) {
            Ok(Format::Parquet) | Err(_) => bail!("the formats are table, csv and json"),
            Ok(format) => session.format = format,
        },
        _ => eprintln!("{HELP}"),
    }
    Ok(())
}

/// The statements of a script that end in a semicolon, and the one after them that does not.
pub(super) fn statements(script: &str) -> (Vec<&str>, Option<&str>) {
    let mut tokens = Vec::new();
    // An open quote or comment is an error here. It is also how an unfinished statement looks.
    let ends_open = tokenize(script, &mut tokens).is_err();

    let mut semicolons = semicolons(script);
    let (mut whole, mut start, mut has_words) = (Vec::new(), 0, false);
    for token in tokens {
        match token.token {
            Token::Whitespace(_) => {}
            Token::SemiColon => {
                let Some((end, _)) = semicolons.find(|(_, at)| *at == token.span.start) else {
                    break;
                };
                whole.extend(has_words.then(|| script[start..end].trim()));
                (start, has_words) = (end + 1, false);
            }
            _ => has_words = true,
        }
    }
    (whole, (has_words || ends_open).then(|| script[start..].trim()))
}

/// Whether `statement` changes a table, so that its answer is at most a count.
pub(super) fn is_write(statement: &str) -> bool {
    let mut tokens = Vec::new();
    let _ = tokenize(statement, &mut tokens);
    let tokens = tokens.iter().map(|it| &it.token);
    let tokens = Vec::from_iter(tokens.filter(|it| !matches!(it, Token::Whitespace(_))));
    verb_of_write(&tokens).is_some()
}

/// The offset of every semicolon, with its place as the tokenizer counts.
fn semicolons(script: &str) -> impl Iterator<Item = (usize, Location)> {
    let mut next = Location::new(1, 1);
    script.char_indices().filter_map(move |(offset, character)| {
        let here = next;
        next = match character {
            '\n' => Location::new(here.line + 1, 1),
            _ => Location::new(here.line, here.column + 1),
        };
        (character == ';').then_some((offset, here))
    })
}

#[cfg(test)]
mod tests {
    use super::statements;

    #[test]
    fn semicolons_in_quotes_and_comments_end_nothing() {
        let script = "SELECT 'é;', \";\" /* ; */;;\n SELECT 2 -- ;\n; -- the end";
        assert_eq!(statements(script), (vec!["SELECT 'é;', \";\" /* ; */", "SELECT 2 -- ;"], None));
        assert_eq!(statements("SELECT 1; SELECT 2"), (vec!["SELECT 1"], Some("SELECT 2")));
        assert_eq!(statements("SELECT 1; 'open;"), (vec!["SELECT 1"], Some("'open;")));
    }
}
