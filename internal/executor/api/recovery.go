package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// outsidePage is large because the leader goes through every open order for each page.
const outsidePage = 5000

var (
	fenceRule   = ruleFor[client.FenceInput]("FenceInput")
	adoptRule   = ruleFor[client.AdoptInput]("AdoptInput")
	dismissRule = ruleFor[client.DismissInput]("DismissInput")
	resumeRule  = ruleFor[client.ResumeInput]("ResumeInput")
	releaseRule = ruleFor[client.ReleaseInput]("ReleaseInput")
)

const pausedAdvice = "That leaves every chain paused, since pauses and ceilings of the lost history are lost too. " +
	"Set those again, and then run `kestrel set chain ID --mode active` for each chain."

// resumedAdvice names the chains that a recovery has left paused, and nobody has made active since.
func resumedAdvice(views []*wire.Recovery) string {
	var paused []uint64
	for _, view := range views {
		paused = append(paused, view.Paused...)
	}
	if slices.Sort(paused); paused == nil {
		return ""
	}
	names := convertEach(slices.Compact(paused), func(id *uint64) string { return fmt.Sprintf("Chain %d is paused. ", *id) })
	return strings.Join(names, "") + "Set pauses and ceilings as they should be, and run `kestrel set chain ID --mode active`. "
}

var steps = map[wire.RecoveryStep]struct {
	name   client.Step
	advice string
}{
	wire.StepUpgrade: {client.StepUpgrade, "The state that was kept is from before version 6. Run `kestrel upgrade`, which brings the secret with which lost transactions are recognised."},
	wire.StepFence: {client.StepFence, "Make sure that no store of the lost history still runs, and have every client call `replay`. " +
		"Run `kestrel recover fence --wait`: it sends no-ops until no lost signature can be mined."},
	wire.StepSettle: {client.StepSettle, "Wait until every lane is final up to its fence. If one does not advance, check its balance and fee ceilings in `kestrel lanes`. " +
		"Meanwhile, have every client call `replay`."},
	wire.StepAdopt: {client.StepAdopt, "Some mined transactions have no mark of this cluster: they are from before version 6, or somebody else has a key. `kestrel recover list` shows them. " +
		"Use `kestrel recover adopt KEY HASH` for each that ran an order, and `kestrel recover dismiss` only for one that was no order's."},
	wire.StepResume: {client.StepResume, "No lost signature can be mined any more, and every one that was is accounted for. Run `kestrel recover resume`. " + pausedAdvice},
	wire.StepRelease: {client.StepRelease, "Orders that nobody has replayed are held, since their cancellation may have been lost. " +
		"Have their clients call `replay`. `kestrel recover release` frees them without that, and then a cancelled one runs."},
	wire.StepNone: {client.StepNone, "There is nothing to recover."},
}

const outsideAdvice = "If the stores' disks may have been rolled back, run `kestrel recover begin`. Otherwise find out who used the keys; `kestrel recover list` shows the transactions. " +
	"Before you resume a halted lane or chain, use `kestrel recover adopt KEY HASH` for each that ran an order, and `kestrel recover dismiss` for the others."

const doubtAdvice = "Shard %d is halted: %s. If its stores' disks may have been rolled back, run `kestrel recover begin`. " +
	"Otherwise ask again once that transaction is mined or dropped."

const uncomparedAdvice = "Every store of shard %d has restarted, and chain %d has yet to show whether they lost data. If their disks may have been rolled back, run `kestrel recover begin`. " +
	"Otherwise ask again in a few blocks. The chain must be reachable and not paused for that, and no lane may wait as `used_key`: `kestrel status` names such a lane, and the `kestrel key accept` that ends its wait."

const unwatchedAdvice = "Some lanes are unwatched, so `kestrel recover resume` is refused: their lost transactions may not be listed, or may still be mined. " +
	"If a key or chain that the lost history may have used is missing from the configuration, put it back, with funds for its fence, and ask again. " +
	"Leave out a key that was retired before the kept state and not used since. For any other lane that stays unwatched, find on the chain which keys ran from its address, " +
	"and cancel each of them, or they run again. One that was found by its mark confirms all the same. Any other reads as cancelled, though it ran: cancel the rest of its `oco` set too, and place its exits anew. Then run `kestrel recover resume --accept-unwatched`. " + pausedAdvice

func hasUnwatched(view *wire.Recovery) bool {
	return slices.ContainsFunc(view.Lanes, func(ln wire.LaneRecovery) bool { return ln.Unwatched != "" })
}

func recovering() *client.Problem {
	return problem(client.CodeRecovering, "this key may have run in a transaction that the store does not hold; never use a new key for this order, "+
		"and call your client's replay, or send the same request again once the operator has ended the recovery")
}

// stepShards takes a step on every shard. It fails if any does, since a part would pass for the whole.
func (s *server) stepShards(x *exchange, step wire.Recover) ([]*wire.Recovery, *client.Problem) {
	return s.stepShardsAt(x, step, nil)
}

func (s *server) stepShardsAt(x *exchange, step wire.Recover, position cursor) ([]*wire.Recovery, *client.Problem) {
	step.By = x.token.Name
	views := slices.Repeat([]*wire.Recovery{absent}, len(s.Store.Shards))
	refusals, badWithin := x.onPrompt(s.Store.Shards, func(ctx context.Context, shard *storeclient.Shard) *client.Problem {
		own := stepOn(position, shard.Number, step)
		if own.At != nil && *own.At == *absent.At {
			return nil
		}
		reply, refusal := read(ctx, shard, wire.Request{Recover: own})
		if refusal == nil {
			views[shard.Number] = reply.Recovery
		}
		return refusal
	})
	if x.query.Get("within") != "" && slices.Contains(refusals, nil) { // Only GET /v1/recovery takes that.
		return views, nil
	}
	return views, cmp.Or(badWithin, cmp.Or(refusals...))
}

// changeShards is stepShards for a step that changes something.
func (s *server) changeShards(x *exchange, step wire.Recover) ([]*wire.Recovery, *client.Problem) {
	s.Node.Log.Info("recovery step", "by", x.token.Name, "path", x.request.URL.Path, "body", excerpt(x.body))
	views, refusal := s.stepShardsAt(x, step, x.position)
	if refusal != nil {
		return nil, problem(client.CodeOutcomeUnknown, "%s; the step may have been taken on some shards, so send the same request again", refusal.Detail)
	}
	return views, nil
}

// answerStep takes a step in one of those two ways, and answers with where the recovery then stands.
func (s *server) answerStep(x *exchange, take func(*exchange, wire.Recover) ([]*wire.Recovery, *client.Problem), step wire.Recover) *client.Problem {
	views, refusal := take(x, step)
	if refusal == nil {
		refusal = refusedStep(views, step)
	}
	if refusal != nil {
		return refusal
	}
	var all client.Recovery
	next := wire.StepNone
	for shard, view := range views {
		next = min(next, view.Next)
		all.Outside, all.Held, all.Marked, all.Released = all.Outside+view.Outside, all.Held+view.Held, all.Marked+view.Marked, all.Released+view.Released
		if view.Active {
			all.Shards = append(all.Shards, shardRecoveryOf(shard, view))
		}
	}
	all.Next, all.Advice = steps[next].name, steps[next].advice
	uncompared := slices.IndexFunc(views, func(view *wire.Recovery) bool { return view.Uncompared != 0 })
	switch doubted := slices.IndexFunc(views, func(view *wire.Recovery) bool { return view.Doubt != "" }); {
	case next >= wire.StepRelease && doubted >= 0:
		all.Next, all.Advice = client.StepSettle, fmt.Sprintf(doubtAdvice, doubted, views[doubted].Doubt)
	case next >= wire.StepRelease && uncompared >= 0:
		all.Next, all.Advice = client.StepSettle, fmt.Sprintf(uncomparedAdvice, uncompared, views[uncompared].Uncompared)
	case next == wire.StepAdopt && len(all.Shards) == 0:
		all.Advice = outsideAdvice
	case next == wire.StepAdopt && slices.ContainsFunc(views, hasUnwatched):
		all.Advice += " Some lanes are unwatched, so their transactions may not be listed. Adopt no key that ran from one of those: cancel it."
	case next == wire.StepResume && slices.ContainsFunc(views, hasUnwatched):
		all.Advice = unwatchedAdvice
	}
	if step.Resume {
		all.Advice = resumedAdvice(views) + all.Advice
	}
	all.History, all.Position = s.nameStanding(views)
	if all.Partial = slices.Contains(views, absent); all.Partial {
		all.History = ""
	}
	x.sendValue(all)
	return nil
}

func refusedStep(views []*wire.Recovery, step wire.Recover) *client.Problem {
	for shard, view := range views {
		if view.Refused != "" && step.Resume {
			return problem(client.CodeConflict, "shard %d cannot resume: %s", shard, view.Refused)
		} else if view.Refused != "" {
			return problem(client.CodeConflict, "shard %d: %s", shard, view.Refused)
		}
	}
	return nil
}

func shardRecoveryOf(shard int, view *wire.Recovery) client.ShardRecovery {
	r := client.ShardRecovery{Shard: shard, Cause: view.Cause, Generation: view.Generation}
	if view.KnownUntil != 0 {
		r.KnownUntil = view.KnownUntil.Std()
	}
	if view.LastLossAfter > view.KnownUntil {
		r.LastLossAfter = view.LastLossAfter.Std()
	}
	for _, ln := range view.Lanes {
		r.Lanes = append(r.Lanes, client.LaneRecovery{
			ChainID: ln.Lane.ChainID, Signer: ln.Lane.Signer, Window: ln.Window, FinalNonce: uint64(ln.Final), FenceNonce: uint64(ln.Fence), Unwatched: ln.Unwatched,
			StaysHalted: ln.StaysHalted,
		})
	}
	return r
}

func (s *server) recovery(x *exchange) *client.Problem {
	return s.answerStep(x, s.stepShards, wire.Recover{})
}

func (s *server) begin(x *exchange) *client.Problem {
	return s.answerStep(x, s.changeShards, wire.Recover{Begin: &wire.Rollback{}})
}

func (s *server) fence(x *exchange) *client.Problem {
	input, refusal := decode[client.FenceInput](x.body, fenceRule)
	if refusal != nil {
		return refusal
	}
	return s.answerStep(x, s.changeShards, wire.Recover{Fence: true, Window: input.Window})
}

func (s *server) resume(x *exchange) *client.Problem {
	input, refusal := decode[client.ResumeInput](x.body, resumeRule)
	if refusal != nil {
		return refusal
	}
	return s.answerStep(x, s.changeShards, wire.Recover{Resume: true, AcceptUnwatched: input.AcceptUnwatched})
}

func (s *server) release(x *exchange) *client.Problem {
	input, refusal := decode[client.ReleaseInput](x.body, releaseRule)
	switch {
	case refusal != nil:
		return refusal
	case input.All == (input.Prefix != nil):
		return problem(client.CodeMissingField, "give either a prefix or all")
	}
	prefix := cmp.Or(input.Prefix, new(""))
	views, refusal := s.stepShards(x, wire.Recover{HeldPrefix: *prefix})
	if refusal != nil {
		return refusal
	}
	held := 0
	for _, view := range views {
		held += view.Held
	}
	if held > 0 && uint64(held) != input.AcceptRisk {
		if _, refusal := s.changeShards(x, wire.Recover{}); refusal != nil { // No other try may count after this refusal.
			return refusal
		}
		return problem(client.CodeConflict, "no client has replayed %d of these orders. Any that was cancelled in the lost history would run. "+
			"Have their clients call replay, or take the risk with --accept-risk %[1]d (accept_risk in the API)", held)
	}
	return s.answerStep(x, s.changeShards, wire.Recover{Release: prefix})
}

func (s *server) adopt(x *exchange) *client.Problem {
	input, refusal := decode[client.AdoptInput](x.body, adoptRule)
	if refusal != nil {
		return refusal
	}
	step := wire.Recover{Adopt: convertEach(input.Adoptions, func(a *client.Adoption) wire.Adopt {
		return wire.Adopt{Key: order.FirstKey(a.Key), Hash: a.TxHash, OtherCall: a.OtherCall, Indexed: true, OwnOnly: true}
	})}
	if refusal := s.sharedHash(step.Adopt); refusal != nil {
		return refusal
	}
	return s.resolve(x, step, "there is no such outside transaction without a mark; one with a mark needs no adoption", func(i int) client.Unresolved {
		return client.Unresolved{Key: step.Adopt[i].Key, TxHash: step.Adopt[i].Hash}
	})
}

func (s *server) dismiss(x *exchange) *client.Problem {
	input, refusal := decode[client.DismissInput](x.body, dismissRule)
	if refusal != nil {
		return refusal
	}
	views, refusal := s.stepShards(x, wire.Recover{List: &wire.ListOutside{Hashes: input.TxHashes, Limit: outsidePage}})
	if refusal != nil {
		return refusal
	}
	risky := map[common.Hash]bool{}
	for _, tx := range allListed(views) {
		if s.risky(&tx) && slices.Contains(input.TxHashes, tx.Hash) {
			risky[tx.Hash] = true
		}
	}
	if len(risky) > 0 && uint64(len(risky)) != input.AcceptRisk {
		return problem(client.CodeConflict, "%d of these transactions succeeded, and could be orders'. Any such order would trade twice. "+
			"Adopt those that ran an order, or take the risk with accept_risk = %[1]d", len(risky))
	}
	step := wire.Recover{Dismiss: input.TxHashes}
	return s.resolve(x, step, "there is no such outside transaction; it may have been dealt with already", func(i int) client.Unresolved {
		return client.Unresolved{TxHash: step.Dismiss[i]}
	})
}

// risky reports whether a transaction could be an order's trade. The store keeps only its address, so the policy is not asked about its data.
func (s *server) risky(tx *wire.Listed) bool {
	chain := s.Node.Current().Chain(tx.Slot.Lane.ChainID)
	allowed := chain == nil || slices.ContainsFunc(chain.Policy.Allow, func(a policy.Allow) bool { return a.To == tx.To })
	return !tx.Reverted && (allowed || len(tx.Keys) > 0)
}

// resolve reports for each transaction what the shard that knows it did.
func (s *server) resolve(x *exchange, step wire.Recover, unknown string, item func(int) client.Unresolved) *client.Problem {
	views, refusal := s.changeShards(x, step)
	if refusal == nil {
		refusal = refusedStep(views, step)
	}
	if refusal == nil {
		refusal = s.adoptElsewhere(x, step.Adopt, views)
	}
	if refusal == nil {
		refusal = s.tellOfAdoptions(x, step.Adopt, views)
	}
	if refusal != nil {
		return refusal
	}
	var reply client.Resolutions
	for i := range len(step.Adopt) + len(step.Dismiss) {
		left := item(i)
		left.Why = unknown
		if shard := slices.IndexFunc(views, func(view *wire.Recovery) bool { return !view.Resolutions[i].Unknown }); shard >= 0 {
			left.Why = views[shard].Resolutions[i].Refused
		}
		if left.Why == "" {
			reply.Done++
		} else {
			reply.Refused = append(reply.Refused, left)
		}
	}
	x.sendValue(reply)
	return nil
}

// A page of outside transactions starts at a slot, written as chain, signer and nonce.
const slotLayout = "%d-%x-%d"

func (s *server) outside(x *exchange) *client.Problem {
	list := wire.ListOutside{Limit: outsidePage}
	if from := x.query.Get("from"); from != "" {
		var signer []byte
		if _, err := fmt.Sscanf(from, slotLayout, &list.From.Lane.ChainID, &signer, &list.From.Nonce); err != nil {
			return fieldProblem(client.CodeInvalidField, "from", "must be the next of an earlier page")
		}
		list.From.Lane.Signer = common.BytesToAddress(signer)
	}
	views, refusal := s.stepShards(x, wire.Recover{List: &list})
	if refusal != nil {
		return refusal
	}
	all, more := allListed(views), slices.ContainsFunc(views, func(view *wire.Recovery) bool { return view.More })
	slices.SortFunc(all, func(a, b wire.Listed) int {
		return cmp.Or(a.Slot.Lane.Compare(b.Slot.Lane), cmp.Compare(a.Slot.Nonce, b.Slot.Nonce))
	})
	var page client.OutsidePage
	var last order.Slot
	for _, tx := range all[:min(len(all), outsidePage)] {
		last = tx.Slot
		page.Transactions = append(page.Transactions, client.Outside{
			TxHash: tx.Hash, ChainID: last.Lane.ChainID, Signer: last.Lane.Signer, Nonce: uint64(last.Nonce), To: tx.To,
			BlockNumber: tx.Block, Final: tx.Final, Reverted: tx.Reverted, Keys: tx.Keys, MoreKeys: tx.MoreKeys,
			Risky: s.risky(&tx),
		})
	}
	if more || len(all) > outsidePage {
		page.Next = new(fmt.Sprintf(slotLayout, last.Lane.ChainID, last.Lane.Signer[:], last.Nonce+1))
	}
	x.sendValue(page)
	return nil
}
