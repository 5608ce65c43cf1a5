# How clients see guarded orders

A program written for plain orders assumes that a hash, a nonce, a receipt and a fee each belong to one order. A carrier breaks all four. The aim was that such a program keeps working, and is never told something false.
These choices were made by reasoning and then tried on go-ethereum, anvil and the simulator. None was timed.

## A lookup by hash

| Option | Why not |
|---|---|
| Return the carrier | An old program gets a `confirmed` order with a key that it never submitted, though every member may have been skipped. A confined token would read other teams' calls in its data. |
| Return a list | It changes the reply's type for the clients of version 5. |
| **Return the first member that the token may read, with `members`** | Chosen. An old program learns of only one member, but all that it reads is true. It costs a second read, and each member's key in the stored manifest. |

A lane still names a stuck carrier by its own key, and the page links to that. So reading that key is the same lookup.
The first key was `carrier 0x…`, on the wrong belief that a client's key has no space. A client could have submitted it. It is now `carrier/0x…`.

## Logs and skips

A member's logs are a range of its receipt's, which the follower records and two endpoints agree on. Storing the logs would cost every order, and splitting the receipt again in the API would be a second copy of that rule.
A skip is a new `outcome` with a `skip_reason`, and no new state or failure reason, so old programs need no new branch.

## What is refused at submit

`postconditions` on a plain order, `append` on a guarded one, and a member that is too large for a carrier. Sending those plain in silence was rejected: the venue would see another sender, and a postcondition would go unchecked.
One function gives these refusals and the warning `orders_forbidden`, so an edit of the file that strands accepted orders is named too.

## The guard of `kestrel dev`

On simulated chains it is in the genesis. A deployment there would wait for a block of up to 12 s, might not fit a small block, and could be reorganised away by a fault run.
The simulator first installed it by itself, which made it import the product's contracts. It now only takes a list of accounts.

## What trying it as a user found

A model submitted 30 odd orders to a running cluster, and then followed the operator's steps in a test.

| Found | Now |
|---|---|
| With `simulate: false`, an order whose postcondition was always false paid for one carrier after another, since skips were free. | An undone call counts as a revert. |
| A `gas_limit` of all `max_gas` could only wait: a carrier of 16,772,916 gas leaves its call 16,329,982. | Over 31/32 is refused. |
| When no lane had verified the guard, `status` listed only the chain, without the cause. | Each lane's cause is listed. |
| `dev --guard --allow WALLET` guards the wallet too, so payments to it wait. | Kept, and the order says why. A venue is often deployed after its guard, so an address without code at the start proves nothing. |
