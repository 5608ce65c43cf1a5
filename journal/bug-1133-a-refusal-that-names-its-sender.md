# Bug 1133: a refusal that names its sender made a group of each key

**Fixed,** and never released. An independent tester, a model, found it.

**How it showed.** A venue took four of 16 keys, and its refusal spelled out the address, as OpenZeppelin 4 does. When the price came back for 20 stops among 6,000, they took 10 to 16 s, against under 2.

**Cause.** A poll groups the keys that end alike, and each stop is then rehearsed from one key of each group. Every refusal differed, so each stop took 13 rehearsals and not two.

**Fix.** A poll compares reverts without their sender's address, and the 20 trade in 2.4 s. The refused keys were then the largest group, so `status` blamed the role. A group whose revert names its sender now comes last.

**Test.** `TestRefusalsThatNameTheirSendersCostOneRehearsal` fails without the fix.

## A lead beside it that was no bug

The same tester suspected that one slow sift keeps later ones small. The script for that blocks 4,000 stops and delays every endpoint by 1.1 s, and none of 20 traded in 45 s.
The sifts had woken all 20. They stayed queued because no check can end within a `max_check_age` of 500 ms there, and `status` said so.

| Endpoints, one run each | The 20 traded in |
|---|---|
| 1.1 s away for 6 s, and then near for 5 s | 0.8 s |
| Always 300 ms away | 3.7 s |
| 2.1 s away for 15 s, which halves sifts, and then 300 ms for 1 s | 3.6 s |
| One of three always 2.1 s away | 5.0 s |

So a slow spell leaves no cost behind. Each sift that ends within a second raises the size again.
