package lane

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// noteSecret takes the secret with which the ledger wants transactions marked. It has none before version 6.
func (l *Lane) noteSecret(secret *order.MarkSecret) {
	l.signing.secret, l.view.MarkGas = order.MarkSecret{}, 0
	if secret != nil {
		l.signing.secret, l.view.MarkGas = *secret, l.cfg.Profile.GasPrices().Mark()
	}
}

// mark gives each transaction its mark. Originals are in the order of the items that were checked.
func (l *Lane) mark(txs []wire.Unsigned) {
	secret, items := &l.signing.secret, l.intake.items
	for i := range txs {
		tx := &txs[i]
		var name order.Name
		switch {
		case tx.FillsFence():
		case tx.Kind == order.Original:
			items = items[slices.IndexFunc(items, func(item wire.Item) bool { return item.Order == tx.Order }):]
			name = secret.Name(items[0].Spec)
		default:
			name = secret.NameOf(l.slots[tx.Nonce].Order)
		}
		tx.Mark = secret.Mark(name, order.NewTx(order.Slot{Lane: l.state.ID, Nonce: tx.Nonce}, tx.Kind, tx.Call, tx.Fees))
	}
}
