// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

import {Gateway} from "./Gateway.sol";

/// @title A shared payout contract, for development chains, tests and benchmarks.
/// @notice The terms of its withdrawals can depend on the calls before them, so dropping one
/// transaction changes the legs of the next.
contract DevPayout {
    /// @notice Where a withdrawal's `ref` comes from.
    enum RefFrom {
        // The caller's `ref` as it is, so two callers can repeat one ID.
        Caller,
        // `count`.
        Counter,
        // keccak256(abi.encode(block.number, msg.sender, ref)).
        BlockNumber,
        // As `Caller` while `count` is even, and as `Counter` while it is odd.
        CallerIfEven
    }

    Gateway private constant GATEWAY = Gateway(payable(address(0x7447)));

    /// @notice The number of withdrawals made so far.
    uint256 public count;

    /// @notice Withdraws from `allocations[count % allocations.length]`. The amount is `msg.value`
    /// less `count % (spread + 1)`, and the difference goes back to the caller.
    function pay(RefFrom from, bytes32 ref, bytes32[] calldata allocations, string calldata recipient, uint256 spread)
        external
        payable
        returns (bytes32 id)
    {
        uint256 turn = count;
        ++count;
        if (from == RefFrom.BlockNumber) {
            ref = keccak256(abi.encode(block.number, msg.sender, ref));
        } else if (from == RefFrom.Counter || (from == RefFrom.CallerIfEven && turn % 2 == 1)) {
            ref = bytes32(turn);
        }
        uint256 change = turn % (spread + 1);
        id = GATEWAY.withdraw{value: msg.value - change}(ref, allocations[turn % allocations.length], recipient);
        if (change != 0) {
            // solhint-disable-next-line avoid-low-level-calls
            (bool returned,) = msg.sender.call{value: change}("");
            require(returned, "the change could not be returned");
        }
    }
}
