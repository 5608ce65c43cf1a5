// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.39;

/// A resolver that misbehaves as its subject says. The subject is a mode and a number.
contract Parrot {
    uint256 private written;

    function resolve(bytes calldata subject) external {
        (uint256 mode, uint256 n) = abi.decode(subject, (uint256, uint256));
        if (mode == 0) revert("no such market");
        if (mode == 1) while (true) {}
        if (mode == 2) written = n;
        assembly {
            if eq(mode, 3) { revert(0x100, n) }
            if eq(mode, 4) { return(0x100, n) }
            mstore(0, gas())
            return(0, 32)
        }
    }
}
