package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/executor/watch"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// A preview resolves previewNewest subjects from the logs, and up to previewDone of each shard's that are traded, and as many that are closed.
	previewNewest, previewDone = 20, 250
	previewTimeout             = 7 * time.Second
)

var previewRule = ruleFor[client.PreviewInput]("PreviewInput")

func subjectOf(view *wire.SubjectView) client.Subject {
	s := client.Subject{
		Subject: view.Subject.String(), State: view.State.String(), Detail: view.Detail, SinceBlock: view.Block, Run: view.Run,
		Version: new(uint256.Int).SetBytes32(view.Version[:]).Dec(),
	}
	if view.Until != 0 {
		s.Until = view.Until.Std()
	}
	return s
}

func (s *server) query(x *exchange, shard *storeclient.Shard, q wire.WatchQuery) (*wire.Reply, *client.Problem) {
	return s.askOfWatch(shard, q.Name, func() (*wire.Reply, *client.Problem) {
		return read(x.request.Context(), shard, wire.Request{Subjects: &q, By: x.reader()})
	})
}

// queryAll returns each shard's reply to its own query.
func (s *server) queryAll(x *exchange, q func(shard int) wire.WatchQuery) ([]*wire.Reply, *client.Problem) {
	replies := make([]*wire.Reply, len(s.Store.Shards))
	return replies, cmp.Or(onEach(s.Store.Shards, func(shard *storeclient.Shard) (refusal *client.Problem) {
		replies[shard.Number], refusal = s.query(x, shard, q(shard.Number))
		return refusal
	})...)
}

func parseSubject(field, text string) (order.Subject, *client.Problem) {
	subject, err := order.ParseSubject(text)
	if err != nil {
		return "", fieldProblem(client.CodeInvalidField, field, "%v", err)
	}
	return subject, nil
}

func (s *server) subject(x *exchange) *client.Problem {
	name := x.request.PathValue("name")
	subject, refusal := parseSubject("subject", x.request.PathValue("subject"))
	if refusal != nil {
		return refusal
	}
	reply, refusal := s.query(x, s.Store.Owner(order.RunPrefix(name, subject)), wire.WatchQuery{Name: name, Subject: subject})
	if refusal != nil {
		return refusal
	} else if len(reply.Subjects) == 0 {
		return problem(client.CodeNotFound, "the watch %s has no subject %s: no log that it has read names that, or it has been closed for a day", name, subject)
	}
	sendList(x, "runs", reply.Page(), appendOrder, `,"subject":`+string(appendValue(nil, subjectOf(&reply.Subjects[0]))))
	return nil
}

// subjects merges the shards' pages, as far as all of them reach.
func (s *server) subjects(x *exchange) *client.Problem {
	q := wire.WatchQuery{Name: x.request.PathValue("name"), State: order.ParseSubjectState(x.query.Get("state"))}
	var refusal, badAfter *client.Problem
	if q.Limit, refusal = x.pageSize(); x.query.Has("after") {
		q.After, badAfter = parseSubject("after", x.query.Get("after"))
	}
	if x.query.Has("state") && q.State == 0 {
		return fieldProblem(client.CodeInvalidField, "state", "must be one of %s", strings.Join(order.SubjectStateNames(), ", "))
	} else if refusal = cmp.Or(refusal, badAfter); refusal != nil {
		return refusal
	}
	replies, refusal := s.queryAll(x, func(int) wire.WatchQuery { return q })
	if refusal != nil {
		return refusal
	}
	var views []wire.SubjectView
	var last order.Subject
	for _, reply := range replies {
		if views = append(views, reply.Subjects...); reply.More {
			last = min(cmp.Or(last, order.Subject(reply.Last)), order.Subject(reply.Last))
		}
	}
	views = slices.DeleteFunc(views, func(view wire.SubjectView) bool { return last != "" && view.Subject > last })
	slices.SortFunc(views, func(a, b wire.SubjectView) int { return cmp.Compare(a.Subject, b.Subject) })
	if len(views) > q.Limit {
		views, last = views[:q.Limit], views[q.Limit-1].Subject
	}
	x.sendValue(client.SubjectPage{Subjects: convertEach(views, subjectOf), Next: last.String()})
	return nil
}

// doneSubjects returns some of a watch's subjects that are traded or closed, and how many others are.
func (s *server) doneSubjects(x *exchange, name string) (done []order.Subject, others int, refusal *client.Problem) {
	overviews, refusals := awaitOverviews(x.request.Context(), s.Store.Shards)
	for _, w := range watchesOf(overviews) {
		if w.Definition.Name == name {
			others = w.Subjects.Traded + w.Subjects.Closed
		}
	}
	if refusal = cmp.Or(refusals...); refusal != nil || others == 0 {
		return nil, 0, refusal
	}
	for _, shard := range s.Store.Shards {
		for _, state := range []order.SubjectState{order.Traded, order.Closed} {
			if done, refusal = s.appendSubjects(done, x, shard, wire.WatchQuery{Name: name, State: state, Limit: previewDone}); refusal != nil {
				return nil, 0, refusal
			}
		}
	}
	return done, max(others-len(done), 0), nil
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

// preview resolves real subjects under a definition, and has their shards say what they would make of the answers.
func (s *server) preview(x *exchange) *client.Problem {
	input, refusal := decode[client.PreviewInput](x.body, previewRule)
	if refusal != nil {
		return refusal
	}
	w, refusal := s.watchOf(&input.Definition)
	if refusal != nil {
		return refusal
	}
	suppose := func(answers []wire.Answer) ([]*wire.Reply, *client.Problem) {
		return s.queryAll(x, func(int) wire.WatchQuery {
			return wire.WatchQuery{Name: w.Name, Change: &wire.WatchChange{Name: w.Name, To: w, Replaces: input.Change}, Suppose: answers}
		})
	}
	if _, refusal := suppose(nil); refusal != nil {
		return refusal
	}
	done, unexamined, refusal := s.doneSubjects(x, w.Name)
	if refusal != nil {
		return refusal
	}
	ctx, cancel := context.WithTimeout(x.request.Context(), previewTimeout)
	defer cancel()
	sample, err := s.resolveSome(ctx, w, done, previewNewest)
	answers := sample.Answers
	if errors.Is(err, ErrUnfitWatch) {
		return problem(client.CodeInvalidField, "%v", err)
	} else if err != nil {
		return problem(client.CodeUnavailable, "chain %d gives no preview: %v", w.ChainID, err)
	}
	VetAnswers(s.Node.Current(), w, answers)
	views := map[order.Subject]wire.SubjectView{}
	for part := range slices.Chunk(answers, previewNewest) {
		replies, refusal := suppose(part)
		if refusal != nil {
			return refusal
		}
		for _, reply := range replies {
			for _, view := range reply.Subjects {
				views[view.Subject] = view
			}
		}
	}
	known := answers[:min(len(done), max(len(answers)-previewNewest, 0))] // The known subjects come first.
	answers = slices.Concat(slices.DeleteFunc(slices.Clone(known), func(a wire.Answer) bool { return !views[a.Subject].TradesAgain }), answers[len(known):])
	x.send(http.StatusOK, jsonType, func(b []byte) []byte { return appendPreview(b, w.Name, &sample, unexamined, answers, views) })
	return nil
}

// appendPreview writes a client.Preview.
func appendPreview(b []byte, name string, sample *watch.Sample, unexamined int, answers []wire.Answer, views map[order.Subject]wire.SubjectView) []byte {
	o := object(b)
	o.open()
	o.number("block", sample.At.Number)
	if len(sample.Unseen) > 0 {
		o.raw("unseen_events", string(appendValue(nil, convertEach(sample.Unseen, func(e *order.WatchedEvent) string { return e.Signature }))))
	}
	o.number("unexamined", uint64(unexamined))
	o.raw("subjects", "[")
	for i, a := range answers {
		view := views[a.Subject]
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
