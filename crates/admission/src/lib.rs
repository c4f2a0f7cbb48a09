//! What every public port does before a request reaches its method: the listener, the JSON-RPC
//! server, and the limits on what clients may send and leave unread.

pub mod jsonrpc;
mod listener;
mod unread;

pub use listener::serve;
pub use unread::Unread;
