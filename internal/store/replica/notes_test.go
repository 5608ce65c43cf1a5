package replica

import (
	"sync"
	"testing"
)

func TestNotesPassAShutGate(t *testing.T) {
	var heard sync.Map
	c := newCluster(t, 0, func(cfg *Config) {
		to := cfg.Name
		cfg.OnNote = func(from string, note []byte) { heard.Store(from+" told "+to+" "+string(note), true) }
	})
	a, b := c.addHost(), c.addHost()
	c.start(a)
	c.start(b)
	a.node.SendNote("nobody", []byte("hello"))
	eventually(t, "the note arrives", func() bool {
		a.node.SendNote(b.Name, []byte("hello"))
		_, ok := heard.Load("store-1 told store-2 hello")
		return ok
	})
	if s := b.node.Status(); s.Gate != GateWaiting {
		t.Errorf("status %+v", s)
	}
}
