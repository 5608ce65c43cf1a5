// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.39;

import {Guard} from "./Guard.sol";

/// Frames simulates several carriers in one eth_call. Each runs in a frame that is then reverted, so each meets the block's
/// state, cold. It is never deployed: that call installs it by state override, and lists it as a keeper.
///
///     calldata  guard(20), then any number of runs
///     run       gas(4) value(16) stays(1) size(3) carrier size(3) runs
///     reply     the gas that it began with(4), and an end for each run
///     end       whole(1) size(3) records size(3) ends
///
/// A run that `stays` is not reverted, so what it has read is warm for the next. The runs inside a run follow it before it is
/// reverted, and only if its first record is Refused. That is how a member ends whose conditions hold, and which has no call.
/// `whole` is 1 if the run had all its gas. A run that reverts has no records. Ends are left out once the gas has run low.
contract Frames {
    /// Covers the CALL itself.
    uint256 private constant CALL_MARGIN = 20_000;
    /// No run begins with less. What two calls keep back of it is enough to reply.
    uint256 private constant LEAST_GAS = 1_000_000;
    uint256 private constant REFUSED = 5;

    /// Takes the guard's refunds.
    receive() external payable {}

    fallback() external payable {
        uint256 given = gasleft();
        address guard = address(bytes20(msg.data));
        if (msg.sender == address(this)) run(guard);
        require(Guard(payable(guard)).isKeeper(msg.sender));
        uint256 end = runEach(20, 4);
        assembly {
            mstore(0, or(shl(224, given), shr(32, shl(32, mload(0)))))
            return(0, end)
        }
    }

    /// Gives a frame to each run from `at` on, and puts their ends in memory from `end` on. It returns where those end.
    function runEach(uint256 at, uint256 end) private returns (uint256) {
        assembly {
            for {} and(lt(at, calldatasize()), gt(gas(), LEAST_GAS)) {} {
                let size := add(24, shr(232, calldataload(add(at, 21))))
                size := add(add(size, 3), shr(232, calldataload(add(at, size))))
                calldatacopy(end, 0, 20)
                calldatacopy(add(end, 20), at, size)
                pop(call(gas(), address(), 0, end, add(20, size), 0, 0))
                if lt(returndatasize(), 7) { revert(0, 0) }
                returndatacopy(end, 0, returndatasize())
                end := add(end, returndatasize())
                at := add(at, size)
            }
        }
        return end;
    }

    /// Takes calldata with one run, and ends the call with its end.
    function run(address guard) private {
        uint256 inside;
        uint256 ends;
        bool goesOn;
        assembly {
            let limit := shr(224, calldataload(20))
            let inputSize := shr(232, calldataload(41))
            calldatacopy(0, 44, inputSize)
            let whole := gt(gas(), add(add(limit, div(limit, 63)), CALL_MARGIN))
            let ok := call(limit, guard, shr(128, calldataload(24)), 0, inputSize, 0, 0)
            let size := mul(ok, returndatasize())
            mstore(0, or(shl(248, whole), shl(224, size)))
            returndatacopy(4, 0, size)
            inside := add(inputSize, 47)
            ends := add(size, 7)
            goesOn := eq(byte(4, mload(0)), REFUSED)
        }
        uint256 end = goesOn ? runEach(inside, ends) : ends;
        assembly {
            let at := sub(ends, 3)
            mstore(at, or(shl(232, sub(end, ends)), shr(24, shl(24, mload(at)))))
            if byte(0, calldataload(40)) { return(0, end) }
            revert(0, end)
        }
    }
}
