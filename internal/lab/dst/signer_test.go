package dst

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/signer"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// signatureMark begins every signature, and its serial number follows. The checker can thus find
// signatures in any bytes, whatever field they hide in.
var signatureMark = []byte("\x7fsigned:")

// signature is the record of one use of a key. No two are alike, as with a key store whose
// signatures are randomised.
type signature struct {
	signer common.Address
	digest common.Hash
	check  madeCheck
	// arrived is when it reached a store, and proposed when it entered the log. The leader may hold it back between.
	arrived, proposed time.Duration
	committed         bool
	// revision is that of the order when it was checked.
	revision uint64
	// order is as the journal had it with this signature.
	order *order.Order
	// tx is set once the chain has seen it.
	tx *transaction
}

func (w *world) signatureAt(data []byte) *signature {
	require(bytes.HasPrefix(data, signatureMark), "%x is not a signature", data)
	return w.signatures[binary.BigEndian.Uint32(data[len(signatureMark):])]
}

// fakeKey signs for one request.
type fakeKey struct {
	*host
	address common.Address
	checks  []madeCheck
}

func (k fakeKey) Sign(_ context.Context, digests []common.Hash) ([]keys.Signature, error) {
	if k.failsToSign || k.address == k.w.deadKey || k.w.chance(k.w.rates.keyFailure) {
		return nil, errors.New("unavailable")
	}
	signatures := make([]keys.Signature, len(digests))
	for i, digest := range digests {
		copy(signatures[i][:], binary.BigEndian.AppendUint32(bytes.Clone(signatureMark), uint32(len(k.w.signatures))))
		k.w.signatures = append(k.w.signatures, &signature{signer: k.address, digest: digest, check: k.checks[i]})
	}
	return signatures, nil
}

// signerProcess stands in for the signer's shell around signer.Decide.
type signerProcess struct {
	*process
	store     *leaderLink
	executors []*end
	counted   signer.Counted
}

func bootSigner(p *process) {
	s := &signerProcess{process: p, counted: signer.Counted{}}
	s.store = newLeaderLink(p, func(m *wire.Message) {
		if m.Standing != nil {
			p.standing = m.Standing
		}
		if m.Payments != nil {
			s.answerPayments(m.Payments)
		}
		for _, e := range s.executors {
			s.tellReach(e)
		}
	})
	p.watchConnections()
	p.accept = func(e *end) {
		s.executors = append(s.executors, e)
		e.receive = func(packet any) { s.reach(beforeSign, func() { s.sign(e, packet.(*frame)) }) }
		e.lost = func() { s.executors = slices.DeleteFunc(s.executors, func(other *end) bool { return other == e }) }
		s.tellReach(e)
	}
}

func (s *signerProcess) tellReach(e *end) {
	reach := new(wire.Reach)
	if s.store.leader != nil {
		reach.Shards = []int{s.w.shard}
	}
	e.Send(&wire.Message{Reach: reach})
}

func (s *signerProcess) decide(request *wire.Sign, key fakeKey) (*wire.Journal, *wire.Refusal) {
	rules := s.rules(request.Lane.ChainID, &s.w.signerPolicy)
	for _, tx := range request.Txs {
		require(tx.Kind != order.FeeBump || tx.Call.To != guard || tx.Replaces != nil, "a carrier's bump lacks the signature that it replaces")
	}
	if signer.Pays(request, rules) {
		prefix, refusal := signer.Charge(request, rules, s.book(), s.counted, s.w.wall())
		if refusal != nil {
			return nil, refusal
		}
		request = prefix
	}
	return signer.Decide(context.Background(), request, key, rules)
}

func (s *signerProcess) sign(from *end, f *frame) {
	if s.neverSigns {
		return
	}
	w, request := s.w, f.message().Sign
	journal, refusal := s.decide(request, fakeKey{s.host, request.Lane.Signer, f.checks})
	s.after(w.upTo(w.rates.signLatency), func() {
		s.reach(afterSign, func() {
			if journal != nil && !s.store.send(&wire.Message{Journal: journal}) {
				refusal = &wire.Refusal{Lane: request.Lane, Epoch: request.Epoch, Write: request.Write}
			}
			if refusal != nil {
				from.Send(&wire.Message{Refusal: refusal})
			}
		})
	})
}
