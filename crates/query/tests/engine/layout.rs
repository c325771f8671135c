//! Each crate of the query engine reads from the bottom up: each top-level module uses only those before it.

use std::fs;
use std::path::{Path, PathBuf};

const LAYERS: [(&str, &str); 3] = [
    ("exec", "tree wording error runtime wire buffers scan"),
    ("planner", "sql catalog summary resources optimizer"),
    (
        "query",
        "limits request retry wide_windows optimised query worker oversight referrals early new_files plan read_ahead packer distributed planning engine views write progress pg_catalog calls",
    ),
];

fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_under(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.to_owned()],
    }
}

/// The first name of each path that begins with `crate::`, outside comments and unit tests.
fn modules_used(source: &str) -> Vec<String> {
    let product = source.split("#[cfg(test)]\nmod tests {").next().unwrap();
    let code: String = product.lines().filter(|it| !it.trim_start().starts_with("//")).collect();
    let first_name = |path: &str| {
        path.trim_start().chars().take_while(|it| it.is_alphanumeric() || *it == '_').collect()
    };
    let paths = code.split("crate::").skip(1).flat_map(|rest| match rest.strip_prefix('{') {
        Some(list) => list.split('}').next().unwrap().split_terminator(',').collect(),
        None => vec![rest],
    });
    paths.map(first_name).collect()
}

#[test]
fn each_module_uses_only_those_before_it() {
    for (name, layers) in LAYERS {
        check_layers(name, &layers.split(' ').collect::<Vec<_>>());
    }
}

fn check_layers(name: &str, layers: &[&str]) {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(name).join("src");
    let mut breaches = Vec::new();
    for file in files_under(&root) {
        let path = file.strip_prefix(&root).unwrap().with_extension("");
        if path == Path::new("lib") || path.iter().any(|part| part == "tests") {
            continue;
        }
        let layer = layers.iter().position(|it| path.starts_with(it));
        let allowed = &layers[..=layer.unwrap_or_else(|| panic!("{path:?} is in no layer"))];
        let mut used = modules_used(&fs::read_to_string(&file).unwrap());
        used.retain(|module| !allowed.contains(&module.as_str()));
        breaches.extend(used.iter().map(|module| format!("{} uses {module}", path.display())));
    }
    assert_eq!(breaches, Vec::<String>::new());
}
