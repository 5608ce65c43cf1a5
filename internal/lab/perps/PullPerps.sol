// SPDX-License-Identifier: MIT
pragma solidity 0.8.39;

import {Perps} from "Perps.sol";

/// Perps behind a pull oracle. Every call must end with a signed price that is at most 5 s old:
/// the six words (market, price, time, v, r, s), where the signature is of the hash of the first three.
contract PullPerps {
    Perps private constant PERPS = Perps(address(0x9000));
    /// Its key is keccak256("price publisher"), so that any test can play it.
    address private constant PUBLISHER = 0x29f5148dF26cFFC4a862d44dD94ad7F8a14214C6;
    uint256 private constant MAX_AGE = 5;
    uint256 private constant UPDATE_SIZE = 6 * 32;

    function price(uint256 market) public view returns (uint256) {
        require(msg.data.length >= 36 + UPDATE_SIZE, "no price");
        (uint256 signedMarket, uint256 mark, uint256 time, uint8 v, bytes32 r, bytes32 s) =
            abi.decode(msg.data[msg.data.length - UPDATE_SIZE:], (uint256, uint256, uint256, uint8, bytes32, bytes32));
        address signer = ecrecover(keccak256(abi.encode(signedMarket, mark, time)), v, r, s);
        require(signer == PUBLISHER && signedMarket == market, "price not signed");
        require(time + MAX_AGE >= block.timestamp, "price too old");
        return mark;
    }

    /// Stores the signed price, and trades at it.
    function execute(bytes32 keyHash, address trader, uint256 market, int128 sizeDelta, uint256 limitPrice) external {
        PERPS.setPrice(market, price(market));
        PERPS.execute(keyHash, trader, market, sizeDelta, limitPrice);
    }
}
