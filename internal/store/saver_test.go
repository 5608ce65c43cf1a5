package store

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

func (s *store) addKey(t *testing.T, keys ...string) {
	entry := ledger.Encode(&ledger.Command{Time: 1, Ops: []ledger.Op{{Cancel: keys}}})
	must.Do(t, s.Apply([]replica.Entry{{Index: s.ledger.Applied() + 1, Data: entry}}))
}

// expectStopped checks that a store saves nothing more, and that its saver ends with an error.
func expectStopped(t *testing.T, s *store) {
	t.Helper()
	durable := s.Durable()
	s.addKey(t, "later")
	if _, err := s.Checkpoint(filepath.Join(t.TempDir(), "second")); err == nil {
		t.Error("it gave its state to a second snapshot")
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if s.keepSaving(ctx) == nil {
		t.Error("it was not stopped")
	}
	if s.Durable() != durable {
		t.Errorf("it would let go of the log up to %d, and its disk is whole only up to %d", s.Durable(), durable)
	}
}

func TestAStoreStopsIfAWriteForASnapshotFails(t *testing.T) {
	s := withKeys(t, "saved")
	s.addKey(t, "unsaved")
	home := s.node.DataDir
	must.Do(t, os.Rename(home, home+".away"))
	if _, err := s.Checkpoint(filepath.Join(t.TempDir(), "first")); err == nil {
		t.Fatal("the write did not fail")
	}
	must.Do(t, os.Rename(home+".away", home))
	expectStopped(t, s)
}

func TestAStoreStopsIfItsManifestIsDamaged(t *testing.T) {
	s := withKeys(t, "saved")
	path := must.Get(filepath.Glob(filepath.Join(s.node.DataDir, stateDir, "MANIFEST-*")))[0]
	sound := must.Get(os.ReadFile(path))
	must.Do(t, os.WriteFile(path, append([]byte{^sound[0]}, sound[1:]...), 0o600))
	if _, err := s.Checkpoint(filepath.Join(t.TempDir(), "first")); err == nil {
		t.Fatal("the damage was not met")
	}
	expectStopped(t, s)
}

// A loop of links stands for any error but absence.
func TestAStoreDoesNotGuessWhatItCannotRead(t *testing.T) {
	for _, name := range []string{stagedDir, divergedFile} {
		s := withKeys(t, "saved")
		unreadable := filepath.Join(s.node.DataDir, name)
		must.Do(t, s.disk.close())
		must.Do(t, os.Symlink(name, unreadable))
		if d, err := openDisk(s.node.DataDir, s.node.Log); err == nil {
			t.Errorf("it started although %s cannot be read", name)
			must.Do(t, d.close())
		}
		must.Do(t, os.RemoveAll(unreadable))
		if openIn(t, s.node.DataDir).ledger.Order("saved") == nil {
			t.Errorf("an unreadable %s cost it its state", name)
		}
	}
}

// Bug 666. Only a durable checkpoint is written without being held whole in memory.
func TestARangeReadsCheckpointIsDurableOnlyIfItIsLarge(t *testing.T) {
	s := withKeys(t, "saved")
	s.addKey(t, "small")
	if must.Do(t, s.save(false)); s.Durable() == s.ledger.Applied() {
		t.Error("a small one has made a file")
	}
	keys := make([]string, largeCheckpoint/new(order.Order).Msgsize()+1)
	for i := range keys {
		keys[i] = fmt.Sprint("key-", i)
	}
	s.addKey(t, keys...)
	if must.Do(t, s.save(false)); s.Durable() != s.ledger.Applied() {
		t.Error("a large one has gone through the memtable")
	}
}
