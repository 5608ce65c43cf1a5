# Bug 115: a mistyped key in an adoption made the right key trade twice

**Found by** an independent tester, a model.

**How it showed.** An adoption file had its columns lined up with spaces. `adopt --file` said "5 done", and the three padded keys traded again after `resume`.

**Cause.** With a hash, any key that the ledger did not know could adopt a transaction, even while a known key made that very call.

**Fix,** from version 5. The ledger refuses such an adoption, and names the known key. It also refuses an unknown key that begins or ends with a space. `--other-call` overrides both.
Trimming the file's keys was rejected: spaces are legal in a key, and it would catch only one kind of slip.

**Test.** `TestAMistypedKeyTakesNoTransactionWithoutAFlag` failed before the fix. On processes, the tester's case and its control passed.

**Across shards.** A second tester found that the first fix asked only the mistyped key's shard. A slip in a tag can move the key to another, and 2 of 12 such keys traded twice.
An unknown key now needs the flag for any transaction of another shard. For one of its own shard, the API first asks the others for a key with that call, which a person may have sent by hand.
`TestAnUnknownKeyTakesNoTransactionThatAnotherShardsKeyMayHaveSent` and `TestAnAdoptionNamesAKeyOfAnotherShardThatMakesTheCall` failed before that.

**Cost.** With several shards, adopting for unknown keys takes two more rounds. A key from the operator's records that shares its call with a known key needs the flag. Another slip in a key whose client has not replayed cannot be told from a right key.
