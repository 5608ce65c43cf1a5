package slot

// If three blocks do not fit in the promise, a call may get only one, so that its no-op has the second. Its order's next try then stands in
// for the block that it missed. See journal/bug-386-blocks-slower-than-20-seconds.md.

// holdsOnlyTwo reports whether the promise holds two blocks, and no third. They must leave a call time to reach its own, or a sound one
// would be given up. Slower ones are past saving.
func (b *beat) holdsOnlyTwo(v *View) bool {
	isSure := 3*v.Profile.BlockTime > promise || len(b.heads) == beatsKept // A few heads may show only missed slots.
	return isSure && 3*b.pace(v) > promise && 2*b.pace(v)+actsWithin <= promise
}

// makesUpForABlock reports whether a call goes on where a try with one block left off. It is raised at once, and one block may blame it.
func (l *Line) makesUpForABlock(s *Slot, v *View) bool {
	return l.beat.holdsOnlyTwo(v) && s.isCall() && s.followsOverdueTry(v)
}
