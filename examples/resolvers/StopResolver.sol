// SPDX-License-Identifier: MIT
pragma solidity 0.8.39;

import {StopVenue} from "./StopVenue.sol";
import {Condition, IResolver, Op, Order} from "./Watch.sol";

/// Resolves the stops of a StopVenue. A subject is a stop's ID.
contract StopResolver is IResolver {
    StopVenue public venue;

    constructor(StopVenue watched) {
        venue = watched;
    }

    /// A stop trades once and its ID is never used again, so its version stays zero.
    function resolve(bytes calldata subject) external view returns (bool owed, uint256 version, Order memory order) {
        uint256 id = abi.decode(subject, (uint256));
        (address trader, uint32 market, int64 size, uint128 triggerPrice, uint128 limitPrice) = venue.stops(id);
        if (trader == address(0)) return (false, 0, order);

        order.to = address(venue);
        order.data = abi.encodeCall(venue.execute, (id));
        order.trigger = priceIs(market, size < 0 ? Op.Lte : Op.Gte, triggerPrice);
        if (limitPrice != 0) {
            order.preconditions = new Condition[](1);
            order.preconditions[0] = priceIs(market, size < 0 ? Op.Gte : Op.Lte, limitPrice);
        }
        return (true, 0, order);
    }

    /// The venue reverts unless each of these holds.
    function priceIs(uint256 market, Op op, uint256 value) private view returns (Condition memory c) {
        (c.to, c.data, c.viewGas) = (address(venue), abi.encodeCall(venue.price, (market)), 20_000);
        (c.op, c.value, c.enforced) = (op, value, true);
    }
}
