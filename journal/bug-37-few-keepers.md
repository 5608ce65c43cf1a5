# Bug 37: orders were lost where few addresses may make a call

**Found** by two independent testers, which were models.

**How it showed.** With one keeper among four addresses, a stop without `gas_limit` was never sent. With rights granted for each trader, 10 of 16 sound orders failed as `simulation_reverted`.

**Cause.** Choosing a gas limit takes a second check, which went to another lane and reverted there. After two reverts a stop rested and forgot all it had learnt.
And a cross-check asked only one address that had lately passed the same function, for any trader.

**Fix.** An order that has reverted somewhere goes back to the lane on which it passed. A stop tries every working address before it rests, unless 128 or more orders are ready; then it tries two in each round, as before.
A cross-check asks every address.

**Tests.** `TestAStopFindsTheOneAddressThatMaySendIt` and `TestARevertIsCrossCheckedFromEveryAddress` fail without the fix. On real processes the stop is sent at once, and 0 of 16 orders fail. Both controls pass.

**Cost.** An order that really reverts is simulated from every address. With rights for each trader, `address_lacks_rights` still names addresses that lack them for only some traders.
