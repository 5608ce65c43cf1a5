package replica

import "github.com/kestrel-perps/kestrel/internal/node/failpoint"

// While one of these is armed, in a build with the tag "faults", it befalls every write to the log.
const (
	DiskStalled failpoint.Step = "disk_stalled"
	DiskFull    failpoint.Step = "disk_full"
)
