package order

// SpeltAs returns a spec with its rearm written as in another, if the two mean the same by it.
func (s *Spec) SpeltAs(other *Spec) *Spec {
	if s.Rearm == other.Rearm && s.NoRearm == other.NoRearm || (&Order{Spec: s}).Rearms() != (&Order{Spec: other}).Rearms() {
		return s
	}
	respelt := *s
	respelt.Rearm, respelt.NoRearm = other.Rearm, other.NoRearm
	return &respelt
}
