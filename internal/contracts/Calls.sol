// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.39;

/// What the lens and the guard share: how a call is read from calldata, given its gas, and reported.
///
/// All numbers are big-endian, with their sizes in bytes in brackets.
///
///     call    to(20) gas(4) dataSize(3) tailAt(3) tailSize(2) data
///     record  outcome(1) index(1) gasUsed(4) size(2) then `size` bytes
///
/// A call's input is its data and then its tail. The tail lies elsewhere in the calldata, so that many
/// calls can share a signed price. Records pile up at the free memory pointer, and nothing else may be
/// allocated once the first is open.
abstract contract Calls {
    enum Outcome {
        None,
        Succeeded,
        Reverted,
        NotReached,
        NoCode,
        Refused,
        TicketUsed,
        SetWon,
        PrerequisiteUnmet,
        TimePassed,
        UpdateFailed,
        ConditionFalse,
        ConditionUnread,
        PostconditionFalse,
        PostconditionUnread
    }

    /// The most that is copied of what a call returns.
    uint256 internal constant MAX_COPY = 256;
    /// Covers what the CALL itself costs: a cold account, its delegate, and a transfer of value.
    uint256 internal constant CALL_MARGIN = 30_000;
    /// Covers copying a byte of input into memory, with up to a megabyte in use.
    uint256 internal constant GAS_PER_BYTE = 8;
    uint256 internal constant RECORD_HEAD = 8;

    /// Reads a number of `size` bytes from calldata.
    function number(uint256 at, uint256 size) internal pure returns (uint256 value) {
        assembly ("memory-safe") {
            value := shr(sub(256, mul(8, size)), calldataload(at))
        }
    }

    /// Returns where the call at `at` ends.
    function past(uint256 at) internal pure returns (uint256) {
        unchecked {
            return at + 32 + number(at + 24, 3);
        }
    }

    /// Makes the call at `at` as a STATICCALL.
    function look(uint256 at, uint256 reserve) internal view returns (Outcome) {
        (bool enough, uint256 limit, uint256 size) = prepare(at, reserve);
        if (!enough) return Outcome.NotReached;
        bool ok;
        assembly ("memory-safe") {
            ok := staticcall(limit, shr(96, calldataload(at)), mload(0x40), size, 0, 0)
        }
        return ok ? Outcome.Succeeded : Outcome.Reverted;
    }

    /// Makes the call at `at` with value, and keeps the reason if it reverts.
    function act(uint256 at, uint256 value, uint256 reserve) internal returns (Outcome) {
        address to = address(uint160(number(at, 20)));
        if (to == address(this)) return Outcome.Refused; // It would act with this contract's own authority.
        (bool enough, uint256 limit, uint256 size) = prepare(at, reserve);
        if (!enough) return Outcome.NotReached;
        if (to.code.length == 0) return Outcome.NoCode; // It would succeed and do nothing.
        bool ok;
        assembly ("memory-safe") {
            ok := call(limit, to, value, mload(0x40), size, 0, 0)
        }
        if (ok) return Outcome.Succeeded;
        keep(0, MAX_COPY);
        return Outcome.Reverted;
    }

    /// Lays out a call's input in free memory, if the call can have its whole limit and leave `reserve`.
    /// A call that got less could fail, or skip its work, through no fault of its own.
    function prepare(uint256 at, uint256 reserve) private view returns (bool enough, uint256 limit, uint256 size) {
        unchecked {
            limit = number(at + 20, 4);
            uint256 dataSize = number(at + 24, 3);
            uint256 tailAt = number(at + 27, 3);
            uint256 tailSize = number(at + 30, 2);
            size = dataSize + tailSize;
            // A CALL passes on at most 63/64 of what is left.
            enough = gasleft() >= limit + limit / 63 + size * GAS_PER_BYTE + CALL_MARGIN + reserve;
            if (enough) {
                assembly ("memory-safe") {
                    calldatacopy(mload(0x40), add(at, 32), dataSize)
                    calldatacopy(add(mload(0x40), dataSize), tailAt, tailSize)
                }
            }
        }
    }

    /// Returns where the next record would begin.
    function top() internal pure returns (uint256 at) {
        assembly ("memory-safe") {
            at := mload(0x40)
        }
    }

    /// Begins a record, whose first bytes are `size` bytes of calldata.
    function open(uint256 from, uint256 size) internal pure returns (uint256 record) {
        assembly ("memory-safe") {
            record := mload(0x40)
            calldatacopy(add(record, RECORD_HEAD), from, size)
            mstore(0x40, add(add(record, RECORD_HEAD), size))
        }
    }

    /// Adds to the open record at most `most` bytes of what the last call returned, starting at `from`.
    function keep(uint256 from, uint256 most) internal pure {
        assembly ("memory-safe") {
            if gt(returndatasize(), from) {
                let size := sub(returndatasize(), from)
                if gt(size, most) { size := most }
                returndatacopy(mload(0x40), from, size)
                mstore(0x40, add(mload(0x40), size))
            }
        }
    }

    /// Ends a record. `gasBefore` is what was left when its work began. Work that has gained gas counts as
    /// none: from Glamsterdam on, clearing a slot that the transaction has filled pays back at once.
    function close(uint256 record, Outcome outcome, uint256 index, uint256 gasBefore) internal view {
        assembly ("memory-safe") {
            let size := sub(sub(mload(0x40), record), RECORD_HEAD)
            let left := gas()
            let gasUsed := mul(gt(gasBefore, left), sub(gasBefore, left))
            let head := or(or(shl(56, outcome), shl(48, index)), or(shl(16, gasUsed), size))
            mstore(record, or(shl(192, head), shr(64, shl(64, mload(record)))))
        }
    }

    /// Ends the transaction or call, and returns everything from `first` on.
    function finish(uint256 first) internal pure {
        assembly ("memory-safe") {
            return(first, sub(mload(0x40), first))
        }
    }
}
