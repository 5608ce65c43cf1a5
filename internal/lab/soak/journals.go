package soak

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

const topUpPrefix = "kestrel-top-up-"

// followJournals reads the slots that have become final. After an error, the next call goes on from the same place.
func (r *run) followJournals() {
	r.call(func(ctx context.Context) { _ = r.readJournals(ctx, false) })
}

// closeJournals reads all the other slots, open ones too. Whatever a chain had received by then must be among them.
func (r *run) closeJournals() {
	ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
	defer cancel()
	r.record.Closed = now()
	r.check(r.readJournals(ctx, true))
}

func (r *run) readJournals(ctx context.Context, openToo bool) error {
	lanes, err := r.api.Lanes(ctx)
	if err != nil {
		return err
	}
	var reads errgroup.Group
	for _, lane := range lanes {
		end := lane.FinalNonce
		if openToo {
			end = lane.NextNonce
		}
		next, _ := r.nextInLanes.LoadOrStore(fmt.Sprint(lane.ChainID, lane.Signer), new(uint64))
		reads.Go(func() error { return r.readJournal(ctx, lane, next.(*uint64), end) })
	}
	return reads.Wait()
}

func (r *run) readJournal(ctx context.Context, lane client.Lane, next *uint64, end uint64) error {
	if *next >= end {
		return nil
	}
	for slot, err := range r.api.Journal(ctx, lane.ChainID, lane.Signer, *next) {
		if err != nil || *slot.Nonce >= end {
			return err
		}
		*next = *slot.Nonce + 1
		r.noteOrder(slot)
		r.locked(func() { r.record.noteSlot(lane, slot) })
	}
	return nil
}

func (r *Record) noteSlot(lane client.Lane, slot *client.Order) {
	if strings.HasPrefix(slot.Key, topUpPrefix) && slot.State == client.Confirmed {
		r.TopUps++
	}
	for _, a := range slot.Attempts {
		r.Journal[shortHash(a.TxHash)] = Attempt{a.Kind, shortHash(a.CheckedBlockHash), a.At.UnixNano()}
		if a.Kind == "noop" || a.TxHash == slot.TxHash {
			continue
		}
		data := slices.Concat(slot.Data, slot.Appended)
		r.Unmined[lane.ChainID] = append(r.Unmined[lane.ChainID], history.Tx{
			Hash: a.TxHash, From: lane.Signer, Nonce: *slot.Nonce, To: slot.To, Value: common.BigToHash(slot.Value.Big()), Raw: data, DataLen: len(data),
		})
	}
}
