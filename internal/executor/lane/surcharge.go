package lane

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// surchargeLasts is how long a reading of a rollup's fees beside gas is used.
const surchargeLasts = 4 * time.Second

// withSurcharge adds the reads of those fees to a job's, if they are due and some order in hand has a max_fee.
func (l *Lane) withSurcharge(j *job, queries []chain.Query) []chain.Query {
	if l.cfg.Profile.L1FeeReserve == 0 {
		return queries
	}
	s, limited := &l.view.Surcharge, false
	s.Appended = 0
	for _, open := range l.slots {
		limited, s.Appended = limited || !open.Order.Spec.MaxFee.IsZero(), max(s.Appended, len(open.Order.Appended))
	}
	for _, b := range l.intake.batches {
		for _, item := range b.Items {
			if !item.Spec.MaxFee.IsZero() && item.Spec.Append != nil {
				s.Appended = max(s.Appended, len(b.fetched[*item.Spec.Append].Data))
			}
			limited = limited || !item.Spec.MaxFee.IsZero()
		}
	}
	if !limited || l.now < s.Until {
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
			if s.Unread = !known; known {
				s.Surcharge, s.Until = fees, l.now+surchargeLasts
			}
		}
	}
}
