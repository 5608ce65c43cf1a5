package watch

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A preview looks back from the head in ranges that grow from firstSpan, for at most previewCalls calls or previewSearch.
const (
	firstSpan, previewCalls = 256, 48
	previewSearch           = 4 * time.Second
	// previewCall is the time for one of those calls. Each endpoint has one before the search fails.
	previewCall = 3 * time.Second
)

// codeWait is how long a preview waits for a block that has a contract. Whoever has just deployed it may have seen that block first.
const codeWait = 2 * time.Second

// ErrNoCode is a preview's verdict on a contract or a resolver.
var ErrNoCode = errors.New("has no code")

// Source is a chain, as a preview reads it.
type Source interface {
	View() View
	Now() time.Duration
	// LacksCode is false if that is not known.
	LacksCode(at order.BlockRef, address common.Address) bool
	// Serve makes some calls at once, and waits for them. With none it waits for Poll. It fails once the preview is no longer wanted.
	Serve(asks []*Ask) ([]Result, error)
}

// Sample is what a preview finds. At is the newest block that it used.
type Sample struct {
	At      order.BlockRef
	Answers []wire.Answer
	// Known counts the first Answers, whose subjects were known and are not among the newest.
	Known int
	// Unseen are the events of which it looked for a log and found none, as when one is misspelt.
	Unseen []order.WatchedEvent
}

// Preview resolves some known subjects, and up to so many that the newest logs name, of any shard.
func Preview(source Source, definition *order.Watch, known []order.Subject, most int) (sample Sample, err error) {
	if err := awaitCode(source, definition); err != nil {
		return sample, err
	}
	found := search{definition: definition, most: most}
	if most > 0 {
		found.unseen = slices.Clone(definition.Events)
	}
	if err := found.run(source); err != nil {
		return sample, err
	}
	subjects := slices.DeleteFunc(slices.Clone(known), func(s order.Subject) bool { return slices.Contains(found.subjects, s) })
	sample.Known, sample.Unseen = len(subjects), found.unseen
	subjects = append(subjects, found.subjects...)
	w, told, heard := New(0, 1), wire.Watched{Watch: definition}, map[order.Subject]wire.Answer{}
	for _, subject := range subjects {
		told.Due = append(told.Due, wire.Due{Subject: subject, MinBlock: source.View().backed().Head.Number, Urgent: true})
	}
	w.Tell(&wire.Watching{Watches: []wire.Watched{told}})
	for sample.At = source.View().backed().Head.BlockRef; ; {
		view := source.View()
		view.Followed = false // So it reads no logs.
		asks, reports := w.Step(view, source.Now())
		for _, report := range reports {
			if w.taken = report.Number; report.Trouble != "" {
				return sample, errors.New(report.Trouble)
			}
			for _, answer := range report.Answers {
				heard[answer.Subject], sample.At = answer, report.At
			}
		}
		if !slices.ContainsFunc(subjects, func(s order.Subject) bool { return heard[s].Kind == 0 }) {
			break
		}
		results, err := source.Serve(asks)
		if err != nil {
			return sample, err
		}
		for i, result := range results {
			w.Take(asks[i], result, source.Now())
		}
	}
	for _, subject := range subjects {
		sample.Answers = append(sample.Answers, heard[subject])
	}
	return sample, nil
}

func awaitCode(source Source, w *order.Watch) error {
	deadline := source.Now() + codeWait
	for i, address := range [...]common.Address{w.Contract, w.Resolver} {
		for lacking := (order.BlockRef{}); ; {
			if head := source.View().backed().Head.BlockRef; head != lacking && head != (order.BlockRef{}) {
				if !source.LacksCode(head, address) {
					break
				}
				lacking = head
			}
			if lacking == (order.BlockRef{}) { // The search says that there is no block.
				return nil
			}
			if source.Now() >= deadline {
				return fmt.Errorf("the %s %s %w on chain %d", [...]string{"contract", "resolver"}[i], address, ErrNoCode, w.ChainID)
			}
			if _, err := source.Serve(nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// search looks back through the logs until it has so many subjects, and has seen each event.
type search struct {
	definition *order.Watch
	subjects   []order.Subject
	most       int
	unseen     []order.WatchedEvent
}

// run takes one endpoint's word, and the next one's after a failure.
func (s *search) run(source Source) (failure error) {
	view, began, first := source.View().backed(), source.Now(), s.definition.FromBlock
	if view.Head.BlockRef == (order.BlockRef{}) || len(view.Informants) == 0 {
		return errors.New("no RPC endpoint has a recent block")
	}
	end, span, ceiling, turn, read := view.Head.Number+1, uint64(firstSpan), uint64(1<<32), 0, false
	hasTime := func() bool { return source.Now() < began+previewSearch || !read && turn < len(view.Informants) }
	for calls := 0; calls < previewCalls && hasTime() && (len(s.subjects) < s.most || len(s.unseen) > 0); calls++ {
		e, sought := view.Informants[turn%len(view.Informants)], *s.definition
		if end = min(end, e.Highest.Number+1); end <= first {
			break
		}
		if len(s.subjects) == s.most {
			sought.Events = s.unseen
		}
		filter := filterOf(&sought, end-min(span, end-first), end-1)
		results, err := source.Serve([]*Ask{{Of: e.Endpoint, Timeout: previewCall, Filter: filter}})
		if err != nil {
			return err
		}
		if err := results[0].Err; err != nil {
			if failure, turn = fmt.Errorf("the logs are unread: RPC endpoint %d: %w", e.Place, err), turn+1; errors.Is(err, chain.ErrRefused) {
				span = max((end-filter.From)/2, 1)
				ceiling = span
			}
			continue
		}
		if err := s.take(filter, results[0].Logs); err != nil {
			return err
		}
		end, span, read = filter.From, min(4*span, ceiling), true
	}
	if read {
		return nil
	}
	return failure
}

func (s *search) take(filter *chain.LogFilter, logs []chain.BlockLog) error {
	for _, log := range slices.Backward(logs) {
		named, err := subjectsOf(s.definition, filter, &log)
		if err != nil {
			return err
		}
		for _, subject := range named {
			s.unseen = slices.DeleteFunc(s.unseen, func(event order.WatchedEvent) bool { return event.Topic == log.Topics[0] })
			if len(s.subjects) < s.most && !slices.Contains(s.subjects, subject) {
				s.subjects = append(s.subjects, subject)
			}
		}
	}
	return nil
}
