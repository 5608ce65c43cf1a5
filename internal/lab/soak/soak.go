// Package soak is a second opinion on Kestrel's promises. It trades for a long time on real processes, through an
// upgrade, a restore and mixed faults. It then holds what its clients sent and were told against the chains' own logs.
//
// Its judge was written from the documents, and shares nothing with the product or with package audit, which it runs too.
package soak

import (
	"bufio"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/partition"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const (
	recordFile = "soak.gob"
	// window is max_in_flight_per_signer on the chains with room. Their default would make a fence of 320,000 no-ops.
	window = 512
	// fullChainGas leaves room for 200 orders a second, where a tenth of the load asks for 300.
	fullChainGas = 12_000_000
)

// Options describe one run.
type Options struct {
	// Dir must be new or empty. It gets the cluster, the backup and the records.
	Dir      string
	Seed     uint64
	Duration time.Duration
	Rate     int
	// Released is the last release's executable, to start on and upgrade from. It may be empty.
	Released string
	// Guard sends orders through a guard.
	Guard bool
	// Mixed has plain and guarded orders, two shards with a treasury each, and private relays on the roomy chains.
	Mixed bool
	// Quota, unless zero, puts each endpoint behind an ordinary provider that gives so many units a second.
	Quota int
	// GasLimits has every order that can give a gas limit give one, where otherwise a tenth do.
	GasLimits bool
	Log       io.Writer
}

type run struct {
	Options
	ctx     context.Context
	binary  string
	cluster *devnet.Cluster
	network *partition.Network
	chains  map[uint64]*simchain.Control
	// The audit knows of no lost history, so it sees only the orders that are made after the recovery. Those use audited.
	api, audited *client.Client
	apiConfig    client.Config
	auditSetup   audit.Setup
	audit        *audit.Record
	hasServices  atomic.Bool
	// trading is held to read by each call of the exchange, and to write by a recovery.
	trading          sync.RWMutex
	stopEvents       func()
	nextInLanes      sync.Map
	source, receiver *service

	mu      sync.Mutex
	record  Record
	hookIDs map[uint64]bool
}

// Run plays a soak with the running executable, which must have failpoints, and writes both verdicts to the log.
func Run(ctx context.Context, options Options) error {
	if entries, _ := os.ReadDir(options.Dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty", options.Dir)
	}
	r := &run{Options: options, ctx: ctx, network: partition.New(), chains: map[uint64]*simchain.Control{}}
	r.record.Journal, r.record.Unmined, r.hookIDs = map[uint64]Attempt{}, map[uint64][]history.Tx{}, map[uint64]bool{}
	r.source, r.receiver = newService(r.servePrice), newService(r.receive)
	defer r.network.Close()
	if err := r.start(); err != nil {
		return err
	}
	defer r.cluster.Stop() //nolint:errcheck // Only after an early return does this do anything.
	if err := r.connect(); err != nil {
		return err
	}
	r.play()
	r.logf("judging")
	verdicts := make(chan error)
	go func() { verdicts <- cmp.Or(r.save(), judgeAndTell(&r.record, r.Log)) }()
	err := errors.Join(r.audit.Collect(ctx, r.apiConfig, time.Minute), r.cluster.Stop())
	r.logf("auditing")
	return errors.Join(err, r.runAudit(), <-verdicts)
}

// Judge judges the saved record of a run again.
func Judge(dir string, log io.Writer) error {
	file, err := os.Open(filepath.Join(dir, recordFile))
	if err != nil {
		return err
	}
	defer file.Close() //nolint:errcheck // It is only read.
	var record Record
	for parts := gob.NewDecoder(bufio.NewReader(file)); err == nil; {
		var part Record
		if err = parts.Decode(&part); len(part.Chains) > 0 {
			record = part
		} else {
			record.Orders = append(record.Orders, part.Orders...)
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	return judgeAndTell(&record, log)
}

// save writes the orders in parts, since gob bounds a message's size.
func (r *run) save() error {
	const partSize = 100_000
	file, err := os.Create(filepath.Join(r.Dir, recordFile))
	if err != nil {
		return err
	}
	rest, parts := r.record, gob.NewEncoder(file)
	rest.Orders = nil
	err = parts.Encode(rest)
	for orders := r.record.Orders; err == nil && len(orders) > 0; orders = orders[min(partSize, len(orders)):] {
		err = parts.Encode(Record{Orders: orders[:min(partSize, len(orders))]})
	}
	return errors.Join(err, file.Close())
}

func judgeAndTell(record *Record, log io.Writer) error {
	logs, err := readChains(record)
	if err != nil {
		return err
	}
	verdict := judge(record, logs)
	if _, err = fmt.Fprint(log, verdict); err == nil && len(verdict.broken) > 0 {
		err = errors.New("the soak's judge found broken promises")
	}
	return err
}

func (r *run) runAudit() error {
	for _, f := range r.record.Faults {
		var endpoint *int
		if f.Lags {
			endpoint = &f.Endpoint
		}
		r.audit.NoteFault(audit.Fault{
			Name: f.Name, Start: time.Unix(0, f.From), End: time.Unix(0, f.To), ChainID: f.ChainID, Blocking: f.Blocking, Forbids: f.Forbids, Skew: clockSlack,
			Lags: f.Lags, Hides: f.Hides, Endpoint: endpoint, Upgrades: f.Name == upgrading,
			Misdates: strings.HasPrefix(f.Name, skewing+leader) || strings.HasPrefix(f.Name, skewing+devnet.RoleStore),
		})
	}
	if err := r.audit.Save(filepath.Join(r.Dir, "record")); err != nil {
		return err
	}
	report, err := audit.Check(r.audit)
	if err != nil {
		return err
	}
	_, _ = fmt.Fprint(r.Log, "The audit, of the orders made after the recovery:\n", report)
	if !report.OK() {
		return errors.New("the audit found broken promises")
	}
	return nil
}

func (r *run) link() string { return filepath.Join(r.Dir, "kestrel") }

func (r *run) configs() (chains []simchain.Config) {
	full, _ := simchain.Model("base") // It exists.
	full.Market, full.FinalityDepth, full.GasLimit = market.Spec{Seed: r.Seed, Shape: market.Steady}, 80, fullChainGas
	for _, c := range []simchain.Config{simchain.Default(roomyChains[0]), simchain.Default(roomyChains[1]), full} {
		c.Seed, c.FundCoins = c.Seed+r.Seed, fundCoins
		if c = c.WithSpareEndpoint(); r.Mixed && c.ChainID != fullChain {
			c = c.WithRelay().WithRelay()
		}
		chains = append(chains, c)
	}
	return chains
}

func (r *run) start() (err error) {
	if r.binary, err = os.Executable(); err != nil {
		return err
	}
	if err := cmp.Or(os.MkdirAll(r.Dir, 0o700), os.Symlink(cmp.Or(r.Released, r.binary), r.link())); err != nil {
		return err
	}
	r.cluster, err = devnet.Start(r.ctx, devnet.Options{
		Dir: r.Dir, Binary: r.link(), ChainBinary: r.binary, Chains: r.configs(), Route: r.network.Route,
		Layout: r.layout(),
		OnExit: func(_ string, err error) { r.check(err) },
		Configure: func(f *config.File) {
			for i := range roomyChains {
				f.Chains[i].MaxInFlightPerSigner = new(window)
				f.Chains[i].Allow = append(f.Chains[i].Allow, config.AllowFile{To: config.Address(perps.PullAddress)})
			}
		},
	})
	return err
}

func (r *run) connect() (err error) {
	info := r.cluster.Info()
	for i, c := range r.configs() {
		if r.chains[c.ChainID], err = simchain.NewControl(info.Chains[i].Control); err != nil {
			return err
		}
		known := audit.ChainOf(c, info.Chains[i].DataDir)
		known.Endpoints = len(c.Endpoints) - len(c.Relays())
		for endpoint := range known.Endpoints {
			if err := r.setEndpoint(c.ChainID, endpoint, simchain.EndpointFaults{}); err != nil {
				return err
			}
		}
		r.auditSetup.Chains = append(r.auditSetup.Chains, known)
		r.record.Chains = append(r.record.Chains, Chain{known.ID, known.FinalityDepth, known.Ceiling, known.MaxHeadAge, known.Dir})
	}
	r.apiConfig = load.BoundSockets(client.Config{URLs: info.API, Token: info.Token})
	r.api, err = client.New(r.apiConfig)
	return err
}

func (r *run) startAudit() (err error) {
	r.auditSetup.Used, r.auditSetup.Prompt, r.auditSetup.RecoveredAt = true, true, now()
	r.audit = audit.NewRecord(r.auditSetup)
	r.apiConfig.OnTry = r.audit.Observe
	r.audited, err = client.New(r.apiConfig)
	return err
}

// play upgrades first, and restores a third of the way through.
func (r *run) play() {
	watching, stopWatching := context.WithCancel(r.ctx)
	going, end := context.WithTimeout(r.ctx, r.Duration)
	defer end()
	var watchers, players sync.WaitGroup
	r.record.Trading.From = now()
	r.followEvents(client.FromOldest)
	watchers.Go(func() { r.every(watching, time.Second, r.followJournals) })
	players.Go(func() { r.trade(going) })
	for id := range r.chains {
		watchers.Go(func() { r.movePrices(watching, going, id) })
	}
	third, cancel := context.WithTimeout(going, r.Duration/3)
	defer cancel()

	r.addServices()
	r.hasServices.Store(true)
	r.upgrade()
	r.addWatches()
	for _, id := range roomyChains {
		watchers.Go(func() { r.tradeOnChain(watching, going, id) })
	}
	stopBackup := r.startBackup()
	r.replaceGuards()
	for id := range r.chains {
		players.Go(func() { r.deal(going, r.dice(id), r.weather(id)) })
	}
	parts, operator := r.dice(0), r.dice(operatorDice)
	var early sync.WaitGroup
	early.Go(func() { r.suspendOften(third, operator, true) })
	r.deal(third, parts, r.wrongParts())
	early.Wait()
	r.suspend(operator, false, func() {
		r.sleep(backupLag)
		r.restore(stopBackup)
	})
	players.Go(func() { r.tradeEverything(going) })
	players.Go(func() { r.suspendOften(going, operator, false) })
	r.deal(going, parts, r.wrongParts())
	r.locked(func() { r.record.Trading.To = now() })
	r.logf("waiting for orders to end")
	r.clearMarket()
	players.Wait()
	r.clearMarket() // One may have been dealt just as the load ended.
	r.awaitEnds()
	r.awaitWebhooks()
	r.source.Close()
	r.receiver.Close()
	stopWatching()
	watchers.Wait()
	r.stopEvents()
	r.closeJournals()
}

func (r *run) logf(format string, args ...any) {
	_, _ = fmt.Fprintf(r.Log, "%s %s\n", clock(now()), fmt.Sprintf(format, args...))
}

func (r *run) locked(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

// check notes an error as a finding, and reports whether there was none.
func (r *run) check(err error) bool {
	if err != nil {
		r.logf("FINDING: %v", err)
		r.locked(func() { r.record.Findings = append(r.record.Findings, err.Error()) })
	}
	return err == nil
}

func (r *run) sleep(d time.Duration) { _ = load.Sleep(r.ctx, d) } // An interrupted run goes through to its end.

func (r *run) every(ctx context.Context, period time.Duration, do func()) {
	for load.Sleep(ctx, period) == nil {
		do()
	}
}

func second[T any](_ T, err error) error { return err }

func clock(t int64) string { return time.Unix(0, t).UTC().Format("15:04:05.000") }
