package lane

// The guard does not read a member's enforced conditions on chain, so a carrier is signed again only if they hold. If one stays
// false, the carrier gets its no-op, which costs no member a try. A mere resend needs no reading: it adds no signature, and
// one such member would hold up all the others.

// planEnforced makes a recheck read those conditions, if its carrier has any and is to be bumped or has been barred.
func (l *Lane) planEnforced(j *job, c *repairCase) (planned bool) {
	if !c.Order.IsCarrier() || c.Order.Manifest.EnforcedReading == nil {
		return false
	}
	if c.onlyToResend = !c.bump && c.Barred == nil; c.onlyToResend {
		return false
	}
	c.check = new(j.plan.SignedCarrier(l.suppliedCarriage(&j.head, &fetching{}), l.state.ID.Signer, c.Order, c.Call().Fees.Gas))
	return true
}
