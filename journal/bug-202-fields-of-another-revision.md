# Bug 202: an order showed the fields of another revision

**Found by** the outside record of an independent tester, a model, with seed 9201. A guarded order was skipped and then revised. Its open try of revision 0 ran after all, and the confirmed order showed revision 1's `deadline`.

**Cause.** An open try kept only its revision's spec. What the ledger derives from a spec, or notes as it is saved, stayed the newest revision's.

**The invariant:** all that an order shows is of the one revision that it names. The simulation now checks that at every change. All eight new scenarios failed it. They and a reading of the code found these siblings:

| Field | What was shown |
|---|---|
| `deadline` | The newer `expires_at`, or a default for a stop that has none |
| `submitted_by` | The newer revision's token. So did a key that a recovery found to have run in another revision, and a lane's row for an earlier revision's try. |
| `last_check`, `stopping` | The newer revision's failed check, or its expiry |
| The dependency, which is not shown | The order still counted as waiting for the newer revision's `after` |

Events and webhooks carry only the revision's number and its try's outcome, and were right.

**Fix.** A revision that is put aside is one value, `order.Terms`, and one function puts it back, in either direction. That drops the last check and any reason to stop but a cancellation, which is of the whole key.
If a reorg brings the newest revision back, its expiry, its set and its prerequisite are judged anew, as for any order that leaves a block. Where the token is no longer known, none is shown.

**The other way** was to derive `deadline` from the spec as it is rendered. That is one line, but cannot know a default deadline or a token, and leaves the ledger's own state mixed.
The fix costs about 20 bytes for each open try of a revised order, and no gas, calls or waits.

## An independent test

An independent tester, a model, had one reorg run the earlier revision and another put the newest back, also across an election. Orders that were cancelled, expired, superseded or without their prerequisite were stopped again, and none ran.
One that only a false precondition had stopped was checked afresh, and ran since that now held, as before the fix. Nine fuzzed runs with faults found no answer with another revision's expiry, call or reason.
