package order

import "math"

// Interval holds the true time. Whatever cannot be undone, such as expiring or releasing an order,
// waits for Earliest. Refusing to sign goes by Latest.
type Interval struct {
	Earliest, Latest Time
}

// AnyTime is what is known while the time is disputed: no moment has surely come, and any may have passed.
var AnyTime = Interval{Earliest: 0, Latest: math.MaxInt64}

// Around returns the times that a reading allows.
func (m Margin) Around(t Time) Interval {
	if m.Disputed {
		return AnyTime
	}
	return Interval{t.Add(-m.Before), t.Add(m.After)}
}

// InTime reports whether the order's call may be signed now. A default deadline is nothing that the
// client asked for, so it does not hold the order up while the time is disputed.
func (o *Order) InTime(now Interval) bool {
	return !o.ExpiredAt(now.Latest) || now == AnyTime && o.Spec.ExpiresAt == 0
}
