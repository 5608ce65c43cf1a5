package threads

// GrowStack gives a new goroutine the stack that a request to an endpoint needs. The runtime would get there
// by doubling it three times, and each time would walk every frame. See journal/cost-of-a-check.md.
func GrowStack() { useStack(0) }

//go:noinline
func useStack(at int) byte {
	var frame [10 << 10]byte
	return frame[at]
}

// GrowDeepStack gives it twice that, which a check's query needs.
func GrowDeepStack() { useDeepStack(0) }

//go:noinline
func useDeepStack(at int) byte {
	var frame [17 << 10]byte
	return frame[at]
}
