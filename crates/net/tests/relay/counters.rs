//! The counters of this process, from any of its nodes' pages.

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

pub async fn read(ops: &str, counter: &str) -> u64 {
    let mut socket = TcpStream::connect(ops.trim_start_matches("http://")).await.unwrap();
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
    let mut page = String::new();
    socket.read_to_string(&mut page).await.unwrap();
    let count = |line: &str| line.strip_prefix(counter)?.trim_start().parse().ok();
    page.lines().find_map(count).unwrap_or(0)
}
