package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/executor/follow"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// inFlight proposes all that the leader will while nothing commits.
func (s *shard) inFlight(t *testing.T) []*ledger.Command {
	for range 10 {
		s.now.Monotonic += 5 * time.Millisecond
		s.Step(s.now)
	}
	return s.commands(t)
}

// commands returns what is proposed and not yet applied.
func (s *shard) commands(t *testing.T) (commands []*ledger.Command) {
	for _, data := range s.proposed {
		command, err := ledger.Decode(data)
		if err != nil {
			t.Fatal(err)
		}
		commands = append(commands, command)
	}
	return commands
}

func (s *shard) heardBusy() bool {
	return slices.ContainsFunc(s.executor.heard, func(m *wire.Message) bool { return m.Reply != nil && m.Reply.Problem == wire.Busy })
}

func TestFloodWaitsOutsideTheLog(t *testing.T) {
	s := startedShard(t)
	const flood = 20_000
	s.submit("a", flood)
	logged := 0
	for _, command := range s.inFlight(t) {
		for _, op := range command.Ops {
			logged += len(op.Submit)
		}
	}
	if logged == 0 || logged > flood/4 {
		t.Fatalf("%d of %d new orders stand before every accepted one", logged, flood)
	}
	for range 100 {
		s.pass(t, time.Millisecond)
	}
	if saved := s.ledger.Keys(); saved != flood {
		t.Fatalf("%d of %d were saved", saved, flood)
	}
}

func TestOrdersPassBetweenPartsAndTheFirstStopIsTheAnswer(t *testing.T) {
	s := startedShard(t)
	outside := common.Hash{9}
	seen := &wire.Observation{ChainID: 1, Epoch: 1}
	for part := range 5 {
		seen.Blocks = append(seen.Blocks, block(3, make([]wire.Receipt, follow.PartSize)...))
		seen.Blocks[part].Part, seen.Blocks[part].More = part, part < 4
	}
	seen.Blocks[3].Receipts = []wire.Receipt{{Signer: lane.Signer, Hash: outside}}
	s.executor.heard = nil
	s.Receive(s.executor, &wire.Message{Observation: seen}, s.now)
	s.pass(t, 5*time.Millisecond)
	s.submit("a", 1)
	s.pass(t, 5*time.Millisecond)
	answers := func() (states []*wire.ChainState) {
		for _, m := range s.executor.heard {
			if m.ChainState != nil {
				states = append(states, m.ChainState)
			}
		}
		return states
	}
	if s.ledger.Keys() != 1 || len(answers()) != 0 {
		t.Fatalf("%d orders were saved, and the follower had %d answers", s.ledger.Keys(), len(answers()))
	}
	for range 5 {
		s.pass(t, 5*time.Millisecond)
	}
	if got := answers(); len(got) != 1 || got[0].Next != 3 || !slices.Equal(got[0].Explain, []common.Hash{outside}) {
		t.Fatalf("the follower was told %+v", got)
	}
}

func TestSmallBlocksShareAnEntry(t *testing.T) {
	s := startedShard(t)
	seen := &wire.Observation{ChainID: 1, Epoch: 1}
	for number := range uint64(16) {
		seen.Blocks = append(seen.Blocks, block(3+number))
	}
	s.Receive(s.executor, &wire.Message{Observation: seen}, s.now)
	if entries := len(s.inFlight(t)); entries != 1 {
		t.Fatalf("they took %d entries", entries)
	}
}

func TestOnlyAStandingLineRefusesAndOnlyItsExcess(t *testing.T) {
	s := startedShard(t)
	refuses := func(prefix string) bool {
		s.executor.heard = nil
		s.submit(prefix, 1)
		return s.heardBusy()
	}
	const flood = 30_000
	s.submit("flood", flood)
	if s.pass(t, 500*time.Millisecond); refuses("burst") {
		t.Fatal("an order behind a burst was refused")
	}
	if s.pass(t, 500*time.Millisecond); !refuses("standing") {
		t.Fatal("a standing line grew")
	}
	for refuses("shorter") {
		s.pass(t, 10*time.Millisecond)
	}
	if saved := s.ledger.Keys(); saved > flood*9/10 {
		t.Fatalf("orders were refused until %d of %d had left the line", saved, flood)
	}
	for range 100 {
		s.pass(t, 10*time.Millisecond)
	}
	if s.submit("again", flood); refuses("burst again") {
		t.Fatal("an order behind the next burst was refused")
	}
}

func TestAStalledLogKeepsRoomForCancellations(t *testing.T) {
	s := startedShard(t)
	for i := range 40 {
		s.now.Monotonic += 100 * time.Millisecond
		s.Step(s.now)
		flood := &wire.Request{}
		for j := range 3000 {
			spec := &order.Spec{Key: fmt.Sprint("flood", i, "-", j), ChainID: 1, Revision: 1, Call: order.Call{Data: make([]byte, 164)}}
			flood.Submit = append(flood.Submit, wire.Submission{Spec: spec})
		}
		s.Receive(s.executor, &wire.Message{Request: flood}, s.now)
		s.executor.heard = nil
		s.Receive(s.executor, &wire.Message{Request: &wire.Request{ID: 1, Cancel: []string{"key"}}}, s.now)
		if s.heardBusy() {
			t.Fatalf("a cancellation is refused after %d ms", (i+1)*100)
		}
	}
}
