# Choosing a gas limit

An order without `gas_limit` was signed with its estimate, plus a quarter, plus 40,000. The estimate is of a block that is already mined, and nothing ran the call with the signed limit.
Three small contracts lost orders that way on go-ethereum, and the first two on anvil and the simulator too:

- *upkeep* spends 480,000 gas more on its first call in each block. The estimate misses that whenever the newest block has had a call.
- *gated* succeeds and does nothing unless it has 900,000 gas left. Its orders were `confirmed`, with no effect.
- *toggle* has two slots that are full when it is checked and empty when it runs. Under Amsterdam's prices each costs 108,020 gas, not 20,000.

## The options

`TestGasOptions` (added in e317f4f, since removed) mined ten blocks of four calls with the limits that each option chose. The figures are from go-ethereum 1.17.10, for a call that needs about 44,000 gas.
anvil 1.7.1 lost the same orders. So did the simulator, except that its pending block is the latest, and it refuses overrides.

| Option | Lost of 40: upkeep | gated | Limit of a plain call | Calls an order | Round trips a batch |
|---|---|---|---|---|---|
| The old margin | 20 | 40 | 95,074 | 1 | 1 |
| Add the estimate again, and at least 200,000 | 20 | 40 | 295,074 | 1 | 1 |
| Estimate at `pending` | 0 | 40 | 95,074 | 1 | 1 |
| Estimate with the next block's number and time as overrides | 0 | 40 | 95,074 | 1 | 1 |
| Also one `eth_simulateV1` of the batch, with all the gas there is | 0 | 40 | 95,074 | 1.25 | 1 |
| **And a second, with the limit to be signed** | 0 | 0 | 95,076 | 1.65 | 1.1 |

A margin only moves the threshold, and triples what a block must have free, what the balance must reserve, and what a chain that charges the limit takes. `pending` names no block, so it is no check.
It also passed here only because the pool was empty: a waiting call would have done the upkeep. Overrides are the cheapest cure for upkeep, but leave the gated call silently without effect.
Only comparing two runs shows that a call does the same with its limit, and only `eth_simulateV1` reports the gas that a run used.

## Keeping it to one round trip

The limit is known only once the estimate is back. A second round trip within the check would put every order past `max_check_age` on an endpoint 300 ms away. So the second
simulation tries a guess, in the same request: the last limit signed for that function. It is taken if it has nearly the whole margin and is at most twice too high. Otherwise the order
goes back to the leader with a better limit, for a check of its own. The 1.1 above is the first batch, which has no guess.

Sixteen calls share a simulation, since go-ethereum gives them one cap of 50 million gas. So a backlog costs an eighth of a call more for each estimated order, and a lone order two. In T1, where a tenth of
the orders are estimated, there were 0.095 simulations an order. Calls in one simulation see each other's effects, so it never decides a verdict.

## Wrong guesses

- anvil ran the first simulated call in the block that it started from, and still lost 9 of 40 to upkeep. Naming each block's number cured that.
- When a run differed, later ones in its simulation were at first not trusted to raise their own limits, and limits doubled. A batch of gated calls took 18 round trips. Trusting them, and raising four times, takes 4.
- The header's `blockAccessListHash` was to show Amsterdam. go-ethereum's development chain has the dear storage without it. Each lane now runs a few bytes of creation code once a minute, which
  measure a slot's price on any chain. Always assuming Amsterdam would have taken the plain call from 95,000 gas to 271,000.

## One call spoilt its neighbours

A call that is invalid, such as one whose value the signer cannot pay, fails the whole `eth_simulateV1`. Its neighbours then got the wide margin, and beside one such order all
11 gated ones confirmed and did nothing, on all three nodes. A call that fails only because of an earlier one, or is left short of the shared 50 million gas, was treated the same.

| Option | Verdict |
|---|---|
| Simulate calls with a value alone | It cures one cause of three. |
| Split a failed simulation within the check | A second round trip puts the whole batch past `max_check_age` on a distant endpoint. |
| **Send the order back, and simulate any order that comes back alone** | Kept. It needs no new message. Each such order costs two more calls on each endpoint. |

The wide margin is now only for a call that fails alone, or for endpoints that cannot simulate. A simulation that is not answered signs nothing.

## anvil still lost one upkeep order in 40

While anvil adds a block, it answers for the parent from the new state. The contract then already holds the next block's number, so a call simulated in that block skips its upkeep.
I simulated beside a loop that mined every 20 ms. In the next block, 347 of 7,899 runs showed 45,812 gas for 533,239. In the one after it, none did. Each simulation now starts with an empty block.

## What is left

Where no endpoint simulates, the second option is all there is. State can change after any check, by more than a margin. A gated call climbs to its limit anew for each order.
