package endpoint

import "time"

// repeatSlow asks an endpoint once more for a check that it is slow over. A check may need its answer, and providers
// take far longer than usual over a request now and then, whatever it holds.
func (r *Request) repeatSlow(now time.Time) {
	for _, e := range r.set.all {
		last, count := r.asked(e, false)
		if count != 1 || !last.running || last.sample || !e.counts() || e.Budget.strained(now) {
			continue
		}
		quickest := max(e.records[r.subject].times.least(), e.records[Heads].times.least())
		patience := max(3*quickest, r.limit/3)
		if r.led != nil { // That shows how much work the question is.
			patience = max(patience, 2*r.led.ended.Sub(r.led.began))
		}
		switch slowAt := last.began.Add(patience); {
		case now.Add(quickest).After(r.began.Add(r.limit)):
		case now.Before(slowAt):
			r.wakeAt(slowAt, now)
		case r.led != nil || r.set.hedges[r.subject].Spend(): // If none has answered, all may be overloaded.
			r.start(e, last.Leads, false, now)
		}
	}
}
