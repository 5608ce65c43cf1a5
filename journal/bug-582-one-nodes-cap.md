# Bug 582: one node's cap is charged to a sound order

**Open.** It was the last row of [bug 563](bug-563-rare-storms.md), whose seed passes now. `TestOpenBug582OneNodesCapBlamesNoCall` scripts it.

One of two nodes refuses every send for its own cap. I scripted four states of the other, each with either node capped.

| The other node | Result |
|---|---|
| Answers | The order confirms, and nothing is blamed. |
| Is silent from the start | The same. |
| Falls silent once the call is signed | In one of the two, the try is `unincludable` after 35 s. |
| Acknowledges sends and drops them | In both, it is `unincludable` after 25 s. In one the detail names the cap. |

So one endpoint's word does decide it. A slot keeps only its last complaint, and not who made it. `obstacle` takes `NodeLimit` as the call's own fault, and `wasShunned` then blames it.
The try counts against the order, which can fail for that reason though it is sound.

**Not tried.** Calling every such try `delayed` would also excuse a call that every node refuses for its size. The fix needs a send's result to say which endpoint refused, and blame only on a quorum's refusal.
