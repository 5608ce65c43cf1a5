# Bug 248: an imported key lent its rights to every submit token

**Found** by an independent tester, a model. A contract's owner key was imported as the manual said. A confined token named no signer, and 10 of 10 owner-only calls ran from that key.

**Cause.** A call that reverts is tried from the other addresses, and `named_only` had to be asked for.

**Fix.** `key import` and `key add --uri` add a key that existed before, and so may have rights. It is `named_only` unless the operator gives `--shared`. A key that Kestrel makes has no rights yet, and stays shared. So do those of `init --key-uri`, which are a new cluster's only keys.

Changing the default of the setting itself was rejected: every existing cluster would stop signing at the upgrade. So a key that was imported earlier stays as its table says, and the changelog asks for a look at it.

**Test.** `TestAnOperatorGrantsNoRightByAccident`. The tester's case and its control pass on real processes. Three older tests, which add a key in order to trade with it, now give `--shared`.

**Why no judge saw it.** The tests of rights all gave the flag.

**Cost.** A script that adds such a key for ordinary orders needs the new flag.
