//! The one layer that stands between a public port and its methods.
//!
//! A connection is let in by the [listener](serve), which keeps their number below the descriptor
//! limit. Each [`Request`] names its [`Caller`]: a client, and one of its connections. Whatever the request
//! then needs of the node, be it memory for its body and its reply or a turn on a thread, it takes
//! from a [`Budget`] before it uses it, and budgets share themselves out between callers. Work whose cost
//! lies further on, as a send's does, passes a [`Gate`] instead. Wherever callers wait, those who have
//! lately used least of that [`Resource`] go first.

mod budget;
mod caller;
mod connections;
mod gate;
pub mod jsonrpc;
mod listener;
mod recent;
mod request;
mod settings;
mod site;
mod turns;
mod turnstile;
mod usage;

pub use budget::{Budget, Busy, Permit, Reserve, Shape};
pub use caller::{Caller, Client};
pub use gate::{
    Called, FAR_SMALLER, Fill, Full, Gate, GateShape, Resends, TOGETHER, Ticket, Visit, Window,
};
pub use listener::serve;
pub use recent::Recent;
pub use request::{Effect, Effects, ReadPoint, Request};
pub use settings::Settings;
pub use site::Site;
pub use turnstile::{Backlog, Turnstile};
pub use usage::{Clients, Resource, SHEDDING_LASTS};
