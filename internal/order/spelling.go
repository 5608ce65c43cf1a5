package order

// SpeltAs returns a spec with its rearm and its retry_reverts written as in another, where the two mean the same by them.
func (s *Spec) SpeltAs(other *Spec) *Spec {
	respelt := *s
	if (&Order{Spec: s}).Rearms() == (&Order{Spec: other}).Rearms() {
		respelt.Rearm, respelt.NoRearm = other.Rearm, other.NoRearm
	}
	if s.Retries() == other.Retries() {
		respelt.RetryReverts, respelt.RetriesByDefault = other.RetryReverts, other.RetriesByDefault
	}
	return &respelt
}
