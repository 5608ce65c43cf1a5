# Halving what is refused or ignored

Chains and providers have limits that no header states, and each words its refusal differently, or gives none. Kestrel knew a few of those by their form, and each new form was a bug, such as [505](bug-505-only-small-transactions-are-mined.md).

**The rule.** If a large thing fails and both its halves pass, half its size is the limit. It holds for one step, and then doubles with each. One that is met again holds four times as long, up to 10 minutes. Anything as large that passes refutes it. `internal/chain/halving` is that rule, with no clock and no knowledge of what it measures.

## Carriers

A carrier is a *misfit* when it has several members, stands first in a stuck lane, has been skipped while its holder could act, and the newest block had the gas for it at a price that it offered. Then:

| Step | Why |
|---|---|
| Its members go on in carriers of half as many. | That is read from their tries, so it outlasts a leader. It holds for any lost carrier, whatever the cause. |
| All new carriers are half its bytes and gas, for 15 s. | Otherwise the next orders block the very lanes that the halves need. |
| After 3 s and two blocks, one lane gets its no-ops if none is free. So does a lane whose members may not leave. | A cascade fills every lane with large carriers at once. Only one is cleared, so that the others refute the limit if the chain had only paused. |
| The limit is learnt when **every** member has been mined in another carrier. | A member that no miner takes never is, so it teaches nothing. |
| Larger unmined carriers then get their no-ops. | Their lanes would stay blocked for 25 s. |

Those no-ops need version 8, and their reason is `delayed`, so they cost no try. Nothing shows whether a chain minds bytes or gas, so both are halved, and each is refuted by itself. The gas is what the members use. No member's limit is touched.

| Not chosen | Why |
|---|---|
| Learn once most members are mined, and excuse those that have ended | A hostile member that lets its own condition turn false would halve the chain's carriers again and again. The price: a misfit of which one member ends teaches nothing, and the next misfit must. |
| Take a lane's `stuck` as the evidence | It is also stuck while a send waits for quota, with empty blocks. A cascade behind a quota would have halved its carriers, and so needed more calls. The holder's count of skips leaves that time out. |
| Count a block that does not come as a skip | The first build did, and a seed of `TestPrivateGuardedSeeds` gave a no-op to a carrier that only tipped too little, on a chain without empty blocks. So such a chain shows no limit while it is idle. |
| Wait 4 s for the no-op | Tried first. An unknown error takes 2 s more to count as a skip, and two halvings on one lane then came close to 20 s. |

**What it does not do.** Each halving takes about 5 s. With one key, errors in unknown words, and a chain that takes no carrier of even two members, later orders need a third round, and some of 20 s expired. That case is left out of the test. With four keys, or with silence in place of the error, all confirm.

**Judges.** The simulation and the audit required 25 s before any such no-op. They now also allow one for a carrier of several members, with the reason `delayed`, if two blocks have lately left out such a carrier: itself, one ahead of it, or one that is not twice as large. The audit's test plants two violations of that.
