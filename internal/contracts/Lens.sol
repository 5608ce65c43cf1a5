// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.39;

import {Calls} from "./Calls.sol";

/// The lens reads many views in one eth_call. It is never deployed: that call installs it by state override.
///
///     calldata  sharedSize(3) shared, then any number of views, updates and rehearsals
///     view      call words(1) firstWord(2)
///     update    call 0(1) value(16)
///     rehearsal call 255(1) value(16)
///     reply     baseFee(32) time(32), then a record for each, up to the first that lacks gas
///
/// A view's record has the words that it asked for, as far as they were returned, or the reason for its revert.
/// No frame is reverted, so storage stays warm, and later views see what an update has stored.
/// The exception is a rehearsal: a call in a frame that is reverted, so that none sees what another did.
///
/// A tour is several such readings, each in a frame that is reverted. So none sees another's updates.
///
///     calldata  TOUR(3), then for each reading size(3) and its calldata, with UNDONE added to its sharedSize
///     reply     for each reading size(3) and its reply, up to the first whose frame lacks gas
contract Lens is Calls {
    /// Covers writing a record and starting on the next.
    uint256 private constant RESERVE = 10_000;

    uint256 private constant REHEARSAL = 255;
    /// Stands for sharedSize in the calldata of a rehearsal's frame.
    uint256 private constant IN_FRAME = 0xffffff;
    uint256 private constant TOUR = 0xfffffe;
    /// Has a reading revert with its reply.
    uint256 private constant UNDONE = 0x800000;
    /// Covers copying the longest reply that a tour can have.
    uint256 private constant TOUR_RESERVE = 300_000;

    /// An update may give change, as it may to the guard.
    receive() external payable {}

    fallback() external {
        if (number(0, 3) == IN_FRAME) runFrame();
        if (number(0, 3) == TOUR) tour();
        uint256 reply = top();
        assembly ("memory-safe") {
            mstore(reply, basefee())
            mstore(add(reply, 32), timestamp())
            mstore(0x40, add(reply, 64))
        }
        uint256 at = headSize();
        while (at < msg.data.length) {
            uint256 gasBefore = gasleft();
            uint256 record = open(0, 0);
            Outcome outcome;
            (outcome, at) = read(at);
            close(record, outcome, 0, gasBefore);
            if (outcome == Outcome.NotReached) break;
        }
        if (number(0, 3) < UNDONE) finish(reply);
        undo(reply);
    }

    /// Returns where the shared bytes end.
    function headSize() private pure returns (uint256) {
        return 3 + (number(0, 3) % UNDONE);
    }

    function tour() private {
        unchecked {
            uint256 reply = top();
            for (uint256 at = 3; at < msg.data.length; ) {
                uint256 size = number(at, 3);
                if (gasleft() < TOUR_RESERVE + size * GAS_PER_BYTE + 2 * CALL_MARGIN) break;
                uint256 told;
                assembly ("memory-safe") {
                    calldatacopy(mload(0x40), add(at, 3), size)
                    pop(call(sub(gas(), TOUR_RESERVE), address(), 0, mload(0x40), size, 0, 0))
                    told := returndatasize()
                }
                if (told == 0) break;
                assembly ("memory-safe") {
                    mstore(mload(0x40), shl(232, told))
                    mstore(0x40, add(mload(0x40), 3))
                }
                keep(0, told);
                at += 3 + size;
            }
            finish(reply);
        }
    }

    function read(uint256 at) private returns (Outcome outcome, uint256 next) {
        unchecked {
            uint256 rest = past(at);
            uint256 size = 32 * number(rest, 1);
            if (size == 0) return (act(at, number(rest + 1, 16), RESERVE), rest + 17);
            if (size == 32 * REHEARSAL) return (rehearse(at, rest + 17), rest + 17);
            outcome = look(at, RESERVE);
            if (outcome == Outcome.Succeeded) keep(32 * number(rest + 1, 2), size < MAX_COPY ? size : MAX_COPY);
            if (outcome == Outcome.Reverted) keep(0, MAX_COPY);
            return (outcome, rest + 3);
        }
    }

    /// Calls the lens itself with the shared bytes, which so keep their places, the rehearsal as an update, and where that is.
    function rehearse(uint256 at, uint256 end) private returns (Outcome outcome) {
        unchecked {
            uint256 head = headSize();
            uint256 size = head + end - at;
            uint256 kept = RESERVE + CALL_MARGIN;
            if (gasleft() < kept + size * GAS_PER_BYTE + CALL_MARGIN) return Outcome.NotReached;
            assembly ("memory-safe") {
                let input := mload(0x40)
                mstore(input, shl(232, IN_FRAME))
                calldatacopy(add(input, 3), 3, sub(head, 3))
                calldatacopy(add(input, head), at, sub(end, at))
                mstore8(add(input, sub(size, 17)), 0)
                mstore(add(input, size), shl(232, head))
                pop(call(sub(gas(), kept), address(), 0, input, add(size, 3), 0, 0))
                outcome := 3 // NotReached, if the frame itself ran out of gas.
                if returndatasize() {
                    returndatacopy(0, 0, 1)
                    outcome := byte(0, mload(0))
                }
            }
            keep(RECORD_HEAD, MAX_COPY);
        }
    }

    /// Reverts with the record of the frame's one call.
    function runFrame() private {
        uint256 record = open(0, 0);
        (Outcome outcome, ) = read(number(msg.data.length - 3, 3));
        close(record, outcome, 0, 0);
        undo(record);
    }

    /// Reverts with everything from `first` on.
    function undo(uint256 first) private pure {
        assembly ("memory-safe") {
            revert(first, sub(mload(0x40), first))
        }
    }
}
