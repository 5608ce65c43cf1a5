package order

// Blocked reports whether the order is a stop that has fired and failed its check. No reading of its trigger fires it: it waits to be woken.
func (o *Order) Blocked() bool {
	return o != nil && o.State == Waiting && !o.Scheduled && o.BlockedSince() != 0
}

// Woken reports whether the order has come to the queue from being Blocked.
func (o *Order) Woken() bool { return o != nil && o.State == Queued && o.BlockedSince() != 0 }

// BlockedSince is that of the order's LastCheck, or zero.
func (o *Order) BlockedSince() Time {
	if o.LastCheck == nil {
		return 0
	}
	return o.LastCheck.BlockedSince
}

// Manner is equal for reverts that have the same error, whatever its arguments. Solidity's own two errors are told apart by those.
func (f *Failure) Manner() string {
	const selectorSize, withText, withCode = 4, "\x08\xc3\x79\xa0", "\x4e\x48\x7b\x71"
	if selector := f.RevertData[:min(len(f.RevertData), selectorSize)]; selector != withText && selector != withCode {
		return selector
	}
	return f.RevertData
}
