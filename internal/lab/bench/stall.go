package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/carried"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

const (
	// A lane sticks for stallTime, or stallBlocks if those take longer. A shorter stall would let late orders land through it.
	stallTime, stallBlocks = 30 * time.Second, 5
	// Meanwhile stallRate orders come each second, and entryShare of them bring a bracket.
	stallRate, entryShare = 4, 0.25
	// The lane's orders should land within leaveTime, or leaveBlocks.
	leaveTime, leaveBlocks = 2 * time.Second, 3
)

// StallFigures say how soon guarded orders go on where plain ones would wait for finality. Each is the slowest order's.
type StallFigures struct {
	// Stuck counts the orders that were sent at or behind the stuck nonce. Repeats are those that it offered the guard after they had traded.
	Stuck   int `json:"stuck_orders"`
	Repeats int `json:"stuck_repeats"`
	// Left runs from when the chain got an order's stuck carrier until the order traded. Late counts those over both limits.
	Left       float64 `json:"left_ms"`
	LeftBlocks int     `json:"left_blocks"`
	Late       int     `json:"left_late"`
	// ArmedBlocks runs from an entry's block to the first block after its stop was due, and ExitBlocks to that stop's trade.
	Brackets    int     `json:"brackets"`
	Armed       float64 `json:"armed_ms"`
	ArmedBlocks int     `json:"armed_blocks"`
	ExitBlocks  int     `json:"exit_blocks"`
}

// stall is one chain's stuck lane.
type stall struct {
	signer   common.Address
	nonce    uint64
	released time.Time
	due      dueTimes

	// The rest is from the chain's history. sentAt has, by the hash of its key, when each order was first sent in a stuck carrier.
	sentAt     map[common.Hash]int64
	repeats    int
	blockTimes []int64
}

// tradeAroundStall sends orders until a lane has stuck, and its carriers have then been mined.
func (c *race) tradeAroundStall(ctx context.Context) error {
	config := c.load()
	config.Mix, config.Stages = load.Mix{load.Entry: entryShare}, []load.Stage{{Rate: stallRate, Duration: overtime}}
	generator, err := c.run.generator(config)
	c.stall = &stall{signer: c.run.info.Addresses[0]}
	if err := cmp.Or(err, c.stall.due.follow(ctx, c.run), c.during(ctx, 0)); err != nil {
		return err
	}
	work, working := errgroup.WithContext(ctx)
	over := make(chan struct{})
	work.Go(func() error { return runUntil(working, generator, time.Now(), over) })
	work.Go(func() error {
		defer close(over)
		return c.holdLane(working)
	})
	return cmp.Or(work.Wait(), load.Sleep(ctx, leaveTime+leaveBlocks*c.rules.BlockTime))
}

func (c *race) holdLane(ctx context.Context) (err error) {
	s, held := c.stall, time.Now()
	if s.nonce, err = c.control.Hold(ctx, simchain.Hold{Sender: s.signer}); err != nil {
		return err
	}
	signed := await(ctx, drainLimit, func(ctx context.Context) bool {
		lanes, _ := c.run.probe.Lanes(ctx) // It is asked again.
		return slices.ContainsFunc(lanes, func(l client.Lane) bool {
			return l.ChainID == c.config.ChainID && l.Signer == s.signer && l.NextNonce > s.nonce
		})
	})
	if !signed {
		return errors.New("the held lane was given no order")
	}
	c.run.say("        >> %s: %s is stuck", c.name, s.signer)
	if err := load.Sleep(ctx, max(stallTime, stallBlocks*c.rules.BlockTime)); err != nil {
		return err
	}
	// Miners take the carriers, though the lane has replaced them with no-ops.
	faults := c.config.Faults
	faults.Winner, s.released = simchain.WinnerFirst, time.Now()
	c.run.record.NoteFault(audit.Fault{Name: "stall", Start: held, End: s.released, Blocking: true}) // No no-op could end it.
	return errors.Join(c.control.SetFaults(ctx, faults), c.control.Release(ctx, s.signer))
}

// readStall reads the chain's history, once the run has ended.
func (c *race) readStall(context.Context) error {
	s := c.stall
	if s == nil {
		return nil
	}
	s.sentAt = map[common.Hash]int64{}
	return errors.Join(history.ReadWitness(c.dir, s.noteArrival), history.ReadBlocks(c.dir, s.noteBlock))
}

func (s *stall) noteArrival(a *history.Arrival) error {
	isStuck := a.From == s.signer && a.Nonce >= s.nonce && a.At < s.released.UnixNano()
	if !isStuck || !carried.IsCarrier(a.Data()) {
		return nil
	}
	carrier, err := carried.Decode(a.Data())
	if err != nil {
		return err
	}
	for _, member := range carrier.Members {
		hash, _ := perps.KeyHashOf(member.Call.Data)
		s.sentAt[hash] = cmp.Or(s.sentAt[hash], a.At)
	}
	return nil
}

func (s *stall) noteBlock(block *history.Block) error {
	s.blockTimes = append(s.blockTimes, block.Time)
	for i := range block.Txs {
		for _, log := range block.Txs[i].Logs {
			if record, err := carried.DecodeRecord(log.Data); err == nil && record.Outcome == carried.TicketUsed && block.Txs[i].From == s.signer {
				s.repeats++
			}
		}
	}
	return nil
}

// blocksUntil counts the blocks after one time, up to the first at or after another. Without the other, it counts them all.
func (s *stall) blocksUntil(from, to int64) int {
	first, _ := slices.BinarySearch(s.blockTimes, from+1)
	last, _ := slices.BinarySearch(s.blockTimes, cmp.Or(to, math.MaxInt64))
	return last - first + 1
}

// figures is nil without a stall.
func (s *stall) figures(entrants []entrant) *StallFigures {
	if s == nil {
		return nil
	}
	f, tradedAt := &StallFigures{Repeats: s.repeats}, map[string]int64{}
	for _, e := range entrants {
		tradedAt[e.Key] = e.Included
		if sent, stuck := s.sentAt[perps.KeyHash(e.Key)]; stuck {
			wait, blocks := waited(e.Order, sent, e.Included), s.blocksUntil(sent, e.Included)
			f.Stuck, f.Left, f.LeftBlocks = f.Stuck+1, max(f.Left, wait), max(f.LeftBlocks, blocks)
			if wait > millis(leaveTime) && blocks > leaveBlocks {
				f.Late++
			}
		}
	}
	for _, e := range entrants {
		entered := tradedAt[strings.Replace(e.Key, string(load.Exit), string(load.Entry), 1)]
		if load.KindOf(e.Key) != load.Exit || entered > s.released.UnixNano() { // Later blocks may have been hurried.
			continue
		}
		var armed int64
		if at, due := s.due.of(e.Key); due {
			armed = at.UnixNano()
		}
		f.Brackets, f.Armed = f.Brackets+1, max(f.Armed, waited(e.Order, entered, armed))
		f.ArmedBlocks, f.ExitBlocks = max(f.ArmedBlocks, s.blocksUntil(entered, armed)), max(f.ExitBlocks, s.blocksUntil(entered, e.Included))
	}
	return f
}

func (f *StallFigures) String() string {
	return fmt.Sprintf("%d stuck orders traded within %s and %d blocks, and %d were offered again; %d stops were armed within %s of their entry, and traded within %d blocks",
		f.Stuck, ms(f.Left), f.LeftBlocks, f.Repeats, f.Brackets, ms(f.Armed), f.ExitBlocks)
}
