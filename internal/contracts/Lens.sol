// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.39;

import {Calls} from "./Calls.sol";

/// The lens reads many views in one eth_call. It is never deployed: that call installs it by state override.
///
///     calldata  sharedSize(3) shared, then any number of views and updates
///     view      call words(1) firstWord(2)
///     update    call 0(1) value(16)
///     reply     baseFee(32) time(32), then a record for each, up to the first that lacks gas
///
/// A view's record has the words that it asked for, as far as they were returned, or the reason for its revert.
/// No frame is reverted, so storage stays warm, and later views see what an update has stored.
contract Lens is Calls {
    /// Covers writing a record and starting on the next.
    uint256 private constant RESERVE = 10_000;

    /// An update may give change, as it may to the guard.
    receive() external payable {}

    fallback() external {
        uint256 reply = top();
        assembly ("memory-safe") {
            mstore(reply, basefee())
            mstore(add(reply, 32), timestamp())
            mstore(0x40, add(reply, 64))
        }
        uint256 at = 3 + number(0, 3);
        while (at < msg.data.length) {
            uint256 gasBefore = gasleft();
            uint256 record = open(0, 0);
            Outcome outcome;
            (outcome, at) = read(at);
            close(record, outcome, 0, gasBefore);
            if (outcome == Outcome.NotReached) break;
        }
        finish(reply);
    }

    function read(uint256 at) private returns (Outcome outcome, uint256 next) {
        unchecked {
            uint256 rest = past(at);
            uint256 size = 32 * number(rest, 1);
            if (size == 0) return (act(at, number(rest + 1, 16), 0, RESERVE), rest + 17);
            outcome = look(at, RESERVE);
            if (outcome == Outcome.Succeeded) keep(32 * number(rest + 1, 2), size < MAX_COPY ? size : MAX_COPY);
            if (outcome == Outcome.Reverted) keep(0, MAX_COPY);
            return (outcome, rest + 3);
        }
    }
}
