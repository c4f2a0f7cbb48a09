//! The chain's limits, as a description and `operator amend` name them.

use kestrel_protocol::parameter::{NewValues, Parameter};
use serde::{Deserialize, Serialize};

macro_rules! limits {
    ($($(#[$help:meta])+ $field:ident: $parameter:ident, $unit:literal;)*) => {
        #[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
        #[serde(deny_unknown_fields)]
        pub struct LimitSpec {$(
            $(#[$help])+
            #[arg(long, value_name = $unit)]
            #[serde(skip_serializing_if = "Option::is_none")]
            $field: Option<u64>,
        )*}

        impl LimitSpec {
            /// Those that are given, and the minimum price if that is.
            pub fn values(&self, min_gas_price: Option<u64>) -> NewValues {
                let all = [(Parameter::MinGasPrice, min_gas_price), $((Parameter::$parameter, self.$field)),*];
                all.into_iter().filter_map(|(parameter, value)| Some((parameter, value?))).collect()
            }
        }
    };
}

limits! {
    /// The most bytes in a transaction
    tx_bytes: TxBytes, "BYTES";
    /// The most gas that a transaction may name
    tx_gas: TxGas, "GAS";
    /// The most withdrawals and claims in a transaction
    tx_legs: TxLegs, "N";
    /// The most bytes in a block
    block_bytes: BlockBytes, "BYTES";
    /// The most gas in a block
    block_gas: BlockGas, "GAS";
    /// The most withdrawals and claims in a block
    block_legs: BlockLegs, "N";
    /// The most transactions that one sender may have open
    sender_open: SenderOpen, "N";
    /// The most allocations and deposits that one bank may have open
    bank_open: BankOpen, "N";
    /// The most records that may wait in the log for a commit
    backlog_records: BacklogRecords, "N";
    /// The most bytes that may wait there
    backlog_bytes: BacklogBytes, "BYTES";
}

impl LimitSpec {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}
