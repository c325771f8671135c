//! Runs ruff on Python files, and mypy on those that are not tests.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, io};

use anyhow::Result;
use xtask::{run, workspace_root};

/// The files that were written before these checks, one a line. They are left as they are.
const UNCHECKED: &str = include_str!("../unchecked-python.txt");

pub(crate) fn check() -> Result<()> {
    let mut files = Vec::new();
    collect(Path::new(""), &mut files)?;
    files.retain(|file| !UNCHECKED.lines().any(|it| Path::new(it) == file));
    let python = xtask::linters()?;
    let tool = |args: &str| {
        let mut command = Command::new(&python);
        command.arg("-m").args(args.split(' ')).current_dir(workspace_root());
        command
    };
    if !files.is_empty() {
        run(tool("ruff check --no-cache").args(&files))?;
    }
    // One at a time, since scripts in different folders may share a name.
    for source in files.iter().filter(|file| !file.iter().any(|part| part == "tests")) {
        let flags = "mypy --cache-dir target/mypy --disallow-untyped-defs --follow-imports silent --ignore-missing-imports";
        run(tool(flags).arg(source))?;
    }
    Ok(())
}

/// Adds the Python files below `folder`, with paths from the root of the checkout.
fn collect(folder: &Path, files: &mut Vec<PathBuf>) -> io::Result<()> {
    for entry in fs::read_dir(workspace_root().join(folder))? {
        let entry = entry?;
        let path = folder.join(entry.file_name());
        if entry.file_name().as_encoded_bytes().starts_with(b".") || path == Path::new("target") {
            continue;
        } else if entry.file_type()?.is_dir() {
            collect(&path, files)?;
        } else if path.extension().is_some_and(|it| it == "py") {
            files.push(path);
        }
    }
    Ok(())
}
