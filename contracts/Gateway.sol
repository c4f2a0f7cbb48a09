// SPDX-License-Identifier: Apache-2.0
pragma solidity 0.8.39;

import {GatewayV2} from "./GatewayV2.sol";

/// @title The way cash leaves and enters Kestrel.
/// @notice Its calls and events are those of `GatewayV2`. A payment's texts may be in any language.
contract Gateway is GatewayV2 {
    function checkDetails(bytes calldata paymentReference, bytes calldata beneficiary) internal pure override {
        require(
            isDetail(paymentReference) && isDetail(beneficiary),
            "the reference and the beneficiary must each be at most 140 bytes of UTF-8, with no control character"
        );
    }

    /// @dev Every node decodes a leg's texts and hashes them again, so anything but exact UTF-8 would
    /// make a block that cannot commit. This is table 3-7 of the Unicode standard.
    function isDetail(bytes calldata text) private pure returns (bool) {
        if (isText(text, MAX_DETAIL_BYTES)) return true;
        if (text.length > MAX_DETAIL_BYTES) return false;
        // How many bytes the character still lacks, and the range of the next one.
        (uint256 owed, uint256 least, uint256 most) = (0, 0, 0);
        for (uint256 index = 0; index < text.length; ++index) {
            uint256 next = uint8(text[index]);
            if (owed != 0) {
                if (next < least || next > most) return false;
                (owed, least, most) = (owed - 1, 0x80, 0xbf);
            } else if (next < 0x20 || next > 0x7e) {
                if (next < 0xc2 || next > 0xf4) return false;
                (owed, least, most) = afterFirstByte(next);
            }
        }
        return owed == 0;
    }

    /// @dev The narrower ranges leave out controls, overlong forms, surrogates and what lies past U+10FFFF.
    function afterFirstByte(uint256 first) private pure returns (uint256 owed, uint256 least, uint256 most) {
        owed = first < 0xe0 ? 1 : first < 0xf0 ? 2 : 3;
        least = first == 0xc2 || first == 0xe0 ? 0xa0 : first == 0xf0 ? 0x90 : 0x80;
        most = first == 0xed ? 0x9f : first == 0xf4 ? 0x8f : 0xbf;
    }
}
