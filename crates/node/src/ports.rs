//! Free loopback ports that stay free while their nodes restart.
//!
//! Binding port 0 and letting go is a race: the kernel hands the same ports to outgoing connections
//! and to other clusters. So ports are taken from below its range, in blocks, and a block belongs to
//! whoever listens on its first port.

use std::{collections::BTreeSet, io, net::TcpListener, ops::Range};

const POOL: Range<u16> = 10_240..32_768;
const BLOCK: u16 = 32;
const ATTEMPTS: usize = 500;

/// Ports that no other `Ports` on this machine has, until this is dropped.
#[derive(Debug)]
pub struct Ports {
    ports: Vec<u16>,
    _guards: Vec<TcpListener>,
}

impl Ports {
    pub fn reserve(count: usize) -> io::Result<Self> {
        let (mut ports, mut guards) = (Vec::new(), Vec::new());
        let mut misses = 0;
        while ports.len() < count {
            let first = rand::random_range(POOL.start / BLOCK..POOL.end / BLOCK) * BLOCK;
            match listen(first) {
                Ok(guard) => {
                    guards.push(guard);
                    ports.extend((first + 1..first + BLOCK).filter(|&port| listen(port).is_ok()));
                }
                Err(error) if misses == ATTEMPTS => return Err(error),
                Err(_) => misses += 1,
            }
        }
        Ok(Self { ports, _guards: guards })
    }

    /// Takes back ports from an earlier [`Ports::reserve`], if they are all still free.
    pub fn reclaim(ports: Vec<u16>) -> io::Result<Self> {
        let blocks: BTreeSet<u16> = ports.iter().map(|port| port - port % BLOCK).collect();
        let guards = blocks.into_iter().map(listen).collect::<io::Result<_>>()?;
        ports.iter().try_for_each(|&port| listen(port).map(drop))?;
        Ok(Self { ports, _guards: guards })
    }

    pub fn to_vec(&self) -> Vec<u16> {
        self.ports.clone()
    }
}

fn listen(port: u16) -> io::Result<TcpListener> {
    TcpListener::bind(("127.0.0.1", port))
}
