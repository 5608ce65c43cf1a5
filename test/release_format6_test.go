package test_test

import (
	"cmp"
	"encoding/json"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/guardctl"
	ours "github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// From format 6, released data also holds tries, marks, carriers, members, tickets, a source's bytes and top-ups.
// It may be opened at once or years later, when its carriers, prices and top-ups have run out of time.
const (
	// shownFile has every order as the API last showed it, and secretFile the operator's copy of the marks' secret.
	shownFile, secretFile = "shown.json", "marks.secret"
	// The source has one price while the data is made, and another when it is opened.
	sourcePrice, laterSourcePrice = 2400, 2300
	// A member's trades are apart from those of releasedOrders, whose trigger reads fallingMarket.
	fallingMarket, sourceMarket, memberMarket = 1, 2, 3
	lowPrice, highPrice                       = 5, 100
	topUpPrefix                               = "kestrel-top-up-"
)

// Each of these markets has one wick: its price is low while some orders are signed, and high when they are mined.
const (
	revertsWick = 10 + iota
	noopsWick
	savedWick
	loggedWick
)

// format6Failures gives the reasons of the orders that must fail, by the end of their keys. All others must confirm.
var format6Failures = map[string]string{
	"untrue": "precondition_failed", "once": "precondition_failed", "reverted": "reverted",
	"stopping": "cancelled", "forestalled": "cancelled", "other": "superseded", "orphan": "dependency_failed",
}

// layOutFormat6 adds a second key, a treasury, a source and a guard. The guard takes the paid oracle's calls, and executeHeavy.
func layOutFormat6(t *testing.T, paths config.Paths, price uint64) {
	source := &paidSource{}
	source.price.Store(price)
	server := httptest.NewServer(source)
	t.Cleanup(server.Close)
	second, treasury := saveThrowawayKey(paths, "a second lane"), saveThrowawayKey(paths, "a treasury")
	owner := crypto.PubkeyToAddress(throwawayKey("an owner").PublicKey)
	editTOML(t, paths.Simulator(simulatedChain), func(f *simchain.Config) { f.Fund = append(f.Fund, second, treasury, owner) })
	editTOML(t, paths.Config(), func(f *config.File) {
		chain, oracle, fee := &f.Chains[0], config.Address(perps.PaidAddress), config.Wei(perps.UpdateFee)
		heavy := config.Selector{Bytes: [4]byte(memberCall("", memberMarket, 0))}
		f.Keys = append(f.Keys, config.KeyFile{Address: config.Address(second)}, config.KeyFile{Address: config.Address(treasury), Treasury: true})
		f.Sources = []config.SourceFile{{Name: "prices", URL: server.URL, Updates: []config.UpdateFile{{To: oracle, Data: perps.UpdateFunction, Value: fee}}}}
		chain.Guard = new(config.Address(crypto.CreateAddress(owner, 0)))
		chain.TopUp = &config.TopUpFile{Below: *config.Wei(2 * params.Ether), Target: *config.Wei(3 * params.Ether), DailyCap: *config.Wei(16 * params.Ether)}
		chain.Allow = append(chain.Allow,
			config.AllowFile{To: config.Address(perps.Address), Selectors: &[]config.Selector{heavy}, Guarded: true, Batched: true},
			config.AllowFile{To: oracle, MaxValue: fee, Guarded: true, Batched: true})
	})
}

func memberCall(key string, market, limit uint64) []byte {
	return perps.Heavy(perps.Execute(perps.KeyHash(key), trader, market, 1, limit), 0)
}

func priceIsLow(market uint64) *client.Condition {
	return &client.Condition{To: perps.Address, Data: perps.Price(market), Op: client.Lte, Value: client.Int(lowPrice)}
}

func (c *cluster) member(key string) client.Request {
	o := c.releasedOrder(key)
	o.Data = memberCall(key, memberMarket, 0)
	return o
}

func (c *cluster) sourcedMember(key string, price int64) client.Request {
	o := c.paidStop(key, sourceMarket)
	o.Trigger.Op, o.Trigger.Value = client.Lte, client.Int(price)
	return o
}

func (c *cluster) dialChain() *ethclient.Client {
	chain := must.Get(ethclient.Dial(c.info.Chains[0].Control))
	c.t.Cleanup(chain.Close)
	return chain
}

func (c *cluster) awaitOrder(key, what string, holds func(*client.Order) bool) {
	c.t.Helper()
	eventually(c.t, key+" "+what, func() bool { return holds(c.order(key)) })
}

// submitTogether has orders fall due at once, so that members share a carrier.
func (c *cluster) submitTogether(orders ...client.Request) (keys []string) {
	c.setMode(client.Draining)
	keys = c.submit(orders...)
	c.reach(client.Queued, keys...)
	c.setMode(client.Active)
	return keys
}

// signDuringWick has orders signed while a price is low, and lifts it once their transactions are in the pool. It leaves the chain making empty blocks.
func (c *cluster) signDuringWick(wickMarket uint64, groups ...[]client.Request) {
	chain := c.dialChain()
	must.Do(c.t, c.control().SetFaults(c.ctx(), simchain.Faults{HaltInclusion: true}))
	c.setPrice(wickMarket, lowPrice)
	for _, group := range groups {
		for _, key := range c.submitTogether(group...) {
			hash := c.reach(client.Sent, key).Attempts[0].TxHash
			eventually(c.t, key+" is in the pool", func() bool { _, _, err := chain.TransactionByHash(c.ctx(), hash); return err == nil })
		}
	}
	c.setPrice(wickMarket, highPrice)
}

// drain leaves a key one coin, and returns the key of the top-up that is then sent.
func (c *cluster) drain(address common.Address) (key string) {
	treasury := c.info.Addresses[2]
	must.Get(c.control().Hold(c.ctx(), simchain.Hold{Sender: treasury}))
	must.Get(c.control().SetBalance(c.ctx(), address, big.NewInt(params.Ether)))
	eventually(c.t, "a top-up is saved", func() bool {
		for o, err := range c.api.Orders(c.ctx(), topUpPrefix) {
			key = must.Get(o, err).Key
		}
		return key != ""
	})
	return c.reach(client.Sent, key).Key
}

// addFinalOfFormat6 deploys the guard, and adds ended orders, and resting ones whose tries are void.
func (c *cluster) addFinalOfFormat6() {
	owner, keepers := throwawayKey("an owner"), c.info.Addresses[:2]
	must.Get(guardctl.SendNext(c.ctx(), c.info.Chains[0].Control, simulatedID, owner, nil, ours.DeployGuard(crypto.PubkeyToAddress(owner.PublicKey), keepers)))
	topUp := c.drain(keepers[1])
	must.Do(c.t, c.control().Heal(c.ctx()))
	c.reach(client.Confirmed, topUp)

	checked, appended := c.member("member with a postcondition"), c.sourcedMember("appended", sourcePrice)
	checked.Postconditions = []client.Condition{{To: perps.Address, Data: perps.Fills(trader, memberMarket), Op: client.Gt, Value: "0", ViewGas: 50_000}}
	appended.Append, appended.Trigger, appended.Signer, appended.Value = appended.Trigger.Append, nil, keepers[0], client.Int(perps.UpdateFee)
	c.reach(client.Confirmed, c.submitTogether(c.member("member confirmed"), checked, appended, c.sourcedMember("sourced 1", sourcePrice), c.sourcedMember("sourced 2", sourcePrice))...)

	stop := func(key string, wickMarket, limit uint64) client.Request {
		o := c.releasedOrder(key)
		o.Data, o.Trigger, o.Signer = perps.Execute(perps.KeyHash(key), trader, wickMarket, 1, limit), priceIsLow(wickMarket), keepers[0]
		return o
	}
	retried, rearmed, once, skipped := stop("retried", revertsWick, lowPrice), stop("rearmed", noopsWick, 0), stop("once", noopsWick, 0), c.member("member skipped")
	retried.RetryReverts, once.Once, skipped.Trigger = 1, true, priceIsLow(revertsWick)
	rearmed.Preconditions[0], once.Preconditions[0] = *priceIsLow(noopsWick), *priceIsLow(noopsWick)
	c.signDuringWick(revertsWick, []client.Request{retried, skipped})
	must.Do(c.t, c.control().Heal(c.ctx()))
	c.awaitVoidTry(retried.Key, skipped.Key)
	must.Get(c.control().Hold(c.ctx(), simchain.Hold{Sender: keepers[0], Calls: 2}))
	c.signDuringWick(noopsWick, []client.Request{rearmed, once})
	must.Do(c.t, c.control().SetFaults(c.ctx(), simchain.Faults{}))
	c.awaitVoidTry(rearmed.Key)
	c.reach(client.Failed, once.Key)
}

func (c *cluster) awaitVoidTry(keys ...string) {
	for _, key := range keys {
		c.awaitOrder(key, "rests after a void try", func(o *client.Order) bool { return o.State == client.Waiting && len(o.Tries) > 0 && !o.Tries[0].Open })
	}
}

// addOpenOfFormat6 stops finality, and adds resting members, mined ones, a stuck carrier and a stuck top-up.
func (c *cluster) addOpenOfFormat6() {
	must.Do(c.t, cmp.Or(c.control().Heal(c.ctx()), c.control().SetEndpointFaults(c.ctx(), -1, simchain.EndpointFaults{FinalStuck: true})))
	resting := c.member("{resting}entry")
	resting.Trigger = priceIsLow(fallingMarket)
	c.submit(resting, following(resting.Key, c.member("{resting}exit")), c.sourcedMember("sourced resting", laterSourcePrice))

	first, second := c.info.Addresses[0], c.info.Addresses[1]
	setLane := func(signer common.Address, mode client.Mode) {
		must.Get(c.api.SetLane(c.ctx(), simulatedID, signer, client.Settings{Mode: mode}))
	}
	setLane(first, client.Draining)
	must.Get(c.control().Hold(c.ctx(), simchain.Hold{Sender: second}))
	moved := c.reach(client.Sent, c.submit(c.member("member moved"))...).Key
	setLane(first, client.Active)
	c.awaitOrder(moved, "is mined beside an open try", func(o *client.Order) bool { return o.State == client.Included && o.Tries[0].Open })
	setLane(second, client.Draining)
	c.addMinedMembers("{saved}", savedWick)
	c.drain(first)
}

// addMinedMembers adds members with each outcome, in blocks that are not final.
func (c *cluster) addMinedMembers(tag string, wickMarket uint64) {
	won, other, armed := c.member(tag+"won"), c.member(tag+"other"), following(tag+"won", c.member(tag+"armed"))
	won.OCO, other.OCO, other.Trigger, armed.Trigger = "set", "set", priceIsLow(fallingMarket), priceIsLow(fallingMarket)
	skipped, revised, stopping := c.member(tag+"skipped"), c.member(tag+"revised"), c.member(tag+"stopping")
	skipped.Trigger, revised.Trigger, stopping.Trigger = priceIsLow(wickMarket), priceIsLow(wickMarket), priceIsLow(wickMarket)
	reverted := c.member(tag + "reverted")
	reverted.Data = memberCall(reverted.Key, wickMarket, lowPrice)
	c.submit(other, armed, following(reverted.Key, c.member(tag+"orphan")))
	c.signDuringWick(wickMarket, []client.Request{reverted}, []client.Request{won, skipped, revised, stopping})
	must.Do(c.t, c.control().SetFaults(c.ctx(), simchain.Faults{}))
	c.reach(client.Included, reverted.Key, won.Key)
	for _, key := range []string{skipped.Key, revised.Key, stopping.Key} {
		c.awaitOrder(key, "is skipped", func(o *client.Order) bool { return len(o.Tries) > 0 && o.Tries[0].SkipReason == "condition_false" })
	}
	revised.Revision, revised.Trigger = 1, priceIsLow(fallingMarket)
	c.submit(revised)
	must.Get(c.api.Cancel(c.ctx(), stopping.Key))
}

// addSentMembers adds carriers that a halted chain does not mine. The last has a no-op.
func (c *cluster) addSentMembers() {
	c.reach(client.Sent, c.submit(c.member("member sent 1"), c.member("member sent 2"), c.sourcedMember("sourced sent", sourcePrice))...)
	keys := c.submitTogether(c.member("member stopping"), c.member("member in its company"))
	c.reach(client.Sent, keys...)
	must.Get(c.api.Cancel(c.ctx(), keys[0]))
	c.awaitOrder(keys[0], "has a no-op", func(o *client.Order) bool {
		return slices.ContainsFunc(allAttempts(o), func(a client.Attempt) bool { return a.Kind == "noop" })
	})
}

func allAttempts(o *client.Order) (attempts []client.Attempt) {
	for _, try := range o.Tries {
		attempts = append(attempts, try.Attempts...)
	}
	return append(attempts, o.Attempts...)
}

func (c *cluster) listed(filters ...client.Filter) (orders []*client.Order) {
	for _, filter := range filters {
		for o, err := range c.api.List(c.ctx(), filter) {
			orders = append(orders, c.order(must.Get(o, err).Key))
		}
	}
	return orders
}

func (c *cluster) everyOrder() []*client.Order {
	return c.listed(client.Filter{}, client.Filter{State: client.Confirmed}, client.Filter{State: client.Failed})
}

func (c *cluster) saveShownAndSecret() {
	paths, shown := c.Paths(), c.everyOrder()
	requireFormat6Kinds(c.t, shown)
	must.Do(c.t, os.WriteFile(paths.Data(shownFile), must.Get(json.Marshal(shown)), 0o600))
	must.Do(c.t, os.Link(paths.MarkSecret(), paths.Data(secretFile)))
}

// requireFormat6Kinds fails unless the data holds what it was made for.
func requireFormat6Kinds(t *testing.T, shown []*client.Order) {
	var kinds []string
	for _, o := range shown {
		kind := []string{string(o.State), o.Outcome}
		for _, try := range o.Tries {
			kind = append(kind, map[bool]string{true: "open", false: "void"}[try.Open], try.Outcome)
		}
		for _, feature := range []struct {
			name string
			has  bool
		}{
			{"member", o.Carrier != nil}, {"shared", o.Carrier != nil && o.Carrier.Size > 1}, {"stopping", o.Stopping != nil},
			{"appended", len(o.Appended) > 0}, {"updated", o.UpdateFee.Big().Sign() > 0}, {"top-up", strings.HasPrefix(o.Key, topUpPrefix)}, {"", true},
		} {
			if feature.has {
				kinds = append(kinds, strings.Join(strings.Fields(strings.Join(kind, " ")+" "+feature.name), " "))
			}
		}
	}
	slices.Sort(kinds)
	kinds = slices.Compact(kinds)
	for _, want := range []string{
		"waiting void reverted", "waiting void noop", "waiting void skipped", "waiting open skipped", "waiting open skipped stopping",
		"sent shared", "included succeeded shared", "included reverted member", "included succeeded open member",
		"confirmed succeeded shared", "confirmed succeeded appended", "confirmed succeeded updated", "sent top-up", "confirmed succeeded top-up",
	} {
		if !slices.Contains(kinds, want) {
			t.Fatalf("no order is %q, only %q", want, kinds)
		}
	}
}

// finishFormat6 lets every order end, and holds each against what was shown of it and against the chain.
func (c *cluster) finishFormat6() {
	for _, market := range []uint64{revertsWick, noopsWick, savedWick, loggedWick} {
		c.setPrice(market, lowPrice)
	}
	chain, saved := c.dialChain(), must.Get(os.ReadFile(c.Paths().Data(shownFile)))
	var shown []*client.Order
	var fields []map[string]any
	must.Do(c.t, cmp.Or(json.Unmarshal(saved, &shown), json.Unmarshal(saved, &fields)))
	requireFormat6Kinds(c.t, shown)
	for i, before := range shown {
		now := must.Get(c.api.Wait(c.ctx(), before.Key, client.Confirmed))
		if before.State.Ended() {
			requireFields(c.t, now, fields[i])
		}
		c.requireContinuity(before, now)
	}
	eventually(c.t, "the drained key is topped up, and every order has ended", func() bool {
		return must.Get(chain.BalanceAt(c.ctx(), c.info.Addresses[0], nil)).Cmp(big.NewInt(2*params.Ether)) > 0 && len(c.listed(client.Filter{})) == 0
	})
	c.auditFormat6(c.minedOn(chain))
}

func requireFields(t *testing.T, o *client.Order, want map[string]any) {
	var got map[string]any
	must.Do(t, json.Unmarshal(must.Get(json.Marshal(o)), &got))
	for name := range want {
		if !reflect.DeepEqual(got[name], want[name]) {
			t.Errorf("the %s of %s was %v, and is %v", name, o.Key, want[name], got[name])
		}
	}
}

// requireContinuity wants an order to have kept its content and its signed transactions, and to have ended as it must.
func (c *cluster) requireContinuity(before, now *client.Order) {
	for _, attempt := range allAttempts(before) {
		if !slices.ContainsFunc(allAttempts(now), func(a client.Attempt) bool { return a.TxHash == attempt.TxHash }) {
			c.t.Errorf("%s has lost the attempt %+v", now.Key, attempt)
		}
	}
	if strings.HasPrefix(now.Key, topUpPrefix) || now.UnknownKey {
		return
	}
	if reason, fails := format6Failures[now.Key[strings.LastIndexAny(now.Key, "} ")+1:]]; fails {
		c.fails(now.Key, reason)
	} else {
		c.reach(client.Confirmed, now.Key)
	}
	repeat := before.Request
	if before.SignerNamed {
		repeat.Signer = before.Signer
	}
	if again, err := c.api.Submit(c.ctx(), &repeat); again.Status != http.StatusOK {
		c.t.Errorf("a repeat of %s was answered %d: %v", now.Key, again.Status, err)
	}
}

// auditFormat6 wants one effect for each confirmed order, in the transaction that it names, and none for another.
// Old and new transactions must bear marks of the old secret.
func (c *cluster) auditFormat6(all map[common.Hash]mined) {
	trades, plain, payments := map[common.Hash][]common.Hash{}, map[common.Hash]mined{}, 0
	for hash, tx := range all {
		for _, log := range tx.receipt.Logs {
			if trade, ok := perps.DecodeExecuted(log.Address, log.Topics, log.Data); ok {
				trades[trade.KeyHash] = append(trades[trade.KeyHash], hash)
			}
		}
		if tx.from == c.info.Addresses[2] && tx.Value().Sign() > 0 {
			payments++
			key := perps.KeyHash(must.Get(c.api.Transaction(c.ctx(), hash)).Key)
			trades[key] = append(trades[key], hash)
		}
		if *tx.To() != c.info.Chains[0].Guard && *tx.To() != tx.from {
			plain[hash] = tx
		}
	}
	c.auditMarks(plain)
	c.auditTickets(all)
	for _, o := range c.everyOrder() {
		var want []common.Hash
		if o.State == client.Confirmed {
			want = append(want, o.TxHash)
		}
		if got := trades[perps.KeyHash(o.Key)]; !slices.Equal(got, want) {
			c.t.Errorf("%s is %s by %v, and took effect in %v", o.Key, o.State, want, got)
		}
	}
	if payments != 2 {
		c.t.Errorf("two keys were drained, and the treasury paid %d times", payments)
	}
}

// auditTickets wants each mined member's mark to name its key, and each key to have had one ticket, which is no other's.
func (c *cluster) auditTickets(all map[common.Hash]mined) {
	secret, keys := must.Get(c.Paths().ReadMarkSecret()), map[common.Hash]string{}
	for _, o := range c.everyOrder() {
		keys[perps.KeyHash(o.Key)] = o.Key
	}
	tickets, owners := map[string]ours.Ticket{}, map[ours.Ticket]string{}
	for _, tx := range all {
		if *tx.To() != c.info.Chains[0].Guard {
			continue
		}
		slot := order.Slot{Lane: order.LaneID{ChainID: simulatedID, Signer: tx.from}, Nonce: order.Nonce(tx.Nonce())}
		for _, member := range must.Get(ours.DecodeCarrier(tx.Data())).Members {
			hash, _ := perps.KeyHashOf(member.Call.Data)
			key, call := keys[hash], order.Call{To: member.Call.To, Value: member.Value, Data: member.Call.Data}
			if name, sealed := secret.Open((*order.Mark)(&member.Mark), slot, call.Digest()); !sealed || name.Key != secret.Key(key) {
				c.t.Errorf("the mark of %s does not name it", key)
			}
			tickets[key], owners[member.Ticket] = cmp.Or(tickets[key], member.Ticket), cmp.Or(owners[member.Ticket], key)
			if tickets[key] != member.Ticket || owners[member.Ticket] != key {
				c.t.Errorf("%s had the ticket %v, and then %v, which is that of %s", key, tickets[key], member.Ticket, owners[member.Ticket])
			}
		}
	}
}
