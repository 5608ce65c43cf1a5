package schedule

// ChecksWait reports whether a crowd of orders is being checked, or waits for that. A stop that fired now would wait behind them.
func (c *Chain) ChecksWait() bool { return c.ready()+c.crowds.waiting()+c.out >= crowdSize }
