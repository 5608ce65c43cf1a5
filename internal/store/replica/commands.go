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
}

// visit connects to m for an errand, and calls use with its hello.
func (cfg Config) visit(ctx context.Context, m Member, errand errand, use func(*link.Conn, hello) error) error {
	ctx, cancel := context.WithTimeout(ctx, commandPatience)
	defer cancel()
	c, err := cfg.Dial(ctx, m)
	if err != nil {
		return err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, c.Close)()
	theirs, err := cfg.hello(errand).exchange(c)
	if err != nil {
		return err
	}
	return use(c, theirs)
}

// Running names the members that answer and hold data.
func Running(ctx context.Context, cfg Config) []string { return cfg.running(ctx, cfg.Members) }

func (cfg Config) running(ctx context.Context, members []Member) []string {
	names := make([]string, len(members))
	var visits sync.WaitGroup
	for i, m := range members {
		visits.Go(func() {
			_ = cfg.visit(ctx, m, errandLook, func(_ *link.Conn, h hello) error { // A member that fails to answer is not running.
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
// and names them. The others follow. Commits are lost if one of the disks that did report is an old one.
func OpenWithMajority(ctx context.Context, cfg Config) (absent []string, err error) {
	self, _ := cfg.member(cfg.Name)
	var answer opened
	if err := cfg.visit(ctx, self, errandOpen, func(c *link.Conn, _ hello) error { return expect(c, kindOpened, &answer) }); err != nil {
		return nil, fmt.Errorf("%s must be running at %s: %w", self.Name, self.Address, err)
	}
	if answer.Refusal != "" {
		return nil, errors.New(answer.Refusal)
	}
	return answer.Absent, nil
}

func (n *Node) serveOpen(s *session) {
	var answer opened
	err := errStopped
	if n.with(func(c *consensus.Core) { answer.Absent, err = c.OpenWithMajority() }); err != nil {
		answer.Refusal = err.Error()
	} else {
		n.cfg.Logger.Warn("an operator has told the restart gate to open with a majority", "without", answer.Absent)
	}
	_ = s.Send(kindOpened, jsonFrame{answer}) // The command reports a lost answer.
	n.sayFarewell(s.Conn)
}
