// SPDX-License-Identifier: MIT
pragma solidity 0.8.39;

// A lending venue whose gas is real work, shaped like Aave V3's liquidation: proxies, a registry, an oracle,
// interest on two reserves, and transfers of tokens. Much of that is shared, so it is cheaper in a batch.
// It takes the calls `execute` and `price` of Perps, and books each trade there, where an audit can see it.

interface Books {
    function price(uint256 market) external view returns (uint256);
    function collateral(address trader) external view returns (int256);
    function execute(bytes32 keyHash, address trader, uint256 market, int128 sizeDelta, uint256 limitPrice) external;
}

Books constant BOOKS = Books(address(0x9000));
Registry constant REGISTRY = Registry(address(0x9A10));
uint256 constant RAY = 1e27;
// The reserve that every market borrows.
uint256 constant CASH = 256;

/// Each part of the venue is one of these. The genesis writes the code's address into the slot of EIP-1967.
contract Proxy {
    fallback() external {
        assembly {
            calldatacopy(0, 0, calldatasize())
            let code := sload(0x360894a13ba1a3210667c828492db98dca3e2076cc3735a920a3ca505d382bbc)
            let ok := delegatecall(gas(), code, 0, calldatasize(), 0, 0)
            returndatacopy(0, 0, returndatasize())
            if iszero(ok) { revert(0, returndatasize()) }
            return(0, returndatasize())
        }
    }
}

contract Registry {
    /// Slot 0.
    mapping(uint256 part => address) public partAt;
}

contract Oracle {
    /// Slot 0: what an operator could set for each feed. All are zero, which means no limit.
    mapping(uint256 market => uint256[3]) private limits;

    function price(uint256 market) external view returns (uint256 answer) {
        answer = market == CASH ? 1 : BOOKS.price(market);
        uint256[3] storage limit = limits[market];
        require(limit[0] == 0 && answer >= limit[1] && (limit[2] == 0 || answer <= limit[2]), "feed is out of bounds");
    }
}

/// Holds one kind of balance for every reserve. Balances wrap around, so nobody needs funds.
contract Token {
    /// Slot 0. The genesis gives each reserve a supply, and the venue and its treasury a balance.
    mapping(uint256 reserve => uint256) public supply;
    mapping(uint256 reserve => mapping(address => uint256)) public balance;

    event Transfer(uint256 indexed reserve, address indexed from, address indexed to, uint256 amount);

    function move(uint256 reserve, address from, address to, uint256 amount) external {
        unchecked {
            if (from == address(0)) supply[reserve] += amount;
            else balance[reserve][from] -= amount;
            if (to == address(0)) supply[reserve] -= amount;
            else balance[reserve][to] += amount;
        }
        emit Transfer(reserve, from, to, amount);
    }
}

contract Pool {
    struct Reserve {
        uint256 supplyIndex;
        uint256 borrowIndex;
        uint256 borrowRate;
        /// Thresholds, caps, bonuses and flags. All are zero, which means no limit.
        uint256[4] settings;
        /// The slopes and kinks of its interest, likewise.
        uint256[9] curve;
    }

    // The registry's parts.
    uint256 private constant ORACLE = 0;
    uint256 private constant DEPOSITS = 1;
    uint256 private constant DEBTS = 2;
    uint256 private constant COINS = 3;
    address private constant TREASURY = address(0x9AFF);
    uint256 private constant TERMS = 14;

    /// Slot 0. The genesis starts each reserve's first three fields at one ray.
    mapping(uint256 reserve => Reserve) private reserves;
    mapping(address trader => uint256) private flags;

    event Accrued(uint256 indexed reserve, uint256 supplyIndex, uint256 borrowIndex, uint256 borrowRate);

    function price(uint256 market) public view returns (uint256) {
        return Oracle(REGISTRY.partAt(ORACLE)).price(market);
    }

    /// A position's health is its market's price plus its trader's cash, so it moves with either.
    function health(address trader, uint256 market) public view returns (int256) {
        require(flags[trader] == 0, "account is frozen");
        uint256 mark = price(market);
        uint256 assets = worth(DEPOSITS, trader, market, mark);
        uint256 debts = worth(DEBTS, trader, CASH, price(CASH));
        require(assets != type(uint256).max && debts != type(uint256).max, "account is out of range");
        return int256(mark) + BOOKS.collateral(trader);
    }

    function execute(bytes32 keyHash, address trader, uint256 market, int128 sizeDelta, uint256 limitPrice) external {
        health(trader, market);
        trade(keyHash, trader, market, sizeDelta, limitPrice);
    }

    /// Enforces a bound on the health that every trade reads anyway, as Aave's liquidation does.
    function executeIfHealthy(bytes32 keyHash, address trader, uint256 market, int128 sizeDelta, uint256 limitPrice, int256 least)
        external
    {
        require(health(trader, market) >= least, "health is out of bounds");
        trade(keyHash, trader, market, sizeDelta, limitPrice);
    }

    function trade(bytes32 keyHash, address trader, uint256 market, int128 sizeDelta, uint256 limitPrice) private {
        BOOKS.execute(keyHash, trader, market, sizeDelta, limitPrice);
        uint256 amount = uint128(sizeDelta < 0 ? -sizeDelta : sizeDelta);
        token(DEPOSITS).move(market, trader, TREASURY, amount);
        token(COINS).move(CASH, address(0), address(this), amount);
        accrue(market, amount);
        accrue(CASH, amount);
    }

    /// Fails in the dearest ways: it burns its gas, or reverts with 100 KB.
    function trap(bytes32, /* keyHash */ bool burnGas) external pure {
        assembly {
            if burnGas { invalid() }
            revert(0, 100000)
        }
    }

    function token(uint256 part) private view returns (Token) {
        return Token(REGISTRY.partAt(part));
    }

    function worth(uint256 part, address trader, uint256 id, uint256 mark) private view returns (uint256) {
        Reserve storage reserve = reserves[id];
        for (uint256 i = 0; i < reserve.settings.length; i++) {
            require(reserve.settings[i] == 0, "reserve is closed");
        }
        uint256 index = compounded(part == DEBTS ? reserve.borrowIndex : reserve.supplyIndex, reserve.borrowRate);
        return mulmod(token(part).balance(id, trader), index * mark, type(uint256).max);
    }

    function accrue(uint256 id, uint256 amount) private {
        Reserve storage reserve = reserves[id];
        for (uint256 i = 0; i < reserve.curve.length; i++) {
            amount += reserve.curve[i];
        }
        reserve.supplyIndex += amount;
        reserve.borrowIndex += amount;
        reserve.borrowRate = RAY + (reserve.borrowRate + amount) % RAY;
        emit Accrued(id, reserve.supplyIndex, reserve.borrowIndex, reserve.borrowRate);
    }

    /// An index after a day's interest, by the series of the exponential.
    function compounded(uint256 index, uint256 rate) private pure returns (uint256) {
        uint256 term = index;
        for (uint256 n = 1; n <= TERMS; n++) {
            term = term * rate / RAY / 365 / n;
            index += term;
        }
        return index;
    }
}
