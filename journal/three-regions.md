# Three regions

**The question for separate machines.** Does a cascade of ten times the size hold across three regions, when the leader's region loses power at its peak? Does its distant backup then restore whole, with no second trade?
And are the needless elections under large cascades, and the collapse of guarded `T10`, Kestrel's or the host's? One shared machine cannot tell, since runs there have been starved, and it cannot lose unsynced writes.
