// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.39;

/// Asks one resolver about many subjects in one eth_call, which installs it by state override.
/// It is a lens of its own, because the other keeps only 256 bytes of a result.
///
///     calldata  resolver(20) gas(4), then for each subject: size(1) subject
///     reply     1(1), then for each subject that was reached: outcome(1) size(2) and `size` bytes
///
/// A subject gets its whole gas, or it and those behind it are not reached.
contract ResolverLens {
    enum Outcome {
        None,
        Returned,
        Reverted,
        OutOfGas,
        TooLong
    }

    /// The most that is kept of an answer, and of a revert's data.
    uint256 private constant MAX_ANSWER = 16_384;
    uint256 private constant MAX_REVERT = 256;
    /// No further subject is reached once the reply is this long.
    uint256 private constant FULL = 262_144;
    /// Covers the call itself, and keeping the longest answer in a reply that is full.
    uint256 private constant RESERVE = 40_000;

    fallback() external {
        address resolver = address(bytes20(msg.data[:20]));
        uint256 limit = uint32(bytes4(msg.data[20:24]));
        uint256 start;
        assembly ("memory-safe") {
            start := mload(0x40)
            mstore8(start, 1)
        }
        uint256 end = start + 1;
        for (uint256 at = 24; at < msg.data.length && end - start < FULL && gasleft() >= limit + limit / 63 + RESERVE;) {
            uint256 next = at + 1 + uint8(msg.data[at]);
            (Outcome outcome, uint256 size) = ask(resolver, limit, msg.data[at + 1:next], end);
            assembly ("memory-safe") {
                mstore(end, shl(232, or(shl(16, outcome), size)))
                returndatacopy(add(end, 3), 0, size)
            }
            (at, end) = (next, end + 3 + size);
        }
        assembly ("memory-safe") {
            return(start, sub(end, start))
        }
    }

    /// Calls resolve(subject), with its input at `free`. Returns how much of the result to keep.
    function ask(address resolver, uint256 limit, bytes calldata subject, uint256 free) private view returns (Outcome, uint256 size) {
        bytes4 selector = bytes4(keccak256("resolve(bytes)"));
        uint256 before = gasleft();
        bool ok;
        assembly ("memory-safe") {
            mstore(free, selector)
            mstore(add(free, 4), 32)
            mstore(add(free, 36), subject.length)
            calldatacopy(add(free, 68), subject.offset, subject.length)
            ok := staticcall(limit, resolver, free, add(68, subject.length), 0, 0)
            size := returndatasize()
        }
        if (ok) return size > MAX_ANSWER ? (Outcome.TooLong, 0) : (Outcome.Returned, size);
        // Each contract on the way to the one that ran out keeps a 64th, and reverts with that.
        if (size == 0 && before - gasleft() >= limit - limit / 4) return (Outcome.OutOfGas, 0);
        return (Outcome.Reverted, size < MAX_REVERT ? size : MAX_REVERT);
    }
}
