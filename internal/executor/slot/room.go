package slot

// crowdedOut reports whether the newest block was not full, and yet had too little left for a call. Miners take
// one only if its whole limit fits, so a call with most of a block's gas has to be that block's first.
func (s *Slot) crowdedOut(v *View) bool {
	gas := s.Attempt.Fees.Limit()
	return s.isCall() && !v.full() && gas <= v.Head.GasLimit && gas > v.Head.GasLimit-v.Head.GasUsed
}

// minedAnotherShards reports whether the newest block mined a transaction of another shard. The prices may be a block behind the cursor.
func (v *View) minedAnotherShards() bool { return v.Prices.Shared && v.Prices.Block+1 >= v.Cursor }
