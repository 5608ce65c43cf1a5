// SPDX-License-Identifier: MIT
pragma solidity 0.8.39;

import {BOOKS} from "./Venue.sol";

/// An exchange shaped like Uniswap V3: a trade is light, and shares storage only with others of its market.
/// It takes the call `execute` of Perps, and books each trade there, where an audit can see it.
contract Pools {
    /// Slot 0: each pool's price, fees and two balances. The genesis starts each at one ray.
    mapping(uint256 market => uint256[4]) private pools;

    function execute(bytes32 keyHash, address trader, uint256 market, int128 sizeDelta, uint256 limitPrice) external {
        BOOKS.execute(keyHash, trader, market, sizeDelta, limitPrice);
        uint256[4] storage pool = pools[market];
        for (uint256 i = 0; i < pool.length; i++) {
            pool[i] += uint128(sizeDelta);
        }
    }
}
