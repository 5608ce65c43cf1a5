# Bug 153: a bot's token used an owner key

**Found by** an independent tester, a model.

**How it showed.** A token that was confined to a prefix could call any function on the allow list, from any key. It did not even have to name the owner's key: a call that reverts from one address is tried from the others.

**Rule.** Two things are declared. A token names its contracts, functions and signers. A key with `named_only` sends only the orders that name it, and is closed to every `submit` token that does not list it.

| Question | Choice, and what it beat |
|---|---|
| May a token without limits name a kept key? | No. Otherwise marking a key would protect nothing until every older token had been replaced. |
| What of an order that names no signer, from a token that lists some? | 403. Filling one in would change the order's content, and a set of signers in each order would reach the ledger and every choice of a lane. |
| Pairs of contract and function? | Two lists, both cut by the allow list. Two tokens say the rest. |
| Who enforces `named_only`? | The leader, which alone pairs orders with lanes. A signer never sees whether an order named it. The ledger could only repeat the leader's file. |
| Whose file counts? | Any node's, as with finality. The key is a part of the configuration, so `status` names a node that differs. |
| Should a key be kept by default? | No: an order without `signer` must have some key, and Kestrel cannot know which has special rights. |

**What else had to know.** An `exclusive` or `after` order used to follow its predecessor onto its lane, and now waits for finality behind a kept key.
A kept key is no longer an "other sender" that refutes a revert, nor the lane that is reserved for urgent orders or tries a lower tip.
My first version let a kept lane pick its orders from the common queue. With the shared lanes paused, a named order then starved behind 200 others, so it now waits at its lane.
One with `exclusive` or `oco` still goes through the queue, so while no shared lane works the leader takes such orders out of it once a second.
The tokens file had been hardened against a prefix that is cut off or wrapped. The limits share those rules, and a field that is not known voids its line.

**Tests.** `TestATokenKeepsToItsContractsFunctionsAndSigners` on processes, `TestAKeptKeySendsOnlyWhatNamesItThoughNoOtherLaneWorks` and `TestNoOrderFollowsAnotherOntoAKeptKey` in the simulation, and `TestNoSlipInALineLiftsALimit`.

**Cost.** No gas and no calls. A kept lane gives the others' orders no room.

## The test

An independent tester, a model, tried each limit with seven tokens, revisions, and flags as people mistype them. It sent 1,200 orders with `exclusive`, `oco` and `after` beside a kept key, through paused lanes and an election. No unnamed order used that key.

| Found | Mended |
|---|---|
| An executor whose file lacked `named_only` let any token name the key, though the manual said that one node's file was enough. A file that is cut short before that last line loads without it. | The leader tells every node which keys any file keeps. `TestOneNodesFileKeepsAKeyFromATokenThatDoesNotListIt` |
| With only a kept key working, unnamed orders said that they waited for `room`. | They wait for `lane`. `TestAnOrderWaitsForALaneWhileOnlyAKeptKeyWorks` |
| An `exclusive` or `oco` order that named that key then waited behind them, as this page had warned. | `TestOrdersThatTakeTurnsOnAKeptKeyGoThoughNoOtherLaneWorks` |

## Signatures that loaded as other selectors (part of bug 163)

The pattern for a signature checked its words and not its form. So `f(address,)`, `f(bool))` and `f(uint265)` were hashed, and allowed some other selector. A token's functions would have had the same fault.
The types are now reduced by the ABI's grammar, and anything left over is refused. `TestASignatureLoadsAsTheFunctionThatWasMeantOrNotAtAll`.
