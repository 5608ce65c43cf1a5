#!/usr/bin/env bash
# Removes each safeguard in turn, through a build overlay, and lists the tests that notice.
# It fails if none does. Its arguments go to the tests, as in: -seeds 1000
# With --check it only makes sure that each safeguard is still where this script looks for it.
set -euo pipefail
cd "$(dirname "$0")/../.."
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
flags=("$@")
unnoticed=0
[[ ${1-} == --check ]] || go test ./lab/dst "${flags[@]}"

# without NAME FILE TEXT REPLACEMENT
without() {
  local source
  source=$(<"$2")
  [[ $source == *"$3"* ]] || { echo "$2 no longer holds: $3" >&2; exit 1; }
  [[ ${flags[0]-} != --check ]] || return 0
  printf '%s\n' "${source/"$3"/"$4"}" >"$scratch/changed.go"
  printf '{"Replace": {"%s": "%s"}}' "$PWD/$2" "$scratch/changed.go" >"$scratch/overlay.json"
  go test -overlay "$scratch/overlay.json" -c -o "$scratch/test" ./lab/dst
  echo "Without $1:"
  if (cd lab/dst && "$scratch/test" -failures 1000000 "${flags[@]}") >"$scratch/out"; then
    echo "  no test noticed"
    unnoticed=1
    return
  fi
  awk '/^--- FAIL/ && $3 != "TestSeeds" { if (n++ < 3) names = names " " $3 } END { print "  " n + 0 " scenarios failed" names }' "$scratch/out"
  awk '/ seeds failed;/ { failed += $2; ran += $4 } END { if (ran) print "  " failed " of " ran " seeds failed" }' "$scratch/out"
  grep -A1 -m1 'run TestSeeds' "$scratch/out" | sed -n '2s/^ */  for example, /p' || true
}

without "the epoch check" store/ledger/journal.go ' || ln.Epoch != write.Epoch' ''
without "commit before broadcast" store/dispatch/stream.go 'failpoint.Reach(failpoint.BeforePropose)' '
  for _, s := range write.Txs {
    for _, queued := range l.ledger.Queued() {
      if queued.ID != s.Tx.Order {
        continue
      }
      o, m := *queued, ln.header()
      o.Signer, o.Nonce = ln.id.Signer, s.Tx.Nonce
      o.Attempts = []order.Attempt{{Kind: s.Tx.Kind, Fees: s.Tx.Fees, Hash: s.Hash, Signature: s.Signature}}
      m.Orders = []*order.Order{&o}
      ln.holder.Send(&wire.Message{LaneState: m})
    }
  }'
without "sending calls only to relays" executor/lane/private.go 'len(raws) == 0 || !l.broadcast.private' 'true'
without "the ledger's word on privacy" store/ledger/privacy.go 'c.Private = p.Private' 'c.Private = false'
without "the freshness stamp" store/dispatch/stream.go 'stale = stale && movesMoney' 'stale = false && movesMoney'
without "waiting for finality" store/ledger/observe.go 'l.finalize(c, number)' 'l.finalize(c, c.Cursor.Number)'
without "the restart gate" store/replica/consensus/core.go 'c.shutGate()' 'c.shutGate(); c.openGate(0, Position{})'
without "one open try for each key" store/ledger/tries.go 'return o.State == order.Queued &&' 'return !o.Ended() &&'
without "the check of a revision" store/ledger/journal.go ' || o.Spec.Revision != tx.Revision' ''
without "only no-ops after a stop" store/ledger/journal.go 'case o.Failure != nil && !l.mayOutbidNoop(o), ' 'case '
without "exclusive turns" store/ledger/groups.go 'ln.Mined <= slot.Nonce' 'ln == nil'
without "oco turns" store/ledger/groups.go 'g.Won || len(l.notFinal(g.Slots)) > 0' 'g.Won'
without "saving changed blocks" store/ledger/blocks.go 'c.unsavedFrom = min(c.unsavedFrom, b.Ref.Number)' ''
without "the halt after a reorg of a final block" store/ledger/observe.go '!l.forkAccepted(c) && (' 'false && ('
without "waiting for a block's last part" store/ledger/observe.go 'if b.More {' 'if false {'
without "the order of parts" store/ledger/observe.go 'b.Part != 0 && b.Part != begun.Parts' 'false'
without "forgetting the parts before one that fails" store/ledger/observe.go 'begun.Parts, c.unsavedFrom = 0,' 'c.unsavedFrom ='
without "skipping the receipts of earlier parts" store/ledger/receipts.go 'u.position < p.taken' 'false'
without "comparing only between whole blocks" store/ledger/observe.go ' && c.newest().Ref == c.Cursor' ''
without "undoing an unfinished block" store/ledger/blocks.go '> 0 && c.newest().Ref.Number >= from' '> 0 && c.Cursor.Number >= from'
without "saving an unfinished block" store/ledger/checkpoint.go 'c.newest().Ref.Number+1' 'c.Cursor.Number+1'
without "answering for the first part that fails" store/dispatch/following.go 'answer == nil || !answer.Stopped' 'true'
without "several blocks in an entry" store/dispatch/proposals.go 'pacedBytes+size' '1+size'
without "a no-op's last offer" executor/slot/decide.go 'case !action.Raise || kind != order.Noop:' 'case true:'
without "the agreed time" store/clock/clock.go 'clocks, majority := a.known(now, own), len(a.voters)/2+1' 'clocks, majority := []order.Interval{{Earliest: own, Latest: own}}, 1'
without "the witnesses" store/dispatch/witnessing.go 'c := &t.Commit; l.lacks(c)' 'c := &t.Commit; false'
without "stopping timers until witnesses are heard" store/dispatch/proposals.go 'Margin: l.timerMargin()' 'Margin: l.now.Margin'
without "agreed blocks for finality" store/ledger/observe.go 'agreed := c.agreedTo()' 'agreed := c.Cursor.Number'
without "a witness that never goes back" node/witness/memory.go 'm.shown && Precedes' 'false && Precedes'
without "waiting out a fee past the ceiling" executor/slot/standing.go 'return PricedOut' 'return Skipped'
without "a gap's age across takeovers" executor/slot/clock.go 'l.from = slots[0].signedAt' 'l.from = v.Now'
without "clearing a line" executor/slot/plan.go 'l.spareBlocks(s, v) <= 0,' 'false,'
without "stopping the clock in an outage" executor/slot/clock.go '= l.isCutOff(v)' '= false'
without "a call that outbids its no-op" executor/slot/decide.go 'if !s.spurned ||' 'if true ||'
without "the trigger after a reorg" executor/slot/unfired.go 'return removed ||' 'return removed && false ||'
without "the trigger after a minute" executor/slot/unfired.go 'return !s.hasUnfired(v) && first.Checked.Number <= v.Progress.Cursor && byChain && byStores' 'return v.Now-s.signedAt >= lasts || !s.hasUnfired(v) && first.Checked.Number <= v.Progress.Cursor && byChain && byStores'
without "the order of priorities" store/schedule/schedule.go '{order.Urgent, order.Normal, order.Low}' '{order.Normal, order.Urgent, order.Low}'
without "a cancellation during a no-op" store/ledger/tries.go 'return signed && !o.FillsFence() &&' 'return false &&'
without "another try after a no-op" store/ledger/tries.go 'if owed && (bar' 'if false && (bar'
without "the lookup of marks" store/ledger/recovery_ran.go 'l.meta.LostCalls++' ''
without "the hold of a kept try" store/ledger/recovery_replay.go 'return order.InDoubt' 'return order.Wanted'
without "the pause that ends a recovery" store/ledger/recovery_halts.go 'c.Mode = order.Paused' ''
without "the bound on tries" order/try.go 'return noops < o.Rearms()' 'return noops >= 0'
without "stopping a later try after a reorg" store/ledger/undone.go 'l.stopLaterTry(o.ID)' ''
without "journaling appended bytes" store/ledger/journal.go 'tx.Nonce, tx.Appended' 'tx.Nonce, nil'
without "matching a lost call by its start" store/ledger/outside_calls.go 'return spec.Makes(tx.Call, tx.Start) &&' 'return false &&'
without "handing over" store/dispatch/handover.go 'len(fitter) == 0' 'true'
without "moving a lease that achieves nothing" store/dispatch/rotation.go 'if next != nil {' 'if false {'
without "the nonces that let blocks be skipped" executor/follow/skip.go 'found.Nonces != f.state.Accounts.Nonces' 'false'
without "the nonces that allow a leap" executor/follow/leap.go 'known.nonces == s.Accounts.Nonces && ' ''
without "holding a prerequisite's no-op" executor/lane/broadcast.go 'if held.has(s) {' 'if false {'
without "holding a stranded call" executor/lane/after.go '	return found' '	return found && false'
without "a mark's set" order/mark.go 'Set: s.Set(spec), ' ''
without "a mark's gas" executor/slot/mark.go 'extra := v.MarkGas' 'extra := uint64(0)'
without "a plain try's wait for a carried one" store/ledger/groups.go 'o.HasOpenTry() || ' ''
without "one ticket for all tries" store/ledger/guard_turns.go 'order.Tickets{Own: o.Ticket}' 'order.Tickets{}'
without "a set's ticket" order/carrier.go ' Set: contracts.Ticket(tickets.Set),' ''
without "a prerequisite's ticket" order/carrier.go ' Prerequisite: contracts.Ticket(tickets.Prerequisite),' ''
without "a member's trigger" order/carrier.go 'member.Conditions = m.appendViews(make([]contracts.Condition, 0, 1+len(spec.Preconditions)), *spec.Trigger)' ''
without "the reading of enforced conditions" executor/check/enforced.go '; !read.Passed {' '; !read.Passed && false {'
without "that reading before a bump" executor/lane/enforced.go '!c.Order.IsCarrier() ||' 'true ||'
without "a member's expiry" order/carrier.go 'deadline != 0 {' 'deadline != 0 && false {'
without "a new series of tickets in each term" store/ledger/guard_tickets.go 'l.version < 6' 'l.version < 6 || !ln.NextTicket.IsZero()'
without "waiting for a try that is still open" store/ledger/guard_members.go 'anyOpen := o.HasOpenTry()' 'anyOpen := false'
without "a second try after a revert behind others" store/ledger/tries.go ' || !o.Seat.RunsFirst()' ''
without "the lookup of lost members" store/ledger/guard_member_receipts.go 'receipt.Reverted || len(calls) == 0' 'len(calls) >= 0'
without "agreement on members' outcomes" chain/endpoint/blocks.go ' && slices.Equal(x.Members, y.Members)' ''
without "the policy for each member" policy/carrier.go 'r.member(&carrier.Members[i]); err != nil' 'r.member(&carrier.Members[i]); err != nil && false'
without "the signers' daily cap" signer/cap.go 'tx.Kind == order.Noop ||' 'true ||'
without "a lost history's payments" store/dispatch/topups.go 'lost != nil && lost.Start != nil' 'false'
without "a signer's wait for the earlier payments" signer/cap.go 'first >= 0 &&' 'false &&'
without "waiting for a top-up to show in the balance" store/dispatch/topups.go '< order.Included || o.uncredited()' '< order.Included'
without "keeping clients off the treasury" store/schedule/named.go 'if ln.Treasury {' 'if false {'
without "a second endpoint's word on a sift's pass" executor/follow/sift.go 'if !ask.OfQueue {' 'if false {'
without "checks of blocked stops" store/blocked/checks.go 'if pace.Now < b.checkAt ||' 'if true ||'
without "a second endpoint's word on a resolver's answer" executor/watch/ballots.go 'quorum: w.view.Quorum}' 'quorum: 1}'
without "a second endpoint's logs" executor/watch/scan.go 'reached[len(reached)-quorum]' 'reached[len(reached)-1]'
without "reading logs again after a reorg" executor/watch/heads.go 'x.tip.rewind(from)' '_ = from'
without "the mark of having been due" store/ledger/orders.go 'l.markDue(old, fresh)' ''
exit "$unnoticed"
