// Package chaos runs real processes under load and faults, and audits what they did.
//
// A scenario is a script of faults and of what must happen meanwhile. It sees the cluster only as an
// operator does: through the API, signals, disks and the network. The seed fixes the load and the
// choice of faults, though not how the processes interleave.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/drill"
	"github.com/kestrel-perps/kestrel/internal/lab/partition"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const (
	// recordDir is where a run's record is saved, within its directory.
	recordDir = "record"
	// endLimit is how long orders have to end after the last fault: a gap's limit, and then finality.
	endLimit = audit.GapLimit + 30*time.Second
	// collectLimit bounds reading back the largest run.
	collectLimit = 15 * time.Minute
)

// Options describe one run. Dir and Scenario are required.
type Options struct {
	// Dir must be new or empty. It gets the cluster and the record.
	Dir      string
	Scenario string
	Seed     uint64
	// Duration is that of the scenario "mixed". The others end by themselves.
	Duration time.Duration
	// Rate replaces the scenario's orders a second.
	Rate   int
	Layout devnet.Layout
	// Model names a model chain to run in place of the scenario's chains. See simchain.Model.
	Model string
	// Short shrinks pauses and backlogs, for small machines.
	Short bool
	// Binary is the kestrel executable, by default the running one. Failpoints says that it was
	// built with the tag "faults", without which no node can be frozen at a step, or have its clock skewed or its log fail.
	Binary     string
	Failpoints bool
	// Log is told of each fault.
	Log io.Writer
}

// Result is what a run found.
type Result struct {
	// Audit is nil if the cluster could not be read back, which is among the findings.
	Audit *audit.Report `json:"audit"`
	// Findings are what went wrong besides: a crash, a stall, or an unmet expectation of the scenario.
	Findings []string `json:"findings"`
	Faults   int      `json:"faults"`
	// BeyondModel means that the stores lose history on purpose. The audit then judges both histories.
	BeyondModel bool `json:"beyond_model,omitempty"`
	// Drill is how such a scenario's clients fared.
	Drill *drill.Result `json:"drill,omitempty"`
}

// OK reports whether the run passed.
func (r *Result) OK() bool { return len(r.Findings) == 0 && r.Audit.OK() }

func (r *Result) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%-20s%d\n", "faults", r.Faults)
	if r.Drill != nil {
		b.WriteString(r.Drill.String())
	}
	if r.Audit != nil {
		b.WriteString(r.Audit.String())
	}
	for _, finding := range r.Findings {
		fmt.Fprintf(&b, "%-20s%s\n", "FINDING", finding)
	}
	return b.String()
}

// Run plays a scenario on a cluster of its own. The error means that it could not be played.
func Run(ctx context.Context, options Options) (*Result, error) {
	i := slices.IndexFunc(Scenarios, func(s Scenario) bool { return s.Name == options.Scenario })
	if i < 0 {
		return nil, fmt.Errorf("no scenario is named %q", options.Scenario)
	}
	scenario := Scenarios[i]
	if scenario.failpoints && !options.Failpoints {
		return nil, fmt.Errorf("%s needs failpoints: build kestrel with -tags faults", scenario.Name)
	}
	if entries, _ := os.ReadDir(options.Dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty", options.Dir)
	}
	options.Model = cmp.Or(options.Model, scenario.model)
	chains, err := scenario.chainConfigs(&options)
	if err != nil {
		return nil, err
	}
	if scenario.spare {
		for i := range chains {
			chains[i] = chains[i].WithSpareEndpoint()
		}
	}
	options.Layout.Stores = cmp.Or(scenario.stores, options.Layout.Stores)
	options.Layout.Keys = cmp.Or(scenario.keys, options.Layout.Keys)

	t := newTrial(ctx, options)
	t.network, t.configs = partition.New(), chains
	defer t.network.Close()
	var configure func(*config.File)
	if scenario.losesHistory && options.Short {
		configure = shortenFences
	}
	if scenario.patience != 0 {
		configure = func(f *config.File) {
			f.Tuning.MaxCheckAge, f.Tuning.Lease = &config.Duration{Value: scenario.patience}, &config.Duration{Value: scenario.patience}
		}
	}
	if scenario.sources {
		defer t.startSources()()
		configure = t.configureSources
	}
	t.cluster, err = devnet.Start(ctx, devnet.Options{
		Dir: options.Dir, Binary: options.Binary, Layout: options.Layout, Chains: chains,
		Route: t.network.Route, OnExit: t.exited, Configure: configure,
	})
	if err != nil {
		return nil, err
	}
	err = t.play(scenario, t.cluster.Info(), audit.Setup{MaxCheckAge: scenario.patience, Prompt: true})
	if err == nil && scenario.losesHistory {
		return t.tradeOn(scenario)
	}
	t.check(t.cluster.Stop())
	if err != nil {
		return nil, err
	}
	result, err := t.judge(scenario)
	if err == nil && scenario.Name == "mixed" {
		err = sometimesRollBack(ctx, options, result)
	}
	return result, err
}

// Attach runs the mixed load against a cluster that is already up, for options.Duration, while
// something else causes the faults and has undone them by then. It saves the record, and audits it
// if the chains' directories are on this machine. clockError bounds how much the machines' clocks differ.
func Attach(ctx context.Context, options Options, info devnet.Info, clockError time.Duration) (*Result, error) {
	if options.Model != "" {
		return nil, errors.New("a cluster that is already up keeps its own chains: leave out the model")
	}
	options.Rate = cmp.Or(options.Rate, standardRate)
	t := newTrial(ctx, options)
	scenario := Scenario{everything: true, play: func(t *trial) {
		t.fault(audit.Fault{Name: "faults from outside", Blocking: true}, func() { t.sleep(options.Duration) })
	}}
	if err := t.play(scenario, info, audit.Setup{Used: true, ClockError: clockError}); err != nil {
		return nil, err
	}
	result, err := t.judge(scenario)
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w; the record is saved: copy each chain's data directory here, and run `kestrel audit %s` with a --chain-dir ID=DIR for each",
			err, filepath.Join(options.Dir, recordDir))
	}
	return result, err
}

// play runs the load for as long as the scenario lasts, and then collects and saves the record.
func (t *trial) play(scenario Scenario, info devnet.Info, setup audit.Setup) (err error) {
	if err := t.connect(info, setup); err != nil {
		return err
	}
	defer t.api.Close()
	defer t.separate.Close()
	// A scenario that loses history breaks cursors, and has a drill for its load.
	stopFollowing, stopLoad := func() error { return nil }, func() {}
	if !scenario.losesHistory {
		if stopFollowing, err = t.record.Follow(t.ctx, t.apiConfig); err != nil {
			return err
		}
		stopLoad = t.startLoad(scenario)
	}
	t.leader(0) // The record learns the terms that the run begins in.
	t.sleep(time.Second)
	scenario.play(t)
	t.logf("waiting for orders to end")
	stopLoad()
	if t.Model != "" && !scenario.losesHistory {
		t.drain(scenario.everything || slices.Contains(t.tolerated, "nonce_taken"))
	}

	ctx, cancel := context.WithTimeout(t.ctx, collectLimit)
	defer cancel()
	t.finalizing(func() { err = t.record.Collect(ctx, t.apiConfig, endLimit) }) // A stop may fire at the last moment.
	t.collected = err == nil
	t.check(errors.Join(err, stopFollowing()))
	return errors.Join(t.record.Save(filepath.Join(t.Dir, recordDir)), t.ctx.Err())
}

func (t *trial) judge(scenario Scenario) (*Result, error) {
	result := &Result{Faults: t.faults, BeyondModel: scenario.losesHistory, Drill: t.drilled}
	if t.collected {
		var err error
		if result.Audit, err = audit.Check(t.record); err != nil {
			return nil, err
		}
		t.expect(result.Audit.Verdicts[audit.Confirmed] > 0, "no order confirmed")
		t.expect(!t.Layout.Guard || result.Audit.Carriers > 0, "no order went through the guard")
		if !result.BeyondModel && !scenario.everything {
			t.expectNoFailures(result.Audit)
		}
	}
	result.Findings = t.findings
	return result, nil
}

// expectNoFailures is for a load of sound orders, of which only those that the scenario doomed may fail.
func (t *trial) expectNoFailures(report *audit.Report) {
	t.expect(!t.wantsNoNoops || report.Noops == 0, "%d no-ops were signed", report.Noops)
	var failed []audit.Order
	for _, o := range report.Orders {
		if o.Verdict != audit.Confirmed && !slices.Contains(t.doomed, o.Key) && !slices.Contains(t.tolerated, o.Reason) {
			failed = append(failed, o)
		}
	}
	if len(failed) > 0 {
		t.expect(false, "%d sound orders did not confirm, such as %s: %s %s", len(failed), failed[0].Key, failed[0].Verdict, failed[0].Reason)
	}
}
