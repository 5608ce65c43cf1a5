# The product's size after version 6's rules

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

What could still go: the `format5_*.go` files once no supported log needs them, and the API's gates for fields of versions 4 and 5.
