package lane

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// surchargeLasts is how long a reading of a rollup's fees beside gas is used for a max_fee. For the lane's balance it lasts lastsForBalance longer.
	surchargeLasts, lastsForBalance = 4 * time.Second, 30 * time.Second
	// A lane that can spare ampleReserves times l1_fee_reserve need not know those fees.
	ampleReserves = 1000
)

// withSurcharge adds the reads of those fees to a job's, if they are due and could pass an order's max_fee or the lane's balance.
func (l *Lane) withSurcharge(j *job, queries []chain.Query) []chain.Query {
	if l.cfg.Profile.L1FeeReserve == 0 {
		return queries
	}
	s, limited := &l.view.Surcharge, false
	s.Appended = map[order.Feed]int{}
	note := func(spec *order.Spec, appended []byte) {
		limited = limited || !spec.MaxFee.IsZero()
		if spec.Append != nil {
			s.Appended[*spec.Append] = max(s.Appended[*spec.Append], len(appended))
		}
	}
	for _, open := range l.slots {
		note(open.Order.Spec, open.Order.Appended)
	}
	for _, b := range l.intake.batches {
		for _, item := range b.Items {
			note(item.Spec, b.fetched[*cmp.Or(item.Spec.Append, &order.Feed{})].Data)
		}
	}
	poor := l.view.Spare/ampleReserves < l.cfg.Profile.L1FeeReserve
	dueForLimit, dueForBalance := limited && l.now >= s.Until, poor && (s.Until == 0 || l.now >= s.Until+lastsForBalance)
	if !dueForLimit && !dueForBalance {
		return queries
	}
	j.surcharge = len(queries) + 1
	return slices.Concat(queries, chain.SurchargeQueries())
}

// noteSurcharge takes the answers to any read, if it is that of a job that asked.
func (l *Lane) noteSurcharge(id uint64, answers []chain.Answer) {
	for _, j := range []*job{l.intake.job, l.repair.job} {
		if s := &l.view.Surcharge; j != nil && j.id == id && j.surcharge > 0 {
			fees, known := chain.SurchargeOf(answers[j.surcharge-1:])
			s.Unread = !known
			if known {
				s.Surcharge, s.Until = fees, l.now+surchargeLasts
			}
		}
	}
}
