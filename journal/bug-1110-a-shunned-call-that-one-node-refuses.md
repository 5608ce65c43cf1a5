# Bug 1110: with two endpoints, a shunned call that one refuses never ended

**Fixed.** A review of the journal, by a model, found it among the costs of [bug 582](bug-582-one-nodes-cap.md). The simulation reproduced it.

**How it showed.** One of two nodes refuses a call for its own cap. The other takes it, and miners shun it. Every try was `delayed`, so it blocked a lane for 25 s on each, 14 times in seven minutes. A stop has no deadline to end that.

**Cause.** Once a node had refused a call, it was blamed only if a quorum refused it or a quorum took it. With two endpoints that disagree, neither can happen.

**Fix.** If its last try ran out of time too, the two words count together. The node that took it must also count it in its pending nonce, where that can be read. The first try is still `delayed`.

| Tried first | What showed it wrong |
|---|---|
| No node has ever lacked it | The node that refuses it lacks it, so nothing changed. |
| Any acknowledgement counts on a repeat | A sound call's second try was blamed beside a node that drops sends, which is bug 582 again. |

**Cost.** Where no pool can be read, a later try is charged if one endpoint refuses it and the other drops it. Behind relays another call must have been mined meanwhile, as for any try.

**Tests.** `TestACallThatOneOfTwoNodesRefusesAndMinersShunEnds` failed first, with an election, a new holder and neither. `TestOneNodesCapBlamesNoCallHoweverLongTheOtherFails` guards bug 582.
