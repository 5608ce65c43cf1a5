# Bug 1161: a story can blame a cause that came after its order's block

**Found by** the simulation: `TestPrivateGuardedSeeds`, seed 820056, at 38a52f02. **Open.**

**How it showed.** A guarded order's try was given up, and the order then waited through a halt. The try had been mined after all, at about the start of the halt. The story said 1.139 s of `pause`, where at most 0.17 s lay before its block.

**Cause.** The story must then be cut back to that block. It holds only a total for each cause, so `Story.Cut` cannot know which came last. It takes the time from the causes that usually do, such as `block`.
The total is right, and so is the order's result. Only the causes are wrong, by at most the time that is cut.

**No fix was built.** One would save the totals with each try as it is given up, and go back to them, which changes a stored format. Calling the doubtful time `unknown` needs no new field, but would lose the causes of the many stories that are cut rightly.

**Test.** `TestOpenBug1161AStoryBlamesNothingThatCameAfterItsBlock`. The simulation's judge has no excuse for it, so a new seed can fail with "says that it waited".
