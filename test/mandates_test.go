package test_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

func TestATokenKeepsToItsContractsFunctionsAndSigners(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Keys: 2}})
	shared, owner := c.info.Addresses[0], c.info.Addresses[1]
	editTOML(t, c.Paths().Config(), func(f *config.File) { f.Keys[1].NamedOnly = true })
	c.awaitStatus("every node has the file", func(s *client.Status) bool {
		return !warnsOf(s, "config_differs", "") && c.logged("store-1", "reloaded") && c.logged("signer-1", "reloaded") && c.logged("executor-1", "reloaded")
	})
	from := func(key string, signer common.Address) client.Request {
		trade := c.trade(key)
		trade.Signer = signer
		return trade
	}
	bot := c.holder("bot", "--contract", perps.Address.Hex(), "--function", fmt.Sprintf("%x", []byte(c.trade("k").Data[:4])))
	plain, keeper := c.holder("plain"), c.holder("keeper", "--signer", owner.Hex())
	elsewhere, otherFunction := c.trade("elsewhere"), c.trade("other-function")
	elsewhere.To, otherFunction.Data = common.Address{1}, perps.SetPrice(0, 1)
	for _, refused := range []struct {
		by    *user
		order client.Request
		field string
	}{
		{bot, elsewhere, "to"}, {bot, otherFunction, "data"}, {bot, from("bot-as-owner", owner), "signer"},
		{plain, from("plain-as-owner", owner), "signer"}, {keeper, c.trade("unnamed"), "signer"}, {keeper, from("keeper-as-shared", shared), "signer"},
	} {
		_, err := refused.by.api.Submit(c.ctx(), &refused.order)
		if p, ok := errors.AsType[*client.Problem](err); !ok || p.Code != client.CodeForbidden || p.Field != refused.field {
			t.Errorf("%s: got %v", refused.order.Key, err)
		}
		c.notSaved(refused.order.Key)
	}
	if o := keeper.reach(client.Confirmed, keeper.submit(from("named", owner))...); o.Signer != owner {
		t.Errorf("it was sent by %s", o.Signer)
	}
	for i := range 10 { // Lanes take batches in turn.
		bot.reach(client.Sent, bot.submit(c.trade(fmt.Sprint("bot-", i)))...)
	}
	for _, key := range bot.keys {
		if o := bot.reach(client.Confirmed, key); o.Signer != shared {
			t.Errorf("%s was sent by %s", key, o.Signer)
		}
	}
}

// An executor's file may be stale, or have been cut short before the line.
func TestOneNodesFileKeepsAKeyFromATokenThatDoesNotListIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{Layout: devnet.Layout{Keys: 2}})
	c.restartApart("signer-1", func(f *config.File) { f.Keys[1].NamedOnly = true })
	c.awaitStatus("the files differ", func(s *client.Status) bool { return warnsOf(s, "config_differs", "named_only") })
	asOwner := c.trade("as-owner")
	asOwner.Signer = c.info.Addresses[1]
	_, err := c.holder("plain").api.Submit(c.ctx(), &asOwner)
	if p, ok := errors.AsType[*client.Problem](err); !ok || p.Code != client.CodeForbidden {
		t.Errorf("got %v", err)
	}
}
