// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

interface Vm {
    function startBroadcast() external;
}

contract Counter {
    uint256 public count;

    function add(uint256 amount) external {
        count += amount;
    }
}

contract Salted {
    function run() external returns (Counter counter) {
        Vm(address(uint160(uint256(keccak256("hevm cheat code"))))).startBroadcast();
        counter = new Counter{salt: "kestrel"}();
        counter.add(7);
    }
}
