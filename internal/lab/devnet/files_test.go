package devnet_test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// fragile is a cluster whose nodes may refuse to run.
type fragile struct {
	*operated
	// lastWords holds, by name, how nodes have ended.
	lastWords sync.Map
}

func operateFragile(t *testing.T, layout devnet.Layout) *fragile {
	f, binary := new(fragile), devnettest.Binary(t)
	cluster := devnettest.Start(t, devnet.Options{
		Binary: binary, Chains: oneChain(), Layout: layout, OnExit: func(name string, err error) { f.lastWords.Store(name, err.Error()) },
	})
	f.operated = &operated{Cluster: cluster, t: t, binary: binary, api: connect(t, cluster.Info())}
	return f
}

func (f *fragile) refusesToRun(name, words string) {
	f.t.Helper()
	eventually(f.t, name+" ends, saying "+words, func() bool {
		said, _ := f.lastWords.Load(name)
		return strings.Contains(fmt.Sprint(said), words)
	})
	f.lastWords.Delete(name)
	_ = f.Terminate(name)
}

// restartWith starts nodes again on a configuration that only they have.
func (o *operated) restartWith(change func(*config.File), names ...string) {
	for _, name := range names {
		must.Do(o.t, o.SetApart(name, change))
	}
	must.Do(o.t, o.Restart(names...))
}

// warns waits until status names a node, for a fault of this kind and in these words.
func (o *operated) warns(kind, node, words string) {
	o.t.Helper()
	eventually(o.t, fmt.Sprintf("status warns of %s on %s: %s", kind, node, words), func() bool {
		return slices.ContainsFunc(must.Get(o.api.Status(patient(o.t))).Warnings, func(w client.Warning) bool {
			return w.Kind == kind && w.Node == node && strings.Contains(w.Detail, words)
		})
	})
}

func (o *operated) filesAgree() {
	o.t.Helper()
	eventually(o.t, "status warns of no file", func() bool {
		return !slices.ContainsFunc(must.Get(o.api.Status(patient(o.t))).Warnings, func(w client.Warning) bool {
			return strings.HasPrefix(w.Kind, "config_") || w.Kind == "tokens_damaged"
		})
	})
}

// ask sends one request to one executor, and returns its status, or zero if there is no answer.
func (o *operated) ask(executor, token, method, path, body string) int {
	node, _ := o.Info().Node(executor)
	request := must.Get(http.NewRequestWithContext(o.t.Context(), method, node.Ops+path, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	must.Do(o.t, response.Body.Close())
	return response.StatusCode
}

func (o *operated) submitAt(executor, key string, to common.Address) int {
	body := fmt.Sprintf(`{"key":%q,"chain_id":%d,"to":%q,"data":"%#x"}`, key, chainID, to, []byte(trade(key).Data))
	return o.ask(executor, o.Info().Token, http.MethodPost, "/v1/orders", body)
}

// leadWith restarts stores until one of shard 0 leads.
func (o *operated) leadWith(name string) {
	eventually(o.t, name+" leads", func() bool {
		must.Do(o.t, o.AwaitLanes(patient(o.t)))
		for _, store := range o.Names(devnet.RoleStore) {
			node, _ := o.Info().Node(store)
			eventually(o.t, store+" is ready", func() bool { return ready(node) })
		}
		leader := must.Get(o.api.Status(patient(o.t))).Shards[0].Leader
		if leader != name && leader != "" {
			must.Do(o.t, o.Terminate(leader))
			must.Do(o.t, o.Restart(leader))
		}
		return leader == name
	})
}

func (o *operated) confirmMany(prefix string, count int) (keys []string) {
	o.t.Helper()
	for i := range count {
		keys = append(keys, fmt.Sprint(prefix, i))
		must.Get(o.api.Submit(patient(o.t), trade(keys[i])))
	}
	for _, key := range keys {
		confirmed(o.t, o.api, key)
	}
	return keys
}

func TestFinalityTakesTheStricterRule(t *testing.T) {
	t.Parallel()
	const depth = 12
	o := operate(t, devnet.Layout{Executors: 1, Confirmations: new(uint64(depth))})
	control := must.Get(simchain.NewControl(o.Info().Chains[0].Control))
	// The odd nodes are the chain's follower and the leader.
	o.restartWith(func(f *config.File) { f.Chains[0].Confirmations = new(uint64) }, "executor-1", "store-1")
	o.leadWith("store-1")
	o.warns("config_differs", "executor-1", "finality")
	o.warns("config_differs", "store-1", "finality")
	order := confirm(t, o.api, trade("deep"))
	if head := must.Get(control.Status(patient(t))).Head; head < order.BlockNumber+depth {
		t.Errorf("an order in block %d was confirmed at block %d", order.BlockNumber, head)
	}
}

func TestAnExecutorWithOtherShardsOrKeysServesNothing(t *testing.T) {
	t.Parallel()
	o := operate(t, devnet.Layout{Shards: 2, Stores: 1, Keys: 4})
	keys := o.confirmMany("k", 8)
	for words, slip := range map[string]func(*config.File){
		"shards = 1": func(f *config.File) {
			f.Shards, f.Stores = new(1), f.Stores[:1]
			f.Keys = slices.DeleteFunc(f.Keys, func(key config.KeyFile) bool { return key.Shard != 0 })
		},
		"a store cannot change shards": func(f *config.File) { f.Stores[0].Shard, f.Stores[1].Shard = 1, 0 },
		"a key cannot change shards":   func(f *config.File) { f.Keys[0].Shard = 1 },
	} {
		o.restartWith(slip, "executor-1")
		for answered := 0; answered < 3*len(keys); {
			switch status := o.ask("executor-1", o.Info().Token, http.MethodGet, "/v1/orders/"+keys[answered%len(keys)], ""); status {
			case 0:
			case http.StatusServiceUnavailable:
				answered++
			default:
				t.Fatalf("%s: it answered %d", words, status)
			}
		}
		o.warns("config_misplaced", "executor-1", words)
		node, _ := o.Info().Node("executor-1")
		if status := o.submitAt("executor-1", "new", perps.Address); status != http.StatusServiceUnavailable || ready(node) {
			t.Errorf("%s: a submission got %d, and ready is %t", words, status, ready(node))
		}
		o.confirmMany(words[:3]+"-", 4)
	}
	o.restartWith(nil, "executor-1")
	o.filesAgree()
}

func TestAKeyNeverGetsTwoJournals(t *testing.T) {
	t.Parallel()
	f := operateFragile(t, devnet.Layout{Shards: 2, Stores: 1, Keys: 4})
	moved := f.Info().Addresses[0]
	move := func(file *config.File) { file.Keys[0].Shard = 1 }

	// The shard that would gain the key has never had it, and the one that has it runs on.
	f.restartWith(move, "store-2", "signer-1")
	f.refusesToRun("store-2", "a key cannot change shards")
	f.restartWith(nil, "store-2")
	f.warns("config_misplaced", "signer-1", "a key cannot change shards")
	f.confirmMany("a", 8)
	// Mending the file is enough for a signer.
	must.Do(t, f.SetApart("signer-1", nil))
	f.filesAgree()

	// Running nodes refuse the edit.
	f.edit(move)
	for _, name := range []string{"store-1", "signer-2", "executor-1"} {
		f.warns("config_not_loaded", name, "a key cannot change shards")
	}
	f.confirmMany("b", 8)
	f.edit(func(file *config.File) { file.Keys[0].Shard = 0 })

	// A new key that each shard's store takes for its own.
	must.Do(t, f.Terminate("store-2"))
	fresh := common.HexToAddress(f.run("key", "add", "--shard", "0"))
	f.restartWith(func(file *config.File) { file.Keys[4].Shard = 1 }, "store-2")
	must.Do(t, f.SetApart("signer-1", nil))
	f.warns("config_differs", "store-2", "keys")
	f.confirmMany("c", 8)
	lanes := func(key common.Address) (count int) {
		for _, lane := range must.Get(f.api.Lanes(patient(t))) {
			if lane.Signer == key {
				count++
			}
		}
		return count
	}
	if lanes(moved) != 1 || lanes(fresh) != 0 {
		t.Errorf("the moved key has %d lanes, and the disputed one %d", lanes(moved), lanes(fresh))
	}
	must.Do(t, f.SetApart("store-2", nil))
	eventually(t, "the new key has its lane", func() bool { return lanes(fresh) == 1 })

	// The shard that has a key does not start without it.
	f.restartWith(move, "store-1")
	f.refusesToRun("store-1", "a key cannot change shards")
}

func TestAStoreOnAnEmptyDiskFindsOutThatItsKeysAreMisplaced(t *testing.T) {
	t.Parallel()
	f := operateFragile(t, devnet.Layout{Shards: 2, Keys: 4, Executors: 1, Signers: 1})
	must.Do(t, f.Terminate("store-4"))
	must.Do(t, os.RemoveAll(f.Paths().Data("store-4")))
	f.restartWith(func(file *config.File) { file.Keys[0].Shard = 1 }, "store-4")
	f.refusesToRun("store-4", "a key cannot change shards")
	f.confirmMany("k", 8)
}

func TestALeaderWorksWhatItsFileLacks(t *testing.T) {
	t.Parallel()
	binary := devnettest.Binary(t)
	cluster := devnettest.Start(t, devnet.Options{Binary: binary, Chains: append(oneChain(), simchain.Default(9002)), Layout: devnet.Layout{Keys: 2}})
	o := &operated{Cluster: cluster, t: t, binary: binary, api: connect(t, cluster.Info())}
	must.Get(o.api.SetLane(patient(t), chainID, o.Info().Addresses[1], client.Settings{Mode: client.Draining}))
	o.restartWith(func(f *config.File) { f.Chains, f.Keys = f.Chains[1:], f.Keys[1:] }, "store-1")
	o.leadWith("store-1")
	o.warns("config_differs", "store-1", "lacks chain 9001")
	o.warns("config_differs", "store-1", "keys")
	o.confirmMany("k", 8)
}

func TestAnOddPolicyGivesNoFinalAnswer(t *testing.T) {
	t.Parallel()
	o := operate(t, devnet.Layout{})
	stranger := common.Address{9}
	o.restartWith(func(f *config.File) { f.Chains[0].Allow[0].To = config.Address(stranger) }, "executor-1")
	for answered := 0; answered < 20; {
		switch status := o.submitAt("executor-1", "sound", perps.Address); status {
		case 0:
		case http.StatusServiceUnavailable:
			answered++
		default:
			t.Fatalf("a sound order got %d", status)
		}
	}
	o.warns("config_differs", "executor-1", "allow list")
	if status := o.submitAt("executor-2", "forbidden", stranger); status != http.StatusUnprocessableEntity {
		t.Errorf("an executor with the usual policy answers a forbidden order with %d", status)
	}
	o.confirmMany("a", 8)

	// Nor does an executor accept orders for a chain that only it has.
	o.restartWith(func(f *config.File) {
		f.Chains = append(f.Chains, f.Chains[0])
		f.Chains[1].ID = 77
	}, "executor-1")
	o.warns("config_differs", "executor-1", "has chain 77")
	body := fmt.Sprintf(`{"key":"elsewhere","chain_id":77,"to":%q,"data":"0x"}`, perps.Address)
	if status := o.ask("executor-1", o.Info().Token, http.MethodPost, "/v1/orders", body); status != http.StatusServiceUnavailable {
		t.Errorf("an order for a chain that nobody works got %d", status)
	}
}

func lowCeiling(f *config.File) {
	f.Chains[0].FeeCeiling, f.Chains[0].MinTip = config.Wei(2), config.Wei(1)
}

func TestOneSignersLowCeilingStopsNoOrder(t *testing.T) {
	t.Parallel()
	o := operate(t, devnet.Layout{Executors: 1})
	o.restartWith(lowCeiling, "signer-1") // The executor asks this one first.
	node, _ := o.Info().Node("signer-1")
	eventually(t, "the signer is ready", func() bool { return ready(node) })
	o.roll(devnet.RoleExecutor)
	o.warns("config_differs", "signer-1", "ceilings")
	o.confirmMany("k", 60)
}

func TestAnExecutorWithALowCeilingHoldsNoLane(t *testing.T) {
	t.Parallel()
	o := operate(t, devnet.Layout{})
	o.restartWith(lowCeiling, "executor-1")
	o.warns("config_differs", "executor-1", "ceilings")
	o.confirmMany("k", 60)
	eventually(t, "the odd executor holds no lane", func() bool {
		return !slices.ContainsFunc(must.Get(o.api.Lanes(patient(t))), func(lane client.Lane) bool { return lane.Holder == "executor-1" })
	})
}
