//! `apiary status`.

use std::collections::BTreeMap;
use std::io::{self, Write};

use anyhow::{Result, ensure};
use apiary_bucket::Usage;
use apiary_swarm::{Board, Node, NodeState};
use apiary_table::TableKind;
use indicatif::{HumanBytes, HumanCount};
use serde::Deserialize;

use super::client::{Client, Nodes};
use super::table::Layout;
use super::{count, unless_pipe_closed};
use crate::formats::decode::lines::REJECTED_TABLE;

/// What to show.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// List every board, and not only those that are down.
    #[arg(long)]
    all: bool,

    /// First take this board, which is down for good, off the list.
    #[arg(long, value_name = "BOARD")]
    forget: Option<String>,

    #[command(flatten)]
    nodes: Nodes,
}

#[derive(Deserialize)]
struct Roster {
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Boards {
    boards: Vec<Board>,
}

#[derive(Deserialize)]
struct Bill {
    swarm: Usage,
    provisional: bool,
    stored_bytes: Option<u64>,
    dollars: Option<Dollars>,
}

#[derive(Deserialize)]
struct Dollars {
    storage: Option<f64>,
}

#[derive(Deserialize)]
struct Catalog {
    tables: Vec<Table>,
}

#[derive(Deserialize)]
struct Table {
    name: String,
    kind: TableKind,
    version: u64,
    files: u64,
    rows: u64,
    bytes: u64,
}

/// Prints the swarm as one of its nodes sees it.
pub async fn run(options: Options) -> Result<()> {
    let client = Client::new(options.nodes)?;
    if let Some(name) = &options.forget {
        let reply: serde_json::Value = client.delete(&["v1", "boards", name]).await?;
        ensure!(reply["forgotten"] == true, "no board called {name} is down");
    }
    let Roster { nodes } = client.get(&["v1", "nodes"]).await?;
    let Catalog { tables } = client.get(&["v1", "tables"]).await?;
    unless_pipe_closed(print(&nodes, tables, &mut io::stdout()).map_err(Into::into))?;
    // These come last, since a large swarm takes seconds to read every heartbeat.
    let Boards { boards } = client.get(&["v1", "boards"]).await?;
    unless_pipe_closed(print_boards(boards, options.all, &mut io::stdout()).map_err(Into::into))?;
    let bill = client.get(&["v1", "bill"]).await?;
    unless_pipe_closed(print_bill(bill, &mut io::stdout()).map_err(Into::into))
}

fn print_bill(bill: Bill, out: &mut impl Write) -> io::Result<()> {
    let month = bill.swarm;
    let (requests, transfer) = (month.dollars(), month.transfer_dollars());
    write!(
        out,
        "\nAt S3's prices: ${requests:.2} a month in requests, ${transfer:.2} in transfer"
    )?;
    if let Some((dollars, bytes)) = bill.dollars.and_then(|it| it.storage).zip(bill.stored_bytes) {
        write!(out, ", ${dollars:.2} to store {}", HumanBytes(bytes))?;
    }
    if bill.provisional {
        write!(out, "\nThis is a first guess: the node has run for less than a day.")?;
    }
    writeln!(out, "\n")?;
    let requests = [month.gets, month.puts, month.lists].map(|count| HumanCount(count).to_string());
    let bytes = [month.bytes_read, month.bytes_written].map(|size| HumanBytes(size).to_string());
    Layout::new(["GET", "PUT", "LIST", "read", "written"].map(|name| (name, true)))
        .print(&[requests.into_iter().chain(bytes).collect()], out)
}

fn print_boards(mut boards: Vec<Board>, all: bool, out: &mut impl Write) -> io::Result<()> {
    boards.retain(|board| all || board.state != NodeState::Alive);
    if boards.is_empty() {
        return Ok(());
    }
    writeln!(out, "\n{}{}\n", count(boards.len() as u64, "board"), if all { "" } else { " down" })?;
    let row = |Board { host, site, node, state, build, last_heard, .. }| {
        let disk = host.disk_free_bytes.zip(host.disk_bytes);
        let disk =
            disk.map(|(free, size)| format!("{} free of {}", HumanBytes(free), HumanBytes(size)));
        let last_heard = last_heard.map(|at| at.format("%F %T UTC").to_string());
        let [last_heard, address, disk] =
            [last_heard, host.address, disk].map(Option::unwrap_or_default);
        vec![
            site,
            host.name,
            state.to_string(),
            last_heard,
            address,
            disk,
            build.to_string(),
            node.to_string(),
        ]
    };
    let names = ["site", "board", "state", "last heard", "address", "disk", "build", "node"];
    Layout::new(names.map(|name| (name, false)))
        .print(&Vec::from_iter(boards.into_iter().map(row)), out)
}

fn print(nodes: &[Node], mut tables: Vec<Table>, out: &mut impl Write) -> io::Result<()> {
    let alive = nodes.iter().filter(|node| node.state == NodeState::Alive).count();
    writeln!(out, "{} alive\n", count(alive as u64, "node"))?;
    print_builds(nodes, out)?;
    print_sites(nodes, out)?;

    tables.retain(|table| table.kind == TableKind::Table);
    writeln!(out, "\n{}", count(tables.len() as u64, "table"))?;
    if tables.is_empty() {
        return Ok(());
    }
    writeln!(out)?;
    let row = |table: &Table| {
        let [rows, files] = [table.rows, table.files].map(|count| HumanCount(count).to_string());
        let size = HumanBytes(table.bytes).to_string();
        vec![table.name.clone(), table.version.to_string(), rows, files, size]
    };
    let numbers = ["version", "rows", "files", "size"].map(|name| (name, true));
    Layout::new([("table", false)].into_iter().chain(numbers))
        .print(&tables.iter().map(row).collect::<Vec<_>>(), out)?;
    match tables.iter().find(|table| table.name == REJECTED_TABLE && table.rows > 0) {
        Some(Table { rows, .. }) => {
            let lines = count(*rows, "rejected line");
            writeln!(out, "\n{lines}; see why with: SELECT * FROM {REJECTED_TABLE}")
        }
        None => Ok(()),
    }
}

/// Shows how far an upgrade has come, and nothing at other times.
fn print_builds(nodes: &[Node], out: &mut impl Write) -> io::Result<()> {
    let mut builds: BTreeMap<String, u64> = BTreeMap::new();
    for node in nodes.iter().filter(|node| node.state == NodeState::Alive) {
        *builds.entry(node.build.to_string()).or_default() += 1;
    }
    if builds.len() < 2 {
        return Ok(());
    }
    let rows = builds.into_iter().map(|(build, alive)| vec![build, alive.to_string()]);
    Layout::new([("build", false), ("alive", true)]).print(&rows.collect::<Vec<_>>(), out)?;
    writeln!(out)
}

fn print_sites(nodes: &[Node], out: &mut impl Write) -> io::Result<()> {
    let mut sites: BTreeMap<&str, Vec<NodeState>> = BTreeMap::new();
    for node in nodes {
        sites.entry(&node.site).or_default().push(node.state);
    }
    let row = |(site, states): (&&str, &Vec<NodeState>)| {
        let counts = [NodeState::Alive, NodeState::Expired, NodeState::Left]
            .map(|wanted| states.iter().filter(|state| **state == wanted).count().to_string());
        [site.to_string()].into_iter().chain(counts).collect()
    };
    Layout::new([("site", false), ("alive", true), ("expired", true), ("left", true)])
        .print(&sites.iter().map(row).collect::<Vec<_>>(), out)
}
