//! Packing a built program as a tarball or a .deb, and the Python client as a wheel.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail};

use crate::{run, workspace_root};

const VERSION: &str = env!("CARGO_PKG_VERSION");
const PROGRAM: u32 = 0o755;
const DATA: u32 = 0o644;

/// A kind of processor.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Arch {
    /// Servers and laptops.
    X86_64,
    /// Boards.
    Aarch64,
}

impl Arch {
    /// All that packages are made for.
    pub const ALL: [Arch; 2] = [Arch::X86_64, Arch::Aarch64];

    /// What `uname -m` prints.
    pub fn name(self) -> &'static str {
        match self {
            Arch::X86_64 => "x86_64",
            Arch::Aarch64 => "aarch64",
        }
    }

    /// What `dpkg --print-architecture` prints.
    pub fn debian_name(self) -> &'static str {
        match self {
            Arch::X86_64 => "amd64",
            Arch::Aarch64 => "arm64",
        }
    }
}

/// The processor that `binary` is for, and the least minor version of glibc 2 that it runs with.
fn requirements(binary: &Path) -> Result<(Arch, u32)> {
    let readelf = Command::new("readelf")
        .args(["--file-header", "--version-info"])
        .arg(binary)
        .env("LC_ALL", "C")
        .output();
    let text = String::from_utf8(readelf.context("readelf is missing")?.stdout)?;
    let arch = match text.lines().find(|line| line.contains("Machine:")) {
        Some(machine) if machine.ends_with("X86-64") => Arch::X86_64,
        Some(machine) if machine.ends_with("AArch64") => Arch::Aarch64,
        _ => bail!(
            "{} is neither x86_64, aarch64 nor a Linux program for one of them",
            binary.display()
        ),
    };
    let minor = |rest: &str| rest.split(|c: char| !c.is_ascii_digit()).next()?.parse().ok();
    Ok((arch, text.split("GLIBC_2.").skip(1).filter_map(minor).max().unwrap_or(0)))
}

/// Fills `folder` with `binary` and all that installs it.
pub fn lay_out(binary: &Path, folder: &Path) -> Result<()> {
    copy(binary, &folder.join("apiary"), PROGRAM)?;
    copy(&workspace_root().join("LICENSE"), &folder.join("LICENSE"), DATA)?;
    let files = [
        ("install", PROGRAM),
        ("apiary-setup", PROGRAM),
        ("apiary.service", DATA),
        ("apiary.env", DATA),
        ("apiary-forward.service", DATA),
        ("apiary-forward.env", DATA),
    ];
    files.into_iter().try_for_each(|(name, mode)| copy(&deploy(name), &folder.join(name), mode))
}

/// Makes a tarball of `binary` in the folder `out`.
pub fn tarball(binary: &Path, out: &Path) -> Result<PathBuf> {
    let name = format!("apiary-{VERSION}-linux-{}", requirements(binary)?.0.name());
    let (folder, file) = (empty_folder(out.join(&name))?, format!("{name}.tar.gz"));
    lay_out(binary, &folder)?;
    let flags = ["--create", "--gzip", "--sort=name", "--owner=root:0", "--group=root:0", "--file"];
    run(Command::new("tar").args(flags).args([&file, &name]).current_dir(out))?;
    fs::remove_dir_all(folder)?;
    Ok(out.join(file))
}

/// Makes a Debian package of `binary` in the folder `out`.
pub fn deb(binary: &Path, out: &Path) -> Result<PathBuf> {
    let (arch, glibc_minor) = requirements(binary)?;
    let (arch, size_kib) = (arch.debian_name(), fs::metadata(binary)?.len() >> 10);
    let name = format!("apiary_{VERSION}_{arch}");
    let (root, file) = (empty_folder(out.join(&name))?, out.join(format!("{name}.deb")));
    let units = ["lib/systemd/system/apiary.service", "lib/systemd/system/apiary-forward.service"];
    for (from, to, mode) in [
        (binary.to_owned(), "usr/bin/apiary", PROGRAM),
        (deploy("apiary-setup"), "usr/bin/apiary-setup", PROGRAM),
        (deploy("apiary.env"), "usr/share/apiary/apiary.env", DATA),
        (deploy("apiary-forward.env"), "usr/share/apiary/apiary-forward.env", DATA),
        (deploy("apiary.service"), units[0], DATA),
        (deploy("apiary-forward.service"), units[1], DATA),
        (workspace_root().join("LICENSE"), "usr/share/doc/apiary/copyright", DATA),
        (deploy("debian/postinst"), "DEBIAN/postinst", PROGRAM),
        (deploy("debian/prerm"), "DEBIAN/prerm", PROGRAM),
        (deploy("debian/postrm"), "DEBIAN/postrm", PROGRAM),
    ] {
        copy(&from, &root.join(to), mode)?;
    }
    for unit in units.map(|it| root.join(it)) {
        fs::write(&unit, fs::read_to_string(&unit)?.replace("/usr/local/bin/", "/usr/bin/"))?;
    }
    let control = format!(
        "Package: apiary\n\
         Version: {VERSION}\n\
         Architecture: {arch}\n\
         Maintainer: The Apiary developers\n\
         Installed-Size: {size_kib}\n\
         Depends: libc6 (>= 2.{glibc_minor}), libgcc-s1, ca-certificates, passwd, systemd\n\
         Section: database\n\
         Priority: optional\n\
         Description: SQL over sensor data, on small computers that share only an object store\n"
    );
    fs::write(root.join("DEBIAN/control"), control)?;
    run(Command::new("dpkg-deb")
        .args(["--root-owner-group", "-Zgzip", "--build"])
        .args([&root, &file]))?;
    fs::remove_dir_all(root)?;
    Ok(file)
}

/// Makes the wheel of the Python client in the folder `out`.
pub fn wheel(out: &Path) -> Result<PathBuf> {
    fs::create_dir_all(out)?;
    run(Command::new(crate::python_with("flit", "flit_core==4.2.0\n")?)
        .args(["-c", "import sys, flit_core.buildapi as flit; flit.build_wheel(sys.argv[1])"])
        .arg(std::path::absolute(out)?)
        .current_dir(workspace_root().join("python")))?;
    let file = out.join(format!("apiary_client-{VERSION}-py3-none-any.whl"));
    file.exists()
        .then_some(file)
        .context("python/pyproject.toml has another version than Cargo.toml")
}

fn deploy(name: &str) -> PathBuf {
    workspace_root().join("deploy").join(name)
}

fn empty_folder(folder: PathBuf) -> Result<PathBuf> {
    if folder.exists() {
        fs::remove_dir_all(&folder)?;
    }
    make_folder(&folder).map(|()| folder)
}

/// Modes are set one by one, so that a package does not depend on its maker's umask.
fn make_folder(folder: &Path) -> Result<()> {
    if !folder.exists() {
        folder.parent().into_iter().try_for_each(make_folder)?;
        fs::create_dir_all(folder)?;
        fs::set_permissions(folder, Permissions::from_mode(PROGRAM))?;
    }
    Ok(())
}

fn copy(from: &Path, to: &Path, mode: u32) -> Result<()> {
    to.parent().into_iter().try_for_each(make_folder)?;
    fs::copy(from, to).with_context(|| format!("cannot copy {}", from.display()))?;
    Ok(fs::set_permissions(to, Permissions::from_mode(mode))?)
}
