package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// markPriceLasts is how long an estimate of a bare transfer is used.
const markPriceLasts = 10 * time.Second

// marking is what a lane needs to mark its transactions, and to pay for that.
type marking struct {
	// secret is zero before version 6.
	secret order.MarkSecret
	// selfSend, unless zero, is the gas of a bare transfer, which is next estimated at askAt, as answer number answer of job.
	selfSend uint64
	askAt    time.Duration
	job      uint64
	answer   int
	// answered means that the latest of those estimates succeeded.
	answered bool
}

// noteSecret takes the secret with which the ledger wants transactions marked.
func (l *Lane) noteSecret(secret *order.MarkSecret) {
	l.marking.secret = *cmp.Or(secret, &order.MarkSecret{})
	l.priceMark()
}

func (l *Lane) priceMark() {
	l.view.MarkGas = 0
	if !l.marking.secret.IsZero() {
		l.view.MarkGas = l.cfg.Profile.MarkGas(l.marking.selfSend)
	}
}

// withMarkPrice adds an estimate of a bare transfer to a job's reads, on a chain whose prices do not say what a mark costs.
func (l *Lane) withMarkPrice(j *job, queries []chain.Query) []chain.Query {
	m, signer := &l.marking, l.state.ID.Signer
	if !l.cfg.Profile.DataCostsGas || m.secret.IsZero() || l.now < m.askAt {
		return queries
	}
	m.askAt, m.job, m.answer = l.now+markPriceLasts, j.id, len(queries)
	return append(slices.Clip(queries), chain.Query{Kind: chain.Estimate, From: signer, Call: order.Call{To: signer}})
}

// noteMarkPrice takes the answers to any read.
func (l *Lane) noteMarkPrice(id uint64, answers []chain.Answer) {
	m := &l.marking
	if m.job != id {
		return
	}
	if m.answered = answers[m.answer].Status == chain.Answered; m.answered {
		m.selfSend = saturated(&answers[m.answer].Number)
		l.priceMark()
	}
}

// mark gives each transaction its mark. Originals are in the order of the items that were checked.
func (l *Lane) mark(txs []wire.Unsigned) {
	secret, items := &l.marking.secret, l.intake.items
	for i := range txs {
		tx := &txs[i]
		var name order.Name
		switch {
		case tx.FillsFence():
		case tx.Manifest != nil:
			name = order.CarrierName
		case tx.Kind == order.Original:
			items = items[slices.IndexFunc(items, func(item wire.Item) bool { return item.Order == tx.Order }):]
			name = secret.Name(items[0].Spec)
		default:
			name = secret.NameOf(l.slots[tx.Nonce].Order)
		}
		tx.Mark = secret.Mark(name, order.NewTx(order.Slot{Lane: l.state.ID, Nonce: tx.Nonce}, tx.Kind, tx.Call, tx.Fees))
	}
}
