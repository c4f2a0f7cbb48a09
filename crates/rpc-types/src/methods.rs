//! The methods that both a front and an rpc node treat specially.

use alloy_primitives::U128;
use kestrel_admission::jsonrpc::SubscriptionNames;

use crate::{error::Result, filter_id, params::Args};

pub const FILL: &str = "eth_fillTransaction";
pub const ESTIMATE: &str = "eth_estimateGas";
pub const POLL: &str = "eth_getFilterChanges";
pub const STATUS: &str = "kestrel_getTransactionStatus";

pub const ETH: SubscriptionNames = SubscriptionNames {
    subscribe: "eth_subscribe",
    notification: "eth_subscription",
    unsubscribe: "eth_unsubscribe",
    can_notify_error: false,
};
pub const KESTREL: SubscriptionNames = SubscriptionNames {
    subscribe: "kestrel_subscribe",
    notification: "kestrel_subscription",
    unsubscribe: "kestrel_unsubscribe",
    can_notify_error: true,
};
pub const SUBSCRIPTIONS: [SubscriptionNames; 2] = [ETH, KESTREL];
pub const STATUS_SUBSCRIPTION: &str = "transactionStatus";
pub const TRANSFERS_SUBSCRIPTION: &str = "transfers";

/// For a call that names a filter, what tells whether that lives at a node.
pub fn lives_at(
    method: &str,
    params: &jsonrpsee::types::Params,
) -> Option<impl Fn(&str) -> bool + use<>> {
    [POLL, "eth_getFilterLogs", "eth_uninstallFilter"].contains(&method).then_some(())?;
    let id = filter_id(params).ok()?;
    Some(move |node: &str| filter_id::is_of(node, id))
}

pub fn filter_id(params: &jsonrpsee::types::Params) -> Result<U128> {
    Args::new(params).required("filterId")
}
