# Bug 430: a key that a signer cannot read holds up its whole file

**Found by** an independent tester, a model. It added a key that the KMS denied to the signers, and then revoked an executor's certificate. Both signers went on admitting that executor. A narrower allow list would have waited too.

**Cause.** A signer started without such a key, but a reload failed on it. So a running signer refused a file that a restarted one would have taken.

**Fix.** A start and a reload follow one rule: the file takes effect, `key_unread` names the key, and the signer asks for it every 2 s. A silent key store holds a reload up for at most 3 s.
Taking the file as it stands would have let a mistyped `uri` stop a working key on every signer at once. So a key that moves signs from its old place until the new one has been read. A `uri` that names another address's key still fails the reload, since that is a mistake in the file.

**Test.** `TestAKeyThatCannotBeReadHoldsUpNoReload` failed before. No judge saw it, since no test changed a file in two ways at once.

**Rerun.** The tester's script passes, and fails on 27875349.

**Cost.** None while keys can be read.
