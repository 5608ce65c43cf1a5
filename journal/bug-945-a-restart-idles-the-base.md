# Bug 945: restarting one store idled a long base

**Found by** an independent tester, a model. **Fixed.**

**How it showed.** A base's source was restarted after 25 s. The backup then read from none of five healthy stores for 101 s, and gave no cause.

**Cause.** It rested four times as long as a failed read had taken. That is meant for a failure that lasts, such as its own full disk.

**Fix.** It rests only once there have been more failures in a row than there are stores. Meanwhile it gives the cause, and goes on checking and pruning the target. The archive's passes do likewise, and rest at most six hours.

**Cost.** A failure that lasts reads each store once before the first rest.

**Test.** `TestTheStoresRestFromBasesOnlyOnceEachHasFailed`.
