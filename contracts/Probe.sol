// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

/// @title A contract for tests, which does the unusual things that a wallet cannot.
contract Probe {
    struct Call {
        address to;
        uint256 value;
        bytes data;
        bool mayFail;
    }

    bytes32 public seen;

    receive() external payable {}

    function run(Call[] calldata calls) external payable {
        for (uint256 i = 0; i < calls.length; ++i) {
            // solhint-disable-next-line avoid-low-level-calls
            (bool done,) = calls[i].to.call{value: calls[i].value}(calls[i].data);
            require(done || calls[i].mayFail, "a call failed");
        }
    }

    /// @notice Stores a digest of the block's environment, so that the state root depends on all of it.
    function observe() external {
        bytes32 hashes = keccak256(abi.encode(blockhash(block.number - 1), blockhash(block.number / 2)));
        bytes32 fees = keccak256(abi.encode(block.basefee, block.blobbasefee, block.gaslimit, tx.gasprice));
        seen = keccak256(
            abi.encode(hashes, fees, block.number, block.timestamp, block.coinbase, block.prevrandao, block.chainid)
        );
    }

    function forget() external {
        delete seen;
    }
}
