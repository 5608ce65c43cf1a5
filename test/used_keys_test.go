package test_test

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/setup"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

func (c *cluster) useKey(address common.Address) {
	must.Get(c.control().MineOutside(c.ctx(), simchain.Outside{From: address, To: address}))
}

// importUsedKey returns an address that has sent one transaction.
func (c *cluster) importUsedKey() common.Address {
	key := must.Get(crypto.GenerateKey())
	address := crypto.PubkeyToAddress(key.PublicKey)
	must.Get(c.control().SetBalance(c.ctx(), address, big.NewInt(params.Ether)))
	c.useKey(address)
	must.Get(setup.AddKey(c.info.Config, "", key, setup.KeyOptions{}, keys.Light))
	return address
}

// awaitAcceptCommand returns the command that the status gives for a nonce.
func (c *cluster) awaitAcceptCommand(nonce int) (command string) {
	eventually(c.t, "the status asks for an operator", func() bool {
		return slices.ContainsFunc(must.Get(c.api.Status(c.ctx())).Troubles, func(w client.Warning) bool {
			_, command, _ = strings.Cut(w.Detail, "kestrel ")
			return w.Kind == "used_key" && w.Urgent && strings.Contains(w.Advice, "rollback") && strings.HasSuffix(command, fmt.Sprint("--nonce ", nonce))
		})
	})
	return command + " --dir " + c.Dir()
}

func TestAUsedKeyWaitsForTheCommandThatTheStatusGives(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{})
	c.confirm(c.trade("before"))
	used := c.importUsedKey()
	stale := c.awaitAcceptCommand(1)
	c.operate("doctor", true, "kestrel key accept", fmt.Sprintf("%#x has nonce 1", used))
	tied := c.trade("tied")
	tied.Signer = used
	c.submit(tied)
	c.confirm(c.trades("others", 10)...)

	c.useKey(used)
	command := c.awaitAcceptCommand(2)
	c.operate(stale, false, "nonce is 2, and not 1")
	c.unsigned(tied.Key)

	c.operate(command, true, "Accepted nonce 2")
	c.reach(client.Confirmed, tied.Key)
	c.operate(command, true, "Accepted nonce 2")
	c.operate(stale, false, "already started, at nonce 2")
}

func TestDevAcceptsTheKeysThatItStartsWith(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devnet.Options{})
	c.confirm(c.trade("before"))
	used := c.importUsedKey()
	c.awaitAcceptCommand(1)
	must.Do(t, c.Stop())
	c = startCluster(t, devnet.Options{Dir: c.Dir()})
	tied := c.trade("tied")
	tied.Signer = used
	c.confirm(tied)
}
