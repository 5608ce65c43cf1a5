package dispatch

// files is what the leader makes of the configurations that nodes report.
type files struct{}
