//! The recorder's two stores, and the one thread that changes them.

use std::{fs, io::ErrorKind, path::Path, sync::Arc};

use alloy_primitives::Address;
use anyhow::{Context, Result};
use kestrel_access::Rights;
use kestrel_chain::{Block, StateView};
use kestrel_net::blocking;
use kestrel_node::Node;
use kestrel_past::{PastError, PastState, Recording, Swept, WalletIndex};
use kestrel_protocol::Genesis;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::oneshot;

use super::feed::Pair;

/// They lie in the history's folder, so that whatever deletes that deletes them.
const STATE: &str = "history/past-state";
pub const WALLETS: &str = "history/wallet-index";
/// A sweep reads every row, so it waits until the window is exceeded by this part of itself.
const SLACK: u64 = 4;

#[derive(Clone)]
pub struct Stores {
    pub state: Option<Arc<PastState>>,
    pub wallets: Option<Arc<WalletIndex>>,
    /// Of one thread, which also does whatever the work would spread.
    thread: Arc<ThreadPool>,
}

impl Stores {
    /// `None` if the node keeps neither. One that it no longer keeps is deleted.
    pub async fn open(node: &Node) -> Result<Option<Self>> {
        let (folder, keeps) =
            (node.data_dir.clone(), [node.keeps_past_state, node.keeps_wallet_index]);
        let yielding = Arc::new(kestrel_net::threads::yielding());
        blocking(move || {
            if keeps == [false; 2] {
                return [STATE, WALLETS]
                    .iter()
                    .try_for_each(|it| remove(&folder.join(it)))
                    .map(|()| None);
            }
            let thread = ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "recorder".into());
            let thread = Arc::new(thread.start_handler(move |_| yielding()).build()?);
            // The stores' own threads inherit its priority.
            let (state, wallets) = thread.install(|| {
                let state = open(&folder.join(STATE), keeps[0], PastState::open);
                (state, open(&folder.join(WALLETS), keeps[1], WalletIndex::open))
            });
            Ok(Some(Self { state: state?, wallets: wallets?, thread }))
        })
        .await
    }

    async fn run<T: Send + 'static>(&self, work: impl FnOnce(&Self) -> T + Send + 'static) -> T {
        let ((done, result), this) = (oneshot::channel(), self.clone());
        self.thread.spawn_fifo(move || _ = done.send(work(&this)));
        result.await.expect("a panic in the pool ends the process")
    }

    /// Stores those of these consecutive blocks that are lacking, and no state before `window_start`.
    pub async fn record(&self, pairs: Vec<Pair>, window_start: u64) -> Result<(), PastError> {
        self.run(move |this| {
            let numbers = [&pairs[0], &pairs[pairs.len() - 1]].map(|(_, it)| it.header.number);
            let ([first, last], is_private) =
                (numbers, pairs[0].1.account(Genesis::ACCESS).has_code());
            let from = first.max(window_start);
            let state = this.state.as_ref().map(|it| it.first_lacking(from)).transpose()?;
            let wallets = this.wallets.as_ref().map(|it| it.first_lacking()).transpose()?;
            let wanted = [state, wallets].map(|it| it.filter(|it| (first..=last).contains(it)));
            let Some(from) = wanted.into_iter().flatten().min() else { return Ok(()) };
            let pairs = pairs.into_iter().skip((from - first) as usize);
            let blocks = pairs.map(|(parent, block)| Recording::new(parent, block));
            let blocks = blocks.collect::<Result<Vec<_>, _>>()?;
            if let Some((state, lacking)) = this.state.as_ref().zip(wanted[0]) {
                state.record(&blocks[(lacking - from) as usize..])?;
            }
            let bank_of = |block: &Block, wallet| is_private.then(|| bank_of(block, wallet))?;
            this.wallets.iter().try_for_each(|wallets| wallets.record(&blocks, bank_of))
        })
        .await
    }

    /// The first block that either lacks. Past state needs none before `window_start`.
    pub async fn first_lacking(&self, window_start: u64) -> Result<u64, PastError> {
        self.run(move |Self { state, wallets, .. }| {
            let state = state.as_ref().map_or(Ok(u64::MAX), |it| it.first_lacking(window_start))?;
            Ok(state.min(wallets.as_ref().map_or(Ok(u64::MAX), |it| it.first_lacking())?))
        })
        .await
    }

    pub async fn first_lacking_wallets(&self) -> Result<Option<u64>, PastError> {
        self.run(|this| this.wallets.as_ref().map(|it| it.first_lacking()).transpose()).await
    }

    /// The oldest state that block `base` leads to, and whether the index has got to that block.
    pub async fn reach(&self, base: u64) -> Result<(u64, bool), PastError> {
        self.run(move |Self { state, wallets, .. }| {
            let oldest = state.as_ref().map_or(Ok(base), |it| it.oldest(base))?;
            Ok((oldest, wallets.as_ref().map_or(Ok(0), |it| it.first_lacking())? > base))
        })
        .await
    }

    /// Reports their sizes, and says whether both are sound.
    pub async fn check(&self) -> bool {
        self.run(|Self { state, wallets, .. }| {
            let size = |store| metrics::gauge!("kestrel_rpc_past_bytes", "store" => store);
            state.iter().for_each(|it| size("past_state").set(it.size_bytes() as f64));
            wallets.iter().for_each(|it| size("wallet_index").set(it.size_bytes() as f64));
            state.iter().all(|it| it.is_sound()) && wallets.iter().all(|it| it.is_sound())
        })
        .await
    }

    /// Drops the past state that has left the window, in steps between which blocks are recorded.
    pub async fn expire(&self, now_s: u64, window_s: u64) -> Result<(), PastError> {
        let Some(state) = self.state.clone() else { return Ok(()) };
        let ([due_from, keep_from], this) = (due_and_kept(now_s, window_s), state.clone());
        let mut next = self.run(move |_| this.expire(due_from, keep_from)).await?.then(Vec::new);
        while let Some(from) = next {
            let state = state.clone();
            next = self.run(move |_| state.sweep(&from)).await?;
        }
        Ok(())
    }

    /// The same, for the index.
    pub async fn expire_wallets(&self, now_s: u64, window_s: u64) -> Result<(), PastError> {
        let Some(wallets) = self.wallets.clone() else { return Ok(()) };
        let ([due_from, keep_from], this) = (due_and_kept(now_s, window_s), wallets.clone());
        let is_due = self.run(move |_| this.expire(due_from, keep_from)).await?;
        let mut next = is_due.then(Swept::default);
        while let Some(from) = next {
            let wallets = wallets.clone();
            next = self.run(move |_| wallets.sweep(from)).await?;
        }
        Ok(())
    }

    pub async fn skip_wallets_to(&self, first: u64) -> Result<(), PastError> {
        self.run(move |this| this.wallets.iter().try_for_each(|it| it.skip_to(first))).await
    }
}

fn due_and_kept(now_s: u64, window_s: u64) -> [u64; 2] {
    [window_s + window_s / SLACK, window_s].map(|age_s| now_s.saturating_sub(age_s))
}

/// A bank without its right still counts, so that its feed has no gap once it has that again.
fn bank_of(block: &Block, wallet: Address) -> Option<Address> {
    Rights { state: block, recovery: 0 }.last_bank_of(wallet)
}

fn open<T>(
    folder: &Path,
    is_kept: bool,
    open: fn(&Path) -> Result<T, PastError>,
) -> Result<Option<Arc<T>>> {
    if !is_kept {
        return remove(folder).map(|()| None);
    }
    Ok(Some(open(folder).with_context(|| format!("cannot use {}", folder.display()))?.into()))
}

pub fn remove(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot delete {}", folder.display())),
    }
}
