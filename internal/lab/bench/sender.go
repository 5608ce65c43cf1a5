package bench

import (
	"net/http"
	"regexp"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

// batchRefusal spares the load a second parse of each batch's reply.
var batchRefusal = regexp.MustCompile(`"status":(429|503)`)

// tally is what one or more loads did.
type tally struct {
	load.Counts
	Lateness []time.Duration
	// Refusals holds how long each 429 or 503 took to arrive.
	Refusals []time.Duration
}

func (t *tally) add(other tally) {
	t.Offered, t.Saved, t.Repeated = t.Offered+other.Offered, t.Saved+other.Saved, t.Repeated+other.Repeated
	t.Conflicts, t.Refused, t.Unknown = t.Conflicts+other.Conflicts, t.Refused+other.Refused, t.Unknown+other.Unknown
	t.Lateness, t.Refusals = append(t.Lateness, other.Lateness...), append(t.Refusals, other.Refusals...)
}

// sender is the load's client, which also times refusals.
type sender struct {
	*client.Client
	mu       sync.Mutex
	refusals []time.Duration
}

func newSender(api client.Config, requests string, onTry func(*client.Try)) (s *sender, err error) {
	s, api.Separate = &sender{}, requests != Gathered
	api.OnTry = func(t *client.Try) {
		if onTry(t); refused(t) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.refusals = append(s.refusals, t.End.Sub(t.Start))
		}
	}
	s.Client, err = client.New(load.BoundSockets(api))
	return s, err
}

func refused(t *client.Try) bool {
	if isAnsweredBatch(t) {
		return batchRefusal.Match(t.Reply)
	}
	return t.Status == http.StatusTooManyRequests || t.Status == http.StatusServiceUnavailable
}

func (s *sender) refusalCount() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.refusals)
}

// tally may be called once the generators have returned.
func (s *sender) tally(generators ...*load.Generator) tally {
	total := tally{Refusals: s.refusals}
	for _, g := range generators {
		total.add(tally{Counts: g.Counts(), Lateness: g.Lateness()})
	}
	return total
}
