# Bug 18: echoed credentials reached logs, status and clients

**Found by** an independent tester, a model.

**How it showed.** A provider quoted the `Authorization` header, or its key without the `key_` before it. A receiver's broken reply quoted the webhook's path. That gave 12 pairs of a secret and a place, one of them a confined token's `last_check`.

**Cause.** Only the URL's whole parts were hidden. For webhooks, net/http's error quotes the receiver's bytes.

**Fix.** Any eight characters in a row of the path, the query, the user, the password or the header's base64 are blanked, in any case, and so are a short password and a long label of the host. Refusals are classified before that,
since a wider net would otherwise garble the words that are matched. A failed post gets one of four fixed texts. The executor and `doctor` also silence the standard logger, where net/http quotes what a server sends out of turn. That last path was found by reading, and has no test.

**Tests.** `TestNoFormOfACredentialIsRepeated`, `TestWordsInAURLDoNotChangeWhatARefusalMeans` and `TestAFailedPostRepeatsNothingOfItsReceiver`. All failed first.

**On real processes.** 0 pairs, and 0 in the control.

**Cost.** A webhook's failure says less.

**Other encodings.** A key that was echoed in hex, in base64 or percent-encoded still showed. Searching for those too left base32, and no search can find every encoding. So the rule is now the other way round:
if an endpoint's URL can hold a credential, its errors are shown only in listed words, with three short numbers at most. The search for encodings is gone.

`TestNoEncodingOfACredentialIsRepeated` has nine encodings, among them the base32 of the open test, which failed until now. `TestUsualErrorsStayReadableBesideAKey` holds that common errors are unchanged. The tester's case still gives 0 pairs on real processes.

The cost is that a rare word in such an endpoint's error is blanked, and so is a revert's reason that a node gives only as text. Revert data is the contract's, and clients get it whole.
A provider that wants to publish its key could forge such data, or spell the key in its choice of words. That is no echo, and it holds the key already.
