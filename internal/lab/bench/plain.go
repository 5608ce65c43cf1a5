package bench

import (
	"context"
	"fmt"
	"math/big"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

// plainAudit stands in for the full one where there is no journal, or no chain history. Its load dooms no order,
// so it demands that each key takes effect exactly once, and that no nonce carries two calls. Only a key that the
// cluster never acknowledged may have no effect.
type plainAudit struct {
	mu     sync.Mutex
	orders map[common.Hash]*audit.Order
	slots  map[slot]common.Hash
	// acknowledged has each key that was submitted, and says whether any reply was other than "try later".
	acknowledged map[string]bool
	report       audit.Report
}

type slot struct {
	audit.Lane
	nonce uint64
}

// usePlainAudit replaces the run's record.
func (r *run) usePlainAudit() *plainAudit {
	a := &plainAudit{orders: map[common.Hash]*audit.Order{}, slots: map[slot]common.Hash{}, acknowledged: map[string]bool{}}
	r.record, r.recorder, r.onTry = nil, a, a.observe
	return a
}

func (a *plainAudit) Intend(key string, at time.Time) {
	hash := perps.KeyHash(key)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.orders[hash] = &audit.Order{Key: key, Meant: at.UnixNano()}
}

// observe notes which submits were acknowledged. A reply that cannot be read acknowledges all of its keys.
func (a *plainAudit) observe(t *client.Try) {
	var batch client.BatchReply
	if refused(t) {
		_ = json.Unmarshal(t.Reply, &batch) // Only a batch's reply has results.
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, key := range t.Keys {
		status := t.Status
		if len(batch.Results) == len(t.Keys) {
			status = batch.Results[i].Status
		}
		a.acknowledged[key] = a.acknowledged[key] || status != 0 && status != http.StatusTooManyRequests && status < http.StatusInternalServerError
	}
}

func (a *plainAudit) violate(promise audit.Promise, rule, subject, detail string) {
	const examples = 10
	if a.report.Violations++; len(a.report.Examples) < examples {
		a.report.Examples = append(a.report.Examples, audit.Violation{Promise: promise, Rule: rule, Subject: subject, Detail: detail})
	}
}

// saw notes a transaction, which was ready at a time or, if that is zero, never.
func (a *plainAudit) saw(at slot, data []byte, ready int64) {
	a.report.Transactions++
	hash, isOrder := perps.KeyHashOf(data)
	if !isOrder {
		a.report.Noops++
		return
	}
	if other, taken := a.slots[at]; taken && other != hash {
		a.violate(audit.OneCallPerNonce, "two_calls", fmt.Sprintf("%s nonce %d", at.Lane, at.nonce), "it carried two orders")
	}
	a.slots[at] = hash
	if o := a.orders[hash]; o != nil && ready != 0 && (o.Includable == 0 || ready < o.Includable) {
		o.ChainID, o.Includable = at.ChainID, ready
	}
}

// conclude counts each key's effects in the logs of the chains at some URLs, each from a block on.
func (a *plainAudit) conclude(ctx context.Context, firstBlocks map[string]uint64) (*audit.Report, error) {
	effects := map[common.Hash]int{}
	for url, first := range firstBlocks {
		if err := countEffects(ctx, url, first, effects); err != nil {
			return nil, err
		}
	}
	return a.judge(effects), nil
}

func (a *plainAudit) judge(effects map[common.Hash]int) *audit.Report {
	a.report.Verdicts = map[audit.Verdict]int{}
	for hash, o := range a.orders {
		acknowledged, submitted := a.acknowledged[o.Key]
		switch o.Verdict = audit.Confirmed; {
		case effects[hash] == 0 && submitted && !acknowledged && o.Ended == 0:
			o.Verdict = audit.NotSaved
		case effects[hash] == 0:
			o.Verdict = audit.Lost
			a.violate(audit.NeverLost, "no_effect", o.Key, "it never took effect")
		case effects[hash] > 1:
			a.violate(audit.AtMostOnce, "double_effect", o.Key, fmt.Sprintf("it took effect %d times", effects[hash]))
		}
		a.report.Verdicts[o.Verdict]++
		a.report.Orders = append(a.report.Orders, *o)
	}
	return &a.report
}

func countEffects(ctx context.Context, url string, first uint64, effects map[common.Hash]int) error {
	// A chain that has hung must end the run with an error, not hold it for ever.
	conn, err := rpc.DialOptions(ctx, url, rpc.WithHTTPClient(&http.Client{Timeout: settleLimit}))
	if err != nil {
		return err
	}
	chain := ethclient.NewClient(conn)
	defer chain.Close()
	head, err := chain.BlockNumber(ctx)
	for n := first; err == nil && n <= head; n++ {
		block := new(big.Int).SetUint64(n)
		logs, logsErr := chain.FilterLogs(ctx, ethereum.FilterQuery{FromBlock: block, ToBlock: block, Addresses: []common.Address{perps.Address}})
		for _, log := range logs {
			if effect, ok := perps.DecodeExecuted(log.Address, log.Topics, log.Data); ok {
				effects[effect.KeyHash]++
			}
		}
		err = logsErr
	}
	return err
}
