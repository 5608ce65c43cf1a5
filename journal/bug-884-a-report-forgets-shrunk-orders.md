# Bug 884: `suspend report` left out orders that had shrunk

**Found by** an independent tester, a model. **Fixed**.

**How it showed.** Three orders passed under a suspension and expired. After `order_retention` the report lacked them, without a word.

**Cause.** A shrunk order has no rehearsal.

**Fix.** The leader proposes no such order for shrinking until its chain has no suspension. That needs no rule in the ledger: an ended order gets no new pass, and a later suspension counts an old one only if it takes over from one that stands.

**Cost.** Those orders stay whole for as long. While a suspension stands, the leader reads each order that is to shrink before it proposes that.

**Test.** `TestWhatAReportNeedsIsNotOfferedToShrink`.
