# Bug 581: two more ways past a used key

**Fixed.** Once a pause no longer took a new chain [past a used key](used-keys.md), two ways were left.

| Way | How it showed |
|---|---|
| The key is removed from the configuration. | On real processes, in bug 376's history, the repeated order traded twice. With the fix it waited, beside three lanes that named the command. |
| The lane is paused before its nonce has been agreed. | Only in the ledger: `TestAKeyThatIsPausedBeforeItIsReadHoldsANewChain` failed first. |

A pause now plays no part in the rule. A paused lane is read like any other, so an unused one holds nothing up. A removed key is passed over unless it is known to be used and its nonce has not been accepted.
A paused or removed lane does not show `used_key`, so the lanes that wait for it give the command.

The simulation had stood in for a key that is yet to be imported with a lane that was paused and unread, which is the second way. It now also retires that key while the others start. No assertion changed.

**What is left.** A key that is removed before it has been read is passed over, like one that the configuration never had. So is one that is removed while a transaction of it is pending. [Neither holds in a restart](bug-376-chain-that-had-not-started.md#lost-calls-that-nothing-shows), so both need stores that look new.
