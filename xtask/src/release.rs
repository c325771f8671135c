//! `cargo xtask package`: builds the program for each processor, or takes it as built, and packs it.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use xtask::package::{self, Arch};
use xtask::{run, workspace_root};

/// Each of `sources` is the name of a processor, or a built program. With none, all processors are built for.
pub(crate) fn package(sources: &[String]) -> Result<()> {
    let (out, all) =
        (workspace_root().join("target/packages"), Arch::ALL.map(|it| it.name().to_owned()));
    let mut packages = vec![package::wheel(&out)?];
    for source in if sources.is_empty() { &all } else { sources } {
        let arch = Arch::ALL.into_iter().find(|arch| arch.name() == source);
        let binary = arch.map_or_else(|| Ok(source.into()), build)?;
        packages.extend([package::tarball(&binary, &out)?, package::deb(&binary, &out)?]);
    }
    packages.iter().for_each(|package| println!("{}", package.display()));
    Ok(())
}

/// Builds the program for any machine of this kind, without its symbols.
pub(crate) fn build(arch: Arch) -> Result<PathBuf> {
    let (name, debian_name) = (arch.name(), arch.debian_name());
    let (target, compiler) = (format!("{name}-unknown-linux-gnu"), format!("{name}-linux-gnu-gcc"));
    let emulator = (arch == Arch::Aarch64).then_some("qemu-aarch64");
    for tool in [compiler.as_str()].into_iter().chain(emulator) {
        let tools = format!(
            "gcc-{}-linux-gnu libc6-dev-{debian_name}-cross qemu-user qemu-user-binfmt",
            name.replace('_', "-")
        );
        let found = Command::new(tool).arg("--version").output();
        found.with_context(|| format!("{tool} is missing; on Debian: apt-get install {tools}"))?;
    }
    add_target(&target)?;
    let target_dir = workspace_root().join("target/cross");
    run(crate::cargo("build --release --locked --package apiary --bin apiary")
        .args(["--target", &target, "--target-dir"])
        .arg(&target_dir)
        .env(format!("CARGO_TARGET_{}_LINKER", target.to_uppercase().replace('-', "_")), compiler)
        // Flags that were meant for this machine may name its processor.
        .env("CARGO_ENCODED_RUSTFLAGS", ""))?;
    let [built, binary] = ["release/apiary", "apiary"].map(|it| target_dir.join(&target).join(it));
    run(Command::new(format!("{name}-linux-gnu-strip")).arg(built).arg("-o").arg(&binary))?;
    if emulator.is_some() {
        crate::board::check(&binary)?;
    }
    Ok(binary)
}

/// Leaves alone a compiler that has the target already, as Debian's can.
fn add_target(target: &str) -> Result<()> {
    let mut rustc = Command::new(std::env::var_os("RUSTC").unwrap_or_else(|| "rustc".into()));
    let libraries = rustc.args(["--print", "target-libdir", "--target", target]).output()?.stdout;
    match Path::new(String::from_utf8(libraries)?.trim()).is_dir() {
        true => Ok(()),
        false => run(Command::new("rustup").args(["target", "add", target])),
    }
}
