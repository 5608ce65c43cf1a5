package wire

// The warnings about a chain's RPC endpoints.
const (
	// EndpointWrong means that an endpoint has been proved wrong, and is not used.
	EndpointWrong WarningKind = "endpoint_wrong"
	// EndpointsDisagree means that endpoints contradict each other, and nothing shows which is wrong.
	EndpointsDisagree WarningKind = "endpoints_disagree"
	// EndpointsTooFew means that fewer endpoints serve than min_endpoints asks for, so what cannot be undone waits.
	EndpointsTooFew WarningKind = "endpoints_too_few"
	// NoRelay means that none of a chain's relays works.
	NoRelay WarningKind = "no_relay"
	// Degraded means that an endpoint gives no answers to compare the others' with.
	Degraded WarningKind = "degraded"
)
