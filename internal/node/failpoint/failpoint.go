// Package failpoint lets fault tests freeze a process at a named step and skew its clock. Without
// the "faults" build tag, all of it compiles to nothing.
package failpoint

// Step names a place at which a process can be frozen.
type Step string

// The steps.
const (
	// AfterCheck is an executor that has checked a batch and not yet asked for signatures.
	AfterCheck Step = "after_check"
	// AtSigner is an executor that has just asked for signatures.
	AtSigner Step = "at_signer"
	// AfterCommit is an executor that has learnt of a commit and not yet broadcast it.
	AfterCommit Step = "after_commit"
	// InBroadcast is an executor that is about to write transactions to an endpoint.
	InBroadcast Step = "in_broadcast"
	// BeforeSign is a signer that has a request.
	BeforeSign Step = "before_sign"
	// AfterSign is a signer that has signatures and has not yet handed them to the journal.
	AfterSign Step = "after_sign"
	// BeforePropose is a leader that has admitted a journal write and not yet proposed it.
	BeforePropose Step = "before_propose"
	// AfterApply is a leader that has committed a journal write and told nobody.
	AfterApply Step = "after_apply"
)
