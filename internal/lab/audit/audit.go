// Package audit judges a run from outside. It compares three accounts: what clients sent and were
// told, the journal that the API serves, and what the simulated chains received and mined. It shares
// no logic with the store or the executor, and works out every check again from the chains' blocks.
//
// A run goes:
//
//	record := audit.NewRecord(setup)
//	api := client.Config{URLs: urls, Token: token, OnTry: record.Observe}
//	stop, err := record.Follow(ctx, api) // optional: also check the event stream
//	// Run the load, and call record.NoteFault as each fault is undone.
//	err = record.Collect(ctx, api, patience)
//	err = stop()
//	report, err := audit.Check(record)
package audit

import (
	"errors"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"
)

// evidence is what the checks of all keys share. None of them changes it.
type evidence struct {
	run
	chains map[uint64]*chainFacts
	// sweepLengths holds the length of each prefix that was cancelled.
	sweepLengths []int
	skews        []Fault
	// upgradedAt, unless zero, is when version 8 was surely in force.
	upgradedAt int64
}

// judge weighs the evidence on some keys, or on one lane.
type judge struct {
	*evidence
	*Report
	claims map[Lane][]claim
	// deadlines are those that its keys have shown on each chain. A judge of lanes has the judges of all keys.
	deadlines map[uint64][]int64
	carriages map[uint64]*carriage
	keyJudges []*judge
	bookings  map[slotID][]booking
	// tickets names the key or the oco set that each has served. forgetful keys have had more tries than they list.
	tickets   map[ticketID]string
	forgetful map[string]bool
	// ofLostHistory means that its stories end at a loss.
	ofLostHistory bool
}

func (e *evidence) newJudge() *judge {
	return &judge{
		evidence: e, Report: newReport(), claims: map[Lane][]claim{}, deadlines: map[uint64][]int64{}, carriages: map[uint64]*carriage{},
		bookings: map[slotID][]booking{}, tickets: map[ticketID]string{}, forgetful: map[string]bool{},
	}
}

// Check audits a record that Collect has completed. The error means that there could be no audit;
// broken promises are in the report.
func Check(r *Record) (*Report, error) {
	e, err := gather(r.snapshot())
	if err != nil {
		return nil, err
	}
	keyJudges, err := e.inParallel(shardCount, func(j *judge, i int) error { return j.checkShard(&r.shards[i]) })
	if err != nil {
		return nil, err
	}
	laneJudges, err := e.inParallel(len(e.Lanes), func(j *judge, i int) error {
		var claims []claim
		for _, other := range keyJudges {
			claims = append(claims, other.claims[e.Lanes[i]]...)
		}
		j.keyJudges = keyJudges
		j.checkArrivals(e.Lanes[i], claims)
		j.checkPrivacy(e.Lanes[i])
		j.checkTreasury(e.Lanes[i], claims)
		j.checkLane(e.Lanes[i], claims)
		return nil
	})
	all := e.newJudge()
	all.keyJudges = keyJudges
	all.checkTickets()
	report := all.Report
	for _, j := range slices.Concat(keyJudges, laneJudges) {
		report.merge(j.Report)
	}
	for _, id := range slices.Sorted(maps.Keys(e.chains)) {
		for _, hash := range e.chains[id].malformed {
			report.violate(notJournaled, hash.Hex(), "chain %d received bytes that are no transaction of its own", id)
		}
	}
	return report, err
}

func (e *evidence) inParallel(count int, work func(*judge, int) error) ([]*judge, error) {
	judges := make([]*judge, count)
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range judges {
		judges[i] = e.newJudge()
		workers.Go(func() error { return work(judges[i], i) })
	}
	return judges, workers.Wait()
}

func gather(n run) (*evidence, error) {
	if n.CollectedAt == 0 || len(n.Lanes) == 0 {
		return nil, errors.New("the run's journals were never collected")
	}
	e := &evidence{run: n, chains: map[uint64]*chainFacts{}}
	for prefix := range n.Sweeps {
		e.sweepLengths = append(e.sweepLengths, len(prefix))
	}
	slices.Sort(e.sweepLengths)
	e.sweepLengths = slices.Compact(e.sweepLengths)
	e.skews = slices.DeleteFunc(slices.Clone(n.Faults), func(f Fault) bool { return f.Skew == 0 })
	if i := slices.IndexFunc(n.Faults, func(f Fault) bool { return f.Upgrades }); i >= 0 {
		e.upgradedAt = n.Faults[i].End.UnixNano()
	}

	signers := map[uint64][]common.Address{}
	for _, lane := range n.Lanes {
		if !slices.ContainsFunc(n.Setup.Chains, func(c Chain) bool { return c.ID == lane.ChainID }) {
			return nil, errors.New("the record names no history for the chain of lane " + lane.String())
		}
		signers[lane.ChainID] = append(signers[lane.ChainID], lane.Signer)
	}
	facts := make([]*chainFacts, len(n.Setup.Chains))
	var readers errgroup.Group
	for i, c := range n.Setup.Chains {
		readers.Go(func() (err error) {
			facts[i], err = readChain(c, signers[c.ID])
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	for _, f := range facts {
		e.chains[f.ID] = f
		f.noteBlocking(n.Faults)
	}
	return e, nil
}

// slack is the most by which a time on the store's clock, near t, may differ from the true time.
func (e *evidence) slack(t int64) int64 {
	var skew time.Duration
	for _, f := range e.skews {
		// A clock that never runs backwards stays ahead for as long as the skew, after it is undone.
		by := f.Skew.Abs()
		if t >= f.Start.Add(-by).UnixNano() && t <= f.End.Add(2*by).UnixNano() {
			skew = max(skew, by)
		}
	}
	return int64(skew + e.Setup.ClockError + time.Microsecond)
}

// sweepsOver returns the tries at cancelling a prefix of key.
func (e *evidence) sweepsOver(key string) (sweeps []sweep) {
	for _, length := range e.sweepLengths {
		if length <= len(key) {
			sweeps = append(sweeps, e.Sweeps[key[:length]]...)
		}
	}
	return sweeps
}

// clock writes a time as logs do, so that a violation can be looked up in them.
func clock(t int64) string {
	if t == never {
		return "never"
	}
	return time.Unix(0, t).UTC().Format("15:04:05.000")
}

func between(from, to int64) time.Duration { return time.Duration(to - from).Round(time.Millisecond) }
