//! The flags that every command of `apiary-lab` has for its rig.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use crate::rig::{Elsewhere, NodeConfig, RigConfig};

/// Which program the nodes are, and how they are started.
#[derive(Clone, Debug, clap::Args)]
pub struct RigArgs {
    /// The node's program [default: `apiary` beside this one]
    #[arg(long)]
    pub binary: Option<PathBuf>,
    /// How many sites the nodes are spread over
    #[arg(long, default_value_t = 40)]
    pub sites: usize,
    /// The seed of faults and workloads
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Environment for every node; may be repeated
    #[arg(long, value_name = "NAME=VALUE", value_parser = name_and_value)]
    pub env: Vec<(String, String)>,
    /// Where the store and the nodes are, if they are not to be started here.
    #[command(flatten)]
    pub elsewhere: Option<Elsewhere>,
    /// Flags for every node
    #[arg(last = true)]
    pub node_args: Vec<String>,
}

impl RigArgs {
    /// A rig of no nodes yet, as these flags describe it.
    pub fn config(&self) -> Result<RigConfig> {
        let binary = match &self.binary {
            Some(binary) => binary.clone(),
            None => std::env::current_exe()?.with_file_name("apiary"),
        };
        let is_needed = self.elsewhere.is_none();
        ensure!(
            binary.exists() || !is_needed,
            "there is no {}: run `cargo build --release`",
            binary.display()
        );
        let node = NodeConfig {
            args: self.node_args.clone(),
            env: self.env.clone(),
            ..Default::default()
        };
        let (sites, seed, elsewhere) = (self.sites, self.seed, self.elsewhere.clone());
        Ok(RigConfig { node, sites, seed, elsewhere, ..RigConfig::new(binary) })
    }
}

fn name_and_value(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}
