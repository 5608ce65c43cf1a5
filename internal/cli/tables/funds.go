package tables

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/client"
)

// funds has a row for each key, and a column for each chain. all is sorted by key.
func (t table) funds(chains []client.Chain, all []client.Funds) {
	if len(all) == 0 {
		return
	}
	head := []any{"COINS (LASTING)"}
	for _, c := range chains {
		head = append(head, fmt.Sprint("ON ", c.ChainID))
	}
	t.row()
	t.row(head...)
	for _, key := range slices.CompactFunc(slices.Clone(all), func(a, b client.Funds) bool { return a.Signer == b.Signer }) {
		cells := []any{key.Signer}
		for _, c := range chains {
			cell := "-"
			if i := slices.IndexFunc(all, func(f client.Funds) bool { return f.Signer == key.Signer && f.ChainID == c.ChainID }); i >= 0 {
				cell = balance(all[i])
			}
			cells = append(cells, cell)
		}
		t.row(cells...)
	}
	treasuries := slices.DeleteFunc(slices.Clone(all), func(f client.Funds) bool { return f.Treasury == nil })
	if len(treasuries) > 0 {
		t.row()
		t.row("TREASURY", "CHAIN", "PAID IN 24 H", "DAILY CAP")
	}
	for _, f := range treasuries {
		t.row(f.Signer, f.ChainID, coins(f.Treasury.Paid), coins(f.Treasury.DailyCap))
	}
}

func balance(f client.Funds) string {
	if f.LastsMS == 0 {
		return unless(f.Balance == "", coins(f.Balance))
	}
	return fmt.Sprintf("%s (%s)", coins(f.Balance), lasts(f.LastsMS))
}

// lasts rounds down to one unit.
func lasts(ms int64) string {
	const day = 24 * time.Hour
	switch d := time.Duration(ms) * time.Millisecond; {
	case d == 0:
		return "unknown"
	case d >= 2*day:
		return fmt.Sprintf("%dd", d/day)
	case d >= 2*time.Hour:
		return fmt.Sprintf("%dh", d/time.Hour)
	case d >= 2*time.Minute:
		return fmt.Sprintf("%dm", d/time.Minute)
	default:
		return fmt.Sprintf("%ds", d/time.Second)
	}
}
