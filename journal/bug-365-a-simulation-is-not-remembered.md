# Bug 365: a rerun makes a call whose simulation had reverted

**Open. Found by** a developer, a model, while fixing [bug 370](bug-370-simulation-of-a-second-send.md).

**How it shows.** A viem script simulates a limit order, sees it revert, and trades at market. The price moves, and the job is run again. The simulation passes, and the limit is sent too.

**Cause.** A simulation is an `eth_call`, like any read. Nothing is saved of it, as it is of ethers' estimate.

| Option, none of them built | Verdict |
|---|---|
| Save the revert as a failure once the script sends another call | If the first run later made the call after all, a rerun's send meets that failure in place of the success. That is another way to trade twice. |
| Also replay saved reverts in simulations that pass | The likeliest fix. Every read from the account would then need Kestrel, and a view that once reverted would do so in each rerun. |
| Do that only for functions on the allow list | The provider does not know the list. |

**Test.** "Open bug 365", in `provider.test.ts`, is expected to fail on a real cluster.
