// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.39;

import {Guard} from "./Guard.sol";

/// Frames simulates several carriers in one eth_call. Each runs in a frame that is then reverted, so each meets the block's
/// state, cold. It is never deployed: that call installs it by state override, and lists it as a keeper.
///
///     calldata  guard(20), then any number of runs
///     run       gas(4) value(16) stays(1) size(3) carrier
///     reply     the gas that it began with(4), and for each run: whole(1) size(3) records
///
/// A run that `stays` is not reverted, so what it has read is warm for the next.
/// `whole` is 1 if the run had all its gas. A run that reverts has no records. The reply ends early if the gas does.
contract Frames {
    /// Covers the CALL itself.
    uint256 private constant CALL_MARGIN = 20_000;
    /// No run begins with less. What two calls keep back of it is enough to reply.
    uint256 private constant LEAST_GAS = 1_000_000;

    /// Takes the guard's refunds.
    receive() external payable {}

    fallback() external payable {
        uint256 given = gasleft();
        address guard = address(bytes20(msg.data));
        if (msg.sender == address(this)) run(guard);
        require(Guard(payable(guard)).isKeeper(msg.sender));
        assembly {
            mstore(0, shl(224, given))
            let end := 4
            for { let at := 20 } and(lt(at, calldatasize()), gt(gas(), LEAST_GAS)) {} {
                let size := add(24, shr(232, calldataload(add(at, 21))))
                calldatacopy(end, 0, 20)
                calldatacopy(add(end, 20), at, size)
                pop(call(gas(), address(), 0, end, add(20, size), 0, 0))
                if lt(returndatasize(), 4) { revert(0, 0) }
                returndatacopy(end, 0, returndatasize())
                end := add(end, returndatasize())
                at := add(at, size)
            }
            return(0, end)
        }
    }

    /// Takes calldata with one run, and ends the call with its part of the reply.
    function run(address guard) private {
        assembly {
            let limit := shr(224, calldataload(20))
            let inputSize := sub(calldatasize(), 44)
            calldatacopy(0, 44, inputSize)
            let whole := gt(gas(), add(add(limit, div(limit, 63)), CALL_MARGIN))
            let ok := call(limit, guard, shr(128, calldataload(24)), 0, inputSize, 0, 0)
            let size := mul(ok, returndatasize())
            mstore(0, or(shl(248, whole), shl(224, size)))
            returndatacopy(4, 0, size)
            if byte(0, calldataload(40)) { return(0, add(4, size)) }
            revert(0, add(4, size))
        }
    }
}
