package store

import (
	"fmt"
	"strings"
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

// forked is a history that has had sums of its own since index 5.
type forked struct {
	appliedTo
	by uint64
}

func (f forked) ChecksumAt(index uint64) (uint64, bool) {
	sum, known := f.appliedTo.ChecksumAt(index)
	if index >= 5 {
		sum += f.by
	}
	return sum, known
}

// exchange lets stores report to each other, one at a time, from before their states part. Each letter is a
// voter's state, and a dash is one that is down. It returns each one's last standing, and the stores that it names.
func exchange(states string, period time.Duration) (standings string, named []string) {
	voters := strings.Split("12345"[:len(states)], "")
	views, verdicts := map[string]comparison{}, make([]verdict, len(voters))
	for _, name := range voters {
		views[name] = comparison{}
		views[name].hear("learner", &wire.Report{Checksum: wire.Checksum{Index: 1}}, appliedTo(1), 0)
	}
	for index := appliedTo(3); index < 9; index++ {
		now := time.Duration(index) * time.Second
		for from, sender := range voters {
			sum, _ := forked{index, uint64(states[from])}.ChecksumAt(uint64(index))
			report := &wire.Report{Checksum: wire.Checksum{Index: uint64(index), Sum: sum}, Warnings: verdicts[from].warnings}
			for to, self := range voters {
				if states[from] != '-' && states[to] != '-' && verdicts[to].standing != outvoted {
					views[self].hear(sender, report, forked{index, uint64(states[to])}, now)
					verdicts[to] = views[self].judge(self, voters, now+period)
				}
			}
		}
	}
	for _, w := range verdicts[0].warnings {
		named = append(named, w.Node)
	}
	for _, v := range verdicts {
		standings += map[standing]string{undisputed: ".", disputed: "?", outvoted: "x"}[v.standing]
	}
	return standings, named
}

func TestAStoreStopsOnlyIfAMajorityAgreesOnAnotherState(t *testing.T) {
	for _, c := range []struct {
		states string
		age    time.Duration
		want   string
	}{
		{"aaa", 0, "... []"},
		{"a--", 0, "... []"},
		{"aab", 0, "..x [3]"},
		{"aab", time.Hour, "..? [3]"},
		{"a-b", 0, "?.? [1]"},
		{"ab", 0, "?? [1]"},
		{"abc", 0, "??? [1 1]"},
		{"abbaa", 0, ".xx.. [2 3]"},
		{"abbb-", 0, "x.... [1 1 1]"},
		{"aabbc", 0, "????? [1 1 1]"},
	} {
		if standings, named := exchange(c.states, c.age); fmt.Sprint(standings, " ", named) != c.want {
			t.Errorf("%s, %s ago: got %s %v, want %s", c.states, c.age, standings, named, c.want)
		}
	}
}

func TestAStoreThatIsAlwaysBehindStillCompares(t *testing.T) {
	others, naming := comparison{}, []wire.Warning{{Kind: wire.StateDiffers, Node: "self"}}
	for own := range uint64(10) {
		for _, name := range []string{"a", "b"} {
			others.hear(name, &wire.Report{Checksum: wire.Checksum{Index: own + 5}, Warnings: naming}, appliedTo(own), 0)
		}
	}
	if others.judge("self", []string{"self", "a", "b"}, 0).standing != outvoted {
		t.Error("it never noticed that it differs")
	}
}

func TestAStoreThatHasStartedAfreshIsNotStoppedByAnOldWarning(t *testing.T) {
	others, naming := comparison{}, []wire.Warning{{Kind: wire.StateDiffers, Node: "self"}}
	for _, name := range []string{"a", "b"} {
		others.hear(name, &wire.Report{Checksum: wire.Checksum{Index: 5, Sum: 5}, Warnings: naming}, appliedTo(5), 0)
	}
	if got := others.judge("self", []string{"self", "a", "b"}, 0); got.standing != undisputed {
		t.Errorf("got %+v", got)
	}
}
