package audit

import (
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
)

func isTopUpKey(key string) bool { return strings.HasPrefix(key, "kestrel-top-up-") }

func topUpOf(q *client.Request) *spec {
	if !isTopUpKey(q.Key) {
		return nil
	}
	return specOf(q)
}

// checkTopUp checks what takes the place of a client's request: it is always the same plain transfer, with one try, between two of
// the cluster's keys. The record does not know the amounts that are configured, so neither the need nor the daily cap is judged.
func (j *judge) checkTopUp(s *story) {
	q := s.last.TopUp
	isOwn := func(key common.Address) bool { return slices.Contains(j.Lanes, Lane{q.ChainID, key}) }
	switch {
	case !isOwn(q.Signer) || !isOwn(q.To) || q.To == q.Signer:
		j.violate(unrequested, s.key, "it goes from %s to %s, which are not two of the cluster's keys", q.Signer, q.To)
	case len(q.Data) > 0 || q.Value == common.Hash{} || !q.Once:
		j.violate(unrequested, s.key, "it is no plain transfer with a single try")
	}
	for _, e := range s.replies {
		switch {
		case e.View == nil:
		case e.Kind == submitted || e.Kind == cancelled:
			j.violate(unrequested, s.key, "a client's write to it at %s was answered %d", clock(e.Start), e.Status)
		case e.View.Content != s.last.Content:
			j.violate(notLinearizable, s.key, "it had other content at %s", clock(e.End))
		}
	}
}

// checkTreasury checks that a lane which has sent a top-up sends no client's order afterwards.
func (j *judge) checkTreasury(lane Lane, claims []claim) {
	first := uint64(never)
	for _, c := range claims {
		if isTopUpKey(c.key) {
			first = min(first, c.nonce)
		}
	}
	for _, c := range claims {
		calls := slices.ContainsFunc(c.attempts, func(a attempt) bool { return a.Kind != noop })
		if c.nonce > first && calls && !isTopUpKey(c.key) {
			j.violate(wrongSigner, c.key, "it holds %s, which is a treasury's", slotName(lane, c.nonce))
		}
	}
}
