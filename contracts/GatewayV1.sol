// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

/// @title The gateway of protocol version 1.
/// @notice Block 0 of a chain that began under version 1 holds this code, so it must never change.
contract GatewayV1 {
    uint8 private constant WITHDRAWAL = 1;
    uint8 private constant DEPOSIT = 2;
    uint256 private constant MAX_RECIPIENT_BYTES = 64;

    /// @notice Covers every leg since genesis. Harrowgate checks a Merkle proof of this slot, slot 0.
    bytes32 public runningHash;

    /// @notice Whether a withdrawal or deposit ID has been used.
    mapping(bytes32 id => bool) public used;

    event Withdrawal(
        bytes32 indexed id, address indexed sender, bytes32 indexed allocation, string recipient, uint256 amount
    );
    event Deposit(bytes32 indexed id, address indexed wallet, uint256 amount);

    /// @notice Pays `msg.value` to `recipient` on Harrowgate, out of `allocation`.
    /// @param ref The caller's own reference, good for one withdrawal.
    function withdraw(bytes32 ref, bytes32 allocation, string calldata recipient)
        external
        payable
        returns (bytes32 id)
    {
        bytes calldata name = bytes(recipient);
        require(isName(name), "recipient must be 1 to 64 printable ASCII characters");
        id = keccak256(abi.encode(block.chainid, msg.sender, ref));
        fold(WITHDRAWAL, id, allocation, keccak256(name), msg.value);
        emit Withdrawal(id, msg.sender, allocation, recipient, msg.value);
    }

    /// @notice Pays the caller a deposit that a bank has made for it on Harrowgate.
    function claim(bytes32 deposit, uint256 amount) external {
        fold(DEPOSIT, deposit, 0, keccak256(""), amount);
        // The event comes before the payment, so that a caller who re-enters leaves its events in
        // the order of the running hash.
        emit Deposit(deposit, msg.sender, amount);
        // solhint-disable-next-line avoid-low-level-calls
        (bool paid,) = msg.sender.call{value: amount}("");
        require(paid, "the deposit could not be paid to the caller");
    }

    receive() external payable {
        revert("the gateway takes no plain transfers; call withdraw");
    }

    function fold(uint8 kind, bytes32 id, bytes32 allocation, bytes32 recipientHash, uint256 amount) private {
        require(amount != 0 && amount <= type(uint128).max, "amount must be from 1 to 2^128 - 1");
        require(!used[id], "this ID has been used");
        used[id] = true;
        runningHash = keccak256(abi.encode(runningHash, kind, id, msg.sender, allocation, recipientHash, amount));
    }

    function isName(bytes calldata name) private pure returns (bool) {
        if (name.length == 0 || name.length > MAX_RECIPIENT_BYTES) return false;
        for (uint256 i = 0; i < name.length; ++i) {
            bytes1 character = name[i];
            if (character < 0x20 || character > 0x7e) return false;
        }
        return true;
    }
}
