package consensus

import "testing"

// Bug 1020.
func TestALeaderIsStalledByOneSlowEntryAndNotByTheirSum(t *testing.T) {
	const inFlight, slowTicks, stalledTicks = 4, 40, 70
	for ticksEach, stays := range map[int]bool{slowTicks: true, stalledTicks: false} {
		for seed := range uint64(10) {
			w, leader := calm(t, seed)
			w.idle(10)
			term, end := leader.term, leader.now.index+inFlight
			for range inFlight {
				leader.propose()
			}
			var slowed *Task
			each := ticksEach * stepsPerTick
			w.until(inFlight*ticksEach+20, func() bool {
				if task := leader.task; task != nil && task != slowed {
					slowed, leader.taskDue = task, w.now+len(task.Entries)*each
				} else if task != nil && (leader.taskDue-w.now)%each == 0 {
					leader.do((*Core).EntryDone)
				}
				return false
			})
			if stayed := leader.term == term; stayed != stays || stays && leader.now.index != end {
				t.Errorf("seed %d, %d ticks an entry: it leads term %d after %d, and is at index %d of %d", seed, ticksEach, leader.term, term, leader.now.index, end)
			}
		}
	}
}
