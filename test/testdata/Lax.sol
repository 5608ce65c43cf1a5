// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.39;

import {IResolver, Op, Order} from "./Watch.sol";

/// A venue that refuses no trade: not a second, not a cancelled one, and not one on old terms. Its logs tell all that it holds.
contract LaxVenue {
    struct Stop {
        /// Its versions follow one another from the first. No two stops or changes have the same edit.
        uint256 firstVersion;
        uint256 turns;
        uint256 edit;
        uint256 trigger;
    }

    uint256 public price;
    mapping(uint256 id => Stop) public stops;
    mapping(uint256 version => bool) public traded;

    event Changed(uint256 indexed id, uint256 firstVersion, uint256 turns, uint256 edit, uint256 trigger);
    event Priced(uint256 price);
    event Traded(uint256 indexed id, uint256 version, uint256 edit);

    function set(uint256 id, Stop calldata stop) external {
        stops[id] = stop;
        emit Changed(id, stop.firstVersion, stop.turns, stop.edit, stop.trigger);
    }

    function setPrice(uint256 newPrice) external {
        emit Priced(price = newPrice);
    }

    function trade(uint256 id, uint256 version, uint256 edit, address, uint256) external {
        traded[version] = true;
        emit Traded(id, version, edit);
    }
}

/// Every third stop stays owed after its first trade, and every second has data that moves with each block.
contract LaxResolver is IResolver {
    LaxVenue private constant VENUE = LaxVenue(address(0x9200));

    function resolve(bytes calldata subject) external view returns (bool owed, uint256 version, Order memory order) {
        uint256 id = abi.decode(subject, (uint256));
        (uint256 first, uint256 turns, uint256 edit, uint256 trigger) = VENUE.stops(id);
        for (version = first; id % 3 != 0 && version < first + turns && VENUE.traded(version);) version++;
        order.to = address(VENUE);
        order.data = abi.encodeCall(VENUE.trade, (id, version, edit, address(this), id % 2 * block.number));
        order.intent = bytes32(id % 2 * edit);
        (order.trigger.to, order.trigger.data) = (address(VENUE), abi.encodeCall(VENUE.price, ()));
        (order.trigger.op, order.trigger.value, order.trigger.viewGas) = (Op.Lte, trigger, 20_000);
        return (version < first + turns, version, order);
    }
}
