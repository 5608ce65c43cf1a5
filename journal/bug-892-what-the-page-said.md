# Bug 892: the page's timeline, dialogs and figures misled

**Found by** an independent tester, a model, in Chromium. **Fixed.**

| How it showed | Cause | Now |
|---|---|---|
| A guarded try was "given up" after the order's trade. | A try's `ended_at` becomes the time at which its carrier can no longer run it. | A closed try is told at its signing, as "later given up". Keeping both times would add a field to every try. |
| A stop whose endpoints were all down showed an old price. An order on a paused chain only "waited for lane". | The order says nothing of its chain. | The reading has its age, and an open order shows its chain's trouble. |
| "Cancel them" counted 4, and 6 failed. | Orders that are `after` a cancelled one were in no count. | They are counted apart. |
| Resume's queue was "now" for as long as the dialog stayed open, and lacked a silent shard. Resume and Release promised that orders go. | Wording | It gives its time, says if it is partial, and names what else can hold an order. |
| After a change from the command line, Pause failed at every press. | It sent the version from the dialog's opening. | A pause reads the version as it is pressed. A resume still does not. |
| After a lane was paused, the keyboard's focus was on another lane's Pause. | Rows are patched in place, and had been sorted again. | The focus follows its button, or leaves if that has gone. |
| Behind a tight quota, the time to drain was "10 min" with 78 s left. | A pace was promised after 7 s, when only a few orders had been signed. | It is unknown until 32 have. At 25 calls a second, the simulation's first promise was 8.4 times too long. It now comes after 19 s, and is within a tenth. |
| With a shard down, the "paused" banner had another setting's time. | The lanes then show as paused, each with its own last change. | A lane that its chain pauses names the chain's change. |
| Banners had raw backticks, and a heading could collapse to one letter a line. | | They show code, and that heading does not wrap. |

With a shard down, a watch's subjects still show only an error. That is true, and was left.

**Cost.** Where fewer than five orders are signed in a second, the time to drain and an order's `eta` are unknown for longer.

**Tests.** The page's `admin`, `guard`, `lifts` and `page` tests, `TestATimeToDrainBehindATinyQuotaIsNotTakenFromTheFirstFewOrders` and `TestALaneThatItsChainPausesNamesTheChainsChange`. The heading and the dialog's note of a silent shard have no test.
