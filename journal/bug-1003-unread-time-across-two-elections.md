# Bug 1003: a story counts a moment too much as unread

**Open.** The simulation found it, in one of 3,000 new seeds at 413fea11.

**How it shows.** In seed 208001257 a stop fires just after two elections, 0.35 s apart. Its story says that its trigger was unread for 307 ms, where the judge allows 300. That is the judge's slack, so it had seen no lull at all.

**Cause.** Not traced, nor whether the story or the judge is wrong. [Bug 891's fix](version-9.md) lets a new leader count from its predecessor's last saved reading, which is the first place to look. The judge was left as it is.

**Test.** `TestOpenBug1003AStoryCountsNoTimeAsUnreadInWhichTriggersWereRead` plays that seed with `KNOWN_BUGS=fail`.
