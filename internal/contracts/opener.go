package contracts

// OpenedFrom is the version of a cluster from which its carriers have the opener.
const OpenedFrom = 8

// opener is the shortest member that the guard reads: its size, and then zeros. It has no ticket, so the guard refuses it.
// Its record then shows where the logs of the next one begin.
var opener = [74]byte{2: 71}

// openingSize returns how many bytes of some records are the opener's.
func openingSize(records []byte) int {
	report, rest, err := cutReport(records)
	if err != nil || report.Outcome != Refused || report.Mark == nil || *report.Mark != (Mark{}) {
		return 0
	}
	return len(records) - len(rest)
}
