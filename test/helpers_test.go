// Package test_test runs the real binary end to end: against chains that are not ours, through
// outages and limits, and against peers that break the protocol.
package test_test

import (
	"context"
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// patience is far above what anything takes, even on a busy machine.
const patience = 2 * time.Minute

var trader = common.Address{0x7a}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

// user is a client of one cluster and its first chain. Any error fails the test.
type user struct {
	t    *testing.T
	api  *client.Client
	info devnet.Info
	// keys are those of every order that was saved.
	keys []string
}

func newUser(t *testing.T, info devnet.Info) *user {
	u := &user{t: t, info: info, api: must.Get(client.New(client.Config{URLs: info.API, Token: info.Token}))}
	t.Cleanup(u.api.Close)
	return u
}

func (u *user) ctx() context.Context {
	ctx, cancel := context.WithTimeout(u.t.Context(), patience)
	u.t.Cleanup(cancel)
	return ctx
}

func (u *user) chainID() uint64 { return u.info.Chains[0].ChainID }

// trade is a contract call with a precondition that holds, and with no gas limit.
func (u *user) trade(key string) client.Request {
	return client.Request{
		Key: key, ChainID: u.chainID(), To: perps.Address, Data: perps.Execute(perps.KeyHash(key), trader, 0, 1, 0),
		Preconditions: []client.Condition{{To: perps.Address, Data: perps.Price(0), Op: client.Gt, Value: "0"}},
	}
}

func (u *user) trades(prefix string, count int) (orders []client.Request) {
	for i := range count {
		orders = append(orders, u.trade(fmt.Sprint(prefix, "-", i)))
	}
	return orders
}

func (u *user) submit(orders ...client.Request) (keys []string) {
	u.t.Helper()
	results, err := u.api.SubmitBatch(u.ctx(), orders)
	must.Do(u.t, err)
	for _, result := range results {
		must.Do(u.t, result.Err)
		keys = append(keys, result.Key)
	}
	u.keys = append(u.keys, keys...)
	return keys
}

func (u *user) order(key string) *client.Order {
	u.t.Helper()
	o, err := u.api.Order(u.ctx(), key)
	must.Do(u.t, err)
	return o
}

// reach waits until orders have reached or passed a state, and none of them has failed unasked.
func (u *user) reach(state client.State, keys ...string) (last *client.Order) {
	u.t.Helper()
	for _, key := range keys {
		var err error
		if last, err = u.api.Wait(u.ctx(), key, state); err != nil {
			u.t.Fatalf("%s is not %s: %v\n%+v\n%+v", key, state, err, u.order(key), u.lanes())
		}
		if last.State.Ended() && (last.State == client.Failed) != (state == client.Failed) {
			u.t.Fatalf("%s is %s %+v, want %s", key, last.State, last.Failure, state)
		}
	}
	return last
}

func (u *user) confirm(orders ...client.Request) {
	u.t.Helper()
	u.reach(client.Confirmed, u.submit(orders...)...)
}

func (u *user) fails(key, reason string) *client.Order {
	u.t.Helper()
	o := u.reach(client.Failed, key)
	if o.Failure.Reason != reason {
		u.t.Fatalf("%s failed with %+v, want %s", key, o.Failure, reason)
	}
	return o
}

// unsigned checks that orders are still waiting for their first signature.
func (u *user) unsigned(keys ...string) {
	u.t.Helper()
	for _, key := range keys {
		if o := u.order(key); o.State != client.Queued || len(o.Attempts) > 0 {
			u.t.Fatalf("%s did not wait: %+v", key, o)
		}
	}
}

func (u *user) lanes() []client.Lane {
	u.t.Helper()
	lanes, err := u.api.Lanes(u.ctx())
	must.Do(u.t, err)
	return lanes
}

// lanesSay waits until every lane reports this health.
func (u *user) lanesSay(health string) {
	u.t.Helper()
	var lanes []client.Lane
	defer func() {
		if u.t.Failed() {
			u.t.Logf("%+v", lanes)
		}
	}()
	eventually(u.t, "every lane is "+health, func() bool {
		lanes = u.lanes()
		for _, lane := range lanes {
			if lane.Health != health {
				return false
			}
		}
		return len(lanes) > 0
	})
}

func number(n uint64) *big.Int { return new(big.Int).SetUint64(n) }
