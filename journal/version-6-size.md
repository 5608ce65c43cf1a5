# The product's size after version 6's rules

Version 5 had 70,893 lines, [counted as before](size.md). At 38bd8f91 version 6 has **85,593, which is 14,700 more**, or 21%.

## The rules, up to 70a64eaf

**The guess.** A review of version 5 expected tries, marks, stated conditions and the first offer to remove about 5,000 lines, since each replaces a pile of inference with something recorded or declared.

**The result.** Of hand-written product code, 5,963 lines went and 9,455 came, so it **grew by 3,492**. That is the second such guess to fail: [version 4's](size.md) did too. Known issues fell from 47 to 16 rows, though eight of those rows only moved to the guarantees.

| Part | Lines | Why |
|---|---|---|
| `executor/slot`, `lane`, `check` and `ethrpc` | −639 | The inquiries, probes, paid twins and stand-ins went. Testers then showed cases that the one clock must still tell apart, such as an outage behind an old no-op. |
| `chain/quota`, less `chain/endpoint` | +571 | A budget that spans executors and shards is a protocol. What it replaced was local. |
| `store/ledger` and `order` | +1,151 | Tries, marks and the lookup are new state. The store also keeps 583 lines of replaced rules in `format5_*.go`, since version 5's log must keep its effect during an upgrade. |
| `executor/follow` and `store/schedule` | +753 | Triggers through the lens need their fallback and rotation. The first offer is no shorter than what it replaced. |
| `contracts` | +589 | New, and mostly for the guard |
| Settings, tokens and the rest | +1,067 | Update calls, quotas, limits on tokens, the secret of the marks |

The guess counted what would go, and left out three things: the new rule's own code, the old rule's life during a rolling upgrade, and what independent testers find. They found about forty faults in the new rules and the guard.

## The whole version

The other 11,208 lines came with carriers, top-ups, private sending, and the fixes and speed work that followed. This table counts from version 5, so it includes the one above.

| Part | Lines |
|---|---|
| `store/ledger` and `order` | +3,523 |
| `store/schedule` and `dispatch` | +2,220 |
| `executor/slot`, `lane`, `check` and `ethrpc` | +1,644 |
| `contracts`, `policy`, `treasury` and `signer` | +1,577 |
| `chain` | +1,403 |
| `executor/follow` | +1,293 |
| Settings, commands, the API, messages and the rest | +3,040 |

Only `executor/slot` is much shorter, by 163 lines. [A search for dead and repeated code](store-layers.md) found next to none, so the product can shrink only by dropping rules or features.

What could still go: the `format5_*.go` files once no supported log needs them, and the API's gates for fields of versions 4 and 5.
