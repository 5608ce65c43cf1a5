# Bug 18: echoed credentials reached logs, status and clients

**Found by** an independent tester, a model.

**How it showed.** A provider quoted the `Authorization` header, or its key without the `key_` before it. A receiver's broken reply quoted the webhook's path. That gave 12 pairs of a secret and a place, one of them a confined token's `last_check`.

**Cause.** Only the URL's whole parts were hidden. For webhooks, net/http's error quotes the receiver's bytes.

**Fix.** Any eight characters in a row of the path, the query, the user, the password or the header's base64 are blanked, in any case, and so are a short password and a long label of the host. Refusals are classified before that,
since a wider net would otherwise garble the words that are matched. A failed post gets one of four fixed texts. The executor and `doctor` also silence the standard logger, where net/http quotes what a server sends out of turn. That last path was found by reading, and has no test.

**Tests.** `TestNoFormOfACredentialIsRepeated`, `TestWordsInAURLDoNotChangeWhatARefusalMeans` and `TestAFailedPostRepeatsNothingOfItsReceiver`. All failed first.

**On real processes.** 0 pairs, and 0 in the control.

**Cost.** A webhook's failure says less.

**Other encodings.** A key that was echoed in hex, in base64 or percent-encoded still showed. Those are now blanked too, wherever the encoded text begins, and `TestNoCommonEncodingOfACredentialIsRepeated` failed first. That was not run on real processes.
No rule can do so for every encoding. A provider that wants to publish the key can spell it in revert data, which clients must get whole. It holds the key already, so that is its leak and not Kestrel's.
`TestOpenBug18ACredentialIsNotRepeatedInARareEncoding` shows it with base32.
