package contracts

// The most bytes of a carrier without members, and of a member, a condition and an update beside their calls' data.
const (
	CarrierBytes   = 13 + OpenerBytes
	OpenerBytes    = len(opener)
	MemberBytes    = 151
	ConditionBytes = 71
	UpdateBytes    = 48
)

// Size returns the most bytes that the member can take, whatever its tickets are.
func (m *Member) Size() int {
	size := MemberBytes + len(m.Call.Data) + len(m.Call.Tail)
	for _, conditions := range [...][]Condition{m.Conditions, m.Postconditions} {
		for i := range conditions {
			size += ConditionBytes + len(conditions[i].Data) + len(conditions[i].Tail)
		}
	}
	return size
}

// Headroom is the most gas that any of the member's calls needs to find left, beside the carrier's reserve.
// A call with postconditions runs in a frame of its own, whose input is at most the carrier's size.
func (m *Member) Headroom(carrierSize uint64) uint64 {
	most := m.Call.Headroom()
	for i := range m.Postconditions {
		most = max(most, m.Postconditions[i].Headroom())
	}
	if len(m.Postconditions) > 0 {
		most += most/63 + 2*callMargin + gasPerByte*carrierSize
	}
	for i := range m.Conditions {
		most = max(most, m.Conditions[i].Headroom())
	}
	return most
}
