package devnet_test

import (
	"net"
	"net/http"
	"os"
	"reflect"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet/devnettest"
	"github.com/kestrel-perps/kestrel/internal/lab/partition"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/gethtest"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func listening(url string) bool {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	if err == nil {
		_ = conn.Close()
	}
	return err == nil
}

// anyListens judges by ports, which a paused process keeps and a dead one that nobody has reaped does not.
func anyListens(info devnet.Info) (found bool) {
	for _, node := range info.Nodes {
		found = found || node.Ops != "" && listening(node.Ops)
	}
	for _, chain := range info.Chains {
		found = found || listening(chain.Control)
	}
	return found
}

func ready(node devnet.Node) bool {
	response, err := http.Get(node.Ops + "/readyz")
	if err != nil {
		return false
	}
	_ = response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func TestDevStopsEverythingAndResumes(t *testing.T) {
	t.Parallel()
	binary, dir := devnettest.Binary(t), t.TempDir()
	dev, first := startDev(t, nil, binary, dir)
	if len(first.API) != 3 || len(first.Addresses) != 4 || len(first.Chains) != 3 || len(first.Nodes) != 3+2+3+3 {
		t.Fatalf("not the small shape: %+v", first)
	}
	api := connect(t, first)
	before := confirm(t, api, trade("before"))
	refused(t, "already running", binary, "dev", "--dir", dir)

	signer, _ := first.Node("signer-1")
	refused(t, "already running", signer.Argv[0], signer.Argv[1:]...)
	must.Do(t, syscall.Kill(signer.PID, syscall.SIGKILL))
	eventually(t, "the signer is gone", func() bool { return !listening(signer.Ops) })
	byHand := startDaemon(t, nil, signer.Argv...)
	eventually(t, "the signer serves again", func() bool { return ready(signer) })
	must.Do(t, dev.stop())
	must.Do(t, byHand.wait())
	if anyListens(first) {
		t.Fatal("a node outlived dev")
	}

	refused(t, "--executors", binary, "dev", "--dir", dir, "--executors", "5")
	dev, second := startDev(t, nil, binary, dir, "--shape", "small")
	if second.Token != first.Token || !reflect.DeepEqual(second.API, first.API) || !reflect.DeepEqual(second.Chains, first.Chains) {
		t.Fatalf("resumed as %+v, from %+v", second, first)
	}
	if again := confirmed(t, api, "before"); again.TxHash != before.TxHash {
		t.Errorf("the order's transaction was %s, and is %s", before.TxHash, again.TxHash)
	}
	confirm(t, api, trade("after"))

	must.Do(t, syscall.Kill(second.Nodes[0].PID, syscall.SIGSTOP))
	must.Do(t, dev.Kill())
	eventually(t, "the nodes have followed dev, the paused one too", func() bool { return !anyListens(second) })
}

func TestDevOnAChainThatWeDidNotWrite(t *testing.T) {
	t.Parallel()
	rich, payee := must.Get(crypto.GenerateKey()), common.Address{0xbb}
	geth := gethtest.Start(t, gethtest.Options{Funded: []common.Address{crypto.PubkeyToAddress(rich.PublicKey)}, BlockTime: 100 * time.Millisecond})
	binary, dir := devnettest.Binary(t), t.TempDir()
	dev, info := startDev(t, nil, binary, dir, "--rpc", geth.URL, "--confirmations", "2", "--allow", payee.Hex(), "--keys", "1", "--stores", "1")
	if id := must.Get(geth.Client.ChainID(t.Context())); info.Chains[0].ChainID != id.Uint64() {
		t.Fatalf("got %+v, want chain %s", info.Chains, id)
	}
	api := connect(t, info)
	payment := &client.Request{Key: "payment", ChainID: info.Chains[0].ChainID, To: payee, Value: "7"}
	must.Get(api.Submit(patient(t), payment))

	// The order waits while no key has funds, and leaves once a funded one is imported.
	must.Do(t, dev.stop())
	release := devnet.HoldPorts(t, info)
	keyFile := dir + "/rich.key"
	must.Do(t, crypto.SaveECDSA(keyFile, rich))
	kestrel(t, binary, "key", "import", keyFile, "--shared", "--config", info.Config)
	must.Do(t, os.Remove(keyFile))
	release()
	startDev(t, nil, binary, dir)
	confirmed(t, api, payment.Key)
	if paid := must.Get(geth.Client.BalanceAt(t.Context(), payee, nil)); paid.Int64() != 7 {
		t.Errorf("the payee has %s wei", paid)
	}
}

func TestRoutesCarryEveryLink(t *testing.T) {
	t.Parallel()
	network := partition.New()
	t.Cleanup(network.Close)
	cluster := devnettest.Start(t, devnet.Options{Chains: oneChain(), Route: network.Route, Layout: devnet.Layout{Shards: 2, Executors: 1, Signers: 1}})
	info := cluster.Info()
	api := connect(t, info)
	confirm(t, api, trade("routed"))
	for _, name := range []string{"signer-1", "executor-1", "store-1"} {
		node, _ := info.Node(name)
		eventually(t, name+" is ready", func() bool { return ready(node) })
		network.Isolate(name)
		eventually(t, name+" has lost its peers", func() bool { return !ready(node) })
		network.Heal()
	}
	confirm(t, api, trade("healed"))
}
