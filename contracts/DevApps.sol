// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

/// @title Four kinds of application, for development chains and benchmarks.
/// @notice Genesis installs it at several addresses, and each of them is used as one kind.
contract DevApps {
    /// @dev A pool opens as if it had this much of both coin and its own token.
    uint256 private constant OPENING_RESERVE = 1e24;
    address private constant P256_VERIFY = address(0x100);

    /// @notice Covers each swap's or mint's caller and result, so that one read checks them all.
    bytes32 public results;
    /// @notice The tokens that a pool has sold, or the NFTs that have been minted.
    uint256 public totalSupply;
    /// @notice The coin that a pool has taken.
    uint256 public coinIn;
    mapping(address owner => uint256 amount) public balanceOf;
    mapping(uint256 id => address owner) public ownerOf;
    mapping(address wallet => bytes32 operation) public lastOperation;

    event Swap(address indexed buyer, uint256 coin, uint256 tokens);
    event Transfer(address indexed from, address indexed to, uint256 indexed id);
    event Paid(address indexed payer, uint256 payees, uint256 each);

    /// @notice Buys the pool's token at a constant product, after a fee of 0.3%.
    function swap() external payable returns (uint256 tokens) {
        uint256 afterFee = msg.value * 997;
        tokens = (afterFee * (OPENING_RESERVE - totalSupply)) / ((OPENING_RESERVE + coinIn) * 1000 + afterFee);
        coinIn += msg.value;
        totalSupply += tokens;
        balanceOf[msg.sender] += tokens;
        results = keccak256(abi.encode(results, msg.sender, tokens));
        emit Swap(msg.sender, msg.value, tokens);
    }

    /// @notice Mints the next NFT. The argument only tells one call from another.
    function mint(bytes32) external returns (uint256 id) {
        id = totalSupply;
        ++totalSupply;
        ownerOf[id] = msg.sender;
        ++balanceOf[msg.sender];
        results = keccak256(abi.encode(results, msg.sender, id));
        emit Transfer(address(0), msg.sender, id);
    }

    /// @notice Shares the value equally among `payees`.
    function payAll(address[] calldata payees) external payable {
        uint256 each = msg.value / payees.length;
        for (uint256 i = 0; i < payees.length; ++i) {
            // solhint-disable-next-line avoid-low-level-calls
            (bool paid,) = payees[i].call{value: each}("");
            require(paid, "a payee did not take its payment");
        }
        emit Paid(msg.sender, payees.length, each);
    }

    /// @notice Checks a P-256 signature, as a passkey wallet does, and records the operation.
    /// @param signed The hash, r, s, and the public key's x and y.
    function authorize(bytes32 operation, bytes32[5] calldata signed) external {
        (, bytes memory verdict) = P256_VERIFY.staticcall(abi.encode(signed));
        require(verdict.length != 0, "the signature is false");
        lastOperation[msg.sender] = operation;
    }
}
