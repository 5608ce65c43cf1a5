package signer

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Decide signs the longest prefix of a request that rules permit. It returns the write for the
// leader, if anything was signed, and the refusal for the executor, if anything was left out.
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
		txs[i] = order.NewTx(order.Slot{Lane: request.Lane, Nonce: unsigned.Nonce}, unsigned.Kind, unsigned.Call, unsigned.Fees)
		digests[i] = txs[i].Digest()
	}
	signatures, err := key.Sign(ctx, digests)
	if err != nil {
		return nil, decline(request, "the key store failed: "+err.Error())
	}
	journal := &wire.Journal{
		Lane: request.Lane, Epoch: request.Epoch, Write: request.Write, Stamp: request.Stamp, Checked: request.Checked,
		Txs: make([]wire.Signed, len(permitted)),
	}
	for i := range permitted {
		journal.Txs[i] = wire.Signed{Tx: permitted[i], Hash: txs[i].Hash(&signatures[i]), Signature: signatures[i]}
		journal.Txs[i].Tx.Call = order.Call{}
	}
	return journal, refusal
}

func permit(request *wire.Sign, rules *policy.Rules) ([]wire.Unsigned, *wire.Refusal) {
	for i := range request.Txs {
		tx := &request.Txs[i]
		if err := rules.Tx(tx.Kind, tx.Call, tx.Fees); err != nil {
			refusal := decline(request, err.Error())
			refusal.Forbidden, refusal.Order, refusal.Fees = true, tx.Order, errors.Is(err, policy.ErrFees)
			return request.Txs[:i], refusal
		}
	}
	return request.Txs, nil
}

// decline returns a refusal that blames no order.
func decline(request *wire.Sign, detail string) *wire.Refusal {
	return &wire.Refusal{Lane: request.Lane, Epoch: request.Epoch, Write: request.Write, Detail: detail}
}

// abstain leaves the first transaction to the other signers, since asking this one again would not help.
func abstain(request *wire.Sign, detail string) *wire.Refusal {
	refusal := decline(request, detail)
	refusal.Order, refusal.Abstains = request.Txs[0].Order, true
	return refusal
}
