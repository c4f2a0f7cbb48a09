// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

/// @title Who may see and send what on a private chain.
/// @notice It changes no rule of execution: rpc nodes read it, and decide what to answer and accept.
/// It has no view, since one would tell anybody a wallet's bank. Ask `kestrel_getAccess` instead.
/// @dev Genesis writes its storage and rpc nodes read it, both in `crates/access/src/contract.rs`.
contract Access {
    enum Kind {
        Officer,
        Auditor,
        Bank,
        Function,
        Receive,
        Unregistered
    }

    struct Right {
        Kind kind;
        address account;
        bytes4 selector;
        /// The place, from 1, of a function's argument that must be an address that the caller sees.
        uint8 seenArgument;
    }

    struct Grant {
        bool isHeld;
        bool isListed;
        /// A bank has said that its suspensions and releases are as they should be after `recovery`.
        bool hasRejoined;
        uint8 seenArgument;
        /// A restore may undo a revocation. So rpc nodes honour a grant only until the next one.
        uint64 recovery;
        /// When it was revoked.
        uint64 endedAt;
    }

    struct Wallet {
        address bank;
        uint64 nonce;
        bool isSuspended;
    }

    struct Request {
        address officer;
        uint64 madeAt;
    }

    uint256 private constant MAX_RIGHTS = 16_384;
    uint256 private constant REQUEST_LIFETIME = 1 days;

    mapping(bytes32 key => Grant) private grants;
    /// @dev Every key that has ever been granted.
    bytes32[] private keys;
    mapping(address => Wallet) private wallets;
    /// @dev Only on a devnet may one officer act alone.
    uint64 private quorum;
    uint64 private officers;
    /// @dev A revocation cancels the requests for grants. Only a dismissal cancels those for a
    /// dismissal, or an officer could keep the others from dismissing it.
    uint64 private revocations;
    uint64 private dismissals;
    mapping(bytes32 terms => Request) private requests;
    /// @dev When a wallet's earlier bank last saw it. Rpc nodes never tell that bank that what it may
    /// have seen does not exist.
    mapping(address wallet => mapping(address bank => uint64 time)) private leftAt;

    event Requested(address indexed officer, address indexed account, Kind kind, bytes4 selector);
    event Granted(address indexed account, Kind kind, bytes4 selector, uint8 seenArgument);
    event Revoked(address indexed account, Kind kind, bytes4 selector);
    event Rejoined(address indexed bank, uint64 recovery);
    event Registered(address indexed wallet, address indexed bank);
    event Released(address indexed wallet, address indexed bank);
    event Suspended(address indexed wallet, address indexed bank, bool isSuspended);

    modifier only(Kind kind) {
        require(holds(kind, msg.sender), kind == Kind.Bank ? "only a bank may do this" : "only an officer may do this");
        _;
    }

    /// @notice Grants each right for which another officer has asked within a day, and asks for the rest.
    /// @param recovery The number that `kestrel_getAccess` gives.
    function grant(Right[] calldata rights, uint64 recovery) external only(Kind.Officer) {
        for (uint256 i = 0; i < rights.length; ++i) {
            Right calldata right = rights[i];
            bytes32 key = keyOf(right);
            if (!isAgreed(right, keccak256(abi.encode("grant", right, recovery, revocations)))) continue;
            Grant memory old = grants[key];
            if (!old.isListed) {
                require(keys.length < MAX_RIGHTS, "this chain has listed all the rights that it can");
                keys.push(key);
            }
            if (right.kind == Kind.Officer && !old.isHeld) ++officers;
            bool hasRejoined = !old.isListed || (old.hasRejoined && old.recovery == recovery);
            grants[key] = Grant(true, true, hasRejoined, right.seenArgument, recovery, 0);
            emit Granted(right.account, right.kind, right.selector, right.seenArgument);
        }
    }

    /// @notice Takes rights away at once, and cancels every request for a grant.
    function revoke(Right[] calldata rights) external only(Kind.Officer) {
        ++revocations;
        for (uint256 i = 0; i < rights.length; ++i) {
            Right calldata right = rights[i];
            require(right.kind != Kind.Officer, "an officer is removed by dismiss");
            Grant storage old = grants[keyOf(right)];
            if (old.isHeld) (old.isHeld, old.endedAt) = (false, uint64(block.timestamp));
            emit Revoked(right.account, right.kind, right.selector);
        }
    }

    /// @notice Removes an officer, once two have asked for that.
    function dismiss(address officer) external only(Kind.Officer) {
        require(holds(Kind.Officer, officer), "that is no officer");
        require(officers > quorum, "too few officers would be left; add another first");
        Right memory right = Right(Kind.Officer, officer, 0, 0);
        if (!isAgreed(right, keccak256(abi.encode("dismiss", officer, dismissals)))) return;
        grants[keyOf(right)].isHeld = false;
        --officers;
        ++dismissals;
        ++revocations;
        emit Revoked(officer, Kind.Officer, 0);
    }

    /// @notice A bank says that it has redone the suspensions and releases which a restore undid.
    function rejoin(uint64 recovery) external only(Kind.Bank) {
        Grant storage own = grantOf(Kind.Bank, msg.sender);
        require(own.recovery == recovery, "the officers must grant this bank its right again first");
        own.hasRejoined = true;
        emit Rejoined(msg.sender, recovery);
    }

    /// @param signature The wallet's, of the EIP-712 message `Consent`.
    function register(address wallet, bytes calldata signature) external only(Kind.Bank) {
        Wallet memory old = wallets[wallet];
        // This comes first, so that a bank with no consent learns nothing of the wallet.
        bool hasConsent = wallet != address(0) && signer(consent(wallet, old.nonce), signature) == wallet;
        require(hasConsent, "this is not the wallet's present consent to this bank");
        require(!old.isSuspended && !holds(Kind.Bank, old.bank), "the wallet must be released first");
        if (old.bank != address(0)) noteLeaving(wallet, old.bank);
        wallets[wallet] = Wallet(msg.sender, old.nonce + 1, false);
        emit Registered(wallet, msg.sender);
    }

    /// @notice Ends a registration, and any suspension. The wallet cannot, or it could escape one.
    function release(address wallet) external {
        Wallet memory old = wallets[wallet];
        bool isOwn = old.bank == msg.sender && holds(Kind.Bank, msg.sender);
        require(isOwn || holds(Kind.Officer, msg.sender), "only the wallet's bank or an officer may release it");
        require(old.bank != address(0), "the wallet has no bank");
        noteLeaving(wallet, old.bank);
        wallets[wallet] = Wallet(address(0), old.nonce, false);
        emit Released(wallet, old.bank);
    }

    function suspend(address wallet, bool isSuspended) external only(Kind.Bank) {
        require(wallets[wallet].bank == msg.sender, "only the wallet's bank may suspend or resume it");
        wallets[wallet].isSuspended = isSuspended;
        emit Suspended(wallet, msg.sender, isSuspended);
    }

    function noteLeaving(address wallet, address bank) private {
        Grant memory own = grantOf(Kind.Bank, bank);
        leftAt[wallet][bank] = own.isHeld ? uint64(block.timestamp) : own.endedAt;
    }

    /// @dev If not, the caller's request is recorded.
    function isAgreed(Right memory right, bytes32 terms) private returns (bool) {
        Request memory first = requests[terms];
        bool isOpen = first.officer != address(0) && block.timestamp < first.madeAt + REQUEST_LIFETIME;
        if (quorum == 1 || (isOpen && first.officer != msg.sender)) {
            delete requests[terms];
            return true;
        }
        requests[terms] = Request(msg.sender, uint64(block.timestamp));
        emit Requested(msg.sender, right.account, right.kind, right.selector);
        return false;
    }

    function holds(Kind kind, address account) private view returns (bool) {
        return grantOf(kind, account).isHeld;
    }

    function grantOf(Kind kind, address account) private view returns (Grant storage) {
        return grants[bytes32(abi.encodePacked(kind, account))];
    }

    function keyOf(Right memory right) private pure returns (bytes32) {
        bool isBare = right.selector == 0 && right.seenArgument == 0;
        require(isBare || right.kind == Kind.Function, "only a function has a selector");
        require((right.account == address(0)) == (right.kind == Kind.Unregistered), "the right's account is wrong");
        return bytes32(abi.encodePacked(right.kind, right.account, right.selector));
    }

    /// @dev It names the recovery, so that a consent which undone blocks had used is of no more use.
    function consent(address wallet, uint64 nonce) private view returns (bytes32) {
        bytes32 domain = keccak256(
            abi.encode(
                keccak256("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)"),
                keccak256("Kestrel Access"),
                keccak256("1"),
                block.chainid,
                address(this)
            )
        );
        bytes32 message = keccak256(
            abi.encode(
                keccak256("Consent(address wallet,address bank,uint64 nonce,uint64 recovery)"),
                wallet,
                msg.sender,
                nonce,
                grantOf(Kind.Bank, msg.sender).recovery
            )
        );
        return keccak256(abi.encodePacked("\x19\x01", domain, message));
    }

    function signer(bytes32 digest, bytes calldata signature) private pure returns (address) {
        if (signature.length != 65) return address(0);
        uint8 v = uint8(signature[64]);
        return ecrecover(digest, v < 27 ? v + 27 : v, bytes32(signature[:32]), bytes32(signature[32:64]));
    }
}
