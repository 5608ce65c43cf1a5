package backup

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

// shard stands in for three stores. Its state is the text of its entries, so a restore can be compared with it.
type shard struct {
	mu         sync.Mutex
	generation uint64
	origin     Point
	log        []replica.Entry
	// compacted entries can no longer be read, and down stores do not answer.
	compacted uint64
	down      map[string]bool
	leader    string
	// reads counts each store's answers with data.
	reads map[string]int
	// namesNoSum is so of stores of version 4.
	namesNoSum bool
	// sendsTar is so of stores before version 8.
	sendsTar bool
}

// entriesPerEra gives a small state several parts.
const entriesPerEra = 6

func (s *shard) rows(yield func(ledger.Row) bool) {
	for _, e := range s.log {
		if !yield(ledger.Row{Key: fmt.Appendf(nil, "o%06d", e.Index), Value: e.Data, Era: e.Index / entriesPerEra}) {
			return
		}
	}
}

func (s *shard) names() []string { return []string{"a", "b", "c"} }

func (s *shard) state(upTo uint64) string {
	var text strings.Builder
	for _, e := range s.log[:upTo] {
		text.Write(e.Data)
	}
	return text.String()
}

func (s *shard) ask(_ context.Context, name string, r request, use func(answer, io.Reader) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	commit := uint64(len(s.log))
	a := answer{Standing: Standing{Generation: s.generation, Commit: commit, Leading: name == s.leader, Origin: s.origin}}
	var rest []byte
	switch {
	case s.down[name]:
		return errors.New("connection refused")
	case r.Base:
		a.Base, rest = commit, []byte(s.state(commit))
		if a.InParts = !s.sendsTar; a.InParts {
			var parts bytes.Buffer
			_ = sendParts(bufio.NewWriter(&parts), s.rows, r.Salt, r.Held, func(int) error { return nil })
			rest = parts.Bytes()
		}
		if !s.namesNoSum {
			a.Sum = sumOf(s.log[commit-1])
		}
	case r.From > 0 && r.From <= s.compacted:
		a.Compacted = true
	case r.From > 0:
		rest = appendEntries(nil, s.log[min(r.From-1, commit):]...)
	}
	if len(rest) > 0 {
		s.reads[name]++
	}
	return use(a, bytes.NewReader(rest))
}

// failing is a target that can be made to fail, before or after it has stored an object.
type failing struct {
	Target
	before, after bool
}

func (f *failing) Put(ctx context.Context, name string, content *io.SectionReader) error {
	if f.before {
		return errors.New("the target is down")
	}
	if err := f.Target.Put(ctx, name, content); err != nil || !f.after {
		return err
	}
	return errors.New("the reply was lost")
}

// rig takes a writer's steps by hand, so that nothing depends on time.
type rig struct {
	*testing.T
	shard   *shard
	target  *failing
	key     *age.X25519Identity
	author  *tls.Certificate
	authors *Authors
	upkeep  *upkeep
	keep    time.Duration
	logged  bytes.Buffer
	commits int
}

var authority = must.Get(pki.NewAuthority("test"))

func newRig(t *testing.T, target Target) *rig {
	r := &rig{
		T: t, shard: &shard{generation: 1, leader: "a", down: map[string]bool{}, reads: map[string]int{}},
		target: &failing{Target: target}, key: must.Get(age.GenerateX25519Identity()), keep: time.Hour,
	}
	creds := issued(authority, config.BackupIdentity)
	r.author, r.authors = &creds.Certificates[0], &Authors{creds.RootCAs, new(config.Cluster)}
	r.restart()
	return r
}

func issued(authority pki.Pair, id pki.Identity) *tls.Config {
	return must.Get(pki.TLS(authority.Cert, must.Get(pki.Issue(authority, id))))
}

func inDirectory(t *testing.T) (*rig, directory) {
	dir := directory(t.TempDir())
	return newRig(t, dir), dir
}

func (r *rig) shelf() Shelf { return ShelfOf(r.target, "test", 0) }

func (r *rig) restart() {
	r.upkeep = &upkeep{listAt: time.Now().Add(time.Hour), writer: &writer{
		shelf: r.shelf(), recipients: []age.Recipient{r.key.Recipient()}, author: r.author, stores: r.shard, host: "a host", scratch: r.TempDir(),
		keep: func() time.Duration { return r.keep }, log: slog.New(slog.NewTextHandler(&r.logged, nil)),
	}}
	r.Cleanup(r.upkeep.dropBase)
}

func (r *rig) commit(count int) {
	for range count {
		r.commits++
		r.shard.log = append(r.shard.log, replica.Entry{Index: uint64(len(r.shard.log) + 1), Term: 1, Data: fmt.Appendf(nil, "secret-%d ", r.commits)})
	}
}

// second is what the writer does in one period, after three commits.
func (r *rig) second() error {
	r.commit(3)
	var heard []polled
	for _, name := range r.shard.names() {
		_ = r.shard.ask(r.Context(), name, request{}, func(a answer, _ io.Reader) error { heard = append(heard, polled{name, a.Standing}); return nil })
	}
	r.upkeep.survey.take(heard, r.upkeep.tip.last)
	again, err := true, error(nil)
	for again {
		again, err = r.upkeep.advance(r.Context())
	}
	return errors.Join(err, r.upkeep.step(r.Context()))
}

func (r *rig) seconds(count int) {
	r.Helper()
	for range count {
		must.Do(r, r.second())
	}
}

// take is a poll that only these stores answer.
func (s *survey) take(heard []polled, written uint64) {
	for _, name := range s.ask(new(shard).names(), written) {
		var standing Standing
		if i := slices.IndexFunc(heard, func(p polled) bool { return p.name == name }); i >= 0 {
			standing = heard[i].Standing
		}
		s.hear(name, standing)
	}
}

// base makes the writer take a base now.
func (r *rig) base() {
	u := r.upkeep
	must.Do(r, u.writeBase(r.Context(), u.series, u.survey.ranked))
}

func (r *rig) inspect() {
	if u := r.upkeep; u.series != nil {
		must.Do(r, u.inspect(r.Context(), u.series))
		u.listAt = time.Now().Add(time.Hour)
	}
}

// restoredAt returns the rig of a cluster that was restored from the newest series, as it was at an index.
func (r *rig) restoredAt(index, generation uint64) *rig {
	s := r.upkeep.series
	other := newRig(r.T, r.target.Target)
	other.key, other.commits = r.key, int(generation)*1000
	other.shard.generation, other.shard.origin = generation, Point{s.number, s.generation, index}
	other.shard.log, other.shard.compacted = slices.Clone(r.shard.log[:index]), index
	other.restart()
	return other
}

func (r *rig) catalog() *catalog { return must.Get(r.shelf().catalog(r.Context())) }

type textSink struct{ text []byte }

func (s *textSink) Base(state io.Reader) (err error) {
	s.text, err = io.ReadAll(state)
	return err
}

func (s *textSink) Rows(rows iter.Seq2[[]byte, []byte]) error {
	s.text = nil
	for _, value := range rows {
		s.text = append(s.text, value...)
	}
	return nil
}

func (s *textSink) Apply(_ uint64, entries []replica.Entry) error {
	for _, e := range entries {
		s.text = append(s.text, e.Data...)
	}
	return nil
}

func (r *rig) read(series uint64) (string, *Reached, error) {
	var sink textSink
	reached, err := Reading{Shelf: r.shelf(), Keys: []age.Identity{r.key}, Authors: r.authors, Series: strings.TrimLeft(fmt.Sprint(series), "0")}.Replay(r.Context(), &sink)
	return string(sink.text), reached, err
}

// expectWhole checks that a restore gives all that the stores hold, and that the writer claims just that.
func (r *rig) expectWhole(series uint64) *Reached {
	r.Helper()
	end := uint64(len(r.shard.log))
	text, reached, err := r.read(0)
	if err != nil || text != r.shard.state(end) || reached.At.Index != end || reached.From.Series != series {
		r.Fatalf("want series %d up to %d; got %+v, %v, with %q", series, end, reached, err, text)
	}
	if p := r.upkeep.progress(); p.Saved != end || p.Generation != r.shard.generation {
		r.Errorf("the writer claims %+v at index %d", p, end)
	}
	return reached
}

func (r *rig) readers() []string { return slices.Sorted(maps.Keys(r.shard.reads)) }

func rewrite(t *testing.T, path string, change func([]byte) []byte) {
	must.Do(t, os.WriteFile(path, change(must.Get(os.ReadFile(path))), 0o600))
}

func expectText(t *testing.T, got any, wanted ...string) {
	t.Helper()
	for _, want := range wanted {
		if !strings.Contains(fmt.Sprint(got), want) {
			t.Errorf("want %q in: %v", want, got)
		}
	}
}
