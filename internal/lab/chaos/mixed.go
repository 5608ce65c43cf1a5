package chaos

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
)

const (
	// trackChance is how likely each track is to play in a round. Leaving some out lets the others
	// meet a cluster that is busy rather than down.
	trackChance = 0.6
	// faultsPerRound is how many faults each track causes, one after another.
	faultsPerRound = 3
	shortestFault  = 100 * time.Millisecond
	longestFault   = 8 * time.Second
	longestRest    = 4 * time.Second
)

// dice makes the choices of one track in one round, so that no timing changes another's.
type dice struct{ *rand.Rand }

func newDice(seed, stream uint64) dice {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	binary.LittleEndian.PutUint64(key[8:], stream)
	return dice{rand.New(rand.NewChaCha8(key))}
}

func pick[T any](d dice, options ...T) T { return options[d.IntN(len(options))] }

// some picks between one and most of the options.
func some(d dice, most int, options []string) []string {
	picked := make([]string, 1+d.IntN(max(min(most, len(options)), 1)))
	for i, at := range d.Perm(len(options))[:len(picked)] {
		picked[i] = options[at]
	}
	return picked
}

func (d dice) coin() bool { return d.IntN(2) == 0 }

// span is how long a fault lasts: as often around a lease's length as for several seconds.
func (d dice) span() time.Duration {
	share := d.Float64()
	return (shortestFault + time.Duration(share*share*float64(longestFault))).Round(10 * time.Millisecond)
}

// track causes and undoes one fault. It owns what it harms: no other track touches that.
type track func(dice)

// playMixed plays rounds until the time is up. In each, tracks run side by side; then comes one fault
// that needs the cluster to itself. The cluster must recover from both.
func playMixed(t *trial) {
	if !t.Failpoints {
		t.logf("this build freezes no step and skews no clock: use -tags faults for those")
	}
	tracks := []track{t.harmStores, t.harmSigners, t.harmExecutors, t.harmNetwork}
	for _, chainID := range t.chainIDs {
		tracks = append(tracks, func(d dice) { t.harmChain(d, chainID) }, func(d dice) { t.harmEndpoints(d, chainID) })
	}
	end := time.Now().Add(t.Duration)
	for round := uint64(1); time.Now().Before(end) && !t.failed(); round++ {
		t.logf("round %d", round)
		diceOf := func(i int) dice { return newDice(t.Seed, round<<16+uint64(i)) }
		t.sometimesMisconfigured(diceOf(len(tracks)+1), func() {
			var playing sync.WaitGroup
			for i, play := range tracks {
				if d := diceOf(i); d.Float64() < trackChance {
					playing.Go(func() {
						for n := 0; n < faultsPerRound && time.Now().Before(end); n++ {
							t.sleep(time.Duration(d.Int64N(int64(longestRest))))
							play(d)
						}
					})
				}
			}
			playing.Wait()
		})
		d := diceOf(len(tracks))
		if d.coin() {
			// Slots that the round left open meet the restart.
			t.restartMany(d)
		} else if d.coin() {
			t.harmVoter(d)
		}
		if t.awaitRecovery(); d.IntN(4) == 0 && !t.failed() {
			t.stealNonce(pick(d, t.chainIDs...), pick(d, t.info.Addresses...), d.coin())
			t.finalizing(t.awaitRecovery)
		}
	}
}

// restartMany restarts whole roles at once.
func (t *trial) restartMany(d dice) {
	roles := pick(d,
		[]string{devnet.RoleExecutor, devnet.RoleSigner, devnet.RoleStore},
		[]string{devnet.RoleExecutor, devnet.RoleSigner, devnet.RoleStore, devnet.RoleChain},
		[]string{devnet.RoleStore}, []string{devnet.RoleChain})
	t.restartRoles(d.coin(), d.span(), roles...)
}

func (t *trial) restartRoles(gracefully bool, down time.Duration, roles ...string) {
	names := t.cluster.Names(roles...)
	fault := blocking("%s every %v for %s", stopName(gracefully), roles, down)
	fault.Restarts = slices.Contains(roles, devnet.RoleStore) && slices.Contains(roles, devnet.RoleExecutor)
	t.fault(fault, func() {
		t.restart(gracefully, down, names...)
		for chainID, chain := range t.chains {
			t.await(devnet.Endpoint(chainID, 0)+" serves", chain.Heal)
		}
	})
	t.awaitReady(t.cluster.Names(devnet.RoleStore)...)
}
