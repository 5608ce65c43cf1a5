# Bug 845: an endpoint's quota error was saved as a step's failure

**Found by** an independent tester, a model. The script's `rpc` refused with -32003, which one provider uses for a spent quota. The step "sell at the limit" was saved as failed, and its fallback sold at market. That step then threw -32003, "will not run", after its call had traded.

**Cause.** One number had two authors. The provider passed an endpoint's code on unchanged, and `Step` took every -32003 for Kestrel's refusal. `isRevert` had the same fault: it searched the text of any error, even one of Kestrel's that quoted a job named `revert-fees`.

**Fix.** The endpoint's adapter decides once. An error is a `Revert` only if the method runs a call and the endpoint says so. Any other error that bears one of the provider's codes becomes 4900. So does -32603, which viem reports as a revert.

| Option | Verdict |
|---|---|
| Turn every other error into 4900 | Rejected on paper. viem renews a filter after -32000, and retries after -32005, so scripts that only read would change. |
| Turn only the codes that claim something | Chosen |

**Cost.** viem no longer retries a -32603, so the adapter does, four times in all.

**Tests.** "an endpoint's errors" in `truth.test.ts` tries ten codes. Its seeded scripts lose or delay any reply and spoil a quarter of the endpoint's, beside a second run, and require that a sound step never has its fallback. Both fail without the fix.
