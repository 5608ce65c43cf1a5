package config

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
	"github.com/kestrel-perps/kestrel/internal/node/threads"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// ReloadPeriod is how often a running node reads its files. It acts on what two reads in a row agree
	// on, so that a copy in progress is not taken for an edit.
	ReloadPeriod = 400 * time.Millisecond
	// retryAfter is how many reads pass before a configuration that could not be prepared is tried again.
	retryAfter = 5
	// stallReads, about ten seconds, is how many more reads must agree if the file has lost its end.
	stallReads = 25

	reloadTopic = "configuration"
)

// KeepReloading puts changes to the node's files in force, until ctx ends. prepare, unless nil, is first
// given each new configuration, and may refuse it.
func (n *Node) KeepReloading(ctx context.Context, prepare func(*Cluster) error) {
	if n.file == "" {
		return
	}
	r := reloader{node: n, prepare: prepare, whole: n.text}
	for range threads.Ticks(ctx, ReloadPeriod) {
		r.read()
	}
}

type reloader struct {
	node    *Node
	prepare func(*Cluster) error
	// parsed is the last text that had no mistake. Parsing costs far more than reading.
	text   []byte
	parsed *Cluster
	// last is what the last read gave, and told its description, or mistake why it gave nothing.
	last    *Cluster
	told    *wire.Configuration
	mistake string
	// rest counts the reads until prepare is asked again.
	rest int
	// whole is the last text that was taken, and steady counts the reads that have agreed with last.
	whole  []byte
	steady int
}

func (r *reloader) load() (*Cluster, error) {
	n := r.node
	text, err := textfile.Read(n.file)
	if err != nil {
		return nil, err
	}
	if r.parsed == nil || !bytes.Equal(text, r.text) {
		parsed, err := Parse(n.file, text)
		if err != nil {
			return nil, err
		}
		r.text, r.parsed = text, parsed
	}
	return r.parsed.seenBy(pki.Identity{Name: pki.CertName(n.Name), Role: n.role}, n.file) // A URL may be in a file of its own.
}

func (r *reloader) read() {
	n := r.node
	written, err := r.load()
	if mistake := fmt.Sprint(err); mistake != r.mistake || !reflect.DeepEqual(written, r.last) {
		r.last, r.told, r.mistake, r.rest, r.steady = written, nil, mistake, 0, 0
		return
	}
	if r.rest > 0 {
		r.rest--
		return
	}
	var waiting []string
	r.steady++
	if err == nil {
		err = cutShort(r.whole, r.text, r.steady > stallReads)
	}
	if err == nil {
		waiting, err = r.apply(written)
	}
	if err == nil {
		r.whole = r.text
	}
	switch {
	case err != nil:
		first, _, _ := strings.Cut(err.Error(), "\n")
		n.Warnings.Set(reloadTopic, wire.Warning{Kind: wire.ConfigNotLoaded, Detail: "the configuration was not reloaded, so the one before stays in force: " + first})
	case len(waiting) > 0:
		n.Warnings.Set(reloadTopic, wire.Warning{Kind: wire.ConfigNeedsRestart, Detail: "only a restart changes " + strings.Join(waiting, ", ")})
	default:
		n.Warnings.Set(reloadTopic)
	}
}

// cutShort refuses a text that looks like the start of a copy whose writer has closed it and may go on, or has died.
// Lines that are missing at the end may also have been deleted on purpose, so that passes once it has settled.
func cutShort(before, text []byte, settled bool) error {
	const newline = "\n"
	was, is := strings.TrimSpace(string(before)), strings.TrimSpace(string(text))
	rest, begins := strings.CutPrefix(was, is)
	lastLine, endsLine := was[strings.LastIndex(was, newline)+1:], bytes.HasSuffix(text, []byte(newline))
	grown := strings.Count(is+newline, newline+lastLine+newline) >= strings.Count(was+newline, newline+lastLine+newline) // The former end is still there.
	switch fewerLines := strings.Count(is, newline) < strings.Count(was, newline); {
	case len(is) >= len(was):
	case begins && !endsLine && rest[0] != '\r' && rest[0] != '\n':
		return errors.New("it breaks off in the middle of a line that was longer, so it looks half written")
	case !settled && (begins && fewerLines || !strings.HasSuffix(is, lastLine) && !grown && (fewerLines || !endsLine)):
		return fmt.Errorf("it has lost its end, so it may be half written; it is taken once it has stayed so for %s", stallReads*ReloadPeriod)
	}
	return nil
}

// opened refuses a configuration that newly permits any data at an address by leaving a line out, as a slip would.
// A table without the line must permit no more than one that was open, unless it is the address's only open one and was so before.
func (c *Cluster) opened(next *Cluster) error {
	for _, chain := range next.Chains {
		for _, i := range chain.Unlisted {
			allow := chain.Policy.Allow[i]
			closed := func(a policy.Allow) bool { return a.To != allow.To || len(a.Selectors) > 0 }
			before := slices.DeleteFunc(slices.Clone(c.Chain(chain.ID).Policy.Allow), closed)
			after := slices.DeleteFunc(slices.Clone(chain.Policy.Allow), closed)
			covers := func(a policy.Allow) bool { return !a.MaxValue.Lt(&allow.MaxValue) }
			if !slices.ContainsFunc(before, covers) && (len(before) != 1 || len(after) != 1) {
				return fmt.Errorf(`chain %d would newly allow any data at %s: list its selectors, or write selectors = ["*"]`, chain.ID, allow.To)
			}
		}
	}
	return nil
}

// apply puts in force what a running node can take, and returns the changes that wait for a restart.
func (r *reloader) apply(written *Cluster) (waiting []string, err error) {
	n := r.node
	current := n.Current()
	next := current.reloaded(written)
	if r.told == nil {
		r.told = new(written.Describe())
	}
	n.mu.Lock()
	err = n.contradiction(r.told)
	n.mu.Unlock()
	if err != nil {
		return nil, err
	}
	if written.Shards != current.Shards || written.ID != current.ID {
		return []string{"id or shards, and nothing else is reloaded meanwhile"}, nil
	}
	if err := current.opened(next); err != nil {
		return nil, err
	}
	if !reflect.DeepEqual(next, current) {
		if r.prepare != nil {
			if err := r.prepare(next); err != nil {
				r.rest = retryAfter
				return nil, err
			}
		}
		n.Adopt(next)
		n.Log.Info("configuration reloaded", "keys", len(next.Keys))
	}
	return n.fixedChanges(written), nil
}

// reloaded returns c with all that a running node can take from written.
func (c *Cluster) reloaded(written *Cluster) *Cluster {
	next := *written
	next.Tuning, next.Lab, next.Chains = c.Tuning, c.Lab, slices.Clone(c.Chains)
	for i := range next.Chains {
		chain := &next.Chains[i]
		if changed := written.Chain(chain.ID); changed != nil {
			chain.RPC, chain.Policy, chain.Unlisted, chain.Errors = changed.RPC, changed.Policy, changed.Unlisted, changed.Errors
			chain.Relays, chain.Quotas = changed.Relays, changed.Quotas
		}
	}
	return &next
}

// fixedChanges names what the node took for good at its start, and written has otherwise.
func (n *Node) fixedChanges(written *Cluster) (changes []string) {
	started := n.Cluster
	note := func(changed bool, what string, args ...any) {
		if changed {
			changes = append(changes, fmt.Sprintf(what, args...))
		}
	}
	note(written.Tuning != started.Tuning || written.Lab != started.Lab, "[tuning]")
	for _, chain := range written.Chains {
		known := started.Chain(chain.ID)
		note(known == nil, "the chains (%d is new)", chain.ID)
		note(known != nil && known.Profile != chain.Profile, "chain %d's finality and other settings", chain.ID)
	}
	for _, chain := range started.Chains {
		note(written.Chain(chain.ID) == nil, "the chains (%d is gone)", chain.ID)
	}
	own := func(c *Cluster) []any { return []any{c.Store(n.Name), c.Signer(n.Name), c.Executor(n.Name)} }
	note(!reflect.DeepEqual(own(written), own(started)), "this node's own table")
	for _, store := range written.Stores {
		known := started.Store(store.Name)
		note(store.Name != n.Name && known != nil && known.Address != store.Address, "the address of %s", store.Name)
	}
	for _, signer := range written.Signers {
		known := started.Signer(signer.Name)
		note(n.role == pki.Executor && (known == nil || known.Address != signer.Address), "the signers that it dials (%s)", signer.Name)
	}
	return changes
}
