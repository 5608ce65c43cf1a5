# Bug 345: a call whose sends hung was blamed after a second as the first

**Found** by [the mixes](mixes.md), once in 576, just after the clock came to count wall time. It was never released.

**How it showed.** Nine sends in ten hung, and a line of 2,400 was being mined a few at a time when its time ran out. The call that had just become the first got its no-op as `unincludable`, though no node had seen it. That counts against `rearm`, and so would have ended an order that allowed no more.

**Cause.** Three unanswered sends beside one answered ping were evidence enough. The old clock gave no first call its no-op without a turn, so the rule for blame had never had to ask for one.

**Fix.** It asks now, unless nodes took a later nonce from the same request. `TestAnUnansweredCallIsBlamedOnlyAfterAWholeTurn` shows it, and the mix passes. `auditBlame` was the judge that saw it.

**Cost.** A call that nodes do ignore, and that comes to the front so late, gets one more try.
