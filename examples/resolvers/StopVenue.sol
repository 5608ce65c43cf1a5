// SPDX-License-Identifier: MIT
pragma solidity 0.8.39;

/// A toy venue that keeps its traders' stop orders on chain, and leaves their execution to a keeper.
/// It moves no funds, and anyone may set a price.
contract StopVenue {
    struct Stop {
        /// Zero unless the stop is open.
        address trader;
        uint32 market;
        /// A negative size sells once the price is at or under the trigger. A positive one buys at or over it.
        int64 size;
        uint128 triggerPrice;
        /// The worst price to trade at, or zero for any.
        uint128 limitPrice;
    }

    mapping(uint256 market => uint256) public price;
    mapping(uint256 id => Stop) public stops;
    mapping(address trader => mapping(uint256 market => int256)) public position;
    /// IDs count from 1.
    uint256 public lastId;

    event Placed(uint256 indexed id, address indexed trader);
    event Updated(uint256 indexed id);
    event Cancelled(uint256 indexed id);
    event Executed(uint256 indexed id, int256 size, uint256 price);

    function setPrice(uint256 market, uint256 newPrice) external {
        price[market] = newPrice;
    }

    function place(uint32 market, int64 size, uint128 triggerPrice, uint128 limitPrice) external returns (uint256 id) {
        require(size != 0, "zero size");
        require(price[market] != 0, "market has no price");
        stops[id = ++lastId] = Stop(msg.sender, market, size, triggerPrice, limitPrice);
        emit Placed(id, msg.sender);
    }

    function update(uint256 id, uint128 triggerPrice, uint128 limitPrice) external {
        Stop storage stop = stops[id];
        require(stop.trader == msg.sender, "not your open stop");
        (stop.triggerPrice, stop.limitPrice) = (triggerPrice, limitPrice);
        emit Updated(id);
    }

    function cancel(uint256 id) external {
        require(stops[id].trader == msg.sender, "not your open stop");
        delete stops[id];
        emit Cancelled(id);
    }

    function execute(uint256 id) external {
        Stop memory stop = stops[id];
        require(stop.trader != address(0), "not open");
        uint256 mark = price[stop.market];
        bool sells = stop.size < 0;
        require(sells ? mark <= stop.triggerPrice : mark >= stop.triggerPrice, "not triggered");
        require(stop.limitPrice == 0 || (sells ? mark >= stop.limitPrice : mark <= stop.limitPrice), "price beyond limit");
        delete stops[id];
        position[stop.trader][stop.market] += stop.size;
        emit Executed(id, stop.size, mark);
    }
}
