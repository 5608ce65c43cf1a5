package dispatch

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// webhookLateAfter is how long an event may wait for a receiver without a warning.
const webhookLateAfter = 15 * time.Second

// webhook is a destination that most nodes' files have. The turn to deliver only saves repeats, so it needs
// no epoch: whoever sends an event knows that its key's earlier ones were taken.
type webhook struct {
	name   string
	holder *session
	// failure is why the last turn was given up, until another achieves something.
	failure string
	// refused is what the holder says of the keys that it has passed.
	refused string
	// mark was the newest event at markedAt. It moves on once it is delivered.
	mark     uint64
	markedAt time.Duration
	// begun means that its start has been proposed.
	begun bool
	// widened means that the last executor to ask had lost the prefix with which events were delivered.
	widened bool
}

// prefixMark names a cursor that no webhook can have. The ledger knows it once this one has had a prefix.
func (w *webhook) prefixMark() string { return w.name + " has had a prefix" }

// trackWebhooks follows the standing. A webhook that is new to the ledger starts after the newest event.
func (l *Leader) trackWebhooks() {
	former := l.webhooks
	l.webhooks = nil
	for _, part := range l.files.standing.Parts {
		if name, found := strings.CutPrefix(part.Name, wire.PartWebhook); found {
			l.webhooks = append(l.webhooks, cmp.Or(webhookNamed(former, name), &webhook{name: name, mark: l.ledger.LastEvent(), markedAt: l.now.Monotonic}))
		}
	}
}

func webhookNamed(all []*webhook, name string) *webhook {
	if i := slices.IndexFunc(all, func(w *webhook) bool { return w.name == name }); i >= 0 {
		return all[i]
	}
	return nil
}

// mayDeliver is false for an executor whose file differs, since it would pass over events that others send.
func (l *Leader) mayDeliver(s *session, w *webhook) bool {
	if !l.alive(s) || s.beat.Leaving || s.beat.Deaf {
		return false
	}
	node, part := l.files.byName[s.Name], wire.PartWebhook+w.name
	return node != nil && wire.Digest(node.Parts, part, 0) == wire.Digest(l.files.standing.Parts, part, 0) && !slices.Contains(node.oddReceivers, w.name)
}

// compareReceivers sets the nodes' oddReceivers, and returns their warnings.
func compareReceivers(nodes []*file) (warnings []wire.Warning) {
	votes, most := map[wire.Part]int{}, map[string]int{}
	for _, node := range nodes {
		for _, url := range node.Receivers {
			votes[url]++
			most[url.Name] = max(most[url.Name], votes[url])
		}
	}
	for _, node := range nodes {
		node.oddReceivers = nil
		for _, url := range node.Receivers {
			if votes[url] < most[url.Name] {
				node.oddReceivers = append(node.oddReceivers, url.Name)
				warnings = append(warnings, wire.Warning{Kind: wire.ConfigDiffers, Node: node.Name, Detail: "its url of the webhook " + url.Name + " differs from most nodes', so it sends none of those events"})
			}
		}
	}
	return warnings
}

func (l *Leader) deliver(s *session, r *wire.Request) {
	w, said := webhookNamed(l.webhooks, r.Deliver.Webhook), r.Deliver
	through, known := l.ledger.Delivered(said.Webhook)
	if w == nil || !known || !l.mayDeliver(s, w) || w.holder != s && l.mayDeliver(w.holder, w) {
		s.reply(r, &wire.Reply{Problem: wire.Denied})
		return
	}
	_, hadPrefix := l.ledger.Delivered(w.prefixMark())
	if w.widened = hadPrefix && r.Audience == wire.Unstated; w.widened {
		w.holder = nil
		s.reply(r, &wire.Reply{Problem: wire.Denied})
		return
	}
	if r.Audience == wire.Prefixed && !hadPrefix {
		l.propose(ledger.Op{Delivered: &wire.Delivery{Webhook: w.prefixMark()}}, func(ledger.Outcome) {})
	}
	w.holder, w.refused = s, said.Refused
	if said.Failure != "" {
		w.holder, w.failure = nil, s.Name+": "+said.Failure
	} else if said.Through > through {
		w.failure = ""
	}
	answer := func(ledger.Outcome) {
		through, _ := l.ledger.Delivered(w.name)
		s.reply(r, &wire.Reply{Cursor: through, Detail: w.failure})
	}
	if said.Through <= through {
		answer(ledger.Outcome{})
		return
	}
	l.proposeRequest(ledger.Op{Delivered: &wire.Delivery{Webhook: w.name, Through: said.Through}}, answer)
}

func (l *Leader) reviewWebhooks() {
	var warnings []wire.Warning
	for _, w := range l.webhooks {
		var detail string
		switch through, known := l.ledger.Delivered(w.name); {
		case !known && !w.begun:
			w.begun = true
			if l.ledger.Recovering() { // The lost history may have known it, so it must hear of the loss.
				w.mark = 0
			}
			l.propose(ledger.Op{Delivered: &wire.Delivery{Webhook: w.name, Through: w.mark}}, func(ledger.Outcome) {})
		case known && through >= w.mark:
			w.mark, w.markedAt = l.ledger.LastEvent(), l.now.Monotonic
		case w.widened:
			detail = `its table has lost its prefix, as in a file that is cut short, so its events wait: put the prefix back, or write prefix = "" for every key`
		case w.refused != "" && l.mayDeliver(w.holder, w):
			detail = fmt.Sprintf("in shard %d, %s", l.cfg.Shard, w.refused)
		default:
			cause := "no executor with most nodes' table for it is up"
			if l.mayDeliver(w.holder, w) {
				cause = "its receiver is slow"
			}
			detail = fmt.Sprintf("%d events of shard %d wait; %s", l.ledger.LastEvent()-max(through, l.ledger.EventFloor()), l.cfg.Shard, cmp.Or(w.failure, cause))
		}
		if detail != "" && l.now.Monotonic-w.markedAt > webhookLateAfter {
			warnings = append(warnings, wire.Warning{Kind: wire.WebhookLate, Node: w.name, Detail: detail})
		}
	}
	l.warnings.Set("webhooks", warnings...)
}
