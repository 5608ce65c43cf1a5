package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/link"
	"github.com/kestrel-perps/kestrel/internal/store/replica/consensus"
)

// An operator's commands reach running nodes with a store's own credentials.

// commandPatience is how long a command waits for a node to answer.
const commandPatience = 5 * time.Second

// opened answers errandOpen.
type opened struct {
	Absent  []string
	Refusal string
	// Unheard means that the refusal may pass, once the witnesses have been heard.
	Unheard bool
}

// ErrUnheard refuses to open a gate before the witnesses have said what the shard had committed.
var ErrUnheard = errors.New("no signer has said yet how far the shard had come, so nothing shows whether a running voter's disk is an old copy")

// visit connects to m for an errand, and calls use with its hello.
func (cfg Config) visit(ctx context.Context, m Member, ours hello, use func(*link.Conn, hello) error) error {
	ctx, cancel := context.WithTimeout(ctx, commandPatience)
	defer cancel()
	c, err := cfg.Dial(ctx, m)
	if err != nil {
		return err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, c.Close)()
	theirs, err := ours.exchange(c)
	if err != nil {
		return err
	}
	return use(c, theirs)
}

// Running names the members that answer and have joined the shard. One that is still copying may have no data.
func Running(ctx context.Context, cfg Config) []string { return cfg.running(ctx, cfg.Members) }

func (cfg Config) running(ctx context.Context, members []Member) []string {
	names := make([]string, len(members))
	var visits sync.WaitGroup
	for i, m := range members {
		visits.Go(func() {
			_ = cfg.visit(ctx, m, cfg.hello(errandLook), func(_ *link.Conn, h hello) error { // A member that fails to answer is not running.
				if h.Generation != 0 {
					names[i] = m.Name
				}
				return nil
			})
		})
	}
	visits.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// OpenWithMajority tells the running node of this configuration to stop waiting for the voters that have not reported,
// and names them. The others follow. Unless the loss is accepted, their logs must hold what the witnesses saw committed.
func OpenWithMajority(ctx context.Context, cfg Config, acceptLoss bool) (absent []string, err error) {
	self, _ := cfg.member(cfg.Name)
	ours := cfg.hello(errandOpen)
	ours.AcceptLoss = acceptLoss
	var answer opened
	if err := cfg.visit(ctx, self, ours, func(c *link.Conn, _ hello) error { return expect(c, kindOpened, &answer) }); err != nil {
		return nil, fmt.Errorf("%s must be running at %s: %w", self.Name, self.Address, err)
	}
	if answer.Unheard {
		return nil, ErrUnheard
	} else if answer.Refusal != "" {
		return nil, errors.New(answer.Refusal)
	}
	return answer.Absent, nil
}

func (n *Node) serveOpen(s *session) {
	var answer opened
	commit, heard := Position{}, n.cfg.Witnessed == nil || s.AcceptLoss
	if !heard && n.Status().Gate == GateWaiting {
		commit, heard = n.cfg.Witnessed()
	}
	err := errStopped
	n.with(func(c *consensus.Core) {
		if answer.Unheard = !heard && c.Waiting(); answer.Unheard {
			err = ErrUnheard
		} else {
			answer.Absent, err = c.OpenKeeping(commit)
		}
	})
	switch {
	case errors.Is(err, consensus.ErrWouldLose):
		answer.Refusal = err.Error() + ". Start a missing voter on its own disk. If those disks are gone for good, add --accept-loss, and then recover the shard"
	case err != nil:
		answer.Refusal = err.Error()
	default:
		n.cfg.Logger.Warn("an operator has told the restart gate to open with a majority", "without", answer.Absent, "accept_loss", s.AcceptLoss)
	}
	_ = s.Send(kindOpened, jsonFrame{answer}) // The command reports a lost answer.
	n.sayFarewell(s.Conn)
}
