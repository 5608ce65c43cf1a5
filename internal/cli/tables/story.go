package tables

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/client"
)

// causeNotes explain the causes of waits. A newer cluster may name others.
var causeNotes = map[string]string{
	"pause":         "its chain or its lanes were paused, draining or halted",
	"suspension":    "a suspension covered it",
	"policy":        "the allow list forbade it",
	"sibling":       "another order of its tag had the turn",
	"failing_check": "its check failed",
	"trigger":       "it rested again, until its trigger or its time came",
	"unread":        "an outage kept its trigger or its check from being read",
	"source":        "its source or its watch's resolver gave no answer",
	"endpoints":     "the RPC endpoints were down or behind",
	"quota":         "the RPC endpoints' quotas, stated or learnt, were used up",
	"fees":          "the chain's price was above its max_fee or the ceiling",
	"funds":         "no signer's balance covered it",
	"no_lane":       "no lane was ready, as without an executor or a signer",
	"no_verdict":    "its checks ended without a verdict",
	"room":          "other orders filled the blocks or the lanes",
	"signing":       "being checked and signed",
	"stuck_lane":    "blocks left its lane's transactions out",
	"block":         "waiting for a block",
	"earlier_try":   "an earlier try had no effect",
	"reorg":         "a reorg undid its block",
	"unknown":       "not recorded, as before a change of leader",
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

// story lists the longest wait first.
func (t table) story(o *client.Order) {
	if r := o.TriggerReading; r != nil {
		t.field("last reading", fmt.Sprintf("%s in block %d, at %s", r.Value, r.BlockNumber, text(r.At)))
	}
	s := o.Story
	if s == nil {
		return
	}
	if s.FiredValue == "" {
		t.field("due", s.DueAt)
	} else if fired := fmt.Sprintf("%s, on %s in block %d", text(s.DueAt), s.FiredValue, s.FiredBlock); s.FiredRevision == nil {
		t.field("fired", fired)
	} else {
		t.field("fired", fmt.Sprintf("%s, as revision %d", fired, *s.FiredRevision))
	}
	if s.UnreadMS > 0 {
		t.field("unread", fmt.Sprintf("no trigger had been read for %s until shortly before, so it may have fired late", millis(s.UnreadMS)))
	}
	if s.FailedChecks > 0 {
		t.field("failed checks", s.FailedChecks)
	}
	if !s.IncludedAt.IsZero() {
		t.field("included", fmt.Sprintf("%s, after %s", text(s.IncludedAt), s.IncludedAt.Sub(s.DueAt).Round(time.Millisecond)))
	}
	for _, w := range slices.SortedStableFunc(slices.Values(s.Waits), func(a, b client.Wait) int { return cmp.Compare(b.MS, a.MS) }) {
		if note := causeNotes[w.Cause]; note != "" {
			w.Cause += ": " + note
		}
		t.field("waited", fmt.Sprintf("%s for %s", millis(w.MS), w.Cause))
	}
}
