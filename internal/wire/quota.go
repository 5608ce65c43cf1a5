package wire

//msgp:vartuple Use Share Shares QuotaView

// WorkKinds is how many kinds of work package quota tells apart.
const WorkKinds = 6

// Use is what an executor has asked of one RPC endpoint since it started, in the endpoint's units.
type Use struct {
	ChainID uint64
	// Place is the endpoint's index in the chain's rpc.
	Place int
	// Configured is the units a second that the executor's file gives, and Learnt the limit that it was last told to resume from. Either may be zero.
	Configured, Learnt float64
	// CallWeight is the units of one eth_call.
	CallWeight float64
	// Through is by kind of work. Refused is what met the endpoint's rate limit.
	Through [WorkKinds]float64
	Refused float64
	// Held says which kinds have just had to wait.
	Held [WorkKinds]bool
	// SignedWait means that a signed transaction of the chain has just found no quota for its send, or for the check before that.
	SignedWait bool
	// Charged is what checks have spent, counted as their requests leave. It is zero before version 9.
	Charged float64
}

// Shares answer a heartbeat's Uses.
type Shares struct {
	Each []Share
}

// Share is an executor's part of an endpoint's limit, in units a second.
type Share struct {
	ChainID uint64
	Place   int
	// Limit is the whole cluster's, or zero if there is none. Learnt means that refusals have set it.
	Limit  float64
	Learnt bool
	// Rates are by kind of work.
	Rates [WorkKinds]float64
	// SignedWait is as in Use, for any executor.
	SignedWait bool
	// Resume is the learnt limit from which another leader is to go on. Limit itself may be cut for a moment, or far up on a probe. It is zero before version 8.
	Resume float64
	// Checks of all executors share one credit, which grows by CheckRate. It is spent once this one's Charged reaches Allowed. Both are zero before version 9.
	CheckRate, Allowed float64
}

// QuotaView is the whole cluster's use of an endpoint. Its fields are those of Use and Share.
type QuotaView struct {
	Place  int
	Limit  float64
	Learnt bool
	// Use is in units a second.
	Use  [WorkKinds]float64
	Held [WorkKinds]bool
}
