// SPDX-License-Identifier: MIT
pragma solidity ^0.8.4;

// What a watch's resolver imports. The fields are those of an order, and one that is zero is left out.
// docs/watches.md has the rules, and docs/orders.md what each field means.

/// `None` is only for a trigger, and means that the order has none.
enum Op {
    None,
    Eq,
    Ne,
    Lt,
    Lte,
    Gt,
    Gte
}

enum Priority {
    Normal,
    Urgent,
    Low
}

/// Bytes that a source serves afresh each time, such as a signed price.
struct Feed {
    string source;
    string id;
}

/// Compares one 32-byte word of a call's result with `value`.
struct Condition {
    address to;
    bytes data;
    /// Which word, counting from 0.
    uint16 word;
    Op op;
    /// Reads both sides as two's complement.
    bool signed;
    uint256 value;
    /// Makes the call a view with this much gas, which shares one eth_call with many others.
    uint32 viewGas;
    /// Declares that the order's call reverts whenever this is false, so a guard need not read it on chain.
    bool enforced;
    Feed append;
}

struct Order {
    address to;
    bytes data;
    uint256 value;
    uint64 gasLimit;
    uint256 maxFee;
    Priority priority;
    Condition trigger;
    /// An order can be mined after its subject has changed. State here whatever the venue does not enforce.
    Condition[] preconditions;
    /// Unix seconds.
    uint64 notBefore;
    uint64 expiresAt;
    Feed append;
    /// For an order whose other fields move by themselves, as with interest or a deadline: a digest of all that its trader can change.
    /// A signed call stays owed, and gets its fee bumps, while its version and this are the same. If this is zero, every field counts.
    bytes32 intent;
}

interface IResolver {
    /// Says what is owed for one subject. A revert means "unknown", and never "nothing".
    /// @param subject The words that the watch takes from a log, one after another. Read them with `abi.decode`.
    /// @return owed False if there is nothing to send. The rest is then ignored.
    /// @return version Names the trade that is owed, and each trades at most once. It must change when a trade
    /// takes effect and another is owed, or a position opens again. It must never change with time alone.
    function resolve(bytes calldata subject) external view returns (bool owed, uint256 version, Order memory order);
}
