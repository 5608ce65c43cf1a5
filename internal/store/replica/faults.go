package replica

import "github.com/kestrel-perps/kestrel/internal/node/failpoint"

// While one of these is armed, in a build with the tag "faults", it befalls every write to the log.
const (
	DiskStalled failpoint.Step = "disk_stalled"
	DiskFull    failpoint.Step = "disk_full"
)

// step is a point in catching up at which either side may die, or its disk fail.
type step string

const (
	stepCheckpoint step = "checkpoint" // the source has made one, and not labelled it
	stepPinned     step = "pinned"
	stepSending    step = "sending"  // it is about to send a file
	stepLabelled   step = "labelled" // the fetcher has the label, and no file
	stepFile       step = "file"     // it is about to receive one
	stepChunk      step = "chunk"
	stepFileWhole  step = "file_whole" // it has checked one, and not named it
	stepWhole      step = "whole"      // it has every file, and has not given them to the machine
	stepInstalled  step = "installed"
	stepRun        step = "run" // it has taken a run of the log
)

func (cfg Config) at(s step) error {
	if cfg.reached == nil {
		return nil
	}
	return cfg.reached(s)
}
