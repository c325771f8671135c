//! `apiary token`. It goes to the bucket and not to a node, so whoever holds the bucket's
//! credentials can always get back in, and no token can make another.

use std::io::{self, Write};

use anyhow::{Context, Result, ensure};
use apiary_bucket::{Bucket, Env};
use apiary_query::{Limits, Scope};
use clap::builder::{NonEmptyStringValueParser, PossibleValuesParser, TypedValueParser};
use indicatif::HumanBytes;

use super::table::Layout;
use super::{open_existing, unless_pipe_closed};
use crate::server::gate::TRUST_LIMIT;
use crate::settings::{Settings, SettingsChain};
use crate::token::{Secret, Token};

/// Every node holds them all in memory, and each change writes them all again.
const MOST_TOKENS: usize = 10_000;
const LONGEST_NAME_BYTES: usize = 64;

/// What to do with tokens.
#[derive(Debug, clap::Args)]
#[command(after_help = "It needs the bucket's credentials, and no node.")]
pub struct Options {
    /// s3://BUCKET/PREFIX, or a directory.
    #[arg(long, global = true, env = "APIARY_BUCKET", value_parser = NonEmptyStringValueParser::new())]
    bucket: Option<String>,

    #[command(subcommand)]
    action: Action,
}

#[derive(Debug, clap::Subcommand)]
enum Action {
    /// Make a token and print it, this once. From the first one on, every client needs a token.
    Create {
        /// Whose it is, such as anna or shed-7.
        #[arg(value_parser = parse_name)]
        name: String,

        /// read asks questions; write also adds rows; admin also updates and deletes rows and changes tables.
        #[arg(long, default_value = "read", value_parser = scope())]
        scope: Scope,

        /// Let a write token replace stored values: by a later line, a row with the same key, or ON CONFLICT DO UPDATE.
        #[arg(long)]
        may_replace: bool,

        /// Stop any statement of this token that runs for longer, such as 30s or 5m.
        #[arg(long, value_name = "TIME", value_parser = parse_time_ms)]
        max_time: Option<u64>,

        /// Stop any statement of this token that reads more, such as 500MB or 2GiB.
        #[arg(long, value_name = "SIZE", value_parser = parse_bytes)]
        max_bytes: Option<u64>,
    },
    /// Show each token's name, scope and limits.
    List,
    /// Make a token useless, on every node within a minute.
    Revoke {
        /// The name that it was made with.
        name: String,
    },
}

/// Only a new secret, or the list, goes to standard output.
pub async fn run(options: Options) -> Result<()> {
    let location = options.bucket.context("give --bucket, or set APIARY_BUCKET")?;
    let bucket = match options.action {
        Action::Create { .. } => Bucket::open(&location, Env::system())?,
        Action::List | Action::Revoke { .. } => open_existing(&location)?,
    };
    let settings = SettingsChain::new(&bucket);
    let found = settings.read().await?.settings;
    match options.action {
        Action::Create { name, scope, may_replace, max_time: max_time_ms, max_bytes } => {
            ensure!(scope != Scope::Read || !may_replace, "--may-replace needs --scope write");
            let only_adds = scope == Scope::Write && !may_replace;
            bucket.probe().await?;
            // Slot 0 is never news to a node, so no token may go there.
            settings.record_format().await?;
            let created = bucket.store_time();
            create(&settings, Token { name, scope, only_adds, created, max_time_ms, max_bytes })
                .await?;
            eprintln!("It opens the tables in {}.", bucket.address());
            if !found.requires_tokens() {
                eprintln!("It is the first, so within {TRUST_LIMIT:?} every client will need one.");
            }
            Ok(())
        }
        Action::List => unless_pipe_closed(list(&found, &mut io::stdout()).map_err(Into::into)),
        Action::Revoke { name } => revoke(&settings, &name).await,
    }
}

async fn create(settings: &SettingsChain, token: Token) -> Result<()> {
    let (secret, digest) = Secret::generate()?;
    let Token { name, scope, .. } = &token;
    let add = |settings: &mut Settings| {
        let tokens = settings.tokens.get_or_insert_default();
        ensure!(
            tokens.values().all(|it| it.name != *name),
            "there is a token named {name} already"
        );
        ensure!(tokens.len() < MOST_TOKENS, "a bucket can have at most {MOST_TOKENS} tokens");
        tokens.insert(digest.clone(), token.clone());
        Ok(())
    };
    settings.change(add).await??;
    writeln!(io::stdout(), "{}", secret.reveal())?;
    eprintln!("That is the {scope} token {name}. Keep it: the bucket has only its hash.");
    Ok(())
}

async fn revoke(settings: &SettingsChain, name: &str) -> Result<()> {
    let remove = |settings: &mut Settings| {
        let tokens = settings.tokens.as_mut().context("the bucket has no tokens")?;
        let before = tokens.len();
        tokens.retain(|_, token| token.name != name);
        // The name is not quoted, in case it is the secret that was given.
        ensure!(tokens.len() < before, "no token has that name; see `apiary token list`");
        Ok(())
    };
    settings.change(remove).await.context("the token may still work, so try again")??;
    eprintln!("Revoked {name}. Within {TRUST_LIMIT:?} no node will take it.");
    Ok(())
}

fn list(settings: &Settings, out: &mut impl Write) -> io::Result<()> {
    let row = |token @ Token { name, scope, created, .. }: &Token| {
        let replaces = if token.rights() >= Scope::Replace { "yes" } else { "no" };
        let Limits { longest, most_bytes } = token.limits();
        vec![
            name.clone(),
            scope.to_string(),
            created.format("%F %R UTC").to_string(),
            replaces.into(),
            longest.map(|it| humantime::format_duration(it).to_string()).unwrap_or_default(),
            most_bytes.map(|it| HumanBytes(it).to_string()).unwrap_or_default(),
        ]
    };
    let mut rows: Vec<_> = settings.tokens.iter().flat_map(|it| it.values()).map(row).collect();
    rows.sort();
    let columns = ["name", "scope", "created", "may replace", "max time", "max bytes"];
    Layout::new(columns.map(|name| (name, false))).print(&rows, out)
}

fn scope() -> impl TypedValueParser<Value = Scope> {
    PossibleValuesParser::new(["read", "write", "admin"]).map(|name| match name.as_str() {
        "admin" => Scope::Admin,
        "write" => Scope::Write,
        _ => Scope::Read,
    })
}

fn parse_time_ms(text: &str) -> Result<u64, String> {
    const YEAR_MS: u128 = 366 * 24 * 60 * 60 * 1_000;
    match humantime::parse_duration(text).map(|it| it.as_millis()) {
        Ok(ms @ 1..=YEAR_MS) => Ok(ms as u64),
        _ => Err("expected a time from 1ms to a year, such as 30s or 5m".to_owned()),
    }
}

fn parse_bytes(text: &str) -> Result<u64, String> {
    match crate::size::parse(text)? {
        0 => Err("expected at least one byte; for no limit, leave the option out".to_owned()),
        bytes => Ok(bytes as u64),
    }
}

fn parse_name(text: &str) -> Result<String, String> {
    if text.is_empty() || text.len() > LONGEST_NAME_BYTES || text.contains(char::is_control) {
        return Err(format!(
            "expected 1 to {LONGEST_NAME_BYTES} bytes, without control characters"
        ));
    }
    Ok(text.to_owned())
}
