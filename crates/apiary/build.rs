//! Names this build by a hash of its source, as `APIARY_BUILD`.
//!
//! Only nodes of one build share a job. No person could say which changes alter a plan, a function or
//! a format, so every change counts, and so does every change of a dependency. The processor, the
//! compiler and the checkout's path do not, so that boards and servers work together.

use std::hash::Hasher;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

use twox_hash::XxHash64;

/// The crates, and the folders of any crate, that are no part of the program.
const LEFT_OUT: [&str; 5] = ["lab", "simulation", "tests", "examples", "benches"];

fn main() -> io::Result<()> {
    let root = Path::new(&env::var_os("CARGO_MANIFEST_DIR").expect("cargo sets it")).join("../..");
    let mut sources = vec![root.join("Cargo.toml"), root.join("Cargo.lock")];
    for package in entries(&root.join("crates"))?.into_iter().filter(|it| is_part(it)) {
        sources.extend(entries(&package)?.into_iter().filter(|it| is_part(it)));
    }
    let mut hasher = XxHash64::with_seed(0);
    for source in sources {
        println!("cargo::rerun-if-changed={}", source.display());
        hash(&root, &source, &mut hasher)?;
    }
    println!("cargo::rustc-env=APIARY_BUILD={:016x}", hasher.finish());
    compile_alloc_error_hook()
}

/// A failed allocation aborts the process unless a hook is set, and a node must outlive a query that
/// asks for too much. Setting one is not yet stable (rust-lang/rust#51245), so that single call is
/// compiled apart with unstable features allowed. Should a later Rust change it, the build fails here.
fn compile_alloc_error_hook() -> io::Result<()> {
    let given = |name| env::var(name).expect("cargo sets it");
    let status = Command::new(given("RUSTC"))
        .env("RUSTC_BOOTSTRAP", "alloc_error_hook")
        .args(["alloc_error_hook.rs", "--crate-name", "alloc_error_hook"])
        .args(["--crate-type=rlib", "--edition=2024", "-O"])
        .args(["--target", &given("TARGET"), "--out-dir", &given("OUT_DIR")])
        .status()?;
    println!("cargo::rustc-link-search={}", given("OUT_DIR"));
    status.success().then_some(()).ok_or_else(|| io::Error::other("cannot compile the hook"))
}

fn is_part(path: &Path) -> bool {
    !LEFT_OUT.iter().any(|name| path.ends_with(name))
}

/// In order of name, and without the hidden files that editors leave.
fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut entries = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    entries.retain(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    entries.sort_by_key(fs::DirEntry::file_name);
    Ok(entries.iter().map(fs::DirEntry::path).collect())
}

fn hash(root: &Path, path: &Path, hasher: &mut XxHash64) -> io::Result<()> {
    if path.is_dir() {
        return entries(path)?.iter().try_for_each(|entry| hash(root, entry, hasher));
    }
    let name = path.strip_prefix(root).expect("it was found under the root");
    for part in [name.as_os_str().as_encoded_bytes(), &fs::read(path)?] {
        hasher.write(&(part.len() as u64).to_le_bytes());
        hasher.write(part);
    }
    Ok(())
}
