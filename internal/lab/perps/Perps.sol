// SPDX-License-Identifier: MIT
pragma solidity 0.8.39;

/// A toy perpetual-futures venue for the simulated chain. Anyone may call anything.
/// It never remembers a key, so an order that is sent twice takes effect twice, in plain sight.
contract Perps {
    struct Position {
        int192 size;
        uint64 fills;
    }

    /// The fee is one part in this many of the notional.
    int256 private constant FEE_DIVISOR = 2000;

    /// Slot 0. The genesis writes the initial prices straight into it.
    mapping(uint256 market => uint256) public price;
    /// Cash: trades and fees move it, and it may go negative.
    mapping(address trader => int256) public collateral;
    mapping(address trader => mapping(uint256 market => Position)) private positions;

    event Executed(
        bytes32 indexed keyHash, address indexed trader, uint256 market, int256 sizeDelta, uint256 price, int256 position
    );

    function position(address trader, uint256 market) external view returns (int256) {
        return positions[trader][market].size;
    }

    /// How many orders have changed a position.
    function fills(address trader, uint256 market) external view returns (uint256) {
        return positions[trader][market].fills;
    }

    function setPrice(uint256 market, uint256 newPrice) external {
        price[market] = newPrice;
    }

    /// Sets the prices of consecutive markets.
    function setPrices(uint256 firstMarket, uint256[] calldata newPrices) external {
        for (uint256 i = 0; i < newPrices.length; i++) {
            price[firstMarket + i] = newPrices[i];
        }
    }

    /// Buys (sizeDelta > 0) or sells at the market's price. A limitPrice of 0 takes any price.
    function execute(bytes32 keyHash, address trader, uint256 market, int128 sizeDelta, uint256 limitPrice) public {
        uint256 mark = price[market];
        require(mark != 0 && mark <= type(uint128).max, "market has no price");
        require(sizeDelta != 0, "zero size");
        require(limitPrice == 0 || (sizeDelta > 0 ? mark <= limitPrice : mark >= limitPrice), "price beyond limit");

        Position memory p = positions[trader][market];
        p = Position(p.size + sizeDelta, p.fills + 1);
        positions[trader][market] = p;
        int256 cost = sizeDelta * int256(mark);
        collateral[trader] -= cost + (cost < 0 ? -cost : cost) / FEE_DIVISOR;
        emit Executed(keyHash, trader, market, sizeDelta, mark, p.size);
    }

    /// Trades as execute does, and uses `work` gas in doing so, as a real venue's order would.
    function executeHeavy(bytes32 keyHash, address trader, uint256 market, int128 sizeDelta, uint256 limitPrice, uint256 work)
        external
    {
        uint256 before = gasleft();
        execute(keyHash, trader, market, sizeDelta, limitPrice);
        uint256 used = before - gasleft();
        if (used >= work) return;
        assembly ("memory-safe") {
            let rest := sub(work, used)
            // A call keeps back a 64th of the gas. Without enough for that, fail as a call that ran out would.
            if lt(gas(), add(add(rest, div(rest, 63)), 500)) { invalid() }
            // The BLAKE2 precompile burns all that it is given, at once, when it has no input.
            pop(staticcall(rest, 9, 0, 0, 0, 0))
        }
    }

    /// Succeeds in a simulation that names no fees, and fails in every real transaction.
    function trap(bytes32, /* keyHash */ bool burnGas) external view {
        if (tx.gasprice == 0) return;
        if (burnGas) {
            assembly {
                invalid()
            }
        }
        revert("trapped");
    }
}
