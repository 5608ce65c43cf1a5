package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/executor/watch"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// A preview resolves previewNewest subjects from the logs, and up to previewKnown of each shard's in each state that may follow a trade.
	previewNewest, previewKnown = 20, 250
	// supposedAtOnce bounds the answers in one request.
	supposedAtOnce = 50
	previewTimeout = 7 * time.Second
)

var previewRule = ruleFor[client.PreviewInput]("PreviewInput")

// examination is what a definition would make of some real subjects. Its Sample has the answers as the resolver gave them.
type examination struct {
	watch.Sample
	vetted []wire.Answer
	views  map[order.Subject]wire.SubjectView
	// unexamined counts the traded and closed subjects that it leaves out.
	unexamined int
}

// shown returns the answers for the newest subjects, after those of the others that would trade again.
func (e *examination) shown() []wire.Answer {
	again := slices.DeleteFunc(slices.Clone(e.vetted[:e.Known]), func(a wire.Answer) bool { return !e.views[a.Subject].TradesAgain })
	return append(again, e.vetted[e.Known:]...)
}

// knownSubjects returns some of a watch's subjects that may have traded, and how many others are traded or closed.
func (s *server) knownSubjects(x *exchange, p *proposal) (known []order.Subject, others int, refusal *client.Problem) {
	for _, state := range []order.SubjectState{order.Traded, order.Closed, order.Armed, order.Invalid, order.Unresolved} {
		for i := 0; i < len(s.Store.Shards) && p.subjects[state] > 0; i++ {
			if known, refusal = s.appendSubjects(known, x, s.Store.Shards[i], wire.WatchQuery{Name: p.Name, State: state, Limit: previewKnown}); refusal != nil {
				return nil, 0, refusal
			}
		}
		if state == order.Closed {
			others = max(p.subjects[order.Traded]+p.subjects[order.Closed]-len(known), 0)
		}
	}
	return known, others, nil
}

// appendSubjects reads pages until it has the query's Limit.
func (s *server) appendSubjects(subjects []order.Subject, x *exchange, shard *storeclient.Shard, q wire.WatchQuery) ([]order.Subject, *client.Problem) {
	for more := true; more && q.Limit > 0; {
		reply, refusal := s.query(x, shard, q)
		if refusal != nil {
			return nil, refusal
		}
		for _, view := range reply.Subjects {
			subjects = append(subjects, view.Subject)
		}
		q.After, q.Limit, more = order.Subject(reply.Last), q.Limit-len(reply.Subjects), reply.More
	}
	return subjects, nil
}

// resolveSome is Deps.Preview, but also finds a first block unfit that is far off. Such a watch would read nothing, and show no lag.
func (s *server) resolveSome(ctx context.Context, w *order.Watch, known []order.Subject, most int) (watch.Sample, error) {
	const slack = 100
	sample, err := s.Preview(ctx, w, known, most)
	if err == nil && w.FromBlock > sample.At.Number+slack {
		err = fmt.Errorf("%w: from_block is %d, and the chain has reached only block %d", ErrUnfitWatch, w.FromBlock, sample.At.Number)
	}
	return sample, err
}

// suppose has the shards say what they would make of some answers. They refuse that as they would the change.
func (s *server) suppose(x *exchange, p *proposal, answers []wire.Answer) ([]*wire.Reply, *client.Problem) {
	return s.queryAll(x, func(int) wire.WatchQuery { return wire.WatchQuery{Name: p.Name, Change: p.change(), Suppose: answers} })
}

// examine resolves real subjects under a definition. ctx bounds its calls to the chain.
func (s *server) examine(ctx context.Context, x *exchange, p *proposal) (*examination, *client.Problem) {
	known, unexamined, refusal := s.knownSubjects(x, p)
	if refusal != nil {
		return nil, refusal
	}
	sample, err := s.resolveSome(ctx, p.Watch, known, previewNewest)
	if errors.Is(err, ErrUnfitWatch) {
		return nil, problem(client.CodeInvalidField, "%v", err)
	} else if err != nil {
		return nil, problem(client.CodeUnavailable, "chain %d gives no preview: %v", p.ChainID, err)
	}
	e := &examination{Sample: sample, vetted: slices.Clone(sample.Answers), views: map[order.Subject]wire.SubjectView{}, unexamined: unexamined}
	VetAnswers(s.Node.Current(), p.Watch, e.vetted)
	for part := range slices.Chunk(e.vetted, supposedAtOnce) {
		replies, refusal := s.suppose(x, p, part)
		if refusal != nil {
			return nil, refusal
		}
		for _, reply := range replies {
			for _, view := range reply.Subjects {
				e.views[view.Subject] = view
			}
		}
	}
	return e, nil
}

func (s *server) preview(x *exchange) *client.Problem {
	input, refusal := decode[client.PreviewInput](x.body, previewRule)
	if refusal != nil {
		return refusal
	}
	w, refusal := s.watchOf(&input.Definition)
	if refusal != nil {
		return refusal
	}
	overviews, refusals := awaitOverviews(x.request.Context(), s.Store.Shards)
	if refusal = cmp.Or(refusals...); refusal != nil {
		return refusal
	}
	p := proposalOf(w, input.Change, overviews)
	if _, refusal := s.suppose(x, p, nil); refusal != nil {
		return refusal
	}
	ctx, cancel := context.WithTimeout(x.request.Context(), previewTimeout)
	defer cancel()
	e, refusal := s.examine(ctx, x, p)
	if refusal != nil {
		return refusal
	}
	risks := append(p.plainRisks(e), s.answeredRisks(x, p, e)...)
	x.send(http.StatusOK, jsonType, func(b []byte) []byte { return appendPreview(b, w.Name, e, risks) })
	return nil
}

// appendPreview writes a client.Preview.
func appendPreview(b []byte, name string, e *examination, risks []client.WatchRisk) []byte {
	o := object(b)
	o.open()
	o.number("block", e.At.Number)
	if len(e.Unseen) > 0 {
		o.raw("unseen_events", string(appendValue(nil, convertEach(e.Unseen, func(e *order.WatchedEvent) string { return e.Signature }))))
	}
	o.number("unexamined", uint64(e.unexamined))
	if len(risks) > 0 {
		o.raw("risks", string(appendValue(nil, risks)))
	}
	o.raw("subjects", "[")
	for i, a := range e.shown() {
		view := e.views[a.Subject]
		o = separate(o, i)
		o.open()
		o = appendValue(o.name("subject"), subjectOf(&view))
		if view.TradesAgain {
			o.raw("trades_again", "true")
		}
		if a.Kind == wire.OwesOrder {
			o.raw("order", "{")
			o.text("key", order.RunKey(name, a.Subject, view.Runs+1))
			o.spec(a.Spec)
			o.close()
		}
		o.close()
	}
	return append(o, "]}"...)
}
