package wire

// TrialTip is the lower tip that is tried, to find out whether miners need as much as Prices.Suggested.
func TrialTip(suggested uint64) uint64 { return (suggested + 3) / 4 }
