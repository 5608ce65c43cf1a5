package schedule

// deal returns a batch's wire.Work.Deal. A few urgent orders take no turn: they bring little gas, and are to have the quickest endpoints.
func (c *Chain) deal(b *batch) uint64 {
	if len(b.carriers) == 0 || !b.slow && b.gas < c.carrierGas()/2 {
		return 0
	}
	c.carrying.dealt++
	return c.carrying.dealt
}
