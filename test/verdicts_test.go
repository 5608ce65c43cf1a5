package test_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func TestEndpointsThatAllLagFailNoSoundOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{})
	chain := c.control()
	must.Do(t, chain.SetEndpointFaults(c.ctx(), simchain.AllEndpoints, simchain.EndpointFaults{Lag: 3}))
	c.confirm(c.trade("first"))
	atLeast := func(key string, price uint64) client.Request {
		o := c.trade(key)
		o.Preconditions = []client.Condition{{To: perps.Address, Data: perps.Price(1), Op: client.Gte, Value: client.Int(int64(price))}}
		return o
	}
	for step := range uint64(3) {
		price := perps.InitialPrice(1) + step + 1
		must.Get(chain.MineOutside(c.ctx(), simchain.Outside{To: perps.Address, Data: perps.SetPrice(1, price)}))
		c.reach(client.Sent, c.submit(atLeast(fmt.Sprint("sound-", step), price))...)
	}
	c.finish()
	c.fails(c.submit(atLeast("untrue", 2*perps.InitialPrice(1)))[0], "precondition_failed")
}

func TestAddressesWithoutRightsFailNoOrder(t *testing.T) {
	t.Parallel()
	n := startGeth(t)
	d := startAwkward(n, n.url, func(addresses []common.Address) []byte { return guarded(addresses[:2]...) }, "--keys", "4")
	n.keepMining()
	named := func(address common.Address) bool {
		return slices.ContainsFunc(must.Get(d.api.Status(d.ctx())).Warnings, func(w client.Warning) bool {
			return w.Kind == "address_lacks_rights" && strings.Contains(w.Detail, address.Hex())
		})
	}
	eventually(t, "status names both addresses", func() bool {
		d.reach(client.Sent, d.submit(d.awkwardCalls(fmt.Sprint(len(d.keys)), 5)...)...)
		return named(d.info.Addresses[0]) && named(d.info.Addresses[1])
	})
	if d.reach(client.Confirmed, d.keys...); named(d.info.Addresses[2]) || named(d.info.Addresses[3]) {
		t.Error("status names an address that has its rights")
	}
}

func TestOneSignersFileDecidesNoOrder(t *testing.T) {
	t.Parallel()
	otherList := func(f *config.File) { f.Chains[0].Allow[0].To = config.Address(payee) }
	lowCeiling := func(f *config.File) { f.Chains[0].FeeCeiling = &config.Amount{Wei: uint256.Int{params.GWei / 100}} }
	for name, differ := range map[string]func(*config.File){"older list": otherList, "lower ceiling": lowCeiling} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, devnet.Options{Layout: devnet.Layout{Signers: 2}})
			odd, other := c.Names(devnet.RoleSigner)[0], c.Names(devnet.RoleSigner)[1]
			must.Do(t, c.Terminate(other))
			c.restartApart(odd, differ)
			first := c.submit(c.trades("trade", 20)...)[0]
			eventually(t, "an order shows the refusal", func() bool { o := c.order(first); return o.LastCheck != nil || o.State.Ended() })
			c.unsigned(c.keys...)
			must.Do(t, c.Restart(other))
			c.finish()
		})
	}
}

func (c *cluster) restartApart(name string, differ func(*config.File)) {
	must.Do(c.t, c.SetApart(name, differ))
	must.Do(c.t, c.Terminate(name))
	must.Do(c.t, c.Restart(name))
	c.awaitReady(name)
}

func TestANodesOwnLimitFailsNoOrder(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]*fault{
		"cap on gas":     {call: answering(refusal("-32000", "gas required exceeds allowance (30000)"), "eth_estimateGas")},
		"internal error": {call: answering(refusal("-32603", "Revm error: database is locked"), "eth_estimateGas")},
		"cap on fees":    {call: answering(refusal("-32000", "tx fee (0.02 ether) exceeds the configured cap (0.01 ether)"), "eth_sendRawTransaction")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startGeth(t)
			var limits [3]atomic.Pointer[fault]
			var refused atomic.Int64
			var urls []string
			for i := range limits {
				urls = append(urls, n.provider(&limits[i], &refused))
			}
			d := startFunded(n, strings.Join(urls, ","), "--confirmations", "1")
			n.keepMining()
			// All have the limit for a few blocks. Then each keeps it in turn, so the one that is preferred does.
			for keeps := range limits {
				for i := range limits {
					limits[i].Store(limit)
				}
				before := refused.Load()
				keys := d.submit(d.trades(fmt.Sprint("round-", keeps), 5)...)
				eventually(t, "a request has met the limit", func() bool { return refused.Load() > before })
				d.awaitBlock(n.head().Number.Uint64() + 3)
				for i := range limits {
					if i != keeps {
						limits[i].Store(nil)
					}
				}
				d.reach(client.Confirmed, keys...)
			}
			d.audit()
		})
	}
}

func TestACallThatRevertsOnlyAtARealGasPriceIsNotSigned(t *testing.T) {
	t.Parallel()
	for kind, start := range nodes {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := start(t)
			d := startAwkward(n, n.url, func([]common.Address) []byte { return thrifty() })
			n.keepMining()
			orders := d.awkwardCalls("thrifty", 3)
			orders[0].GasLimit, orders[1].GasLimit = 300_000, 300_000
			for _, key := range d.submit(orders...) {
				d.fails(key, "simulation_reverted")
			}
		})
	}
}

func TestAnInternalErrorFailsOnlyAnOrderWhoseLimitIsTooLow(t *testing.T) {
	t.Parallel()
	n := startGeth(t)
	var besu atomic.Pointer[fault]
	var played atomic.Int64
	d := startFunded(n, n.provider(&besu, &played), "--confirmations", "1")
	n.keepMining()
	besu.Store(&fault{from: `"code":-32000,"message":"out of gas"`, to: `"code":-32603,"message":"Internal error"`})
	short, sound := d.trade("short"), d.trade("sound")
	short.GasLimit, sound.GasLimit = 25_000, 500_000
	d.submit(short)
	if d.fails("short", "simulation_reverted"); played.Load() == 0 {
		t.Error("the fault never showed")
	}

	var refused atomic.Int64
	besu.Store(&fault{call: func(c *rpcCall) string {
		if c.Method != "eth_call" || !bytes.Contains(c.Params[0], []byte(`"from"`)) {
			return ""
		}
		refused.Add(1)
		return refusal("-32603", "Internal error")
	}})
	d.submit(sound)
	began := time.Now()
	eventually(t, "the node has failed for longer than a verdict takes", func() bool { return refused.Load() > 4 && time.Since(began) > 5*time.Second })
	besu.Store(nil)
	d.reach(client.Confirmed, "sound")
}

func TestTheSignedGasLimitFitsTheComingBlock(t *testing.T) {
	t.Parallel()
	for kind, start := range map[string]func(*testing.T) *node{"geth": startGeth, "anvil": nodes["anvil"], "simulator": startSimulated} {
		for name, code := range map[string][]byte{"upkeep": upkeep(), "gated": gated()} {
			t.Run(kind+"/"+name, func(t *testing.T) {
				t.Parallel()
				n := start(t)
				d := startAwkward(n, n.url, func([]common.Address) []byte { return code })
				// Each round is checked on the block that holds the last, and mined in the next.
				for round := range 4 {
					d.delivered("", d.submit(d.awkwardCalls(fmt.Sprint(round), 3)...)...)
					n.mine()
					d.reach(client.Included, d.keys...)
				}
				n.keepMining()
				for _, key := range d.keys {
					if d.reach(client.Confirmed, key); !n.tookEffect(key) {
						t.Errorf("%s confirmed and did nothing", key)
					}
				}
			})
		}
	}
}

func TestTheMarginCoversNewStorageUnderAmsterdam(t *testing.T) {
	t.Parallel()
	n := startAmsterdam(t)
	d := startAwkward(n, n.url, func([]common.Address) []byte { return toggle() })
	flip := types.DynamicFeeTx{To: &awkward, Gas: 1_000_000}
	n.send(1, flip)
	n.mine()
	// Both slots are full when the order is checked, and empty when it runs.
	d.awaitBlock(n.head().Number.Uint64())
	keys := d.submit(d.awkwardCalls("toggle", 1)...)
	d.delivered("", keys...)
	n.send(500, flip)
	n.keepMining()
	if o := d.reach(client.Confirmed, keys...); o.GasUsed < 2*params.StorageCreationSize*params.CostPerStateByte {
		t.Fatalf("it filled no slot: %+v", o)
	}
}

// awaitBlock waits until the stores have followed a block.
func (u *user) awaitBlock(block uint64) {
	eventually(u.t, fmt.Sprint("block ", block, " is followed"), func() bool { return devnettest.FullStatus(u.ctx(), u.t, u.api).Chains[0].HeadBlock >= block })
}

func TestAPausedChainSendsNoCallForTheFirstTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{})
	chain := c.control()
	must.Do(t, chain.SetFaults(c.ctx(), simchain.Faults{Send: simchain.SendFaults{ErrorLost: 1}}))
	held := c.submit(c.trade("held"))[0]
	c.reach(client.Sent, held)
	c.setMode(client.Paused)
	executor := c.Names(devnet.RoleExecutor)[0]
	must.Do(t, c.Kill(executor))
	must.Do(t, chain.Heal(c.ctx()))
	sends := func() uint64 { return must.Get(chain.Status(c.ctx())).Calls["eth_sendRawTransaction"] }
	before := sends()
	must.Do(t, c.Restart(executor))
	c.awaitReady(executor)
	c.awaitBlock(must.Get(chain.Status(c.ctx())).Head + 12)
	if o := c.order(held); o.State != client.Sent || c.fills() != 0 {
		t.Fatalf("during the pause there were %d sends, and the order is %+v", sends()-before, o)
	}
	c.setMode(client.Active)
	c.finish()
}
