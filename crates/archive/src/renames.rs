//! Objects that are written over, in a bucket that keeps their old versions and takes only so many.
//!
//! Object Lock keeps each version for its whole period, and some releases of MinIO refuse a name's
//! 10,001st. So once a name is full, its object goes on as `NAME~000001`, and so on. The highest
//! counts, and nothing outside the bucket's own code sees these names.

use std::collections::BTreeMap;

use object_store::path::Path;

use crate::{
    Stamp,
    moving::{PROBES, REPLACEABLE},
};

pub(crate) const MARK: char = '~';

pub(crate) fn are_in(folder: &Path) -> bool {
    folder.filename().is_some_and(|name| name == PROBES || REPLACEABLE.contains(&name))
}

pub(crate) fn apply_to(object: &Path) -> bool {
    object.parent().is_some_and(|folder| are_in(&folder))
}

/// Whether a store's refusal says that the name takes no more versions.
pub(crate) fn is_full(refusal: &impl ToString) -> bool {
    refusal.to_string().contains("MaxVersionsExceeded")
}

/// The first name, and how often the object has been renamed.
pub(crate) fn split(name: &str) -> (&str, u32) {
    let renamed = name.rsplit_once(MARK).and_then(|(first, n)| Some((first, n.parse().ok()?)));
    renamed.unwrap_or((name, 0))
}

/// `key` is of the first name.
pub(crate) fn renamed(key: &Path, times: u32) -> Path {
    match times {
        0 => key.clone(),
        _ => Path::parse(format!("{key}{MARK}{times:06}")).expect("it adds only plain characters"),
    }
}

/// A folder's listing, with each object once and under its first name.
pub(crate) fn fold(mut entries: Vec<(String, Option<Stamp>)>) -> Vec<(String, Option<Stamp>)> {
    entries.sort_by_key(|(name, _)| split(name).1);
    let by_name = entries.iter().map(|(name, stamp)| (split(name).0.to_owned(), *stamp));
    BTreeMap::from_iter(by_name).into_iter().collect()
}
