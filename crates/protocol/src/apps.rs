//! The applications of development chains, `contracts/DevApps.sol`.

use alloy_primitives::{Address, address};
use alloy_sol_types::sol;

/// Where genesis puts it, on a chain that has development wallets.
pub const POOLS: [Address; 4] = [
    address!("0x0000000000000000000000000000000000007030"),
    address!("0x0000000000000000000000000000000000007031"),
    address!("0x0000000000000000000000000000000000007032"),
    address!("0x0000000000000000000000000000000000007033"),
];
pub const NFT: Address = address!("0x0000000000000000000000000000000000007034");
pub const BULK_PAYER: Address = address!("0x0000000000000000000000000000000000007035");
pub const PASSKEY: Address = address!("0x0000000000000000000000000000000000007036");

sol! {
    function swap() payable returns (uint256 tokens);
    function mint(bytes32 reference_) returns (uint256 id);
    function payAll(address[] payees) payable;
    function authorize(bytes32 operation, bytes32[5] signed);
}
