# Bug 582: one node's cap is charged to a sound order

**Fixed in version 8.** It was the last row of [bug 563](bug-563-rare-storms.md). `TestOneNodesCapBlamesNoCall` scripts it.

One of two nodes refuses every send for its own cap. I scripted four states of the other, each with either node capped.

| The other node | Result |
|---|---|
| Answers | The order confirms, and nothing is blamed. |
| Is silent from the start | The same. |
| Falls silent once the call is signed | In one of the two, the try is `unincludable` after 35 s. |
| Acknowledges sends and drops them | In both, it is `unincludable` after 25 s. In one the detail names the cap. |

So one endpoint's word decided it. A slot kept only its last complaint, and not who made it. `obstacle` took `NodeLimit` as the call's own fault, and `wasShunned` then blamed it.
The try counted against the order, which could fail for that reason though it was sound.

**The fix.** A send's result names the endpoint that answered for each transaction, and the slot keeps each one's last word, through bumps that leave the gas alone.
Once any endpoint has refused a call for its content, it is `unincludable` only if a quorum refused it, or a quorum took it. Otherwise it is `delayed`. The no-op comes when it did before.

| Not chosen | Why |
|---|---|
| Call every refused try `delayed` | A call that every node refuses for its size would never end. |
| Count one refusal and one acknowledgement as two words | That is the table's last row. They do not agree on anything. |

**What it costs.** With two endpoints, a call that one refuses and that miners also shun went on until its deadline, with growing rests. That became [bug 1110](bug-1110-a-shunned-call-that-one-node-refuses.md).

**What is left.** The words are the holder's own, so a new holder starts without them. [Bug 896](bug-896-a-dropped-call-is-charged.md) covers an endpoint that acknowledges and drops, where its pool shows that.

**The checker** required that a miner had seen any call that is blamed. A chain's only node is a quorum, and its cap turns a call away unseen. `TestTreasurySeeds` seed 3 came to draw that, so the checker now allows this one case, for a call that the node did refuse.
