package api

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A version trades once under a watch's name and a subject's words. So a definition repeats trades if it gives them other names,
// and skips those to which it gives a used one. See journal/changes-that-repeat-or-skip.md.

// subjectsNamed is how many of a risk's subjects a refusal names.
const subjectsNamed = 10

// proposal is a definition, beside those that the shards have.
type proposal struct {
	*order.Watch
	replaces bool
	// was is nil for a new watch. subjects counts its subjects by state, and next is the first block that some shard has yet to read.
	was      *order.Watch
	subjects [order.SubjectStates]int
	next     uint64
	// isSaved means that some shard has it already, so its risks have been taken.
	isSaved bool
	// rivals are the other watches of its contract or its resolver.
	rivals []*order.Watch
}

// proposalOf takes each shard's overview, which may be nil.
func proposalOf(w *order.Watch, replaces bool, overviews []*wire.Overview) *proposal {
	p := &proposal{Watch: w, replaces: replaces}
	for _, overview := range overviews {
		for i := 0; overview != nil && i < len(overview.Watches); i++ {
			p.meet(&overview.Watches[i])
		}
	}
	return p
}

func (p *proposal) meet(view *wire.WatchView) {
	switch other := view.Watch; {
	case view.Removing:
	case other.Name == p.Name:
		if p.was == nil || view.Next < p.next {
			p.next = view.Next
		}
		p.was, p.isSaved = other, p.isSaved || other.Equal(p.Watch)
		for state, count := range view.Subjects[:min(len(view.Subjects), len(p.subjects))] {
			p.subjects[state] += count
		}
	case other.ChainID == p.ChainID && (other.Contract == p.Contract || other.Resolver == p.Resolver) && !slices.ContainsFunc(p.rivals, other.Equal):
		p.rivals = append(p.rivals, other)
	}
}

func (p *proposal) change() *wire.WatchChange {
	return &wire.WatchChange{Name: p.Name, To: p.Watch, Replaces: p.replaces}
}

// answersAnew reports whether it could owe other orders than the shards' watches do.
func (p *proposal) answersAnew() bool {
	fits := p.replaces == (p.was != nil) // The shards refuse any other.
	return fits && !p.isSaved && (p.was == nil || p.was.Resolver != p.Resolver || !p.was.ReadsAs(p.Watch))
}

// eventLike returns a watch's event that has the same logs as another, or nil.
func eventLike(w *order.Watch, other *order.WatchedEvent) *order.WatchedEvent {
	if i := slices.IndexFunc(w.Events, func(e order.WatchedEvent) bool { return e.Topic == other.Topic && e.Topics == other.Topics }); i >= 0 {
		return &w.Events[i]
	}
	return nil
}

func risk(kind string, subjects []order.Subject, format string, args ...any) client.WatchRisk {
	return client.WatchRisk{Risk: kind, Detail: fmt.Sprintf(format, args...), Subjects: convertEach(subjects, (*order.Subject).String)}
}

// subjectsWhere returns those of the answers from one on that are chosen.
func (e *examination) subjectsWhere(first int, chosen func(*wire.Answer) bool) (subjects []order.Subject) {
	for i := first; i < len(e.Answers); i++ {
		if chosen(&e.Answers[i]) {
			subjects = append(subjects, e.Answers[i].Subject)
		}
	}
	return subjects
}

func owesOrder(a *wire.Answer) bool { return a.Kind == wire.OwesOrder }

func isUnresolved(a *wire.Answer) bool { return a.Kind == wire.OwesUnknown }

// plainRisks are those that the two definitions show, whatever is owed just now.
func (p *proposal) plainRisks(e *examination) (risks []client.WatchRisk) {
	if p.was == nil || p.isSaved {
		return nil
	}
	var dropped []string
	moved := false
	for i := range p.was.Events {
		if event, kept := &p.was.Events[i], eventLike(p.Watch, &p.was.Events[i]); kept == nil {
			dropped = append(dropped, strings.Join(strings.Fields(event.Signature), " "))
		} else if !slices.Equal(kept.Subject, event.Subject) {
			moved = true
		}
	}
	if moved || len(dropped) == len(p.was.Events) && !slices.Equal(subjectNames(&p.Events[0]), subjectNames(&p.was.Events[0])) {
		risks = append(risks, risk(client.RiskRepeat, e.subjectsWhere(e.Known, owesOrder), "its subject is another parameter, so a version that has traded and is still owed trades again"))
	}
	if len(dropped) > 0 {
		risks = append(risks, risk(client.RiskSkip, nil, "it no longer reads %s; give every event that the watch is to keep", strings.Join(dropped, " or ")))
	}
	if p.Contract != p.was.Contract {
		risks = append(risks, risk(client.RiskSkip, nil, "a subject's version that has traded under the old contract never trades under the new one; give a new venue a watch of another name"))
	}
	if p.FromBlock > max(p.next, p.was.FromBlock) {
		risks = append(risks, risk(client.RiskSkip, nil, "the logs of blocks %d to %d are not read", p.next, p.FromBlock-1))
	}
	return risks
}

// answeredRisks are those that the resolvers' answers show.
func (s *server) answeredRisks(x *exchange, p *proposal, e *examination) (risks []client.WatchRisk) {
	if !p.answersAnew() || len(e.Answers) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(x.request.Context(), previewTimeout)
	defer cancel()
	twins := make([][]client.WatchRisk, len(p.rivals))
	var reads sync.WaitGroup
	for i, rival := range p.rivals {
		reads.Go(func() { twins[i] = s.twinRisks(ctx, p, e, rival) })
	}
	repeats := func(a *wire.Answer) bool { return e.views[a.Subject].TradesAgain }
	skips := func(a *wire.Answer) bool { return owesOrder(a) && e.views[a.Subject].State == order.Traded }
	isAsBefore := s.asBefore(ctx, p, e.subjectsWhere(0, func(a *wire.Answer) bool { return repeats(a) || skips(a) }))
	if subjects := e.subjectsWhere(0, func(a *wire.Answer) bool { return repeats(a) && (p.was == nil || !isAsBefore(a)) }); len(subjects) > 0 {
		risks = append(risks, risk(client.RiskRepeat, subjects, "it owes new versions to subjects that have traded, and are owed nothing more"))
	}
	if subjects := e.subjectsWhere(0, func(a *wire.Answer) bool { return skips(a) && !isAsBefore(a) }); len(subjects) > 0 {
		risks = append(risks, risk(client.RiskSkip, subjects, "it owes versions that have traded under this name, so they get no run"))
	}
	hadRuns := func(a *wire.Answer) bool {
		if p.was != nil {
			return e.views[a.Subject].Runs > 0
		}
		first, refusal := s.firstRun(ctx, p, a.Subject) // A removal forgets the subjects, and keeps their runs.
		return first != nil || refusal != nil
	}
	unread := e.subjectsWhere(0, func(a *wire.Answer) bool { return isUnresolved(a) && hadRuns(a) })
	if len(unread) > 0 && (p.was == nil || p.was.Resolver != p.Resolver) { // More gas, or time, may bring any answer, and nothing examines it then.
		const detail = "its resolver leaves subjects unresolved that have had runs, so it may owe them %s; it may need more resolver_gas"
		risks = append(risks, risk(client.RiskRepeat, unread, detail, "new versions"), risk(client.RiskSkip, unread, detail, "versions that have traded"))
	}
	reads.Wait()
	return append(risks, slices.Concat(twins...)...)
}

// firstRun returns a subject's under the proposal's name, or nil.
func (s *server) firstRun(ctx context.Context, p *proposal, subject order.Subject) (*order.Order, *client.Problem) {
	key := order.RunKey(p.Name, subject, 1)
	reply, refusal := read(ctx, s.Store.Owner(key), wire.Request{Get: &wire.Get{Key: key}})
	if refusal != nil || len(reply.Orders) == 0 {
		return nil, refusal
	}
	return reply.Orders[0].Order(), nil
}

// asBefore returns a test of whether an answer for one of some subjects is no news. It is if the present definition owes that version
// at the same contract. For a name that comes back, its subject's first run stands for the definition, which shows only the contract.
func (s *server) asBefore(ctx context.Context, p *proposal, subjects []order.Subject) func(*wire.Answer) bool {
	if p.was == nil || len(subjects) == 0 {
		return func(a *wire.Answer) bool {
			first, _ := s.firstRun(ctx, p, a.Subject) // Unread, the risks stand.
			return first != nil && first.Spec.Call.To == a.Spec.Call.To
		}
	}
	before, _ := s.Preview(ctx, p.was, subjects, 0) // With no answers, the risks stand.
	return func(a *wire.Answer) bool {
		return slices.ContainsFunc(before.Answers, func(b wire.Answer) bool {
			return b.Subject == a.Subject && owesOrder(&b) && b.Version == a.Version && b.Spec.Call.To == a.Spec.Call.To
		})
	}
}

func functionOf(a *wire.Answer) []byte {
	const selectorSize = 4
	return a.Spec.Call.Data[:min(len(a.Spec.Call.Data), selectorSize)]
}

// callsAsBefore reports whether a change is seen to owe only functions that the saved definition owes, and to leave no more of the
// newest subjects unresolved. Then whatever an unresolved subject hides is not of its making.
func (s *server) callsAsBefore(ctx context.Context, p *proposal, e *examination) bool {
	owed := e.subjectsWhere(0, owesOrder)
	if p.was == nil || !p.was.ReadsAs(p.Watch) || len(owed) == 0 {
		return false
	}
	compared := slices.Concat(owed[max(len(owed)-previewNewest, 0):], e.subjectsWhere(e.Known, isUnresolved))
	before, err := s.Preview(ctx, p.was, compared, 0)
	return err == nil && !slices.ContainsFunc(e.Answers, func(a wire.Answer) bool {
		return slices.Contains(compared, a.Subject) && !slices.ContainsFunc(before.Answers, func(b wire.Answer) bool {
			return b.Subject == a.Subject && b.Kind == a.Kind && (isUnresolved(&a) || bytes.Equal(functionOf(&a), functionOf(&b)))
		})
	})
}

// twinRisks compares the newest subjects' orders with a rival's. Of a subject that both have, the function is enough, since arguments may move.
func (s *server) twinRisks(ctx context.Context, p *proposal, e *examination, rival *order.Watch) []client.WatchRisk {
	common, sharesSubjects := *rival, false
	common.Events = slices.DeleteFunc(slices.Clone(rival.Events), func(event order.WatchedEvent) bool {
		return eventLike(p.Watch, &event) == nil || rival.Contract != p.Contract
	})
	for i := range common.Events {
		sharesSubjects = sharesSubjects || slices.Equal(common.Events[i].Subject, eventLike(p.Watch, &common.Events[i]).Subject)
	}
	newest := e.subjectsWhere(e.Known, func(*wire.Answer) bool { return true })
	asked, known, most := rival, newest, 0
	if len(common.Events) > 0 && !sharesSubjects { // The same logs give it other subjects.
		asked, known, most = &common, nil, previewNewest
	} else if rival.SubjectWords() != p.SubjectWords() {
		return nil
	}
	theirs, err := s.Preview(ctx, asked, known, most)
	if err != nil {
		return []client.WatchRisk{risk(client.RiskRepeat, nil, "the watch %s may keep the same calls, and its answers cannot be read: %v", rival.Name, err)}
	}
	// An unresolved subject can hide a twin only if the rival reads its logs, or owes it an order.
	unread := e.subjectsWhere(e.Known, func(a *wire.Answer) bool {
		isKept := slices.ContainsFunc(theirs.Answers, func(b wire.Answer) bool { return b.Subject == a.Subject && owesOrder(&b) })
		return isUnresolved(a) && (len(common.Events) > 0 || isKept)
	})
	for i := range theirs.Answers {
		if b := &theirs.Answers[i]; isUnresolved(b) && len(common.Events) > 0 && !slices.Contains(unread, b.Subject) {
			unread = append(unread, b.Subject)
		}
	}
	kept := slices.DeleteFunc(theirs.Answers, func(b wire.Answer) bool { return !owesOrder(&b) })
	twins := e.subjectsWhere(0, func(a *wire.Answer) bool {
		return owesOrder(a) && slices.ContainsFunc(kept, func(b wire.Answer) bool {
			sameCall := bytes.Equal(a.Spec.Call.Data, b.Spec.Call.Data) && (rival.Contract == p.Contract || a.Spec.Call.To == b.Spec.Call.To)
			return sameCall || sharesSubjects && a.Subject == b.Subject && bytes.Equal(functionOf(a), functionOf(&b))
		})
	})
	switch {
	case len(twins) > 0:
		return []client.WatchRisk{risk(client.RiskRepeat, twins, "the watch %s already keeps these calls; to replace its resolver, change that watch", rival.Name)}
	case len(unread) > 0 && !s.callsAsBefore(ctx, p, e):
		return []client.WatchRisk{risk(client.RiskRepeat, unread, "the watch %s may keep the same calls, since one of the two leaves subjects unresolved; it may need more resolver_gas", rival.Name)}
	case sharesSubjects && len(newest) > 0 && len(kept) == 0 && !slices.ContainsFunc(e.Answers, func(a wire.Answer) bool { return owesOrder(&a) }):
		return []client.WatchRisk{risk(client.RiskRepeat, newest, "the watch %s has the same subjects, and none is owed now that would show their calls to differ", rival.Name)}
	}
	return nil
}

// risksOf returns a proposal's. One that cannot be examined may have any, unless it has nothing to be compared with.
func (s *server) risksOf(x *exchange, p *proposal) ([]client.WatchRisk, *client.Problem) {
	if !p.answersAnew() {
		return nil, nil
	}
	patience, isAlone := previewTimeout, p.was == nil && len(p.rivals) == 0
	if isAlone {
		patience = storeTimeout
	}
	ctx, cancel := context.WithTimeout(x.request.Context(), patience)
	defer cancel()
	switch e, refusal := s.examine(ctx, x, p); {
	case refusal == nil:
		return append(p.plainRisks(e), s.answeredRisks(x, p, e)...), nil
	case isAlone:
		return nil, nil
	default:
		refusal.Detail += "; so it is not known whether this would repeat or skip trades, and only accept_risk=repeat,skip saves it"
		return nil, refusal
	}
}

// refuseRisks refuses a proposal that has a risk which its request does not name.
func (s *server) refuseRisks(x *exchange, p *proposal) *client.Problem {
	accepted := strings.FieldsFunc(x.query.Get("accept_risk"), func(r rune) bool { return r == ',' || r == ' ' })
	if slices.ContainsFunc(accepted, func(name string) bool { return name != client.RiskRepeat && name != client.RiskSkip }) {
		return fieldProblem(client.CodeInvalidField, "accept_risk", "must be repeat, skip, or both with a comma between them")
	}
	if slices.Contains(accepted, client.RiskRepeat) && slices.Contains(accepted, client.RiskSkip) {
		return nil
	}
	risks, refusal := s.risksOf(x, p)
	for _, r := range risks {
		if slices.Contains(accepted, r.Risk) {
			continue
		}
		if len(r.Subjects) > 0 {
			r.Detail += " (among the subjects: " + strings.Join(r.Subjects[:min(len(r.Subjects), subjectsNamed)], " ") + ")"
		}
		return problem(client.CodeConflict, "it would %s trades: %s; if that is meant, name %[1]s in accept_risk", r.Risk, r.Detail)
	}
	return refusal
}
