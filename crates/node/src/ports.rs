//! Free loopback ports that stay free while their nodes restart.
//!
//! Binding port 0 and letting go is a race: the kernel hands the same ports to outgoing connections
//! and to other clusters. So ports are taken from below its range, in blocks, and a block belongs to
//! whoever listens on its first port.

use std::{collections::BTreeSet, fs, io, net::TcpListener, ops::Range};

const FIRST_PORT: u16 = 10_240;
/// The kernel's range starts here or later on nearly every machine.
const USUAL_END: u16 = 16_384;
const KERNELS_RANGE: &str = "/proc/sys/net/ipv4/ip_local_port_range";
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
        let (pool, mut misses) = (pool(&fs::read_to_string(KERNELS_RANGE).unwrap_or_default()), 0);
        while ports.len() < count {
            let first = rand::random_range(pool.start / BLOCK..pool.end / BLOCK) * BLOCK;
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

/// The ports below `kernels_range`, or the usual ones if that leaves none.
fn pool(kernels_range: &str) -> Range<u16> {
    let end = kernels_range.split_whitespace().next().and_then(|first| first.parse().ok());
    FIRST_PORT..end.filter(|end| *end >= FIRST_PORT + BLOCK).unwrap_or(USUAL_END)
}

fn listen(port: u16) -> io::Result<TcpListener> {
    TcpListener::bind(("127.0.0.1", port))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pool_ends_where_the_kernels_range_starts() {
        let ends =
            ["32768\t60999\n", "16384\t65535\n", "15000\t65535\n", ""].map(|it| pool(it).end);
        assert_eq!(ends, [32_768, 16_384, 15_000, 16_384]);
    }
}
