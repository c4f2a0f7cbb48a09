//! Faults that act inside a node: lost traffic, lost replies, and a builder that competes.
//!
//! The bench connects to a socket beside the node's config and sends one line. The fault lasts as
//! long as that connection, so faults can overlap and none outlives the bench.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use kestrel_net::FaultInjector;
use kestrel_protocol::{Call, Submission, log::AppendBy};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{UnixListener, UnixStream},
    sync::watch,
};

use super::disk;

/// Block and transaction submissions, between nodes and on the public endpoints.
const SUBMISSIONS: [&str; 4] =
    [Submission::PATH, "harrowgate_commit", AppendBy::PATH, "eth_sendRawTransaction"];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Interference {
    CutFrom(BTreeSet<String>),
    DropReplies { share: f64, seed: u64 },
    Compete,
}

/// A node's [`FaultInjector`], as the bench has set it.
#[derive(Default)]
pub struct RemoteInjector {
    /// By connection.
    active: Mutex<BTreeMap<u64, (Interference, StdRng)>>,
    competing: watch::Sender<bool>,
}

impl RemoteInjector {
    /// Starts taking faults for the node with this config file.
    pub fn listen(config: &Path) -> io::Result<Arc<Self>> {
        let socket = socket_of(config);
        disk::remove(&socket)?;
        let listener = UnixListener::bind(&socket)
            .map_err(|error| io::Error::other(format!("{}: {error}", socket.display())))?;
        let injector = Arc::new(Self::default());
        let shared = injector.clone();
        tokio::spawn(async move {
            for id in 0.. {
                let Ok((stream, _)) = listener.accept().await else { return };
                let injector = shared.clone();
                tokio::spawn(async move {
                    let _ended = injector.serve(id, stream).await;
                    injector.set(id, None);
                });
            }
        });
        Ok(injector)
    }

    /// Whether a builder is to compete.
    pub fn competing(&self) -> watch::Receiver<bool> {
        self.competing.subscribe()
    }

    async fn serve(&self, id: u64, stream: UnixStream) -> io::Result<()> {
        let (mut stream, mut line) = (BufReader::new(stream), String::new());
        stream.read_line(&mut line).await?;
        self.set(id, Some(serde_json::from_str(&line)?));
        stream.write_u8(b'\n').await?;
        stream.read_u8().await.map(drop)
    }

    fn set(&self, id: u64, interference: Option<Interference>) {
        let mut active = self.active.lock();
        let seed = match interference {
            Some(Interference::DropReplies { seed, .. }) => seed,
            _ => 0,
        };
        match interference {
            Some(interference) => active.insert(id, (interference, StdRng::seed_from_u64(seed))),
            None => active.remove(&id),
        };
        let competing = active.values().any(|(fault, _)| *fault == Interference::Compete);
        self.competing.send_if_modified(|was| std::mem::replace(was, competing) != competing);
    }
}

impl FaultInjector for RemoteInjector {
    fn cuts(&self, peer: &str) -> bool {
        let cuts =
            |fault: &_| matches!(fault, Interference::CutFrom(peers) if peers.contains(peer));
        self.active.lock().values().any(|(fault, _)| cuts(fault))
    }

    fn drops_reply(&self, path: &str) -> bool {
        SUBMISSIONS.contains(&path)
            && self.active.lock().values_mut().any(|(fault, rng)| {
                matches!(fault, Interference::DropReplies { share, .. } if rng.random::<f64>() < *share)
            })
    }
}

pub(super) fn socket_of(config: &Path) -> PathBuf {
    config.with_extension("sock")
}

/// Returns once the node has applied `interference`, which lasts until the stream is dropped.
pub(super) async fn apply(config: &Path, interference: &Interference) -> io::Result<UnixStream> {
    let mut stream = UnixStream::connect(socket_of(config)).await?;
    stream.write_all((serde_json::to_string(interference)? + "\n").as_bytes()).await?;
    stream.read_u8().await?;
    Ok(stream)
}

#[cfg(test)]
mod tests {
    use kestrel_protocol::log::Publish;

    use super::*;

    #[tokio::test]
    async fn each_fault_lasts_as_long_as_its_own_connection() {
        let dir = tempfile::tempdir().unwrap();
        let config = dir.path().join("config.toml");
        let injector = RemoteInjector::listen(&config).unwrap();
        let cut = Interference::CutFrom(["log-2".into()].into());
        let _cut = apply(&config, &cut).await.unwrap();
        let _lost = apply(&config, &Interference::DropReplies { share: 0.3, seed: 1 }).await;
        let compete = apply(&config, &Interference::Compete).await.unwrap();
        assert!(*injector.competing().borrow());
        drop(compete);
        injector.competing().wait_for(|competing| !competing).await.unwrap();

        assert!(injector.cuts("log-2") && !injector.cuts("log-3"));
        let lost = |path| (0..1000).filter(|_| injector.drops_reply(path)).count();
        assert!((250..350).contains(&lost(AppendBy::PATH)));
        assert_eq!(lost(Publish::PATH), 0);
    }
}
