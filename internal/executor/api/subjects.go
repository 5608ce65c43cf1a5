package api

import (
	"cmp"
	"slices"
	"strings"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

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
