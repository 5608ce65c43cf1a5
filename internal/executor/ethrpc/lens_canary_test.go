package ethrpc

import (
	"bytes"
	"errors"
	"regexp"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

func TestALensCallHoldsItsOwnCanary(t *testing.T) {
	var beside atomic.Int64
	n := gethSeenBy(t, func(body []byte) []byte {
		beside.Add(int64(bytes.Count(body, []byte(common.Bytes2Hex(fundedHasher)))))
		return body
	})
	views := []chain.Query{viewOf(echo, wordOf(7), 100_000), viewOf(reverter, errorData("closed"), 100_000)}
	const reads = 20
	for range reads {
		if got := n.Confirm(t.Context(), n.head, views); !bytes.Equal(got[0].Data, wordOf(7)) || got[1].Detail != "closed" {
			t.Fatalf("they give %+v", got)
		}
	}
	if count := beside.Load(); count == 0 || count > reads/2 { // A starved machine may outlast a proof.
		t.Errorf("%d of %d reads had a canary beside them", count, reads)
	}
}

func TestAnEndpointThatGoesWrongAfterItsProofGivesNoViewAValue(t *testing.T) {
	for name, tc := range map[string]struct {
		// spoil is given the hash of the block that is read.
		spoil func(body []byte, hash string) []byte
		wrong bool
	}{
		"it drops the override": {spoil: func(body []byte, _ string) []byte {
			return regexp.MustCompile(`,"0x0+4b65[0-9a-f]*":\{"code":"\w*"\}`).ReplaceAll(body, nil)
		}},
		"it answers as it did for another block": {wrong: true, spoil: func(body []byte, hash string) []byte {
			return regexp.MustCompile(`("data":"\w*)`+hash).ReplaceAll(body, []byte("${1}"+common.Bytes2Hex(wordOf(1))))
		}},
	} {
		var hash atomic.Pointer[string]
		n := gethSeenBy(t, func(body []byte) []byte {
			if h := hash.Load(); h != nil {
				return tc.spoil(body, *h)
			}
			return body
		})
		view := viewOf(echo, wordOf(7), 100_000)
		read := func() (chain.Answer, error) {
			answers, err := n.queryWithLens(t.Context(), n.remotes[0], n.head, []*chain.Query{&view}, nil)
			return answers[0], err
		}
		if a, err := read(); err != nil || a.Status != chain.Answered || n.remotes[0].provedAt.Load() == nil {
			t.Fatalf("%s: at first it gives %+v, %v", name, a, err)
		}
		hash.Store(new(common.Bytes2Hex(n.head.Hash[:])))
		if a, err := read(); a.Status != chain.Unknown || errors.Is(err, errFailedCanary) != tc.wrong {
			t.Errorf("%s: it gives %+v, %v", name, a, err)
		}
	}
}
