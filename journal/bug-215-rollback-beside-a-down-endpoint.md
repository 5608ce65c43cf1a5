# Bug 215: keys traded twice after a rollback, beside an endpoint that was down

**Found** on real processes by an independent tester, a model.

**How it showed.** Thirty signed orders waited in the pool of one endpoint of three. Every disk went back to a snapshot, the signers' too, so no witness remembered them.
That endpoint was down, or 6 s slow, while the cluster started. The lanes signed at once. A client repeated 15 keys, and all 15 traded twice when the endpoint came back, with `once` too.

**Cause.** A pending nonce is the only sign of such a rollback. The follower called the chain compared as soon as any endpoint had given its pending nonces.
But an address's transactions all go to one endpoint, so the others' word that nothing waits proves nothing. [Bug 173](bug-173-unread-pool.md) was the same fault, and its fix covered only an endpoint that is out of quota.

**Fix.** A reading of the pools now names the endpoints that it lacks, for whatever reason. While a restart of every store is unproved, the leader lets such a reading raise a doubt, but not end one:

- The chain stays marked as restarted in the ledger, so a later leader waits too. No order gets a nonce, and `chain_not_compared` names the endpoint.
- A halt for a pending transaction stands when the only endpoint that showed it goes away. Before, the others' lower nonce lifted it.
- Blocks are still followed. Calls that the journal holds get their bumps and no-ops, which cannot double anything.

The ledger's rules are unchanged, so this needs no new version. A follower of version 6 names no endpoint, and is believed as before.

| Option | Verdict |
|---|---|
| Wait for the endpoint for a fixed time | The transactions outlast any such time. A node keeps them for hours. |
| Have the follower withhold the comparison | The leader then takes the follower for stuck and moves the lease for ever, and no nonce gap is filled. A recovery would also wait, though its fence needs no pool. |
| The leader waits for every pool | Chosen |

**Test.** `TestAfterATotalRestartNoCallIsSignedUntilEveryPoolIsRead` failed with "slot carries two calls" for an endpoint that is down, hangs or is wrong.
`TestARecoveryEndsTheWaitForAPool` and `TestSignedCallsAreBumpedWhileAPoolIsAwaited` hold the two things that must not wait.
On real processes the tester's case now trades no key twice: plain, with the slow endpoint, with `once` and guarded. So does its control.

**Why no judge saw it.** The simulation's random rollbacks always leave a witness that remembers. Its rule of one call for each slot catches this once a story has none.

**Cost.** If the stores and the executors all restart while one endpoint is down, wrong or so slow that its head is too old, the shard gives no order a nonce until that endpoint answers, is removed from `rpc`, or a recovery is run.
A restart in which one store or every executor and signer kept running waits for nothing. The wait breaks the promise that one endpoint of three can fail at no cost, so it is open as [bug 321](bug-321-dead-endpoint-after-a-restart.md).

## Pools that no endpoint shows

A relay gives no pending nonce, so the same double needed no endpoint to be down there. Flashbots Protect tries a transaction for 25 blocks. So on a chain with relays, the leader now also waits for that many blocks and block times.
By then a lost call has been mined, which halts the shard, or dropped. `TestAfterATotalRestartNoCallIsSignedWhileARelayMayHoldALostOne` failed before. I did not run that case on real processes.

**Cost.** After such a restart, the whole shard's new orders wait for those blocks: five minutes on Ethereum, and 5 s on Base. An election begins the count again.

**Still open.** An OP Stack sequencer keeps a transaction that it cannot yet mine for hours, and no other node's pending nonce counts it. No pending nonce counts one behind a missing nonce either, and a relay may keep one for longer.
No wait covers those. `TestOpenBug215ALostCallInAPoolThatNoEndpointShowsIsNoticed` shows the first.

The one complete fix that I see is the recovery's fence: a window of no-ops on each lane after every such restart. It would replace both waits. It is **not built**.
It needs a new rule in the ledger, costs 16 no-ops for each lane on Ethereum, 128 on Base and 5,000 on the simulator, and needs an answer for lanes that are paused or have no funds.

## The fence

[That fence](restart-fence.md) is now built, from version 7, and replaces both waits. The tests named above went with them.

**Tests.** `TestALostCallThatNoEndpointShowsIsNoticedIfItIsMined` has the sequencer and the relay. `TestALostCallBehindAMissingNonceDoesNotRunBesideItsRepeat` failed before. `TestAfterATotalRestartNoCallIsSignedWhileAnUnreadPoolMayHoldALostOne` and `TestALostCallThatTheFenceReplacesRunsOnceWhenItIsRepeated` have the dead endpoint, with each winner.

**Rerun.** On real processes the tester's case trades no key twice: plain, with the slow endpoint, with `once` and guarded.

**Still open** for a window of over 256, and for a reorg of the fence. That page says what was tried.
It is also open for a lane that gets no no-op mined for 90 s. [A shorter wait](bug-350-one-lane-holds-up-a-restart.md) doubled trades, and was undone.

## From version 8

A review, by a model, found no fix from the disks alone. I checked each way past the fence by itself. In all of them a power cut and a rollback leave the same disks and the same chain, so whatever is done after one is done after the other.

| A lost call escapes through | Can that be closed? |
|---|---|
| A reorg of the fence | Only by waiting for finality after every power cut, which is a quarter of an hour without stops on Ethereum. Before that, no block shows that the call cannot run. |
| A lane that cannot pay for its fence, or gets none of it mined | Only by letting one dead or poor key stop its chain for ever after a power cut. Its nonces cannot be used without it. |
| A lane that was paused, or waited [to be accepted](used-keys.md), before it started | The same. Kestrel may not spend that key's nonces. |
| A window of over 256 | **Yes,** so the review's argument does not hold here. It was only a choice of cost. |

**That part is fixed.** The short fence was made for the simulator's window of 5,000, but applied to any chain on which an operator had set over 256. Now only anvil and the simulator have it.
The cost is that such an operator's lanes each pay for a whole window of no-ops after a power cut, and orders wait for them. No public chain's preset is affected.
`TestAWideWindowIsFencedWholeOnAChainThatIsNotForDevelopment` is the expected failure's story with a window of 1,024, and fails without the fix. With the simulator's own window that story still doubles a key, which the guarantees say.

The guard could shut out a lost carrier if a ticket were derived from its order's key. Each order would then pay for a new word of storage, where tickets now share one. That was not built.

The first three are stated in the [guarantees](../docs/guarantees.md#where-an-answer-can-be-wrong). `TestALostCallThatAReorgPutsInPlaceOfTheFenceHaltsTheShard` holds that such a call is noticed, and `TestARepeatWaitsForAKeyThatIsAwayWithItsLostCallBehindAMissingNonce` that a silent lane is waited for.
