//! The packages, made of the program that the other tests use, and installed outside the checkout.

use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use xtask::package;

use crate::{APIARY, output};

const MAIN_QUESTION: &str = r#"
import sys, apiary
assert apiary.__file__.startswith(sys.argv[2]), apiary.__file__
farm = apiary.Client(sys.argv[1])
farm.sql("CREATE TABLE readings (ts TIMESTAMP, field INT, moisture DOUBLE) WITH (time_column = 'ts', series = 'field')")
farm.sql("INSERT INTO readings SELECT to_timestamp_seconds(value), value % 2, value FROM range(7200)")
hourly = farm.sql("SELECT date_trunc('hour', ts), field, avg(moisture) AS mean FROM readings GROUP BY 1, 2 ORDER BY 1, 2")
print(hourly.to_arrow()["mean"].to_pylist())
"#;

/// Starts the program that the service in `unit` names below `root`, and asks it through the wheel.
async fn ask_the_installed(root: &Path, unit: &str) -> Result<()> {
    let unit = std::fs::read_to_string(root.join(unit))?;
    let start = unit.lines().find_map(|line| line.strip_prefix("ExecStart=/")?.split_once(' '));
    let (program, subcommand) = start.context("the service has no command")?;
    ensure!(root.join(program).with_file_name("apiary-setup").exists());
    let mut node = Command::new(root.join(program));
    node.args([subcommand, "--bucket", "bucket", "--listen", "127.0.0.1:0", "--threads", "2"]);
    let mut node =
        node.env_clear().current_dir(root).stderr(Stdio::piped()).kill_on_drop(true).spawn()?;
    let mut log = BufReader::new(node.stderr.take().context("no log")?).lines();
    let url = loop {
        let line = log.next_line().await?.context("the node ended")?;
        if let Some((_, url)) = line.split_once("listening on ") {
            break url.to_owned();
        }
    };

    let (wheel, site) = (package::wheel(root)?, root.join("site-packages"));
    let install = ["-m", "pip", "install", "--no-index", "--no-deps", "--target"];
    output(Command::new(xtask::clients()?).args(install).args([&site, &wheel])).await?;
    let mut python = Command::new(xtask::clients()?);
    python.args(["-c", MAIN_QUESTION, &url]).arg(&site).env("PYTHONPATH", &site).current_dir(root);
    assert_eq!(output(&mut python).await?, "[1799.0, 1800.0, 5399.0, 5400.0]\n");
    Ok(())
}

#[tokio::test]
async fn the_tarball_installs_a_node_that_answers() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (tarball, root) = (package::tarball(APIARY.as_ref(), dir.path())?, dir.path().join("root"));
    output(
        Command::new("tar").args(["--strip-components=1", "-xf"]).arg(tarball).current_dir(&dir),
    )
    .await?;
    output(Command::new(dir.path().join("install")).env("DESTDIR", &root)).await?;
    ask_the_installed(&root, "etc/systemd/system/apiary.service").await
}

#[tokio::test]
async fn the_debian_package_installs_a_node_that_answers() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (deb, root) = (package::deb(APIARY.as_ref(), dir.path())?, dir.path().join("root"));
    std::fs::create_dir_all(root.join("var/lib/dpkg"))?;
    let dpkg = || {
        let mut dpkg = Command::new("dpkg");
        // The folder is no whole system, and so has neither a shell nor the C library.
        dpkg.arg("--root").arg(&root).arg("--log=/dev/null");
        dpkg.arg("--force-not-root,bad-path,depends,script-chrootless");
        dpkg
    };
    output(dpkg().arg("--install").arg(deb)).await?;
    ask_the_installed(&root, "lib/systemd/system/apiary.service").await?;
    output(dpkg().args(["--purge", "apiary"])).await?;
    ensure!(!root.join("usr").exists());
    Ok(())
}

#[tokio::test]
async fn an_upgraded_board_takes_no_token_in_the_clear_unless_it_is_told_to() -> Result<()> {
    let root = tempfile::tempdir()?;
    std::fs::create_dir_all(root.path().join("etc/apiary"))?;
    let settings = root.path().join("etc/apiary/apiary.env");
    for (line, host) in [
        ("#APIARY_TLS_CERT=/etc/apiary/node.pem", "127.0.0.1"),
        ("APIARY_TLS_CERT=/etc/apiary/node.pem", "0.0.0.0"),
        ("ALLOW_PLAIN_HTTP=yes", "0.0.0.0"),
        ("ALLOW_PLAIN_HTTP=\"yes\"", "0.0.0.0"),
        ("APIARY_NO_AUTH='true'", "0.0.0.0"),
        ("APIARY_TLS_CERT=\"\"\r", "127.0.0.1"),
    ] {
        let listening_on =
            |host| format!("APIARY_LISTEN={host}:8470\nAPIARY_PG_LISTEN=\"{host}:5432\"\n{line}\n");
        std::fs::write(&settings, listening_on("0.0.0.0"))?;
        let setup = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/apiary-setup");
        output(Command::new(setup).env("DESTDIR", root.path())).await?;
        assert_eq!(std::fs::read_to_string(&settings)?, listening_on(host));
    }
    Ok(())
}
