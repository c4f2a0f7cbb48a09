//! The gateway contract, as other roles see it.

use alloy_primitives::{Address, B256, U256, address, keccak256};
use alloy_sol_types::{SolValue, sol};

/// Where the gateway lives in genesis.
pub const ADDRESS: Address = address!("0x0000000000000000000000000000000000007447");

/// The storage slot of the running hash, which covers every leg since genesis.
pub const RUNNING_HASH_SLOT: U256 = U256::ZERO;

/// The running hash before any leg. It is not zero, so the slot is always there to prove.
pub const GENESIS_RUNNING_HASH: B256 = B256::with_last_byte(1);

/// The longest recipient name. The gateway also insists on printable ASCII.
pub const MAX_RECIPIENT_BYTES: usize = 64;

/// The longest payment reference or beneficiary, which must be UTF-8 with no control character.
pub const MAX_DETAIL_BYTES: usize = 140;

sol! {
    function withdraw(bytes32 reference_, bytes32 allocation, string recipient) payable returns (bytes32 id);
    function withdrawFor(bytes32 reference_, bytes32 allocation, string recipient, string paymentReference, string beneficiary) payable returns (bytes32 id);
    function claim(bytes32 deposit, uint256 amount);
    function claimFor(bytes32 deposit, uint256 amount, address wallet);
    function used(bytes32 id) view returns (bool);

    event Withdrawal(bytes32 indexed id, address indexed sender, bytes32 indexed allocation, string recipient, uint256 amount);
    event WithdrawalDetails(bytes32 indexed id, string paymentReference, string beneficiary);
    event Deposit(bytes32 indexed id, address indexed wallet, uint256 amount);
    event DepositSponsor(bytes32 indexed id, address indexed sponsor);
}

/// The slot in which the gateway remembers `id`, until another ID with the same last 16 bits comes.
pub fn recent_id_slot(id: B256) -> U256 {
    U256::from(1 + u32::from(u16::from_be_bytes([id[30], id[31]])))
}

/// The ID of the withdrawal that `sender` makes with `reference`. It is the same in every rebuild.
pub fn withdrawal_id(chain_id: u64, sender: Address, reference: B256) -> B256 {
    keccak256((U256::from(chain_id), sender, reference).abi_encode())
}
