//! What a front and an rpc node agree on: the errors, statuses and limits that wallets see, and the
//! questions that a front puts to a [`Backend`](backend::Backend).

pub mod answers;
pub mod backend;
pub mod case;
pub mod causes;
pub mod cpu;
pub mod error;
pub mod filter_id;
pub mod limits;
pub mod mark;
pub mod methods;
pub mod params;
pub mod peers;
pub mod prices;
pub mod rejection;
pub mod search;
pub mod status;
pub mod wire;
