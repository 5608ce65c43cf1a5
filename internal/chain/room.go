package chain

// A block counts as full once less than a part in fullWithin of it is left.
const fullWithin = 20

// Spare returns the gas that a block had left for contract calls, or zero if it counts as full. It leaves out a share that
// the chain reserves for other traffic. No header shows that a block was full of bytes: only whose transactions it took does.
func (p *Profile) Spare(gasUsed, gasLimit uint64) uint64 {
	limit := uint64(p.FeeRule().Capacity(gasLimit).Limit)
	if spare := limit - min(gasUsed, limit); spare >= limit/fullWithin {
		return spare
	}
	return 0
}
