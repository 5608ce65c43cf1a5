# Bug 16: a confined token reached outside its prefix through tags

**Found by** an independent tester, a model.

**How it showed.** The token `{acct-17}bot-` superseded a stop-loss of `{acct-17}risk-` by using its `oco` name, and read another's key in `last_check`. The token `b-` put 20,000 orders under another team's tag, whose own order then waited 35 s.

**Cause.** The guard asked only that the prefix start with `{`, and only for `oco` and `exclusive`. Sets, turns and rations go by the tag.

**Fix.** `oco` and `exclusive` need a prefix that covers every key which starts with the tag. A token whose prefix begins no tag may use none. That refusal comes after the key is looked up, so the retry of a saved order still gets 200.
A `last_check` that names a key outside the prefix is reworded. That rule looks for the tag in the text and not for known sentences, so new wording is hidden too.

**Tests.** `TestAConfinedTokenStaysOutOfOthersTags` and `TestAConfinedTokenIsNotToldWhoseOrderItWaitsFor`. Both fail without the fix.

**On real processes.** The original case passed for a poor reason: its victim's token was as narrow, and got 403 too. With the victim's orders sent by an unconfined token, the stop confirmed and no key was shown.
The other team's order waited 0.1 s. Both controls passed.

**Cost.** Tokens with such prefixes lose those features. A prefix such as `{acct-17}bot-` still shares its tag's place in the queue, which its operator chose.

## A key whose tag is not at its start

If an unconfined token gave `risk{a}stop` an `oco` name, the token `{a}` could join that set and supersede it.

| Option | Verdict |
|---|---|
| Split sets by the text before the tag | Both legs of today's brackets would trade. |
| Refuse such keys where a confined token has the tag | A new token would break other programs' stops, and orders from before the token would stay exposed. |
| Refuse only the order that would mix the two in one set | Chosen. The others were not built. |

The API says whether an order's token has a prefix. From version 5 the ledger refuses such an order if its set has an open member that does not start with the tag, and otherwise marks the set.
A marked set refuses such members. Both get 403. In a recovery the refused order counts as naming no set, as below.

**Tests.** `TestAConfinedTokenSharesNoSetWithAKeyOutsideItsPrefix` and `TestAnAdoptedKeyOfAConfinedTokenEndsNoOrderOutsideItsPrefix` fail without the rule. They replace the open test, whose store was a script that accepts everything.
On real processes the release superseded the stop. This build refused the second order in either sequence, and took both under different names.

**Cost.** One more record for each set that a confined token uses. A team that uses a name first gets the outsider's order refused, which its client is told.

An independent tester, a model, then showed that a confined token could revise a member that an unconfined one had put in such a set, and so supersede the outsider. Members were exempt from the rule.
Now only their retries are. `TestAConfinedTokenRevisesNoMemberOfASetWithAKeyOutsideItsPrefix` failed first, and the tester's case and its control pass.

## A fault in the fix

An independent tester, a model, found that the stricter rule for `oco` and `exclusive` ran before the key was looked up. After an upgrade, the retry of an order that had traded got 403, which says that nothing was saved.
That rule now runs with the others that a saved order may break, so the retry gets 200.

## A fault in that repair

A third tester, a model, found that the refused order now reached a recovery's rules. The token `{a}bot-` submitted its adopted key again with `oco`, or replayed it so, and the set's stop-loss failed as `superseded`.

The API now marks an order whose token may not use its set as `Confined`. From version 5 the ledger takes such an order to name no set, both as a replay and as the repeat of an adopted key, unless the saved order is in that set already.
Ignoring the set of every refused order would have been shorter. But an order that a new policy forbids may have run in its set, and its other leg would then trade.

`TestAnAdoptedKeyWinsNoSetThatItsTokenMayNotUse` failed before this. `TestTheStoreIsToldOfASetThatATokenMayNotUse` covers the mark. On processes the tester's two cases and their control passed.

**Cost.** One byte for each submission, in requests and in the log. Entries of version 4 keep their effect, so the fault stays until the shard is at version 5.

## A set from before version 5

It has no mark, so an outsider could still join it and be superseded.

The API now says whether some confined token has an outsider's tag. If one has, the ledger takes any member from before version 5 that starts with the tag for that team's: open, signed, or the set's winner.
Comparing `submitted_by` with the tokens' names was rejected: version 3 recorded none, a token can be renamed, and a set does not remember its winner.

`TestASetThatATeamMayHaveJoinedAtVersion4TakesNoKeyOutsideItsPrefix` replaces the open test, which failed before the fix.
An independent tester, a model, got past the first fix with such a member's successor, which is a newer order. The rule now goes by the first order of its line.

**Cost.** Where a team has the tag, an unconfined program that adds `risk{a}stop` to its own set from before the upgrade gets 403 too. Two such keys that already shared a set at version 4 stay in it, since splitting it would let both trade.
