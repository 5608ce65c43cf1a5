package dst

import (
	"bytes"
	"flag"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// This file holds the 60 s against every mix of a chain, a line, a trouble and a death. minute_test.go is the judge.
//
//	go test ./internal/lab/dst -run TestEveryMix -mixes -v | grep mix:
//	go test ./internal/lab/dst -run 'TestEveryMix/^12s,.*,plain,calm' -mixes -v -seed 2

var allMixes = flag.Bool("mixes", false, "run TestEveryMix")

// tempo is how often a chain makes blocks, and how often its profile says that it does.
type tempo struct {
	name           string
	period, preset time.Duration
	maxHeadAge     time.Duration
}

var (
	slowTempo    = tempo{"12s", slowBlockTime, slowBlockTime, 40 * time.Second}
	usualTempo   = tempo{"2s", 2 * time.Second, 2 * time.Second, 10 * time.Second}
	quickTempo   = tempo{"200ms", 200 * time.Millisecond, 200 * time.Millisecond, 10 * time.Second}
	laggardTempo = tempo{"tenfold", 2 * time.Second, 200 * time.Millisecond, 10 * time.Second}
)

// lineup is how many calls miners shun, on every try, and how many sound ones a second follow them for 12 s.
type lineup struct {
	name             string
	stuck, perSecond int
}

var (
	oneStuck     = lineup{"1stuck", 1, 1}
	twoStuck     = lineup{"2stuck", 2, 1}
	sixteenStuck = lineup{"16stuck", 16, 1}
	flood        = lineup{"2400behind", 1, 200}
)

type trouble string

const (
	noTrouble  trouble = "calm"
	sendsHang  trouble = "hangs"
	smallQuota trouble = "quota"
)

type victim string

const (
	nobodyDies victim = "nobody"
	holderDies victim = "holder"
	leaderDies victim = "leader"
)

type mix struct {
	tempo   tempo
	lineup  lineup
	lanes   int
	guarded bool
	trouble trouble
	victim  victim
}

func (m mix) String() string {
	route := map[bool]string{false: "plain", true: "guarded"}[m.guarded]
	return fmt.Sprintf("%s,%s,%dlanes,%s,%s,%s", m.tempo.name, m.lineup.name, m.lanes, route, m.trouble, m.victim)
}

func everyMix() []mix {
	all := []mix{{}}
	all = varied(all, func(m *mix) *tempo { return &m.tempo }, slowTempo, usualTempo, quickTempo, laggardTempo)
	all = varied(all, func(m *mix) *lineup { return &m.lineup }, oneStuck, twoStuck, sixteenStuck, flood)
	all = varied(all, func(m *mix) *int { return &m.lanes }, 1, keyRoom)
	all = varied(all, func(m *mix) *bool { return &m.guarded }, false, true)
	all = varied(all, func(m *mix) *trouble { return &m.trouble }, noTrouble, sendsHang, smallQuota)
	return varied(all, func(m *mix) *victim { return &m.victim }, nobodyDies, holderDies, leaderDies)
}

func varied[T any](mixes []mix, field func(*mix) *T, values ...T) (all []mix) {
	for _, m := range mixes {
		for _, value := range values {
			*field(&m) = value
			all = append(all, m)
		}
	}
	return all
}

// toll is what a mix has cost.
type toll struct {
	// gap is the longest that a nonce was open, as the promise counts it, and wall the same with no exception.
	gap, wall time.Duration
	// Of the sound orders, losers lost lostTries between them, and waiting had not run when the trouble ended.
	sound, losers, lostTries, waiting int
}

// troubleLasts is the longest that a mix keeps up its trouble and its shunning.
const troubleLasts = 5 * time.Minute

func (m mix) play(w *world, cost *toll) {
	c := m.build(w)
	w.every(glance, func() { cost.timeLines(c) })
	m.beginTrouble(w, c)
	w.run(w.upTo(m.tempo.period))

	// Two sound calls stand behind each stuck one, and some in every lane.
	var first, stuck, sound []*order.Spec
	for i := range 3 * max(m.lineup.stuck, m.lanes) {
		spec := w.newOrder(c, byte(i%positions))
		if first = append(first, spec); i%3 == 0 && len(stuck) < m.lineup.stuck {
			stuck = append(stuck, spec)
		} else {
			sound = append(sound, spec)
		}
	}
	c.shunned = func(tx *transaction) bool {
		return slices.ContainsFunc(stuck, func(spec *order.Spec) bool { return bytes.Contains(tx.call.Data, spec.Call.Data) })
	}
	began := w.now
	w.submit(first...)
	w.after(5*time.Second+w.upTo(45*time.Second), func() { m.kill(w, c) })
	for range 12 {
		for range min(m.lineup.perSecond, 10) {
			w.run(time.Second / time.Duration(min(m.lineup.perSecond, 10)))
			sound = append(sound, w.submitPlain(c, max(m.lineup.perSecond/10, 1))...)
		}
	}
	defer cost.countTries(w, sound)

	waits := func(spec *order.Spec) bool {
		shown := w.order(spec).Inclusion
		return shown == nil || shown.Outcome != order.CallSucceeded
	}
	for w.now-began < troubleLasts && (w.now-began < 2*gapLimit || slices.ContainsFunc(sound, waits)) {
		w.run(time.Second)
	}
	cost.waiting = count(sound, waits)
	for _, n := range c.nodes {
		if n.quota != nil {
			n.quota.perSecond = 1e6
		}
	}
	w.settle()
	w.confirms(sound...)
}

func (m mix) build(w *world) *modelChain {
	w.keys, w.executorCount, w.gossip = m.lanes, 3, true
	if m.guarded {
		guarded(w)
	}
	w.addChain(publicPool, m.tempo.period, 3, true, func(c *modelChain) { c.BlockTime, c.MaxHeadAge = m.tempo.preset, m.tempo.maxHeadAge })
	c := w.chains[0]
	w.found()
	w.confirms(w.submitPlain(c, m.lanes)...)
	return c
}

func (m mix) beginTrouble(w *world, c *modelChain) {
	switch m.trouble {
	case noTrouble:
	case sendsHang:
		w.rates.hungSend = 0.9
	case smallQuota:
		for _, n := range c.nodes {
			n.delay, n.quota = 40*time.Millisecond, &providerQuota{perSecond: 25}
		}
	}
}

func (m mix) kill(w *world, c *modelChain) {
	switch m.victim {
	case nobodyDies:
	case leaderDies:
		w.leader().kill()
	case holderDies:
		holder, oldest := w.lane().Holder, w.wall()
		for _, first := range c.openLines {
			if signed := first.Attempts[0].At; signed < oldest {
				holder, oldest = w.checker.lane(first.Slot().Lane).Holder, signed
			}
		}
		for _, e := range w.executors {
			if e.Name == holder {
				e.kill()
			}
		}
	}
}

func (cost *toll) timeLines(c *modelChain) {
	for w, first := range c.openLines {
		signed := w.signatureAt(first.Attempts[0].Signature[:]).proposed
		cost.gap = max(cost.gap, c.minutes[keyOf(first.Signer)].counted(signed, w.now))
		cost.wall = max(cost.wall, w.now-signed)
	}
}

func (cost *toll) countTries(w *world, sound []*order.Spec) {
	cost.sound = len(sound)
	for _, spec := range sound {
		lost := len(w.order(spec).Tries)
		cost.losers, cost.lostTries = cost.losers+min(lost, 1), cost.lostTries+lost
	}
}

func (m mix) world(seed uint64) *world {
	w := tracedWorld(seed + uint64(crc32.ChecksumIEEE([]byte(m.String()))))
	w.measuresLines = true
	return w
}

// judge plays a mix to its end, however late, so that its figures are whole.
func (m mix) judge(t *testing.T) {
	t.Helper()
	var cost toll
	w := m.world(*firstSeed)
	failure := w.play(func() { m.play(w, &cost) })
	verdict := "ok"
	switch {
	case failure != "":
		verdict = "BROKEN"
	case w.counts[string(lateLine)] > 0:
		verdict, failure = "LATE", "a nonce "+overAMinute
	}
	figures := fmt.Sprintf("mix: %s %s gap=%.1f wall=%.1f sound=%d losers=%d tries=%d waiting=%d", m, verdict, cost.gap.Seconds(), cost.wall.Seconds(), cost.sound, cost.losers, cost.lostTries, cost.waiting)
	if failure == "" {
		_, _ = fmt.Fprintln(t.Output(), figures)
	} else {
		t.Errorf("%s\ngo test ./internal/lab/dst -run 'TestEveryMix/^%s$' -mixes -seed %d -story\n%.2000s", figures, m, *firstSeed, failure)
	}
}

func judgeMixes(t *testing.T, mixes []mix) {
	for _, m := range mixes {
		t.Run(m.String(), func(t *testing.T) {
			t.Parallel()
			m.judge(t)
		})
	}
}

func TestEveryMix(t *testing.T) {
	if !*allMixes {
		t.Skip("it takes minutes: ask for it with -mixes")
	}
	judgeMixes(t, everyMix())
}

// Bug 33.
func TestASampleOfMixesIsClearedInTime(t *testing.T) {
	for _, m := range []mix{
		{slowTempo, twoStuck, 1, false, noTrouble, holderDies},
		{slowTempo, sixteenStuck, keyRoom, true, smallQuota, nobodyDies},
		{usualTempo, sixteenStuck, 1, false, sendsHang, leaderDies},
		{quickTempo, oneStuck, 1, true, noTrouble, leaderDies},
		{laggardTempo, twoStuck, 1, false, smallQuota, holderDies},
	} {
		m.judge(t)
	}
}
