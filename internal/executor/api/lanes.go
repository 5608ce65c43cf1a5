package api

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// lanes fails as a whole if any shard does: a partial list would pass for a complete one.
func (s *server) lanes(x *exchange) *client.Problem {
	overviews, refusals := overviewsOf(x.request.Context(), s.Store.Shards)
	partial, badPartial := x.partial()
	if badPartial != nil {
		return badPartial
	}
	if refusal := cmp.Or(refusals...); refusal != nil && (!partial || !slices.Contains(refusals, nil)) {
		return refusal
	}
	var list client.LaneList
	for _, overview := range slices.DeleteFunc(overviews, func(o *wire.Overview) bool { return o == nil }) {
		for i := range overview.Lanes {
			list.Lanes = append(list.Lanes, laneOf(overview.Shard, &overview.Lanes[i]))
		}
	}
	slices.SortFunc(list.Lanes, func(a, b client.Lane) int {
		return cmp.Or(cmp.Compare(a.ChainID, b.ChainID), a.Signer.Cmp(b.Signer))
	})
	x.sendValue(list)
	return nil
}

func laneOf(shard int, view *wire.LaneView) client.Lane {
	l := &view.Lane
	lane := client.Lane{
		ChainID: l.ID.ChainID, Signer: l.ID.Signer, Shard: shard, Holder: l.Holder, Epoch: uint64(l.Epoch),
		Settings: settingsOf(l.Mode, l.Ceilings, version{&l.SettingsVersion}), Changed: changeOf(l.Changed), Halt: l.Halt,
		Diagnosis:  diagnose(view.Health, cmp.Or(view.Detail, l.Halt)),
		FirstNonce: uint64(l.First), FinalNonce: uint64(l.Final), MinedNonce: uint64(l.Mined), NextNonce: uint64(l.Next), UsedNonce: uint64(view.UsedNonce),
		Unstarted: !l.Started, LastsMS: view.Lasts.Milliseconds(),
	}
	if view.HasBalance() {
		lane.Balance = client.Amount(l.Balance.Dec())
	}
	if view.Retired {
		lane.Advice = ""
	}
	if t := view.Treasury; t != nil {
		lane.Treasury = &client.Treasury{Paid: client.Amount(t.Paid.Dec()), DailyCap: client.Amount(t.DailyCap.Dec())}
	}
	if view.Blocking != "" {
		lane.Blocking = &client.Blocking{Nonce: uint64(l.Mined), Key: view.Blocking, ForMS: view.BlockedFor.Milliseconds()}
	}
	return lane
}

func settingsOf(mode order.Mode, ceilings order.Ceilings, v version) client.Settings {
	amount := func(wei uint64) client.Amount {
		if wei == 0 {
			return ""
		}
		return amountOf(wei)
	}
	return client.Settings{Mode: client.Mode(mode.String()), FeeCeiling: amount(ceilings.Call), NoopFeeCeiling: amount(ceilings.Noop), Version: v.String()}
}

func changeOf(change order.Change) *client.Change {
	if change.At == 0 {
		return nil
	}
	shown := &client.Change{By: change.By, At: change.At.Std()}
	if change.ModeAt != 0 {
		shown.ModeBy, shown.ModeAt = change.ModeBy, change.ModeAt.Std()
	}
	return shown
}

// chainID reads the path's chain.
func (s *server) chainID(x *exchange) (uint64, *client.Problem) {
	id, refusal := number("chain_id", x.request.PathValue("chain_id"), 0)
	if refusal == nil && s.Node.Current().Chain(id) == nil {
		refusal = problem(client.CodeNotFound, "chain %d is not configured", id)
		if !s.Node.SharesPolicy(0, &order.Spec{ChainID: id}) {
			refusal = problem(client.CodeUnavailable, "this executor's configuration lacks chain %d, which most nodes have; ask another", id)
		}
	}
	return id, refusal
}

// laneID reads the path's lane.
func (s *server) laneID(x *exchange) (order.LaneID, *client.Problem) {
	signer, fault := parseAddress([]byte(x.request.PathValue("signer")))
	if fault != "" {
		return order.LaneID{}, fieldProblem(client.CodeInvalidField, "signer", "%s", fault)
	}
	chainID, refusal := s.chainID(x)
	return order.LaneID{ChainID: chainID, Signer: signer}, refusal
}

// ownerOf asks the shards about a key that this executor's configuration lacks: one that is new, or
// retired. Its journal outlives it.
func (s *server) ownerOf(x *exchange, lane order.LaneID) (*storeclient.Shard, *client.Problem) {
	for _, key := range s.Node.Current().Keys {
		if key.Address == lane.Signer {
			return s.Store.Shards[key.Shard], nil
		}
	}
	overviews, refusals := overviewsOf(x.request.Context(), s.Store.Shards)
	for shard, overview := range overviews {
		if overview != nil && findLane(overview, lane) >= 0 {
			return s.Store.Shards[shard], nil
		}
	}
	return nil, cmp.Or(cmp.Or(refusals...), problem(client.CodeNotFound, "%#x has never been one of the cluster's signer addresses on this chain", lane.Signer))
}

func findLane(overview *wire.Overview, lane order.LaneID) int {
	return slices.IndexFunc(overview.Lanes, func(view wire.LaneView) bool { return view.Lane.ID == lane })
}

func (s *server) slots(x *exchange, slots wire.Slots) (*wire.Reply, *client.Problem) {
	shard, refusal := s.ownerOf(x, slots.From.Lane)
	if refusal != nil {
		return nil, refusal
	}
	return read(x.request.Context(), shard, wire.Request{Slots: &slots, By: x.reader()})
}

func (s *server) journal(x *exchange) *client.Problem {
	lane, badLane := s.laneID(x)
	from, badFrom := number("from", x.query.Get("from"), 0)
	limit, badLimit := x.pageSize()
	if refusal := cmp.Or(badLane, badFrom, badLimit); refusal != nil {
		return refusal
	}
	reply, refusal := s.slots(x, wire.Slots{From: order.Slot{Lane: lane, Nonce: order.Nonce(from)}, Limit: limit})
	if refusal != nil {
		return refusal
	}
	rows, after := reply.Page(), order.Slot{Lane: lane, Nonce: order.Nonce(from)}
	for i, o := range rows { // An order comes once for each of its tries on the lane.
		rows[i] = o.InSlot(o.FirstSlotFrom(after))
		after.Nonce = rows[i].Nonce + 1
	}
	var next *order.Nonce
	if reply.More && len(rows) > 0 {
		next = &after.Nonce
	}
	s.sendPage(x, "slots", rows, next)
	return nil
}

func (s *server) lane(x *exchange) *client.Problem {
	lane, refusal := s.laneID(x)
	if refusal != nil {
		return refusal
	}
	_, overview, refusal := s.overviewWith(x, lane)
	if refusal != nil {
		return refusal
	}
	return sendLane(x, overview, lane)
}

// overviewWith returns a lane's shard, and an overview that has the lane.
func (s *server) overviewWith(x *exchange, lane order.LaneID) (*storeclient.Shard, *wire.Overview, *client.Problem) {
	shard, refusal := s.ownerOf(x, lane)
	if refusal != nil {
		return nil, nil, refusal
	}
	overviews, refusals := awaitOverviews(x.request.Context(), []*storeclient.Shard{shard})
	if refusals[0] == nil && findLane(overviews[0], lane) < 0 {
		refusals[0] = noSuchLane(lane)
	}
	return shard, overviews[0], refusals[0]
}

func noSuchLane(lane order.LaneID) *client.Problem {
	return problem(client.CodeNotFound, "the store has no lane %s", lane)
}

func sendLane(x *exchange, overview *wire.Overview, lane order.LaneID) *client.Problem {
	i := findLane(overview, lane)
	if i < 0 {
		return noSuchLane(lane)
	}
	x.sendValue(laneOf(overview.Shard, &overview.Lanes[i]))
	return nil
}
