//! `apiary doctor`: whether a node with these settings would work on this machine, and what to do if not.

mod machine;
mod store;

use std::fs;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Parser;

/// Where the packages keep a node's settings.
const INSTALLED_SETTINGS: &str = "/etc/apiary/apiary.env";

/// Which settings to check.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// A file of NAME=VALUE lines, as the service has. [default: /etc/apiary/apiary.env, unless flags or
    /// APIARY_BUCKET are given]
    #[arg(long, value_name = "FILE")]
    settings: Option<PathBuf>,

    /// Whether the variables of such a file are in the environment already.
    #[arg(long, hide = true)]
    has_read_settings: bool,

    /// Any flags of `apiary node`.
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    flags: Vec<String>,
}

#[derive(Parser)]
#[command(name = "apiary doctor", no_binary_name = true)]
struct NodeFlags {
    #[command(flatten)]
    node: super::Options,
}

/// Prints each finding as it is made, since an unreachable store takes a while to give up on.
#[derive(Default)]
struct Report {
    problems: usize,
}

impl Report {
    fn ok(&mut self, subject: &str, finding: impl AsRef<str>) {
        print("ok", subject, finding.as_ref());
    }

    /// A node would run, but worse than it could.
    fn warn(&mut self, subject: &str, finding: impl AsRef<str>, advice: impl AsRef<str>) {
        print("warning", subject, finding.as_ref());
        print("", "", advice.as_ref());
    }

    fn problem(&mut self, subject: &str, finding: impl AsRef<str>, advice: impl AsRef<str>) {
        self.problems += 1;
        print("PROBLEM", subject, finding.as_ref());
        print("", "", advice.as_ref());
    }
}

fn print(verdict: &str, subject: &str, text: &str) {
    // The exit code still tells a caller that has closed the pipe.
    writeln!(std::io::stdout(), "{verdict:8} {subject:11} {text}").ok();
}

/// Fails if it finds a problem.
pub async fn run(options: Options) -> Result<()> {
    let is_told = options.has_read_settings
        || !options.flags.is_empty()
        || std::env::var_os("APIARY_BUCKET").is_some();
    let installed = Path::new(INSTALLED_SETTINGS);
    // Only root may look into the folder.
    let installed = Some(installed).filter(|it| !is_told && it.parent().is_some_and(Path::exists));
    if let Some(file) = options.settings.as_deref().or(installed) {
        return start_again_with(file, &options.flags);
    }
    let mut report = Report::default();
    match NodeFlags::try_parse_from(&options.flags) {
        Ok(NodeFlags { node }) => {
            let exposure = machine::check_listeners(&node, &mut report);
            machine::check_name(&node, &mut report);
            machine::check_memory(&node, &mut report);
            machine::check_disk(&node, &mut report);
            store::check(&node, exposure, &mut report).await;
        }
        Err(error) => {
            let error = error.to_string();
            let first =
                error.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
            let advice =
                "Correct it. A flag such as --bucket-id is APIARY_BUCKET_ID in a file of settings.";
            report.problem("settings", Vec::from_iter(first.split_whitespace()).join(" "), advice);
        }
    }
    ensure!(report.problems == 0, "found {}", crate::cli::count(report.problems as u64, "problem"));
    Ok(())
}

/// The store's library reads the environment, which a running process cannot safely change.
fn start_again_with(file: &Path, flags: &[String]) -> Result<()> {
    let text = fs::read_to_string(file).with_context(|| {
        format!("cannot read {}; the installed settings need sudo", file.display())
    })?;
    let lines = text.lines().map(str::trim).filter(|line| !line.starts_with(['#', ';']));
    let variables = lines.filter_map(|line| line.split_once('='));
    let mut again = std::process::Command::new(std::env::current_exe()?);
    again
        .envs(variables.map(|(name, value)| (name.trim(), value.trim().trim_matches(['"', '\'']))));
    Err(again.args(["doctor", "--has-read-settings"]).args(flags).exec())
        .context("cannot start again")
}
