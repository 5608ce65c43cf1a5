package dispatch_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (s *shard) joinWithWebhook(name string, digest uint64) node {
	return s.join(pki.Identity{Name: name, Role: pki.Executor}, wire.Part{Name: wire.PartWebhook + "books", Digest: digest})
}

// turn asks for the turn, and returns the cursor that comes with it, or -1.
func (s *shard) turn(t *testing.T, n node, through uint64, failure string) int {
	return s.askForTurn(t, n, &wire.Request{Deliver: &wire.Delivery{Webhook: "books", Through: through, Failure: failure}})
}

func (s *shard) askForTurn(t *testing.T, n node, request *wire.Request) int {
	n.heard = nil
	s.Receive(n.peer, &wire.Message{Request: request}, s.now)
	s.pass(t, 50*time.Millisecond)
	for _, m := range n.heard {
		if m.Reply != nil && m.Reply.Problem == 0 {
			return int(m.Reply.Cursor)
		}
	}
	return -1
}

func TestOneExecutorWithTheUsualFileDeliversAtATime(t *testing.T) {
	s := startedShard(t)
	s.submit("before", 3)
	s.pass(t, time.Second)
	a, b, odd := s.joinWithWebhook("a", 1), s.joinWithWebhook("b", 1), s.joinWithWebhook("odd", 2)
	s.submit("after", 5)
	s.pass(t, time.Second)
	expect := func(what string, got, want int) {
		t.Helper()
		if got != want {
			t.Errorf("%s: the turn starts at %d, want %d", what, got, want)
		}
	}
	expect("an odd file", s.turn(t, odd, 8, ""), -1)
	expect("a new webhook", s.turn(t, a, 0, ""), 3)
	expect("another's turn", s.turn(t, b, 0, ""), -1)
	expect("past the newest event", s.turn(t, a, 9, ""), 3)
	s.turn(t, a, 5, "refused")
	expect("after a failure", s.turn(t, b, 4, ""), 5)
	s.Disconnect(b.peer, s.now)
	expect("after a disconnection", s.turn(t, a, 6, ""), 6)

	s.save()
	s.restart(t)
	b = s.joinWithWebhook("b", 1)
	expect("in the next term", s.turn(t, b, 0, ""), 6)
	for range 16 {
		s.report(b)
		s.pass(t, time.Second)
	}
	if len(s.warned(wire.WebhookLate)) != 1 {
		t.Error("late events raise no warning")
	}
	s.turn(t, b, 8, "")
	if s.pass(t, time.Second); s.warned(wire.WebhookLate) != nil {
		t.Error("the warning outlasts its cause")
	}
}

func TestAWebhookWhoseTableHasLostItsPrefixGetsNoTurn(t *testing.T) {
	s := startedShard(t)
	a := s.joinWithWebhook("a", 1)
	getsTurn := func(audience wire.Audience) bool {
		s.pass(t, time.Second)
		return s.askForTurn(t, a, &wire.Request{Deliver: &wire.Delivery{Webhook: "books"}, Audience: audience}) >= 0
	}
	if !getsTurn(wire.Unstated) || !getsTurn(wire.Prefixed) {
		t.Fatal("a webhook that has never had a prefix gets no turn")
	}
	s.save()
	s.restart(t)
	a = s.joinWithWebhook("a", 2)
	s.submit("others", 3)
	for range 18 {
		if s.report(a); getsTurn(wire.Unstated) {
			t.Fatal("it would get every key's events")
		}
	}
	if late := s.Overview().Warnings; !strings.Contains(fmt.Sprint(late), "lost its prefix") {
		t.Errorf("the warnings are %v", late)
	}
	if !getsTurn(wire.Prefixed) || !getsTurn(0) {
		t.Error("it waits though its table has a prefix, or an empty one")
	}
}

// Bug 297.
func TestAWebhookThatAppearsInARecoveryStartsBeforeTheLoss(t *testing.T) {
	s := startedShard(t)
	s.wentBack(t, wire.Commit{TermID: 9, Index: 900})
	s.joinWithWebhook("a", 1)
	s.pass(t, time.Second)
	s.pass(t, time.Second)
	if through, known := s.ledger.Delivered("books"); !known || through >= s.ledger.EventFloor() {
		t.Errorf("it starts after event %d, and the loss came before %d", through, s.ledger.EventFloor())
	}
}

// Bug 282.
func TestAnExecutorWithAnotherURLDeliversNothing(t *testing.T) {
	s := startedShard(t)
	a, b, odd, older := s.joinWithWebhook("a", 1), s.joinWithWebhook("b", 1), s.joinWithWebhook("odd", 1), s.joinWithWebhook("older", 1)
	for n, url := range map[*node]uint64{&a: 1, &b: 1, &odd: 2} {
		n.file = &wire.Configuration{Placement: n.file.Placement, Parts: n.file.Parts, Receivers: []wire.Part{{Name: "books", Digest: url}}}
	}
	s.report(a, b, odd)
	s.pass(t, time.Second)
	if s.turn(t, odd, 0, "") >= 0 || !slices.Contains(s.warned(wire.ConfigDiffers), "odd") {
		t.Errorf("it has the turn, or is not among %v", s.warned(wire.ConfigDiffers))
	}
	if s.turn(t, older, 0, "") < 0 {
		t.Error("a build that tells of no URL gets no turn")
	}
}
