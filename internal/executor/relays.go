package executor

import (
	"context"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
)

func (h *heldLane) HasRelays() bool { return h.chain.HasRelays() }

func (h *heldLane) RelayPace() float64 { return h.chain.RelayPace() }

func (h *heldLane) HasSpareRelay() bool { return h.chain.HasSpareRelay() }

func (h *heldLane) Relay(id uint64, raws [][]byte, again bool) {
	h.call(quota.Send, sendTimeout, func(ctx context.Context) {
		sent := h.chain.Relay(ctx, h.id.Signer, raws, again)
		h.do(func(now time.Duration) { h.core.Sent(id, sent, now) })
	})
}

func (h *heldLane) Withdraw(id uint64, raws [][]byte) {
	h.call(quota.Send, sendTimeout, func(ctx context.Context) {
		everywhere := h.chain.Withdraw(ctx, h.id.Signer, raws)
		h.do(func(time.Duration) { h.core.Withdrawn(id, everywhere) })
	})
}
