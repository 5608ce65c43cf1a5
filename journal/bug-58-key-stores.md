# Bug 58: a key store's passing trouble stopped signing

**Found by** two independent testers, which were models.

| How it showed | Cause | Fix | Test, which failed first |
|---|---|---|---|
| A token was away for 0.5 s, and nothing was signed until a restart. A new token never loaded. | A PKCS#11 module was started once, and SoftHSM looks for tokens only then. | A missing token or a device error restarts the module, at most every 2 s, between uses. | `TestATokenThatIsNewOrWasAwayIsFound`, at its new token |
| One disabled KMS key of four kept both signers from starting. | The first key that could not be read ended the start. | The signer starts with the key's configured address. Every signature is verified against that anyway, so the key needs no second opening. A wrong address, or no readable key, still ends it. | `TestAKeyThatIsDisabledAtTheStartStopsNoOther` |
| One signer was throttled, and the other was never asked. | Signers were taken to share a quota. | The next write goes to another signer. That adds no call. | `TestTheNextWriteAfterAThrottledOneGoesToAnotherSigner` |

A lane that cannot get signatures still shows `slow_checks`, but now with the signer's name and the key store's words.

**On real processes,** with SoftHSM and a KMS emulator, all four cases and their controls passed. I did not run the case of a token behind p11-kit, or any real HSM.

**Cost.** While one token is missing, the module's other tokens log in again every 2 s. A restart waits for calls in flight, so a token that hangs beside one that is missing would hold the module's others.

**A gap in the fix.** Another independent tester, a model, found that a store which hangs held the start for 30 s for each of its keys, since they were read in turn: a sound key waited 90 s.
Stores are now asked side by side, and a start that has one key to serve ends after 3 s without an answer. A reload still waits for every key. `TestAKeyStoreThatHangsAtTheStartHoldsUpNoOtherKey` failed first.
On real processes the sound key signed 3.6 s after the start, and 3.7 s in the control, where the store answers 500. The cost is that a wrong `uri` on a slow store shows only at its first signature, which is refused.
Asking for every key at once was rejected: it would open a session of an HSM for each.

**Two more gaps,** found by another independent tester, a model. A PKCS#11 library was loaded as its keys were named, before any of this, so one that hung or failed as it started held or ended the signer. It is now loaded at its first use.
And keys that hung held up the others of their own store, for 30 s each. The next key is now asked after half a second.
`TestNamingAKeyAsksNothingOfItsModule` and `TestAKeyThatHangsHoldsUpNoOtherOfItsStore` failed first. The test above counted the requests that hung, and now fails if the start lasts until one has timed out.
On real processes the sound keys signed after 2.6 to 5.7 s in the three cases, where they had waited 61 s or for ever. The control passed. The cost is that a wrong `module-path` is only a warning if the signer has another key.

**A key that was away showed nowhere.** Another independent tester, a model, started a signer with a PIN that its token refuses. `status` was healthy until an order needed the key. The signer now raises `key_unread`, and asks for the key every 2 s until it is back.
`TestAKeyThatIsDisabledAtTheStartStopsNoOther` now demands both. On real processes the idle cluster was `degraded` and named the PIN's file, and the warning ended once that was mended.
A key that goes away after the start is still noticed only at its next use. Asking for every key all the time was not tried.
