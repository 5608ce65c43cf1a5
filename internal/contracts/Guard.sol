// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.39;

import {Calls} from "./Calls.sol";

/// The guard runs many orders in one transaction, each at most once and only while its conditions hold.
/// No person has audited it. It cannot be upgraded, and makes no DELEGATECALL.
///
/// A carrier is a call of `carry`, with this after the selector:
///
///     carrier    reserve(3) sharedSize(3) shared updatesSize(3) updates members
///     update     value(16) call
///     member     size(3) mark(52) ticket(12) until(5) count(1) ties* conditions value* call postconditions
///     ties       prerequisite(12) set(12) needs(4)
///     condition  callAt(3) word(2) accepts(1) bound*
///
/// A starred number is short: its size in one byte, and then its bytes without leading zeros. A condition's
/// call lies in the shared bytes, since members often make the same.
///
/// Each update that runs, and each member, gets one record. It is logged without topics, and returned too,
/// for simulations. A member's record begins with its mark. Its own logs lie between that record and the one
/// before. A record of NotReached stands for all later members as well.
contract Guard is Calls {
    address public owner;
    address public nextOwner;
    mapping(address => bool) public isKeeper;
    /// A ticket is one bit. Its last byte is its place in a word.
    mapping(uint256 => uint256) private usedTickets;
    bool private transient busy;

    event KeeperSet(address indexed keeper, bool listed);
    event OwnerSet(address indexed owner);

    error NotAllowed();
    error Reentered();
    error OwnerCannotKeep();
    error Malformed();
    error ValueShort();
    error RefundFailed();

    // Places in a carrier.
    uint256 private constant RESERVE = 4;
    uint256 private constant SHARED = 7;
    // Places in a member.
    uint256 private constant MARK = 3;
    uint256 private constant TICKET = 55;
    uint256 private constant UNTIL = 67;
    uint256 private constant COUNT = 72;
    uint256 private constant TIES = 73;
    // Places in a condition.
    uint256 private constant WORD = 3;
    uint256 private constant ACCEPTS = 5;
    uint256 private constant BOUND = 6;
    // The bits of `accepts`.
    uint256 private constant LESS = 1;
    uint256 private constant EQUAL = 2;
    uint256 private constant GREATER = 4;
    uint256 private constant SIGNED = 8;
    /// Is added to the index in an update's record, which tells it from a member's.
    uint256 private constant OF_UPDATE = 128;

    /// What one carrier has done so far.
    struct Run {
        /// The value that came with it, less what has been paid. So it never spends what the guard holds.
        uint256 unspent;
        /// A bit for each update, as in a member's `needs`.
        uint256 tried;
        uint256 failed;
    }

    constructor(address firstOwner, address[] memory keepers) {
        setOwner(firstOwner);
        for (uint256 i = 0; i < keepers.length; i++) {
            list(keepers[i], true);
        }
    }

    modifier only(address caller) {
        if (msg.sender != caller) revert NotAllowed();
        if (busy) revert Reentered();
        _;
    }

    /// Venues may pay the guard, also while a carrier runs.
    receive() external payable {}

    function used(uint256 ticket) public view returns (bool) {
        return (usedTickets[ticket >> 8] >> (ticket & 255)) & 1 == 1;
    }

    // ---- Carriers ----

    function carry() external payable {
        if (!isKeeper[msg.sender]) revert NotAllowed();
        if (busy) revert Reentered();
        busy = true;
        Run memory run = Run(msg.value, 0, 0);
        uint256 records = top();
        uint256 member = pastSection(pastSection(SHARED));
        while (member < msg.data.length) {
            uint256 end = pastSection(member);
            if (end <= member + TIES || end > msg.data.length) revert Malformed();
            if (serve(run, member, end) == Outcome.NotReached) break;
            member = end;
        }
        if (run.unspent != 0) refund(run.unspent);
        busy = false;
        finish(records);
    }

    function serve(Run memory run, uint256 member, uint256 end) private returns (Outcome outcome) {
        unchecked {
            uint256 gasBefore = gasleft();
            uint256 ties = short(member + TIES);
            outcome = gasBefore < reserve() + CALL_MARGIN ? Outcome.NotReached : reasonToSkip(member, ties);
            uint256 needs = uint32(ties);
            if (outcome == Outcome.None && needs != 0) {
                outcome = update(run, needs);
                gasBefore = gasleft();
            }
            uint256 record = open(member + MARK, TICKET - MARK);
            uint256 index;
            if (outcome == Outcome.None) (outcome, index) = attempt(run, member, end);
            if (outcome == Outcome.Succeeded) {
                use(number(member + TICKET, 12));
                use(setOf(ties));
            }
            report(record, outcome, index, gasBefore);
        }
    }

    /// Ticket zero stands for no set and no prerequisite.
    function reasonToSkip(uint256 member, uint256 ties) private view returns (Outcome) {
        unchecked {
            uint256 ticket = number(member + TICKET, 12);
            uint256 set = setOf(ties);
            uint256 prerequisite = ties >> 128;
            if (ticket == 0) return Outcome.Refused;
            if (used(ticket)) return Outcome.TicketUsed;
            if (set != 0 && used(set)) return Outcome.SetWon;
            if (prerequisite != 0 && !used(prerequisite)) return Outcome.PrerequisiteUnmet;
            if (block.timestamp > number(member + UNTIL, 5)) return Outcome.TimePassed;
            return Outcome.None;
        }
    }

    /// Runs each needed update that has not run yet. It waits for the first member that is not skipped,
    /// so that a stale carrier pays no oracle.
    function update(Run memory run, uint256 needs) private returns (Outcome) {
        unchecked {
            uint256 at = pastSection(SHARED);
            uint256 end = pastSection(at);
            at += 3;
            for (uint256 i = 0; needs & ~run.tried != 0; (i, at) = (i + 1, past(at + 16))) {
                if (at >= end) revert Malformed();
                if ((needs & ~run.tried) >> i & 1 == 0) continue;
                uint256 gasBefore = gasleft();
                if (gasBefore < reserve() + CALL_MARGIN) return Outcome.NotReached;
                uint256 record = open(0, 0);
                uint256 value = affordable(run, number(at, 16));
                Outcome outcome = act(at + 16, value, reserve());
                report(record, outcome, OF_UPDATE + i, gasBefore);
                if (outcome == Outcome.NotReached) return outcome;
                run.tried |= 1 << i;
                if (outcome == Outcome.Succeeded) run.unspent -= value;
                else run.failed |= 1 << i;
            }
            return needs & run.failed == 0 ? Outcome.None : Outcome.UpdateFailed;
        }
    }

    /// Checks a member's conditions and makes its call. `index` names the condition that stopped it.
    function attempt(Run memory run, uint256 member, uint256 end) private returns (Outcome outcome, uint256 index) {
        unchecked {
            uint256 at = pastShort(member + TIES);
            uint256 previous;
            for (uint256 count = number(member + COUNT, 1); index < count; index++) {
                bool sameCall = index != 0 && number(at, 3) == number(previous, 3);
                outcome = check(at, sameCall, Outcome.ConditionFalse, Outcome.ConditionUnread);
                if (outcome != Outcome.None) return (outcome, index);
                (previous, at) = (at, pastShort(at + BOUND));
            }
            uint256 value = affordable(run, short(at));
            uint256 callAt = pastShort(at);
            bool hasPostconditions = past(callAt) < end;
            (outcome, index) = hasPostconditions ? inOwnFrame(at, end) : (act(callAt, value, reserve()), 0);
            if (outcome == Outcome.Succeeded) run.unspent -= value;
        }
    }

    /// Returns None if the condition holds. Otherwise it keeps the word that was read, or why none was.
    /// With `sameCall`, the member's last condition has just made this one's call, whose answer is still at hand.
    function check(uint256 at, bool sameCall, Outcome ifFalse, Outcome ifUnread) private view returns (Outcome) {
        unchecked {
            Outcome outcome = sameCall ? Outcome.Succeeded : look(number(at, 3), reserve());
            if (outcome == Outcome.NotReached) return outcome;
            if (outcome == Outcome.Reverted) {
                keep(0, MAX_COPY);
                return ifUnread;
            }
            uint256 from = 32 * number(at + WORD, 2);
            if (returnedSize() < from + 32) return ifUnread;
            uint256 word = returnedWord(from);
            uint256 accepts = number(at + ACCEPTS, 1);
            uint256 bound = short(at + BOUND);
            if (accepts & SIGNED != 0) (word, bound) = (word ^ (1 << 255), bound ^ (1 << 255));
            if (accepts & (word < bound ? LESS : word == bound ? EQUAL : GREATER) != 0) return Outcome.None;
            keep(from, 32);
            return ifFalse;
        }
    }

    /// Only a revert can undo a call, so the guard calls itself. It passes the carrier up to the end of the
    /// shared bytes, which so keep their places, and then the member from its value on.
    function inOwnFrame(uint256 at, uint256 end) private returns (Outcome, uint256 index) {
        unchecked {
            uint256 headSize = pastSection(SHARED);
            uint256 size = headSize + end - at;
            uint256 kept = reserve() + CALL_MARGIN;
            if (gasleft() < kept + size * GAS_PER_BYTE + CALL_MARGIN) return (Outcome.NotReached, 0);
            bytes4 selector = this.callOrUndo.selector;
            bool ok;
            assembly ("memory-safe") {
                let input := mload(0x40)
                mstore(input, selector)
                calldatacopy(add(input, 4), 4, sub(headSize, 4))
                calldatacopy(add(input, headSize), at, sub(end, at))
                ok := call(sub(gas(), kept), address(), 0, input, size, 0, 0)
            }
            if (ok) return (Outcome.Succeeded, 0);
            if (returnedSize() < 32) return (Outcome.NotReached, 0); // The frame itself ran out of gas.
            uint256 verdict = returnedWord(0);
            keep(32, MAX_COPY);
            return (Outcome(verdict >> 8), verdict & 255);
        }
    }

    /// Is for `inOwnFrame` alone. No member, update or owner's call may be addressed to the guard, and a
    /// condition that is can change nothing.
    function callOrUndo() external {
        if (msg.sender != address(this)) revert NotAllowed();
        uint256 verdict = open(0, 32 - RECORD_HEAD);
        uint256 at = pastSection(SHARED);
        Outcome outcome = act(pastShort(at), short(at), 0);
        uint256 index;
        if (outcome == Outcome.Succeeded) {
            for (at = past(pastShort(at)); ; (index, at) = (index + 1, pastShort(at + BOUND))) {
                if (at >= msg.data.length) return;
                outcome = check(at, false, Outcome.PostconditionFalse, Outcome.PostconditionUnread);
                if (outcome != Outcome.None) break;
            }
        }
        assembly ("memory-safe") {
            mstore(verdict, or(shl(8, outcome), and(index, 255)))
            revert(verdict, sub(mload(0x40), verdict))
        }
    }

    function use(uint256 ticket) private {
        if (ticket != 0) usedTickets[ticket >> 8] |= 1 << (ticket & 255);
    }

    function setOf(uint256 ties) private pure returns (uint256) {
        return uint96(ties >> 32);
    }

    /// Returns a value, which the carrier must have brought.
    function affordable(Run memory run, uint256 value) private pure returns (uint256) {
        if (value > run.unspent) revert ValueShort();
        return value;
    }

    function report(uint256 record, Outcome outcome, uint256 index, uint256 gasBefore) private {
        close(record, outcome, index, gasBefore);
        assembly ("memory-safe") {
            log0(record, sub(mload(0x40), record))
        }
    }

    function refund(uint256 value) private {
        if (!payable(msg.sender).send(value)) revert RefundFailed();
    }

    /// The gas that each call must leave for two tickets, the last records and the refund. The carrier
    /// states it, since a fork can change those prices. With too little, the whole carrier may revert.
    function reserve() private pure returns (uint256) {
        return number(RESERVE, 3);
    }

    /// Returns the end of whatever begins at `at` with its size in three bytes.
    function pastSection(uint256 at) private pure returns (uint256) {
        unchecked {
            return at + 3 + number(at, 3);
        }
    }

    function short(uint256 at) private pure returns (uint256) {
        unchecked {
            return number(at + 1, number(at, 1));
        }
    }

    function pastShort(uint256 at) private pure returns (uint256) {
        unchecked {
            return at + 1 + number(at, 1);
        }
    }

    function returnedSize() private pure returns (uint256 size) {
        assembly ("memory-safe") {
            size := returndatasize()
        }
    }

    function returnedWord(uint256 from) private pure returns (uint256 word) {
        assembly ("memory-safe") {
            returndatacopy(0, from, 32)
            word := mload(0)
        }
    }

    // ---- The owner ----

    function setKeeper(address keeper, bool listed) external only(owner) {
        list(keeper, listed);
    }

    /// Makes any call as the guard, to move what it holds or to approve a venue.
    function callAsGuard(address to, uint256 value, bytes calldata data) external only(owner) returns (bytes memory) {
        if (to == address(this)) revert NotAllowed();
        busy = true;
        (bool ok, bytes memory returned) = to.call{value: value}(data);
        busy = false;
        if (!ok) {
            assembly ("memory-safe") {
                revert(add(returned, 32), mload(returned))
            }
        }
        return returned;
    }

    function offerOwnership(address to) external only(owner) {
        nextOwner = to;
    }

    function acceptOwnership() external only(nextOwner) {
        nextOwner = address(0);
        setOwner(msg.sender);
    }

    function setOwner(address to) private {
        if (to == address(0)) revert NotAllowed();
        if (isKeeper[to]) revert OwnerCannotKeep();
        owner = to;
        emit OwnerSet(to);
    }

    function list(address keeper, bool listed) private {
        if (listed && keeper == owner) revert OwnerCannotKeep();
        if (keeper == address(this)) revert NotAllowed();
        isKeeper[keeper] = listed;
        emit KeeperSet(keeper, listed);
    }
}
