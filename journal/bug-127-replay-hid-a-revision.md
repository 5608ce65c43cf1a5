# Bug 127: a replay hid the revision that had run

**Found by** an independent tester, a model.

**How it showed.** Two stops made the same call, and the first traded. Its client had not heard that, and sent a revision with another size, which got 504 as the stores were lost.
After the restore it replayed as the manual said. `adopt --unique` gave the trade to the other stop, and the first traded again. The last release does the same.

**Cause.** The rule was to replay each order "in its last revision that was not refused". A revision with no verdict may never have been saved, and then the one before it ran. The stores heard only one key with that call.

**Fix.** The rule is now the last revision that was accepted, and each later one with no verdict. The stores already kept a claim for each call of a key, and both clients give a result for each entry, so only the manual and the clients' descriptions of a history changed.

No rule in the stores could do it. They cannot know an earlier revision's call, so they would have to doubt every match while any replayed order has a revision, as every trailing stop does.

**Test.** `TestAReplayOfARevisionWithoutAVerdictHidesNoTrade` follows the new rule on real processes. With the old history, `adopt --unique` adopts the wrong key, and it fails.

**On real processes.** With the TypeScript client and the new rule, the match was `ambiguous`, and there was one trade. The tester's script, by the old rule, still traded twice.
An exit that had wrongly shown `out_of_turn`, because its entry's call was hidden in the same way, no longer does.

**Cost.** A program must keep the revision that was last accepted until a later one is, and one that replays by the old rule keeps the risk.

**What that broke.** Another independent tester, a model, replayed a short-lived stop and the revision that had extended it. After the recovery the first was saved as `expired`, and the second came too late.
Both clients now send each key's newest revision before its older ones. `TestAReplayGivesEachKeysNewestRevisionFirst` failed first. The tester's stops all stay now, and the first case still trades once.

At first they sent the older ones in a second request, which moved a revised order behind later ones, and a tester saw exclusive orders swap. A key's revisions now go together, at the place of its first, and the tester's script passes with the TypeScript client.
If a full shard refuses only the newest, an older one can still be saved ahead of it.

## A plain client's roll

The manual told a client without a library to answer a new `roll` only if it shared its token. But `kestrel upgrade` during a recovery starts the count afresh, so a lone client was never counted again.
It now says to answer every one, as both clients do. The tester's script passes with that.
