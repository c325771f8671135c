//! `cargo xtask board`: everything that goes on a board, in `target/board`. See `docs/farm.md`.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use xtask::package::Arch;
use xtask::workspace_root;

/// Where Debian's cross-compiler has the board's C library.
const SYSROOT: &str = "/usr/aarch64-linux-gnu";
/// A Raspberry Pi 3's processor, which has nothing beyond ARMv8.0.
const OLDEST_CPU: &str = "cortex-a53";
/// Most boards have the first, a Raspberry Pi 5 the second, and some server kernels the third.
const PAGE_SIZES_BYTES: [u32; 3] = [4 << 10, 16 << 10, 64 << 10];

/// Enough rows for a real Parquet file, and for the allocator to take pages and give them back.
const SMOKE_SQL: &str = "
    CREATE TABLE t (ts TIMESTAMP NOT NULL, s INT, x DOUBLE) WITH (time_column = 'ts', series = 's');
    INSERT INTO t SELECT to_timestamp_seconds(value), value % 7, value FROM range(300000);
    SELECT count(DISTINCT ts) AS times, count(DISTINCT s) AS series, CAST(sum(x) AS BIGINT) AS x FROM t";
const SMOKE_ANSWER: &str = "300000,7,44999850000\n";

pub(crate) fn build() -> Result<()> {
    let out = workspace_root().join("target/board");
    xtask::package::lay_out(&crate::release::build(Arch::Aarch64)?, &out)?;
    println!("Copy {} to a board, and there run: sudo ./install", out.display());
    Ok(())
}

/// Tries `binary` on emulated boards.
pub(crate) fn check(binary: &Path) -> Result<()> {
    // A node starts its query worker by itself, so the kernel must know to hand such a program to qemu.
    let unaided = Command::new(binary).arg("--version").env("QEMU_LD_PREFIX", SYSROOT).output();
    ensure!(
        unaided.is_ok_and(|output| output.status.success()),
        "this machine cannot start {} to test it; on Debian: apt-get install qemu-user-binfmt",
        binary.display()
    );
    let bucket = workspace_root().join("target/cross/bucket");
    PAGE_SIZES_BYTES.into_iter().try_for_each(|page_bytes| smoke_test(binary, page_bytes, &bucket))
}

/// Has a node take rows and answer for them, on an emulated board with pages of this size.
fn smoke_test(binary: &Path, page_bytes: u32, bucket: &Path) -> Result<()> {
    let emulated = || {
        let mut qemu = Command::new("qemu-aarch64");
        // Unlike options, these reach the qemu that runs the query worker.
        qemu.envs([("QEMU_LD_PREFIX", SYSROOT), ("QEMU_CPU", OLDEST_CPU)]);
        qemu.env("QEMU_PAGESIZE", page_bytes.to_string()).arg(binary);
        qemu
    };
    // The loader says what the program is told. From version 9, qemu ignores `-p`.
    let told = emulated().arg("--version").env("QEMU_SET_ENV", "LD_SHOW_AUXV=1").output()?.stdout;
    let is_told = |line: &str| line.split_whitespace().eq(["AT_PAGESZ:", &page_bytes.to_string()]);
    if !String::from_utf8_lossy(&told).lines().any(is_told) {
        println!("NOT TESTED with pages of {page_bytes} bytes, which this qemu cannot give");
        ensure!(page_bytes != PAGE_SIZES_BYTES[0], "the binary does not start");
        return Ok(());
    }

    let _ = fs::remove_dir_all(bucket);
    let mut node = emulated()
        .args([
            "node",
            "--listen",
            "127.0.0.1:0",
            "--threads",
            "2",
            "--leave-with-stdin",
            "--bucket",
        ])
        .arg(bucket)
        // The host counts the node's memory in its own small pages, which the node takes for large ones.
        .args(["--memory", &format!("{}GiB", page_bytes / PAGE_SIZES_BYTES[0])])
        .env("RUST_LOG", "info")
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    let mut log =
        BufReader::new(node.stderr.take().context("no log")?).lines().map_while(Result::ok);
    let url = log.find_map(|line| Some(line.split_once("listening on ")?.1.to_owned()));
    let url = url.context("the node did not start")?;
    let mut sql = emulated();
    sql.args(["sql", "--format", "csv", "--url", &url, SMOKE_SQL]).stderr(Stdio::inherit());
    let answer = String::from_utf8(sql.output()?.stdout)?;
    ensure!(
        answer.ends_with(SMOKE_ANSWER),
        "with pages of {page_bytes} bytes it answered {answer:?}"
    );
    ensure!(node.wait()?.success(), "the node failed: {:?}", log.collect::<Vec<_>>());
    println!("A node answered rightly on a {OLDEST_CPU} with pages of {page_bytes} bytes");
    Ok(fs::remove_dir_all(bucket)?)
}
