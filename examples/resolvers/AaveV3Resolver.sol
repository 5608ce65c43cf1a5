// SPDX-License-Identifier: MIT
pragma solidity 0.8.39;

import {IResolver, Op, Order} from "./Watch.sol";

interface IPool {
    /// The first fields of a reserve's data.
    struct Reserve {
        uint256[8] rates;
        IToken aToken;
        address stableDebtToken;
        IToken variableDebtToken;
    }

    function ADDRESSES_PROVIDER() external view returns (IAddresses);
    function getUserConfiguration(address user) external view returns (uint256);
    function getReserveAddressById(uint16 id) external view returns (address);
    function getReserveData(address asset) external view returns (Reserve memory);
    function getUserAccountData(address user) external view returns (uint256[6] memory);
    function liquidationCall(address collateral, address debt, address user, uint256 debtToCover, bool receiveAToken) external;
}

interface IAddresses {
    function getPriceOracle() external view returns (IOracle);
}

interface IOracle {
    function getAssetPrice(address asset) external view returns (uint256);
}

interface IToken {
    function decimals() external view returns (uint8);
    function balanceOf(address user) external view returns (uint256);
    function scaledBalanceOf(address user) external view returns (uint256);
    function getPreviousIndex(address user) external view returns (uint256);
}

/// Liquidates Aave V3's variable-rate loans with the keeper's own funds. A subject is a borrower.
/// It repays the largest debt against the largest collateral, and does not ask whether that makes a profit.
/// Each of the keeper's addresses, or its guard, must hold the borrowed tokens and have approved the pool.
contract AaveV3Resolver is IResolver {
    /// One of a borrower's balances. `price` is that of a whole `unit`, and `worth` is in the oracle's currency.
    struct Holding {
        address asset;
        uint256 price;
        uint256 unit;
        uint256 worth;
    }

    IPool public immutable pool;
    /// The most that one call repays, in the oracle's currency. A larger loan is liquidated in turns.
    uint256 public immutable mostRepaid;

    constructor(IPool watched, uint256 most) {
        (pool, mostRepaid) = (watched, most);
    }

    function resolve(bytes calldata subject) external view returns (bool owed, uint256 version, Order memory order) {
        address user = abi.decode(subject, (address));
        IOracle oracle = pool.ADDRESSES_PROVIDER().getPriceOracle();
        Holding memory debt;
        Holding memory collateral;
        order.trigger.viewGas = 100_000;
        // Each reserve has two bits: whether it is borrowed, and whether it is collateral.
        for ((uint256 uses, uint16 id) = (pool.getUserConfiguration(user), 0); uses != 0; (uses, id) = (uses >> 2, id + 1)) {
            if (uses & 3 == 0) continue;
            address asset = pool.getReserveAddressById(id);
            IPool.Reserve memory reserve = pool.getReserveData(asset);
            order.trigger.viewGas += 100_000;
            if (uses & 2 != 0) collateral = larger(collateral, asset, reserve.aToken, user, oracle);
            if (uses & 1 != 0) {
                IToken owing = reserve.variableDebtToken;
                debt = larger(debt, asset, owing, user, oracle);
                // A scaled debt changes with each liquidation, and not with interest. But a borrower could borrow back
                // to one that has been liquidated, and be safe for ever. The index of their last change only rises.
                version = uint256(keccak256(abi.encode(version, asset, owing.scaledBalanceOf(user), owing.getPreviousIndex(user))));
            }
        }
        if (debt.worth == 0 || collateral.worth == 0) return (false, 0, order);

        // The pool lowers an amount that is more than may be liquidated.
        uint256 amount = debt.worth > mostRepaid ? twoDigits(mostRepaid * debt.unit / debt.price) : type(uint256).max;
        order.to = address(pool);
        order.data = abi.encodeCall(pool.liquidationCall, (collateral.asset, debt.asset, user, amount, false));
        order.intent = keccak256(abi.encode(collateral.asset, debt.asset));
        // The sixth word is the loan's health. The pool refuses to liquidate a healthy one.
        (order.trigger.to, order.trigger.data) = (address(pool), abi.encodeCall(pool.getUserAccountData, (user)));
        (order.trigger.word, order.trigger.op, order.trigger.value, order.trigger.enforced) = (5, Op.Lt, 1e18, true);
        return (true, version, order);
    }

    /// Rounds down. Each new amount is a revision of the run, so it should not follow each tick of the price.
    function twoDigits(uint256 amount) private pure returns (uint256) {
        uint256 scale = 1;
        while (amount / scale >= 100) scale *= 10;
        return amount / scale * scale;
    }

    /// Returns the holding that is worth more: one that is known, or the user's balance of a token that stands for an asset.
    function larger(Holding memory known, address asset, IToken token, address user, IOracle oracle) private view returns (Holding memory) {
        Holding memory other = Holding(asset, oracle.getAssetPrice(asset), 10 ** token.decimals(), 0);
        other.worth = token.balanceOf(user) * other.price / other.unit;
        return other.worth > known.worth ? other : known;
    }
}
