// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

/// @title An ERC-20 that the bench deploys, so that no node can know its code beforehand.
/// @notice Every address starts with a grant, so that millions of wallets need no set-up.
contract UnknownToken {
    uint256 private constant GRANT = 1e24;

    /// @dev One more than the balance, or 0 for an address that still has its grant.
    mapping(address owner => uint256) private stored;

    event Transfer(address indexed from, address indexed to, uint256 value);

    function transfer(address to, uint256 value) external returns (bool) {
        uint256 balance = balanceOf(msg.sender);
        require(balance >= value, "balance too low");
        stored[msg.sender] = balance - value + 1;
        stored[to] = balanceOf(to) + value + 1;
        emit Transfer(msg.sender, to, value);
        return true;
    }

    function balanceOf(address owner) public view returns (uint256) {
        uint256 word = stored[owner];
        return word == 0 ? GRANT : word - 1;
    }
}
