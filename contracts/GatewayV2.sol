// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

/// @title The gateway of protocol versions 2 and 3, and the base of today's.
/// @dev Old blocks hold this code, so its bytecode must never change.
/// @notice Each successful call makes one leg, which Harrowgate settles together with the block.
/// The gateway has no owner. Its balance is all the cash not in circulation.
contract GatewayV2 {
    uint8 private constant WITHDRAWAL = 1;
    uint8 private constant DEPOSIT = 2;
    uint256 private constant MAX_RECIPIENT_BYTES = 64;
    uint256 internal constant MAX_DETAIL_BYTES = 140;
    /// @dev A word with 1 in every byte.
    uint256 private constant EACH_BYTE = type(uint256).max / 255;

    /// @notice Covers every leg since genesis. Harrowgate checks a Merkle proof of this slot, slot 0.
    bytes32 public runningHash;

    /// @dev The latest ID that ended in each value of 16 bits. Harrowgate remembers every ID, and
    /// denies a repeat that this table has forgotten.
    bytes32[1 << 16] private recent;

    event Withdrawal(
        bytes32 indexed id, address indexed sender, bytes32 indexed allocation, string recipient, uint256 amount
    );
    /// @notice Follows the `Withdrawal` of a call to `withdrawFor`.
    event WithdrawalDetails(bytes32 indexed id, string paymentReference, string beneficiary);
    event Deposit(bytes32 indexed id, address indexed wallet, uint256 amount);
    /// @notice Follows the `Deposit` of a call to `claimFor`.
    event DepositSponsor(bytes32 indexed id, address indexed sponsor);

    /// @notice Pays `msg.value` to `recipient` on Harrowgate, out of `allocation`.
    /// @param ref The caller's own reference, good for one withdrawal.
    function withdraw(bytes32 ref, bytes32 allocation, string calldata recipient) external payable returns (bytes32) {
        return takeWithdrawal(ref, allocation, recipient, keccak256(bytes(recipient)));
    }

    /// @notice The same as `withdraw`, with two texts for both banks' statements. Either may be empty.
    /// @param beneficiary The recipient bank's customer.
    function withdrawFor(
        bytes32 ref,
        bytes32 allocation,
        string calldata recipient,
        string calldata paymentReference,
        string calldata beneficiary
    ) external payable returns (bytes32 id) {
        checkDetails(bytes(paymentReference), bytes(beneficiary));
        bytes32 payee = keccak256(
            abi.encode(keccak256(bytes(recipient)), keccak256(bytes(paymentReference)), keccak256(bytes(beneficiary)))
        );
        id = takeWithdrawal(ref, allocation, recipient, payee);
        emit WithdrawalDetails(id, paymentReference, beneficiary);
    }

    /// @notice Pays the caller a deposit that a bank has made for it on Harrowgate.
    function claim(bytes32 deposit, uint256 amount) external {
        payDeposit(deposit, msg.sender, amount);
    }

    /// @notice Pays `wallet` its deposit at the caller's expense, so that it needs no coin to begin.
    /// A contract must claim for itself, since it may not expect the cash.
    function claimFor(bytes32 deposit, uint256 amount, address wallet) external {
        require(wallet.code.length == 0, "an account with code must claim for itself");
        payDeposit(deposit, wallet, amount);
        emit DepositSponsor(deposit, msg.sender);
    }

    /// @notice Returns true if `id` was used lately, and otherwise reverts. It never returns false,
    /// because an ID that the gateway has forgotten may have settled.
    function used(bytes32 id) external view returns (bool) {
        require(id != 0 && recent[uint16(uint256(id))] == id, "the gateway does not remember this ID; ask Harrowgate");
        return true;
    }

    receive() external payable {
        revert("the gateway takes no plain transfers; call withdraw");
    }

    function checkDetails(bytes calldata paymentReference, bytes calldata beneficiary) internal pure virtual {
        require(
            isText(paymentReference, MAX_DETAIL_BYTES) && isText(beneficiary, MAX_DETAIL_BYTES),
            "the reference and the beneficiary must each be at most 140 printable ASCII characters"
        );
    }

    function takeWithdrawal(bytes32 ref, bytes32 allocation, string calldata recipient, bytes32 payee)
        private
        returns (bytes32 id)
    {
        require(
            bytes(recipient).length != 0 && isText(bytes(recipient), MAX_RECIPIENT_BYTES),
            "recipient must be 1 to 64 printable ASCII characters"
        );
        id = keccak256(abi.encode(block.chainid, msg.sender, ref));
        fold(WITHDRAWAL, id, msg.sender, allocation, payee, msg.value);
        emit Withdrawal(id, msg.sender, allocation, recipient, msg.value);
    }

    function payDeposit(bytes32 id, address wallet, uint256 amount) private {
        fold(DEPOSIT, id, wallet, 0, keccak256(""), amount);
        // The event comes before the payment, so that a caller who re-enters leaves its events in
        // the order of the running hash.
        emit Deposit(id, wallet, amount);
        bool paid;
        // solhint-disable-next-line no-inline-assembly
        assembly ("memory-safe") {
            paid := call(gas(), wallet, amount, 0, 0, 0, 0)
        }
        require(paid, "the deposit could not be paid to the wallet");
    }

    function fold(uint8 kind, bytes32 id, address party, bytes32 allocation, bytes32 payee, uint256 amount) private {
        require(amount != 0 && amount <= type(uint128).max, "amount must be from 1 to 2^128 - 1");
        uint16 index = uint16(uint256(id));
        require(recent[index] != id, "this ID has been used");
        recent[index] = id;
        // This is keccak256(abi.encode(...)) without allocating, which pays for the longer dispatch.
        // solhint-disable-next-line no-inline-assembly
        assembly ("memory-safe") {
            let words := mload(0x40)
            mstore(words, sload(runningHash.slot))
            mstore(add(words, 0x20), and(kind, 0xff))
            mstore(add(words, 0x40), id)
            mstore(add(words, 0x60), shr(96, shl(96, party)))
            mstore(add(words, 0x80), allocation)
            mstore(add(words, 0xa0), payee)
            mstore(add(words, 0xc0), amount)
            sstore(runningHash.slot, keccak256(words, 0xe0))
        }
    }

    /// @dev Whether `text` is at most `limit` bytes from 0x20 to 0x7e. It tests a word at a time.
    function isText(bytes calldata text, uint256 limit) internal pure returns (bool) {
        if (text.length > limit) return false;
        uint256 faults;
        unchecked {
            for (uint256 done = 0; done < text.length; done += 32) {
                uint256 word;
                // solhint-disable-next-line no-inline-assembly
                assembly ("memory-safe") {
                    word := calldataload(add(text.offset, done))
                }
                uint256 pastEnd = type(uint256).max >> (8 * (text.length - done));
                word &= ~pastEnd;
                // A byte's top bit is set here if it is above 0x7f, is 0x7f, or is below 0x20.
                // Only a byte above 0x7f, which is a fault already, carries into its neighbour.
                faults |= (word | (word + EACH_BYTE) | ~(word + 0x60 * EACH_BYTE)) & ~pastEnd;
            }
        }
        return faults & (0x80 * EACH_BYTE) == 0;
    }
}
