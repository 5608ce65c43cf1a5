package signer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
	"github.com/kestrel-perps/kestrel/internal/treasury"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var payee = common.Address{7}

func asTreasury() *policy.Rules {
	r := *rules
	r.Guard = common.Address{8}
	r.Treasury = policy.Treasury{Keys: []common.Address{lane.Signer}, Payees: []common.Address{payee}, DailyCap: uint256.Int{10}}
	return &r
}

// transfers asks for so many of 5 wei.
func transfers(first order.Nonce, count int) *wire.Sign {
	sign := request(1, count)
	for i := range sign.Txs {
		sign.Txs[i].Nonce, sign.Txs[i].Call = first+order.Nonce(i), order.Call{To: payee, Value: uint256.Int{5}}
	}
	return sign
}

func TestATreasurySignsOnlyTransfersToTheClustersKeys(t *testing.T) {
	wei := uint256.Int{1}
	for name, call := range map[string]order.Call{
		"an allowed call": request(1, 1).Txs[0].Call, "a stranger": {To: contract, Value: wei}, "the guard": {To: asTreasury().Guard, Value: wei},
		"data": {To: payee, Value: wei, Data: []byte{1}}, "no value": {To: payee},
	} {
		sign := transfers(0, 2)
		sign.Txs[1].Call = call
		if journal, refusal := Decide(t.Context(), sign, keys.Local(private), asTreasury()); len(journal.Txs) != 1 || !refusal.Forbidden {
			t.Errorf("%s: got %+v", name, refusal)
		}
	}
}

func TestNeitherARestartNorAnotherSignerRenewsTheCap(t *testing.T) {
	first, second := newPayments(filepath.Join(t.TempDir(), paymentsFile)), newPayments(filepath.Join(t.TempDir(), paymentsFile))
	tellUpTo(first, 0)
	if prefix, _ := first.charge(transfers(0, 3), asTreasury()); len(prefix.Txs) != 2 {
		t.Fatalf("%d transfers pass", len(prefix.Txs))
	}
	must.Get(second.exchange(0, tellUpTo(first, 0)))
	for _, path := range []string{first.path, second.path} {
		restarted := newPayments(path)
		must.Do(t, restarted.load())
		tellUpTo(restarted, 2)
		if _, refusal := restarted.charge(transfers(2, 1), asTreasury()); refusal == nil || !strings.Contains(refusal.Detail, "daily cap") {
			t.Errorf("a third transfer: got %+v", refusal)
		}
		repair := transfers(1, 2)
		repair.Txs[0].Kind, repair.Txs[1].Kind = order.FeeBump, order.Noop
		if prefix, refusal := restarted.charge(repair, asTreasury()); prefix != repair {
			t.Errorf("a bump and a no-op: got %+v", refusal)
		}
	}
}

func TestNoTransferIsSignedUnlessItIsOnDisk(t *testing.T) {
	p := newPayments(filepath.Join(t.TempDir(), paymentsFile))
	tellUpTo(p, 0)
	must.Do(t, os.Mkdir(p.path, 0o700))
	for range 2 {
		if prefix, _ := p.charge(transfers(0, 1), asTreasury()); prefix != nil {
			t.Error("it passes")
		}
	}
}

// tellUpTo is a leader that knows of no payment before a nonce.
func tellUpTo(p *payments, next order.Nonce) *wire.Payments {
	return must.Get(p.exchange(0, &wire.Payments{Counts: true, Counted: []order.Slot{{Lane: lane, Nonce: next}}}))
}

// Bug 240.
func TestNoTransferIsSignedBeforeTheEarlierOnesAreKnown(t *testing.T) {
	p := newPayments(filepath.Join(t.TempDir(), paymentsFile))
	passes := func(nonce order.Nonce) bool {
		prefix, _ := p.charge(transfers(nonce, 1), asTreasury())
		return prefix != nil
	}
	if passes(0) {
		t.Error("it signs before it has heard from a leader")
	}
	if tellUpTo(p, 3); passes(4) || !passes(3) {
		t.Error("it does not sign just as far as it has been told")
	}
}

// Bug 448.
func TestASignersClockAloneDoesNotRenewTheCap(t *testing.T) {
	var book treasury.Book
	told := &wire.Payments{Counts: true, Counted: []order.Slot{{Lane: lane, Nonce: 2}}}
	passes := func(request *wire.Sign, now order.Time) bool {
		prefix, _ := Charge(request, asTreasury(), &book, Counted{0: told}, now)
		return prefix == request
	}
	const paidAt = order.Time(1)
	if !passes(transfers(0, 2), paidAt) {
		t.Fatal("it does not pay the cap")
	}
	told.List = book.Payments()
	leapt := paidAt.Add(2 * treasury.Day)
	if passes(transfers(2, 1), leapt) {
		t.Error("it pays beyond the cap, though the stores still count the earlier payments")
	}
	if told.List = nil; !passes(transfers(2, 1), leapt) {
		t.Error("it does not pay once they are a day old for the stores too")
	}
}
