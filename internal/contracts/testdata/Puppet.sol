// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.39;

/// A venue that behaves well or badly, as each call asks.
contract Puppet {
    mapping(uint256 => uint256) public cells;

    /// Is a little more than a round of `accrue` takes.
    uint256 private constant GAS_PER_ROUND = 60;

    event Traded(uint256 indexed cell, uint256 amount);

    /// Adds to a cell. Bytes after the arguments add their first word too.
    function trade(uint256 cell, uint256 amount) public payable {
        unchecked {
            if (msg.data.length >= 100) amount += uint256(bytes32(msg.data[68:100]));
            cells[cell] += amount;
        }
        emit Traded(cell, amount);
    }

    /// Trades, and then reverts with this many bytes.
    function fail(uint256 cell, uint256 size) external payable {
        cells[cell] ^= 1;
        assembly {
            mstore(0, not(0))
            revert(0, size)
        }
    }

    function burn() external payable {
        assembly {
            invalid()
        }
    }

    function spew(uint256 size) external payable {
        assembly {
            mstore(0, 7)
            return(0, size)
        }
    }

    /// Succeeds without trading unless it has this much gas, as a venue does that catches a failure.
    function tradeWithGas(uint256 cell, uint256 least) external payable {
        if (gasleft() >= least) cells[cell]++;
    }

    function logGas() external payable {
        emit Traded(0, gasleft());
    }

    /// Does the work that is due in a market, as a venue accrues funding, unless the cell `excused` is set. The market's cell says how much.
    function accrue(uint256 market, uint256 excused) public {
        if (cells[excused] != 0) return;
        for (uint256 left = cells[market]; left > 0; left--) {}
        cells[market] = 0;
    }

    /// Trades, after accruing each market that has a bit in `markets`, and swallows any failure of that. It reverts if the cell `refused` is set.
    /// A `wary` one first looks whether it has the gas, and otherwise spends what a trade does. Either wants `spare` gas left after accruing.
    function tradeQuietly(uint256 cell, uint256 markets, uint256 excused, uint256 refused, uint256 wary, uint256 spare) external {
        require(cells[refused] == 0);
        uint256 due;
        for (uint256 market = 0; markets >> market != 0; market++) due += (markets >> market & 1) * cells[market];
        if (wary != 0 && gasleft() < due * GAS_PER_ROUND) cells[~cell]++;
        else try this.accrueAndTrade(cell, markets, excused, spare) {} catch {}
    }

    function accrueAndTrade(uint256 cell, uint256 markets, uint256 excused, uint256 spare) external {
        for (uint256 market = 0; markets >> market != 0; market++) if (markets >> market & 1 != 0) accrue(market, excused);
        require(gasleft() >= spare);
        settle(cell);
    }

    /// Is tradeQuietly for a trade that cheaply makes one market's work needless, as a deposit may spare others a long search.
    function waiveQuietly(uint256 cell, uint256 market, uint256 refused) external {
        require(cells[refused] == 0);
        try this.waiveAndTrade(cell, market) {} catch {}
    }

    function waiveAndTrade(uint256 cell, uint256 market) external {
        cells[market] = 0;
        settle(cell);
    }

    function settle(uint256 cell) private {
        while (cells[cell] == type(uint256).max) {} // It has become too dear.
        require(cells[cell] != 1); // Its price has moved.
        cells[cell]++;
    }

    /// Makes a call, and logs whether it succeeded and what it returned.
    function relay(address to, bytes calldata data) external payable {
        (bool ok, bytes memory returned) = to.call(data);
        bytes memory note = abi.encodePacked(ok, returned);
        assembly {
            log1(add(note, 32), mload(note), 1)
        }
    }

    /// Logs bytes without topics, as the guard does.
    function imitate(bytes calldata record) external payable {
        bytes memory copy = record;
        assembly {
            log0(add(copy, 32), mload(copy))
        }
    }

    function payBack() external payable {
        (bool ok,) = msg.sender.call{value: msg.value}("");
        require(ok);
    }

    function context() external view returns (uint256 gasLeft, address sender, uint256 baseFee, uint256 inputSize) {
        return (gasleft(), msg.sender, block.basefee, msg.data.length);
    }

    function idle() external payable {}
}
