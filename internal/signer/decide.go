package signer

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Decide signs the longest prefix of a request that rules permit. It returns the write for the
// leader, if anything was signed, and the refusal for the executor, if it may not or cannot sign.
// key or rules is nil if this signer does not know the lane's address or chain.
//
// Its result depends only on its arguments, and it does not change request.
func Decide(ctx context.Context, request *wire.Sign, key keys.Key, rules *policy.Rules) (*wire.Journal, *wire.Refusal) {
	// Neither is a verdict on an order: a signer with a newer configuration may serve it.
	if key == nil {
		return nil, abstain(request, "this signer has no key for "+request.Lane.Signer.Hex())
	}
	if rules == nil {
		return nil, abstain(request, "this signer has no policy for the chain")
	}
	permitted, refusal := permit(request, rules)
	if len(permitted) == 0 {
		return nil, refusal
	}
	txs, digests := make([]order.Tx, len(permitted)), make([]common.Hash, len(permitted))
	for i := range permitted {
		unsigned := &permitted[i]
		txs[i] = order.NewTx(order.Slot{Lane: request.Lane, Nonce: unsigned.Nonce}, unsigned.Kind, unsigned.Call, unsigned.Fees).With(unsigned.Mark)
		digests[i] = txs[i].Digest()
	}
	signatures, err := key.Sign(keys.WithPriority(ctx, request.Priority), digests)
	if err != nil {
		refusal = decline(request, "the key store failed: "+err.Error())
		refusal.Throttled = errors.Is(err, keys.ErrThrottled)
		return nil, refusal
	}
	if len(signatures) < len(permitted) { // The lane asks for the rest again, after a new check.
		permitted, refusal = permitted[:len(signatures)], nil
	}
	journal := &wire.Journal{
		Lane: request.Lane, Epoch: request.Epoch, Write: request.Write, Stamp: request.Stamp, Checked: request.Checked,
		Txs: make([]wire.Signed, len(permitted)),
	}
	for i := range permitted {
		journal.Txs[i] = wire.Signed{Tx: permitted[i], Hash: txs[i].Hash(&signatures[i]), Signature: signatures[i]}
		journal.Txs[i].Tx.Call, journal.Txs[i].Tx.Replaces = order.Call{}, nil
	}
	return journal, refusal
}

func permit(request *wire.Sign, rules *policy.Rules) ([]wire.Unsigned, *wire.Refusal) {
	for i := range request.Txs {
		tx := &request.Txs[i]
		err := rules.TxFrom(request.Lane.Signer, tx.Kind, tx.Call, tx.Fees)
		if err != nil && bumpsOwnCarrier(request.Lane, tx) {
			err = rules.Through(tx.Call.To).TxFrom(request.Lane.Signer, tx.Kind, tx.Call, tx.Fees)
		}
		if errors.Is(err, policy.ErrFees) && outbidsOwnCall(request.Lane, tx, rules) {
			continue
		}
		if err != nil {
			refusal := decline(request, err.Error())
			refusal.Forbidden, refusal.Order, refusal.Fees = true, tx.OrderAt(0), errors.Is(err, policy.ErrFees)
			if member, named := errors.AsType[*policy.MemberError](err); named {
				refusal.Order = tx.OrderAt(member.Place)
			}
			return request.Txs[:i], refusal
		}
	}
	return request.Txs, nil
}

// outbidsOwnCall reports whether a no-op offers only what it takes to replace a call that the key has signed for its
// nonce. The ceilings may have been lowered since, and nothing under them could fill that nonce.
func outbidsOwnCall(lane order.LaneID, tx *wire.Unsigned, rules *policy.Rules) bool {
	old := tx.Replaces
	// A no-op cannot vouch for another, or their fees would climb without end.
	if tx.Kind != order.Noop || old == nil || old.Call.Equal(order.Call{To: lane.Signer}) {
		return false
	}
	mostTip := min(max(order.ReplacementCeiling(old.Fees.Tip), rules.Ceilings.Noop), tx.Fees.Cap)
	if tx.Fees.Cap > order.ReplacementCeiling(old.Fees.Cap) || tx.Fees.Tip > mostTip {
		return false
	}
	return hasSigned(lane, tx, old.Call)
}

// bumpsOwnCarrier reports whether a transaction only raises the fees of a carrier that the key has signed for its nonce.
// Its members may have moved off that guard since, and a signed try finishes on its old route.
func bumpsOwnCarrier(lane order.LaneID, tx *wire.Unsigned) bool {
	_, err := contracts.DecodeCarrier(tx.Call.Data)
	return err == nil && tx.Kind == order.FeeBump && tx.Replaces != nil && hasSigned(lane, tx, tx.Call)
}

// hasSigned reports whether what tx replaces bears the key's signature of this call, for the same nonce.
func hasSigned(lane order.LaneID, tx *wire.Unsigned, call order.Call) bool {
	old := tx.Replaces
	digest := order.Tx{Slot: order.Slot{Lane: lane, Nonce: tx.Nonce}, Call: call, Fees: old.Fees, Mark: old.Mark}.Digest()
	key, err := crypto.SigToPub(digest[:], old.Signature[:])
	return err == nil && crypto.PubkeyToAddress(*key) == lane.Signer
}

// decline returns a refusal that blames no order.
func decline(request *wire.Sign, detail string) *wire.Refusal {
	return &wire.Refusal{Lane: request.Lane, Epoch: request.Epoch, Write: request.Write, Detail: detail}
}

// abstain leaves the first transaction to the other signers, since asking this one again would not help.
func abstain(request *wire.Sign, detail string) *wire.Refusal {
	refusal := decline(request, detail)
	refusal.Order, refusal.Abstains = request.Txs[0].OrderAt(0), true
	return refusal
}
