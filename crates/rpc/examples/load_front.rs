//! Loads one node of a devnet with wallets that each have a connection, and make one call at a time.
//! `scripts/measure_fronts.py` runs one of these for each front.
//!
//!     load_front HOST:PORT FIRST_WALLET CONNECTIONS wait|loop
//!
//! With `wait`, each connection pays once and waits for its receipt. With `loop`, each makes a payment
//! and ten reads over and over, as fast as it is answered. It prints what it counted, as JSON.

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use kestrel_chain::testing::Wallet;
use serde_json::json;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpSocket, TcpStream},
    time::{Instant, sleep_until},
};

/// Connections open over this time, which is not counted.
const RAMP: Duration = Duration::from_secs(8);
const COUNTED: Duration = Duration::from_secs(8);
const READS_PER_SEND: usize = 10;

struct Connection(BufReader<TcpStream>);

impl Connection {
    /// Each wallet has an address of its own, as real ones do.
    async fn open(node: SocketAddr, wallet: u64) -> Result<Self> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::from_bits(0x7f01_0000 + wallet as u32), 0).into())?;
        Ok(Self(BufReader::with_capacity(2_048, socket.connect(node).await?)))
    }

    /// The reply, unless it is an error.
    async fn call(&mut self, method: &str, params: String) -> Result<Option<String>> {
        let body = format!(r#"{{"jsonrpc":"2.0","id":1,"method":"{method}","params":[{params}]}}"#);
        let head = "POST /wallet HTTP/1.1\r\nhost: front\r\ncontent-type: application/json";
        self.0
            .write_all(format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len()).as_bytes())
            .await?;
        let (mut line, mut length) = (String::new(), 0);
        while line != "\r\n" {
            line.clear();
            ensure!(self.0.read_line(&mut line).await? > 0, "the node hung up");
            length =
                line.strip_prefix("content-length:").map_or(Ok(length), |it| it.trim().parse())?;
        }
        let mut reply = vec![0; length];
        self.0.read_exact(&mut reply).await?;
        Ok(Some(String::from_utf8(reply)?).filter(|reply| reply.contains(r#""id":1,"result":"#)))
    }

    async fn pay(&mut self, wallet: Wallet, nonce: u64) -> Result<Option<String>> {
        let tx = wallet.pay(nonce, wallet.address, 1);
        let reply = self.call("eth_sendRawTransaction", format!(r#""{}""#, tx.raw)).await?;
        Ok(reply.map(|_| format!(r#""{}""#, tx.hash)))
    }

    /// Counts the payments that were made and those that were not.
    async fn pay_and_wait(&mut self, wallet: Wallet) -> Result<[u64; 2]> {
        let Some(hash) = self.pay(wallet, 0).await? else { return Ok([0, 1]) };
        loop {
            match self.call("eth_getTransactionReceipt", hash.clone()).await? {
                Some(reply) if reply.ends_with("null}") => {}
                Some(reply) if reply.contains(r#""status":"0x1""#) => return Ok([1, 0]),
                _ => return Ok([0, 1]),
            }
        }
    }

    /// Counts the calls that were served and those that failed, from `start` on.
    async fn pay_and_read(&mut self, wallet: Wallet, start: Instant) -> Result<[u64; 2]> {
        let (mut counts, mut nonce) = ([0, 0], 0);
        for turn in (0..=READS_PER_SEND).cycle().take_while(|_| Instant::now() < start + COUNTED) {
            let reply = match turn {
                0 => self.pay(wallet, nonce).await?.inspect(|_| nonce += 1),
                _ => {
                    self.call("eth_getBalance", format!(r#""{:#x}","latest""#, wallet.address))
                        .await?
                }
            };
            counts[usize::from(reply.is_none())] += u64::from(Instant::now() >= start);
        }
        Ok(counts)
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let [_, node, first, count, mode] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: load_front HOST:PORT FIRST_WALLET CONNECTIONS wait|loop");
    };
    let (node, first, count): (SocketAddr, u64, u32) =
        (node.parse()?, first.parse()?, count.parse()?);
    let (waits, began) = (mode == "wait", Instant::now());
    let play = |index: u32| async move {
        sleep_until(began + RAMP * index / count).await;
        let number = first + u64::from(index);
        let (wallet, mut connection) = (Wallet::new(number), Connection::open(node, number).await?);
        match waits {
            true => connection.pay_and_wait(wallet).await,
            false => connection.pay_and_read(wallet, began + RAMP).await,
        }
    };
    let (mut served, mut failed) = (0, 0);
    for counts in try_join_all((0..count).map(|index| tokio::spawn(play(index)))).await? {
        let [good, bad] = counts.context("a connection failed")?;
        (served, failed) = (served + good, failed + bad);
    }
    println!("{}", json!({ "served": served, "failed": failed, "seconds": COUNTED.as_secs() }));
    Ok(())
}
