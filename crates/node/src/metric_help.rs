//! The help text of every metric. It is in one file, so that it reads as a list.

const HELP: &str = include_str!("metric_help.txt");

fn entries() -> impl Iterator<Item = (String, &'static str)> {
    let lines = HELP.lines().filter(|line| !line.starts_with('#'));
    let entries = lines.filter_map(|line| line.split_once(' '));
    entries.flat_map(|(name, help)| ["ledger", "log"].map(|it| (name.replace("GROUP", it), help)))
}

/// The exporter files a description under its name alone, whatever the kind of metric.
pub(crate) fn describe_all() {
    entries().for_each(|(name, help)| metrics::describe_gauge!(name, help));
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, fs, path::Path};

    use super::*;

    /// The names that the code under `path` spells out to a macro of the `metrics` crate.
    fn names_in(path: &Path) -> Vec<String> {
        if let Ok(folder) = fs::read_dir(path) {
            return folder.flat_map(|entry| names_in(&entry.unwrap().path())).collect();
        }
        let code = fs::read_to_string(path).unwrap_or_default();
        let calls = ["counter", "gauge", "histogram"].map(|kind| format!("{kind}!("));
        let arguments = calls.iter().flat_map(|call| code.split(call).skip(1));
        let names = arguments.filter_map(|it| it.trim_start().strip_prefix('"')?.split('"').next());
        names.map(str::to_owned).collect()
    }

    #[test]
    fn every_metric_has_a_line_in_metric_help_txt() {
        let crates = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/..")).unwrap();
        let sources = crates.map(|folder| folder.unwrap().path().join("src"));
        let mut names = BTreeSet::from_iter(sources.flat_map(|source| names_in(&source)));
        assert!(names.contains("kestrel_ready"));
        entries().for_each(|(name, _)| _ = names.remove(&name));
        assert!(names.is_empty(), "crates/node/src/metric_help.txt lacks {names:?}");
    }
}
