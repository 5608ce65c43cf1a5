package evm

// Advance moves on to the next block, and keeps the changes so far.
func (m *Machine) Advance(seconds, baseFee uint64) {
	m.env.Number, m.env.Seconds, m.env.BaseFee = m.env.Number+1, seconds, baseFee
	m.evm.Context.BlockNumber.SetUint64(m.env.Number)
	m.evm.Context.Time = seconds
}
