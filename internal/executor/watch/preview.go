package watch

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A preview looks back from the head in ranges that grow from firstSpan, for at most previewCalls calls or previewSearch.
const (
	firstSpan, previewCalls = 256, 48
	previewSearch           = 5 * time.Second
)

// Source is a chain, as a preview reads it.
type Source interface {
	View() View
	Now() time.Duration
	// Serve makes some calls at once, and waits for them. With none it waits for Poll. It fails once the preview is no longer wanted.
	Serve(asks []*Ask) ([]Result, error)
}

// Preview resolves some known subjects, and up to so many more that the newest logs name, of any shard. It returns the newest block that it used.
func Preview(source Source, definition *order.Watch, known []order.Subject, most int) (at order.BlockRef, answers []wire.Answer, err error) {
	subjects, err := newestSubjects(source, definition, slices.Clone(known), len(known)+most)
	if err != nil {
		return at, nil, err
	}
	w, told, heard := New(0, 1), wire.Watched{Watch: definition}, map[order.Subject]wire.Answer{}
	for _, subject := range subjects {
		told.Due = append(told.Due, wire.Due{Subject: subject, MinBlock: source.View().Head.Number, Urgent: true})
	}
	w.Tell(&wire.Watching{Watches: []wire.Watched{told}})
	for at = source.View().Head.BlockRef; ; {
		view := source.View()
		view.Followed = false // So it reads no logs.
		asks, reports := w.Step(view, source.Now())
		for _, report := range reports {
			if w.taken = report.Number; report.Trouble != "" {
				return at, nil, errors.New(report.Trouble)
			}
			for _, answer := range report.Answers {
				heard[answer.Subject], at = answer, report.At
			}
		}
		if !slices.ContainsFunc(subjects, func(s order.Subject) bool { return heard[s].Kind == 0 }) {
			break
		}
		results, err := source.Serve(asks)
		if err != nil {
			return at, nil, err
		}
		for i, result := range results {
			w.Take(asks[i], result, source.Now())
		}
	}
	for _, subject := range subjects {
		answers = append(answers, heard[subject])
	}
	return at, answers, nil
}

// newestSubjects adds to some subjects until there are so many. It takes one endpoint's word, and the next one's after a failure.
func newestSubjects(source Source, definition *order.Watch, subjects []order.Subject, most int) ([]order.Subject, error) {
	view, began := source.View(), source.Now()
	if view.Head.BlockRef == (order.BlockRef{}) || len(view.Informants) == 0 {
		return nil, errors.New("no RPC endpoint has a recent block")
	}
	var failure error
	end, span, ceiling, turn, read := view.Head.Number+1, uint64(firstSpan), uint64(1<<32), 0, false
	for calls := 0; calls < previewCalls && source.Now() < began+previewSearch && len(subjects) < most && end > definition.FromBlock; calls++ {
		e := view.Informants[turn%len(view.Informants)]
		if end = min(end, e.Highest.Number+1); end <= definition.FromBlock {
			break
		}
		filter := filterOf(definition, end-min(span, end-definition.FromBlock), end-1)
		results, err := source.Serve([]*Ask{{Of: e.Endpoint, Timeout: previewSearch, Filter: filter}})
		if err != nil {
			return nil, err
		}
		if err := results[0].Err; err != nil {
			if failure, turn = fmt.Errorf("the logs are unread: RPC endpoint %d: %w", e.Place, err), turn+1; errors.Is(err, chain.ErrRefused) {
				span = max((end-filter.From)/2, 1)
				ceiling = span
			}
			continue
		}
		for _, log := range slices.Backward(results[0].Logs) {
			named, err := subjectsOf(definition, filter, &log)
			if err != nil {
				return nil, err
			}
			for _, subject := range named {
				if len(subjects) < most && !slices.Contains(subjects, subject) {
					subjects = append(subjects, subject)
				}
			}
		}
		end, span, read = filter.From, min(4*span, ceiling), true
	}
	if !read {
		return subjects, failure
	}
	return subjects, nil
}
