package test_test

import (
	"bytes"
	"cmp"
	"maps"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

var payee = common.Address{0xbb}

// dev is `kestrel dev --rpc`, with its user and the node behind it.
type dev struct {
	*user
	node        *node
	binary, dir string
	// killed counts the nodes that the test has ended.
	killed int
}

// startDev starts a cluster whose keys have no funds.
func startDev(n *node, rpc string, flags ...string) *dev {
	t := n.t
	d := &dev{node: n, binary: devnettest.Binary(t), dir: t.TempDir()}
	args := append([]string{"dev", "--dir", d.dir, "--rpc", rpc, "--allow", perps.Address.Hex(), "--allow", payee.Hex()}, flags...)
	for flag, usual := range map[string]string{"--stores": "1", "--signers": "1", "--executors": "2", "--keys": "2"} {
		if !slices.Contains(flags, flag) {
			args = append(args, flag, usual)
		}
	}
	command := exec.Command(d.binary, args...)
	output := must.Get(os.Create(filepath.Join(d.dir, "output")))
	command.Stdout, command.Stderr = output, output
	must.Do(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // Wait reports one that has ended already.
		if err := command.Wait(); err != nil || strings.Count(d.output(), "run its argv") > d.killed {
			t.Errorf("dev or a node ended badly (%v):\n%s", err, d.output())
		}
		if _ = output.Close(); t.Failed() {
			devnettest.ShowLogs(t, d.dir)
		}
	})
	eventually(t, "dev is up", func() bool {
		if strings.Contains(d.output(), "kestrel:") {
			t.FailNow()
		}
		return strings.Contains(d.output(), "Ctrl-C")
	})
	d.user = newUser(t, must.Get(devnet.ReadInfo(d.dir)))
	return d
}

// startFunded returns once every lane takes orders. It mines one block.
func startFunded(n *node, rpc string, flags ...string) *dev {
	d := startDev(n, rpc, flags...)
	n.fund(d.info.Addresses)
	n.mine()
	d.lanesSay(client.Healthy)
	return d
}

func (d *dev) output() string { return string(must.Get(os.ReadFile(filepath.Join(d.dir, "output")))) }

// kestrel runs a command against the cluster, and returns all that it said.
func (d *dev) kestrel(args ...string) string {
	output, _ := exec.CommandContext(d.ctx(), d.binary, append(args, "--dir", d.dir)...).CombinedOutput() // Callers judge the words.
	return string(output)
}

func (d *dev) kill(name string) {
	process, _ := d.info.Node(name)
	must.Do(d.t, syscall.Kill(process.PID, syscall.SIGKILL))
	d.killed++
}

// signed waits until orders are sent. A lane signs no more while its first call has long gone
// unmined, so on a slow machine this mines a block for each such stall, and otherwise none.
func (d *dev) signed(keys ...string) {
	d.t.Helper()
	var lastStall *client.Lane
	for _, key := range keys {
		eventually(d.t, key+" is signed", func() bool {
			lanes := d.lanes()
			if len(d.order(key).Attempts) > 0 {
				return true
			}
			stalled := !slices.ContainsFunc(lanes, func(l client.Lane) bool { return !strings.Contains(l.Detail, "it is not being mined") })
			if stalled && (lastStall == nil || lanes[0].MinedNonce > lastStall.MinedNonce) {
				lastStall = &lanes[0]
				d.node.mine()
			}
			return false
		})
	}
}

// delivered waits until the node has an attempt of each order: of this kind, unless it is empty.
func (d *dev) delivered(kind string, keys ...string) {
	d.t.Helper()
	for _, key := range keys {
		eventually(d.t, "the node has "+key+" "+kind, func() bool {
			o := d.order(key)
			has := slices.ContainsFunc(o.Attempts, func(a client.Attempt) bool { return (kind == "" || a.Kind == kind) && d.node.has(a.TxHash) })
			if !has && o.Outcome != "" {
				d.t.Fatalf("%s was mined without its %s: %+v", key, kind, o)
			}
			return has
		})
	}
}

// mined is a transaction from one of the cluster's keys, as the chain has it.
type mined struct {
	*types.Transaction
	from    common.Address
	receipt *types.Receipt
}

func (d *dev) minedByHash() map[common.Hash]mined { return d.minedOn(d.node.Client) }

func (u *user) minedOn(chain *ethclient.Client) map[common.Hash]mined {
	ctx, found := u.ctx(), map[common.Hash]mined{}
	for height := range must.Get(chain.BlockNumber(ctx)) + 1 {
		for _, tx := range must.Get(chain.BlockByNumber(ctx, number(height))).Transactions() {
			if from := must.Get(types.Sender(types.LatestSignerForChainID(tx.ChainId()), tx)); slices.Contains(u.info.Addresses, from) {
				found[tx.Hash()] = mined{tx, from, must.Get(chain.TransactionReceipt(ctx, tx.Hash()))}
			}
		}
	}
	return found
}

// audit holds every order, all of which must have ended, against the chain itself: each of the
// keys' transactions is one order's, and the effects are those of the confirmed orders.
func (d *dev) audit() {
	d.t.Helper()
	unexplained := d.minedByHash()
	d.auditMarks(unexplained)
	trades, paid := 0, new(big.Int)
	for _, key := range d.keys {
		o := d.order(key)
		if o.State == client.Failed && len(o.Attempts) == 0 {
			continue
		}
		tx, ok := unexplained[o.TxHash]
		if delete(unexplained, o.TxHash); !ok || !o.State.Ended() || !agrees(o, tx) {
			d.t.Fatalf("%s is %+v\nand the chain has %+v", key, o, tx.receipt)
		}
		if o.State == client.Confirmed && o.To == perps.Address {
			trades++
		} else if o.State == client.Confirmed {
			paid.Add(paid, o.Value.Big())
		}
	}
	d.auditTrials(unexplained)
	maps.DeleteFunc(unexplained, d.probes)
	fills, balance := d.fillsOn(d.node.Client), must.Get(d.node.BalanceAt(d.ctx(), payee, nil))
	if len(unexplained) > 0 || trades != fills || paid.Cmp(balance) != 0 {
		d.t.Fatalf("%d transactions belong to no order; %d trades confirmed and %d filled; %s wei confirmed and %s paid",
			len(unexplained), trades, fills, paid, balance)
	}
}

// probes reports whether a transaction is a journaled no-op with which a lane tested a lower tip, a chain that made no block for a while, or nodes that gave no answer.
// It may have been sent after the last order, and shows its cause only once it is final.
func (d *dev) probes(hash common.Hash, tx mined) bool {
	o, err := d.api.Transaction(d.ctx(), hash)
	if err == nil && !o.State.Ended() {
		return strings.HasPrefix(o.Key, "fence-") && o.Attempts[0].Kind == "noop" && isNoop(tx)
	}
	return err == nil && o.Failure != nil && o.Failure.Reason == "fenced" &&
		strings.Contains(o.Failure.Detail, "a no-op that tests whether") && isNoop(tx)
}

// auditTrials bounds the transactions that no order explains. A lane may send them in a row only while some call waits.
func (d *dev) auditTrials(unexplained map[common.Hash]mined) {
	d.t.Helper()
	trials := map[common.Address][]audit.Trial{}
	for _, tx := range slices.SortedFunc(maps.Values(unexplained), func(a, b mined) int { return cmp.Compare(a.Nonce(), b.Nonce()) }) {
		o, err := d.api.Transaction(d.ctx(), tx.Hash())
		if err != nil {
			continue // It stays unexplained.
		}
		first := o.Attempts[0]
		trials[tx.from] = append(trials[tx.from], audit.Trial{At: first.At, Tip: first.MaxPriorityFeePerGas.Big().Uint64()})
		since, tooMany := audit.TooManyTrials(trials[tx.from], 0, func(time.Time) int { return audit.Elections(must.Get(d.api.Status(d.ctx()))) })
		if tooMany && !slices.ContainsFunc(d.keys, func(key string) bool { return d.waitedBetween(d.order(key), since, first.At) }) {
			d.t.Fatalf("%s tries one tip again and again: %+v", tx.from, trials[tx.from])
		}
	}
}

// waitedBetween reports whether an order was open within a span, and two blocks or two seconds passed it by.
func (d *dev) waitedBetween(o *client.Order, from, until time.Time) bool {
	if len(o.Attempts) == 0 || o.Attempts[0].At.After(until) {
		return false
	}
	first, block := o.Attempts[0], must.Get(d.node.HeaderByNumber(d.ctx(), number(o.BlockNumber)))
	minedBy := time.Unix(int64(block.Time)+1, 0)
	return minedBy.After(from) && (o.BlockNumber > first.CheckedBlock+2 || minedBy.Sub(first.At) > 2*time.Second)
}

func isNoop(tx mined) bool {
	return *tx.To() == tx.from && tx.Value().Sign() == 0 && len(tx.Data()) == 0
}

func agrees(o *client.Order, tx mined) bool {
	r := tx.receipt
	fee := new(big.Int).Mul(number(r.GasUsed), r.EffectiveGasPrice)
	if tx.from != o.Signer || tx.Nonce() != *o.Nonce || r.BlockHash != o.BlockHash || fee.Cmp(o.FeePaid.Big()) != 0 {
		return false
	}
	if o.Outcome == "noop" {
		return o.State == client.Failed && isNoop(tx)
	}
	sameCall := *tx.To() == o.To && tx.Value().Cmp(o.Value.Big()) == 0 && bytes.Equal(tx.Data(), o.Data)
	return sameCall && (r.Status == types.ReceiptStatusSuccessful) == (o.State == client.Confirmed)
}

func contains(t *testing.T, text string, words ...string) {
	t.Helper()
	for _, want := range words {
		if !strings.Contains(text, want) {
			t.Errorf("want %q in:\n%s", want, text)
		}
	}
}
