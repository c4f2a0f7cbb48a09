//! Messages on a socket, and what a follower reports on it after each block.

use std::io::{BufReader, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, mpsc};

use kestrel_chain::Tx;
use kestrel_net::unix_ms;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// Messages that wait for a slow reader before the sender does.
const QUEUE: usize = 1024;

#[derive(Serialize, Deserialize)]
pub struct Report {
    pub checked_ms: u64,
    /// Since the process started.
    pub cpu_us: i64,
    pub bytes: u64,
    pub waits: Waits,
}

/// From a transaction's stamp until the follower could tell a wallet its outcome or its next nonce.
#[derive(Default, Serialize, Deserialize)]
pub struct Waits {
    pub total_ms: u64,
    pub longest_ms: u64,
}

impl Waits {
    pub fn end(&mut self, txs: &[Arc<Tx>]) {
        let now_ms = unix_ms();
        for wait_ms in txs.iter().map(|tx| now_ms.saturating_sub(tx.stamp_ms)) {
            self.total_ms += wait_ms;
            self.longest_ms = self.longest_ms.max(wait_ms);
        }
    }
}

pub struct Link {
    input: BufReader<TcpStream>,
    output: mpsc::SyncSender<Vec<u8>>,
    bytes: u64,
}

impl Link {
    pub fn new(socket: TcpStream) -> anyhow::Result<Self> {
        socket.set_nodelay(true)?;
        let ((output, queue), mut out) =
            (mpsc::sync_channel::<Vec<u8>>(QUEUE), socket.try_clone()?);
        std::thread::spawn(move || {
            for message in queue {
                out.write_all(&(message.len() as u32).to_le_bytes())?;
                out.write_all(&message)?;
            }
            out.shutdown(Shutdown::Write)
        });
        Ok(Self { input: BufReader::new(socket), output, bytes: 0 })
    }

    pub fn send(&self, message: &impl Serialize) {
        let bytes = postcard::to_stdvec(message).expect("messages serialize");
        self.output.send(bytes).expect("the other process is running");
    }

    /// `None` once the other end has closed.
    pub fn receive<T: DeserializeOwned>(&mut self) -> anyhow::Result<Option<T>> {
        let mut len = [0; 4];
        match self.input.read_exact(&mut len) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
            read => read?,
        }
        let mut message = vec![0; u32::from_le_bytes(len) as usize];
        self.input.read_exact(&mut message)?;
        self.bytes += (len.len() + message.len()) as u64;
        Ok(Some(postcard::from_bytes(&message)?))
    }

    pub fn report(&self, waits: Waits) -> anyhow::Result<()> {
        let usage = getrusage(UsageWho::RUSAGE_SELF)?;
        let cpu_us = (usage.user_time() + usage.system_time()).num_microseconds();
        self.send(&Report { checked_ms: unix_ms(), cpu_us, bytes: self.bytes, waits });
        Ok(())
    }
}
