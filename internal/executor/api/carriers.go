package api

import (
	"errors"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// skipReasons are the API's names for why a guard did not make a member's call, or undid it.
var skipReasons = map[contracts.Outcome]string{
	contracts.Reverted:            "reverted",
	contracts.NotReached:          "not_reached",
	contracts.NoCode:              "no_code",
	contracts.Refused:             "refused",
	contracts.TicketUsed:          "ticket_used",
	contracts.SetWon:              "set_won",
	contracts.PrerequisiteUnmet:   "prerequisite_unmet",
	contracts.TimePassed:          "time_passed",
	contracts.UpdateFailed:        "update_failed",
	contracts.ConditionFalse:      "condition_false",
	contracts.ConditionUnread:     "condition_unread",
	contracts.PostconditionFalse:  "postcondition_false",
	contracts.PostconditionUnread: "postcondition_unread",
}

// guarded writes what only a carrier has, or an order that has been carried.
func (o *object) guarded(saved *order.Order) {
	o.seat(saved.Seat)
	if saved.IsCarrier() {
		*o = appendValue(o.name("members"), membersOf(saved))
	}
	if in := saved.Inclusion; in != nil && in.Unshared != nil {
		o.amount("unshared_fee", in.Unshared, false)
	}
	if saved.Revised != nil {
		o.number("newest_revision", saved.Revised.Spec.Revision)
	}
	if sum := saved.Forgotten; sum != nil {
		*o = appendValue(o.name("omitted"), client.Omitted{Tries: uint64(sum.Tries), FeePaid: client.Amount(sum.Fees.Dec()), UpdateFee: client.Amount(sum.UpdateFees.Dec())})
	}
}

func (o *object) seat(seat *order.Seat) {
	if seat == nil {
		return
	}
	o.raw("carrier", "{")
	o.hex("guard", seat.Guard[:])
	o.number("place", uint64(seat.Place))
	o.number("size", uint64(seat.Members))
	o.close()
}

func membersOf(carrier *order.Order) []client.Member {
	return convertEach(carrier.Manifest.Members, func(m *order.Member) client.Member { return client.Member{Key: m.Key, Revision: m.Revision} })
}

// sendFirstMember answers a lookup that has found a carrier, which is no client's order.
func (s *server) sendFirstMember(x *exchange, carrier *order.Order) *client.Problem {
	members := slices.DeleteFunc(membersOf(carrier), func(m client.Member) bool { return !x.mayUse(m.Key) })
	if len(members) == 0 {
		return x.confined("hash")
	}
	first, refusal := s.readMember(x, members[0].Key)
	if refusal != nil {
		return refusal
	}
	first = x.withoutOthersKeys(first)
	x.send(http.StatusOK, jsonType, func(b []byte) []byte { return appendField(appendOrder(b, first), "members", members) })
	return nil
}

// ridersAtOnce is how many of a carrier's members are read at a time.
const ridersAtOnce = 16

func (s *server) carrier(x *exchange) *client.Problem {
	found, refusal := s.findByHash(x, x.request.PathValue("hash"))
	if refusal != nil {
		return refusal
	} else if !found.IsCarrier() {
		return problem(client.CodeNotFound, "the journal has no carrier with this hash; it is an attempt of the order %q", found.Spec.Key)
	}
	members := membersOf(found)
	riders := make([]client.Rider, len(members))
	var reads errgroup.Group
	reads.SetLimit(ridersAtOnce)
	for i, member := range members {
		reads.Go(func() error {
			saved, refusal := s.readMember(x, member.Key)
			if refusal != nil {
				return refusal
			}
			riders[i] = riderOf(member, saved, found)
			return nil
		})
	}
	if refusal, failed := errors.AsType[*client.Problem](reads.Wait()); failed {
		return refusal
	}
	x.send(http.StatusOK, jsonType, func(b []byte) []byte {
		o := object(b)
		o.open()
		o.number("chain_id", found.Spec.ChainID)
		o.hex("guard", found.Manifest.Guard[:])
		o.text("state", found.State.String())
		o.slot(found, found.Slot())
		o.attempts(found.Attempts)
		o.close()
		return appendField(o, "riders", riders)
	})
	return nil
}

func riderOf(member client.Member, saved, carrier *order.Order) client.Rider {
	rider := client.Rider{Member: member, State: client.State(saved.State.String())}
	if in := saved.InSlot(carrier.Slot()).Inclusion; saved.Shrunk == nil && in.Ours() && carrier.Inclusion != nil && in.Hash == carrier.Inclusion.Hash {
		rider.Outcome, rider.GasUsed, rider.FeePaid = in.Outcome.String(), in.GasUsed, client.Amount(in.Fee.Dec())
		if in.Outcome == order.Skipped && in.Record != nil {
			rider.SkipReason = skipReasons[in.Record.Outcome]
		}
	}
	return rider
}

func (s *server) readMember(x *exchange, key string) (*order.Order, *client.Problem) {
	reply, refusal := s.await(x, s.Store.Owner(key), wire.Get{Key: key})
	if refusal != nil {
		return nil, refusal
	}
	if len(reply.Orders) == 0 {
		return nil, problem(client.CodeUnavailable, "the store has gone back in time during this lookup")
	}
	return reply.Orders[0].Order(), nil
}

// ownLogs returns those of a receipt's logs that an order's own call emitted.
func ownLogs(logs []chain.Log, record *order.Record) ([]chain.Log, error) {
	if record == nil {
		return logs, nil
	}
	end := record.FirstLog + record.Logs
	if end > len(logs) {
		return nil, errors.New("the receipt has fewer than it had")
	}
	return logs[record.FirstLog:end], nil
}
