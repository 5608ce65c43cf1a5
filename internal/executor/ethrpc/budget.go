package ethrpc

// budget limits repeated requests to one for every cost first ones, beyond a burst. Requests that hang
// now and then never use it up. A chain that is slow all over does, and is spared the extra load.
type budget struct {
	cost, burst int
	debt        int
}

// earn counts a first request.
func (b *budget) earn() { b.debt = max(b.debt-1, 0) }

// spend counts a repeat, if there is room for it.
func (b *budget) spend() bool {
	if b.debt >= b.burst*b.cost {
		return false
	}
	b.debt += b.cost
	return true
}
