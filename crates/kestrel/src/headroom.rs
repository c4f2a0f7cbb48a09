//! Has the kernel back some free memory before the node needs it.
//!
//! When load arrives, a node grows by all the blocks in flight. On a virtual machine the first touch
//! of a gibibyte can take seconds, and the thread that executes would pay much of that.

use std::{io, time::Duration};

const INTERVAL: Duration = Duration::from_millis(100);
/// A node keeps headroom once it is this large, which spares a machine with many small ones.
const LARGE_NODE_BYTES: u64 = 1 << 30;
/// The headroom is about 512 MiB, which is what a block of 200,000 transactions takes.
const PIECES: usize = 32;
const PIECE_BYTES: usize = 16 << 20;
/// Two keep up with a node that grows by half a gibibyte a second.
const THREADS: usize = 2;

pub fn keep() -> io::Result<()> {
    (0..THREADS).try_for_each(|turn| {
        let keep = move || {
            loop {
                if is_large() {
                    free_pieces().into_iter().skip(turn).step_by(THREADS).for_each(back);
                }
                std::thread::sleep(INTERVAL);
            }
        };
        std::thread::Builder::new().name("headroom".into()).spawn(keep).map(drop)
    })
}

fn is_large() -> bool {
    let memory = procfs::process::Process::myself().and_then(|process| process.statm());
    memory.is_ok_and(|pages| pages.resident * procfs::page_size() >= LARGE_NODE_BYTES)
}

/// The addresses of the memory that the allocator will hand out next.
fn free_pieces() -> Vec<usize> {
    let pieces: Vec<_> = (0..PIECES).map(|_| Vec::<u8>::with_capacity(PIECE_BYTES)).collect();
    pieces.iter().map(|piece| piece.as_ptr().expose_provenance()).collect()
}

/// It costs almost nothing where the memory is backed already. A failure changes nothing.
#[allow(unsafe_code)]
fn back(piece: usize) {
    let first_page = piece - piece % procfs::page_size() as usize;
    // SAFETY: this advice changes no byte, whoever owns the memory by now.
    unsafe { libc::madvise(first_page as *mut _, PIECE_BYTES, libc::MADV_POPULATE_WRITE) };
}
