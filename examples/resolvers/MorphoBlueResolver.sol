// SPDX-License-Identifier: MIT
pragma solidity 0.8.39;

import {IResolver, Op, Order} from "./Watch.sol";

struct Params {
    address loanToken;
    address collateralToken;
    IPrice oracle;
    IRates irm;
    uint256 lltv;
}

struct Market {
    uint128 supplyAssets;
    uint128 supplyShares;
    uint128 borrowAssets;
    uint128 borrowShares;
    uint128 lastUpdate;
    uint128 fee;
}

interface IMorpho {
    function idToMarketParams(bytes32 id) external view returns (Params memory);
    function market(bytes32 id) external view returns (Market memory);
    function position(bytes32 id, address user) external view returns (uint256 supplyShares, uint128 borrowShares, uint128 collateral);
    function liquidate(Params memory params, address borrower, uint256 seized, uint256 repaidShares, bytes calldata data)
        external
        returns (uint256, uint256);
}

interface IPrice {
    function price() external view returns (uint256);
}

interface IRates {
    function borrowRateView(Params memory params, Market memory market) external view returns (uint256);
}

/// Liquidates Morpho Blue's loans whole, with the keeper's own funds. A subject is a market's ID and a borrower.
///
/// Morpho has no view of a loan's health, takes only an exact amount, and shows nothing that tells a loan from an equal one
/// that has been liquidated. So this contract is also the trigger, and the one that orders call.
/// Each of the keeper's addresses, or its guard, must hold the loan tokens and have approved this contract.
contract MorphoBlueResolver is IResolver {
    uint256 private constant WAD = 1e18;
    uint256 private constant PRICE_SCALE = 1e36;
    /// Morpho counts shares and assets as if every market had these too.
    uint256 private constant VIRTUAL_SHARES = 1e6;
    uint256 private constant VIRTUAL_ASSETS = 1;

    IMorpho public immutable morpho;
    /// Anyone can create a market whose oracle would sell the keeper worthless collateral.
    mapping(bytes32 id => bool) public trusted;
    /// How often this contract has liquidated a subject.
    mapping(bytes32 id => mapping(address borrower => uint256)) public turns;

    constructor(IMorpho watched, bytes32[] memory markets) {
        morpho = watched;
        for (uint256 i = 0; i < markets.length; i++) {
            trusted[markets[i]] = true;
        }
    }

    function resolve(bytes calldata subject) external view returns (bool owed, uint256 version, Order memory order) {
        (bytes32 id, address borrower) = abi.decode(subject, (bytes32, address));
        (, uint256 shares,) = morpho.position(id, borrower);
        if (shares == 0 || !trusted[id]) return (false, 0, order);

        uint256 turn = turns[id][borrower];
        (order.to, order.data) = (address(this), abi.encodeCall(this.liquidate, (id, borrower, turn)));
        (order.trigger.to, order.trigger.data) = (address(this), abi.encodeCall(this.health, (id, borrower)));
        (order.trigger.op, order.trigger.value, order.trigger.viewGas, order.trigger.enforced) = (Op.Lt, WAD, 300_000, true);
        // Another deployment counts from zero again, so the version names this one too.
        return (true, uint256(uint160(address(this))) << 96 | turn, order);
    }

    /// What may be borrowed over what is owed. Under 1e18, the loan can be liquidated.
    function health(bytes32 id, address borrower) external view returns (uint256) {
        Params memory params = morpho.idToMarketParams(id);
        (, uint256 shares, uint256 collateral) = morpho.position(id, borrower);
        if (shares == 0) return type(uint256).max;
        return collateral * params.oracle.price() / PRICE_SCALE * params.lltv / WAD * WAD / debtOf(id, params, shares);
    }

    /// Repays the whole debt, or as much as all the collateral pays for. The caller pays, and gets the collateral.
    function liquidate(bytes32 id, address borrower, uint256 turn) external {
        require(trusted[id], "untrusted market");
        // After a reorg, a later version could otherwise take this turn, and would have traded when its own came.
        require(turns[id][borrower]++ == turn, "another turn");
        Params memory params = morpho.idToMarketParams(id);
        (, uint256 shares, uint256 collateral) = morpho.position(id, borrower);
        uint256 incentive = WAD * WAD / (WAD - 0.3e18 * (WAD - params.lltv) / WAD);
        if (incentive > 1.15e18) incentive = 1.15e18;
        bool covered = debtOf(id, params, shares) * incentive / WAD <= collateral * params.oracle.price() / PRICE_SCALE;
        (uint256 seized,) = morpho.liquidate(params, borrower, covered ? 0 : collateral, covered ? shares : 0, abi.encode(params.loanToken, msg.sender));
        callToken(params.collateralToken, abi.encodeWithSignature("transfer(address,uint256)", msg.sender, seized));
    }

    /// Morpho calls this only on the contract that is liquidating, with that contract's own data.
    function onMorphoLiquidate(uint256 repaid, bytes calldata data) external {
        require(msg.sender == address(morpho), "not Morpho");
        (address token, address payer) = abi.decode(data, (address, address));
        callToken(token, abi.encodeWithSignature("transferFrom(address,address,uint256)", payer, address(this), repaid));
        callToken(token, abi.encodeWithSignature("approve(address,uint256)", address(morpho), repaid));
    }

    /// What some shares owe with the interest up to now, rounded as Morpho does.
    function debtOf(bytes32 id, Params memory params, uint256 shares) private view returns (uint256) {
        Market memory market = morpho.market(id);
        uint256 assets = market.borrowAssets;
        if (address(params.irm) != address(0)) {
            uint256 first = params.irm.borrowRateView(params, market) * (block.timestamp - market.lastUpdate);
            uint256 second = first * first / (2 * WAD);
            assets += assets * (first + second + second * first / (3 * WAD)) / WAD;
        }
        uint256 allShares = market.borrowShares + VIRTUAL_SHARES;
        return (shares * (assets + VIRTUAL_ASSETS) + allShares - 1) / allShares;
    }

    /// Some tokens return nothing.
    function callToken(address token, bytes memory data) private {
        (bool ok, bytes memory result) = token.call(data);
        require(ok && (result.length == 0 || abi.decode(result, (bool))), "a token refused");
    }
}
