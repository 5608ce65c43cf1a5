package dispatch

// Testified judges what the witnesses have said, as a step begins by doing. A step must follow, and one will do for them all.
func (l *Leader) Testified(now Clock) {
	l.now = l.leap.judge(now)
	l.stepWitnessing()
}
