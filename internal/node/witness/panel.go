// Package witness lets executors and signers notice a store that has gone back in time.
//
// A leader shows them its newest commit, signed with its certificate's key. Each remembers the last
// that it was shown. It names that when it connects to a store, and again when a store begins to lead,
// so a leader has its attestation before any request or signature from it.
package witness

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// patience is how long a store waits for the other witnesses, once a signer has named a commit. One that
	// knows its connection has ended dials at least four times in it.
	patience = time.Second
	// blindPatience is how long it waits after a signer that remembers none, or after an executor, which may have been cut off for long.
	// After a power cut, a witness first has to give up its silent connection, which takes five seconds.
	blindPatience = 6 * time.Second
)

// Attestation is the newest commit that a witness has named. Its index is zero if it has named none.
type Attestation struct {
	Name   string
	Commit wire.Commit
}

// Panel holds what witnesses have told one store process, whether it leads or not. It has no
// sockets or clocks, and is not safe for concurrent use.
type Panel struct {
	// Expected names the configured executors and signers. A pool is never heard under its own name, so its members are given their time.
	Expected []string
	// Nonce is random. It tells this process's terms from any others of the same numbers.
	Nonce uint64
	// Finish adds what only the store knows to a commit that is about to be shown. The store signs that as it sends it.
	Finish func(*wire.Commit)

	heard []Attestation
	// deadline is when the wait for the others ends, or zero while it has no end. An executor that
	// names no commit may only have restarted with the stores, so it starts no countdown.
	deadline time.Duration
	changes  uint64
	// all means that every expected witness is among heard. A leader asks at each step.
	all bool
}

// Hear takes a commit whose signature has been checked, or an empty one.
func (p *Panel) Hear(who pki.Identity, commit wire.Commit, now time.Duration) {
	switch p.changes++; {
	case commit.Index != 0 && who.Role == pki.Signer:
		p.deadline = min(cmp.Or(p.deadline, now+patience), now+patience)
	case commit.Index != 0 || who.Role == pki.Signer:
		p.deadline = cmp.Or(p.deadline, now+blindPatience)
	}
	p.keep(who.Name, commit)
}

// Left takes a node's last disconnection. A pool's member never returns, so only the newest commit
// that any of them named is kept.
func (p *Panel) Left(name string) {
	if i, pool := p.find(name), pki.CertName(name); i >= 0 && pool != name {
		commit := p.heard[i].Commit
		p.heard = slices.Delete(p.heard, i, i+1)
		p.keep("a former member of "+pool, commit)
	}
}

func (p *Panel) keep(name string, commit wire.Commit) {
	i := p.find(name)
	if i < 0 {
		p.heard = append(p.heard, Attestation{name, commit})
		p.all = !slices.ContainsFunc(p.Expected, func(name string) bool { return !p.Heard(name) })
		return
	}
	// An executor that restarts has forgotten what it said, and that may not have been judged yet.
	if former := &p.heard[i].Commit; !Precedes(&commit, former) {
		*former = commit
	}
}

func (p *Panel) find(name string) int {
	return slices.IndexFunc(p.heard, func(t Attestation) bool { return t.Name == name })
}

// Heard reports whether a node has testified.
func (p *Panel) Heard(name string) bool { return p.find(name) >= 0 }

// Attestations returns them all, and a number that changes when they may have.
func (p *Panel) Attestations() (all []Attestation, changes uint64) { return p.heard, p.changes }

// Complete reports whether every witness has been heard, or has had the time to be.
func (p *Panel) Complete(now time.Duration) bool {
	return p.all || len(p.Expected) == 0 || p.deadline != 0 && now >= p.deadline
}
