package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// appliedTo is a history whose sum at each index is that index.
type appliedTo uint64

func (a appliedTo) Applied() uint64 { return uint64(a) }
func (a appliedTo) ChecksumAt(index uint64) (uint64, bool) {
	return index, index != 0 && index <= uint64(a)
}

func TestOnlyAStoreThatAMajorityDiffersFromStops(t *testing.T) {
	const agrees, differs, silent = "agrees", "differs", "silent"
	for _, c := range []struct {
		others []string
		age    time.Duration
		want   string
	}{
		{[]string{agrees, agrees}, 0, "[]"},
		{[]string{silent, silent}, 0, "[]"},
		{[]string{agrees, differs}, 0, "[2]"},
		{[]string{agrees, differs}, time.Hour, "[2]"},
		{[]string{silent, differs}, 0, "[self]"},
		{[]string{differs}, 0, "[self]"},
		{[]string{differs, differs}, 0, "stop"},
		{[]string{differs, differs}, time.Hour, "[self self]"},
		{[]string{differs, differs, agrees, agrees}, 0, "[1 2]"},
		{[]string{differs, differs, differs, silent}, 0, "stop"},
	} {
		others, voters := comparison{}, []string{"self"}
		others.hear("learner", wire.Checksum{Index: 5}, appliedTo(5), 0)
		for i, says := range c.others {
			voters = append(voters, fmt.Sprint(i+1))
			others.hear(voters[i+1], map[string]wire.Checksum{agrees: {Index: 5, Sum: 5}, differs: {Index: 5}}[says], appliedTo(5), 0)
		}
		warnings, err := others.judge("self", voters, c.age)
		var named []string
		for _, w := range warnings {
			named = append(named, w.Node)
		}
		if got := map[bool]string{false: fmt.Sprint(named), true: "stop"}[err != nil]; got != c.want {
			t.Errorf("%v, %s ago: got %s, want %s", c.others, c.age, got, c.want)
		}
	}
}

func TestAStoreThatIsAlwaysBehindStillCompares(t *testing.T) {
	others := comparison{}
	for own := range uint64(10) {
		for _, name := range []string{"a", "b"} {
			others.hear(name, wire.Checksum{Index: own + 5}, appliedTo(own), 0)
		}
	}
	if _, err := others.judge("self", []string{"self", "a", "b"}, 0); err == nil {
		t.Error("it never noticed that it differs")
	}
}
