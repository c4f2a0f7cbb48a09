// SPDX-License-Identifier: Apache-2.0
// solhint-disable one-contract-per-file, no-unused-import, no-empty-blocks
pragma solidity 0.8.39;

import {ERC1967Proxy} from "@openzeppelin/contracts/proxy/ERC1967/ERC1967Proxy.sol";
import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {Pausable} from "@openzeppelin/contracts/utils/Pausable.sol";

/// @title OpenZeppelin's ERC-20 as it is, for tests and benchmarks, which write its balances (slot 0).
contract PlainToken is ERC20("Plain", "PLAIN") {}

/// @title The same with a regulated coin's checks. It runs behind an `ERC1967Proxy`, and anybody may administer it.
contract RegulatedToken is PlainToken, Pausable {
    mapping(address holder => bool) private isFrozen;

    function setPaused(bool isPaused) external {
        isPaused ? _pause() : _unpause();
    }

    function setFrozen(address holder, bool value) external {
        isFrozen[holder] = value;
    }

    function _update(address from, address to, uint256 value) internal override whenNotPaused {
        require(!isFrozen[from] && !isFrozen[to], "frozen");
        super._update(from, to, value);
    }
}

/// @title A token whose transfers depend on the gas that is left, so that they always run on the EVM.
contract OpaqueToken is PlainToken {
    function _update(address from, address to, uint256 value) internal override {
        require(gasleft() > 1000, "too little gas");
        super._update(from, to, value);
    }
}
