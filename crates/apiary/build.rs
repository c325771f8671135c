//! Names this build by a hash of its source, as `APIARY_BUILD`.
//!
//! Only nodes of one build share a job. No person could say which changes alter a plan, a function or
//! a format, so every change counts, and so does every change of a dependency. The processor, the
//! compiler and the checkout's path do not, so that boards and servers work together.

use std::hash::Hasher;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use twox_hash::XxHash64;

/// The crates, and the folders of any crate, that are no part of the program.
const LEFT_OUT: [&str; 6] = ["lab", "simulation", "sqllogictest", "tests", "examples", "benches"];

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
    Ok(())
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
