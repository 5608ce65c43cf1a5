// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.39;

interface IPool {
    function supply(address asset, uint256 amount, address onBehalfOf, uint16 referral) external;
    function borrow(address asset, uint256 amount, uint256 rateMode, uint16 referral, address onBehalfOf) external;
}

interface IToken {
    function mint(address to, uint256 amount) external;
    function approve(address spender, uint256 amount) external;
}

/// Opens Aave's loans in bulk. Each borrower is an account that it creates.
contract Borrowers {
    IPool private immutable pool;
    address private immutable coin;
    address private immutable cash;
    uint256 private immutable coinsEach;

    constructor(IPool lender, address collateral, address borrowed, uint256 each) {
        (pool, coin, cash, coinsEach) = (lender, collateral, borrowed, each);
        IToken(collateral).mint(address(this), 1e30);
        IToken(collateral).approve(address(lender), type(uint256).max);
    }

    function open(uint256[] calldata debts) external {
        for (uint256 i = 0; i < debts.length; i++) {
            new Borrower(pool, cash, debts[i]);
        }
    }

    function stake() external {
        pool.supply(coin, coinsEach, msg.sender, 0);
    }
}

contract Borrower {
    constructor(IPool pool, address cash, uint256 debt) {
        Borrowers(msg.sender).stake();
        pool.borrow(cash, debt, 2, 0, address(this));
    }
}
