// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

/// @title A plain ERC-20 for development chains and benchmarks.
/// @notice It has no constructor and no mint: genesis writes `balanceOf` (slot 0) and `totalSupply` (slot 1).
contract DevToken {
    mapping(address owner => uint256) public balanceOf;
    uint256 public totalSupply;
    mapping(address owner => mapping(address spender => uint256)) public allowance;

    event Transfer(address indexed from, address indexed to, uint256 value);
    event Approval(address indexed owner, address indexed spender, uint256 value);

    function transfer(address to, uint256 value) external returns (bool) {
        move(msg.sender, to, value);
        return true;
    }

    function approve(address spender, uint256 value) external returns (bool) {
        allowance[msg.sender][spender] = value;
        emit Approval(msg.sender, spender, value);
        return true;
    }

    function transferFrom(address from, address to, uint256 value) external returns (bool) {
        uint256 allowed = allowance[from][msg.sender];
        require(allowed >= value, "allowance too low");
        if (allowed != type(uint256).max) allowance[from][msg.sender] = allowed - value;
        move(from, to, value);
        return true;
    }

    function name() external pure returns (string memory) {
        return "Kestrel development token";
    }

    function symbol() external pure returns (string memory) {
        return "DEV";
    }

    function decimals() external pure returns (uint8) {
        return 18;
    }

    function move(address from, address to, uint256 value) private {
        uint256 balance = balanceOf[from];
        require(balance >= value, "balance too low");
        // No balance can exceed the total supply.
        unchecked {
            balanceOf[from] = balance - value;
            balanceOf[to] += value;
        }
        emit Transfer(from, to, value);
    }
}
