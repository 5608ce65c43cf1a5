// SPDX-License-Identifier: MIT
pragma solidity 0.8.39;

import {Perps} from "Perps.sol";

/// Perps behind an oracle that charges for each update, and wants it signed by 13 guardians.
/// A report ends a call: the three words (market, price, time), and then 13 times r(32) s(32) v(1).
contract PaidOracle {
    struct Quote {
        uint192 price;
        uint64 time;
    }

    Perps private constant PERPS = Perps(address(0x9000));
    uint256 private constant FEE = 1_000_003;
    uint256 private constant QUORUM = 13;
    uint256 private constant MAX_AGE = 20;
    uint256 private constant SIGNED_SIZE = 3 * 32;
    uint256 private constant REPORT_SIZE = SIGNED_SIZE + QUORUM * 65;

    /// Slot 0, which the genesis writes: a chain of hashes over the guardians' addresses.
    bytes32 private guardians;
    mapping(uint256 market => Quote) private quotes;

    /// Verifies a report, and stores its price unless a newer one is stored.
    function update() public payable {
        require(msg.value == FEE, "wrong fee");
        require(msg.data.length >= 4 + REPORT_SIZE, "no price");
        bytes calldata report = msg.data[msg.data.length - REPORT_SIZE:];
        bytes32 digest = keccak256(report[:SIGNED_SIZE]);
        bytes32 signers;
        for (uint256 at = SIGNED_SIZE; at < REPORT_SIZE; at += 65) {
            address signer = ecrecover(digest, uint8(report[at + 64]), bytes32(report[at:]), bytes32(report[at + 32:]));
            signers = keccak256(abi.encode(signers, signer));
        }
        require(signers == guardians, "price not signed");
        (uint256 market, uint192 mark, uint64 time) = abi.decode(report, (uint256, uint192, uint64));
        require(time + MAX_AGE >= block.timestamp, "price too old");
        if (time >= quotes[market].time) quotes[market] = Quote(mark, time);
    }

    /// Returns the stored price, however old.
    function price(uint256 market) external view returns (uint256) {
        return quotes[market].price;
    }

    /// Trades at the stored price. A call that pays the fee makes an update first.
    function execute(bytes32 keyHash, address trader, uint256 market, int128 sizeDelta, uint256 limitPrice) external payable {
        if (msg.value != 0) update();
        Quote memory quote = quotes[market];
        require(quote.time + MAX_AGE >= block.timestamp, "price too old");
        PERPS.setPrice(market, quote.price);
        PERPS.execute(keyHash, trader, market, sizeDelta, limitPrice);
    }
}
