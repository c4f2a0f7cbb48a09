//! The shared payout contract of development chains, `contracts/DevPayout.sol`.

use alloy_primitives::{Address, address};
use alloy_sol_types::sol;

/// Where genesis puts it, on a chain that has development wallets.
pub const ADDRESS: Address = address!("0x0000000000000000000000000000000000007021");

sol! {
    /// Where a withdrawal's reference comes from.
    #[derive(Debug, PartialEq, Eq)]
    enum RefFrom {
        /// The caller's as it is, so two callers can repeat one ID.
        Caller,
        /// The number of withdrawals that the contract has made.
        Counter,
        /// `keccak256(abi.encode(block.number, msg.sender, reference))`.
        BlockNumber,
        /// As `Caller` while the counter is even, and as `Counter` while it is odd.
        CallerIfEven,
    }

    /// Withdraws from `allocations[count % allocations.length]`. The amount is the value less
    /// `count % (spread + 1)`, and the difference goes back to the caller.
    function pay(RefFrom from, bytes32 reference_, bytes32[] allocations, string recipient, uint256 spread) payable returns (bytes32 id);
    function count() view returns (uint256);
}
