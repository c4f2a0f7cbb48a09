//! Node processes that never outlive the process that started them.
//!
//! Each reads a pipe that only its parent writes, and exits when it closes. Each also has its own
//! process group, so one that is paused when its parent dies is woken and hung up on by the kernel.

use std::{
    fs::File,
    io::{self, PipeReader, PipeWriter},
    path::Path,
};

use tokio::process::{Child, Command};

use crate::cluster::ClusterNode;

/// The nodes that this started exit when it is dropped.
pub struct ParentPipe {
    reader: PipeReader,
    _writer: PipeWriter,
}

impl ParentPipe {
    pub fn new() -> io::Result<Self> {
        io::pipe().map(|(reader, _writer)| Self { reader, _writer })
    }

    /// Starts `PROGRAM COMMAND --supervised --config FILE`, appending to the node's log file.
    pub fn spawn(&self, program: &Path, command: &str, node: &ClusterNode) -> io::Result<Child> {
        let log = File::options().create(true).append(true).open(node.log_file())?;
        Command::new(program)
            .args([command, "--supervised", "--config"])
            .arg(&node.config)
            .stdin(self.reader.try_clone()?)
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .kill_on_drop(true)
            .spawn()
    }
}

/// The node's half: runs `then` on a thread of its own once the parent has gone.
pub fn when_parent_ends(then: impl FnOnce() + Send + 'static) {
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        then();
    });
}
