package wire

// HasBalance reports whether a lane's balance is known to have been read. No lane starts before that, and nobody reads a retired one's.
func (v *LaneView) HasBalance() bool {
	return !v.Retired && (v.Lane.Started || v.UsedNonce != 0 || !v.Lane.Balance.IsZero())
}

// HasFees reports whether the chain's fees have been read.
func (v *QueueView) HasFees() bool { return v.GasLimit != 0 || v.BaseFee != 0 }
