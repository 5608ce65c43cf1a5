# Bug 122: a call whose checks took over a second was signed and never sent

**Found** by reading, during the work on [bug 78](bug-78-after-the-signature.md). The release has it too.

**How it showed.** With `max_check_age = "3s"` and endpoints that took 1.3 s for a simulation, an order was still `sent` after 40 s, and no node had seen it. Its lane was `stuck`. With 0.6 s it confirmed.

**Cause.** A call went out only within a fixed second of the start of a check, or while the checked block was the newest. On a quick chain, no check that took longer was either.

**Fix.** That time is now `max_check_age` for a first send, and at least that for a repeat (`lane/broadcast.go`).

**Test.** `TestACallFirstGoesOutWithinMaxCheckAgeOfACheck` failed first. On real processes the order confirmed after 3.6 s.

**Cost.** Whoever raises `max_check_age` past a second lets calls go out on checks of that age, as the setting says.
