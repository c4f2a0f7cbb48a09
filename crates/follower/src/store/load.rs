//! Reading the newest block that a folder's files lead to.

use std::fs::File;
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

use kestrel_chain::Block;
use kestrel_net::SetupError;
use kestrel_protocol::Params;

use super::{DELTA, SNAPSHOT, number};
use crate::StartError;
use crate::format::{Base, FormatError, Summary, VERSION};

/// The block, which is at most block `latest`, and those of the sorted `files` that lead to it.
pub(super) fn newest<'a>(
    files: &'a [PathBuf],
    params: &Params,
    latest: u64,
    genesis: impl FnOnce() -> Result<Block, StartError>,
) -> Result<(Block, Vec<&'a PathBuf>), StartError> {
    let after = |first: Option<u64>, kind| {
        let is_wanted = move |number| Some(number) > first && number <= latest;
        files.iter().filter(move |path| number(path, kind).is_some_and(is_wanted))
    };
    if let Some(snapshot) = after(None, SNAPSHOT).next_back() {
        let all =
            Vec::from_iter([snapshot].into_iter().chain(after(number(snapshot, SNAPSHOT), DELTA)));
        if let Ok(block) = read_together(None, params, &all) {
            return Ok((block, all));
        }
    }

    let mut snapshots = after(None, SNAPSHOT).rev();
    let (mut head, mut used) = loop {
        let Some(path) = snapshots.next() else { break (genesis()?, Vec::new()) };
        if let Some(block) = read(path, params, None)? {
            break (block, vec![path]);
        }
    };
    let deltas = Vec::from_iter(after(Some(head.header.number), DELTA));
    if !deltas.is_empty()
        && let Ok(block) = read_together(Some(&head), params, &deltas)
    {
        return Ok((block, [used, deltas].concat()));
    }
    // Some may be damaged, or not follow the one before.
    for path in deltas {
        if let Some(block) = read(path, params, Some(&Base::from(&head)))? {
            head = block;
            used.push(path);
        }
    }
    Ok((head, used))
}

/// The block that all of `files` lead to. It is much faster than reading one at a time, but an
/// error does not say which of them are good.
fn read_together(
    base: Option<&Block>,
    params: &Params,
    files: &[&PathBuf],
) -> Result<Block, FormatError> {
    let (mut last, state) = base.map(|base| (base.checkpoint(), base.state.clone())).unzip();
    let state = state.unwrap_or_default().read_deltas(files.iter().map(|path| {
        let mut input = BufReader::new(File::open(path)?);
        let next = Summary::read(&mut input).and_then(|it| it.checkpoint_after(last.as_ref()));
        last = Some(next.map_err(io::Error::other)?);
        Ok(input)
    }))?;
    Ok(Block::from_checkpoint(params, last.ok_or(FormatError::WrongBase)?, state)?)
}

/// A file's block, or `None` if it is of no use. Another release's file is an error.
fn read(path: &Path, params: &Params, base: Option<&Base>) -> Result<Option<Block>, SetupError> {
    let read = || {
        let mut input = BufReader::new(File::open(path)?);
        Summary::read(&mut input)?.read_block(params, base, &mut input)
    };
    match read() {
        Ok(found) => Ok(Some(found)),
        Err(FormatError::UnknownVersion(found)) => {
            Err(SetupError::Version { path: path.into(), found, known: VERSION })
        }
        Err(error) => {
            tracing::warn!(path = %path.display(), %error, "discarding a checkpoint");
            metrics::counter!("kestrel_checkpoints_discarded_total").increment(1);
            Ok(None)
        }
    }
}
