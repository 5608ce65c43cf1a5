package warning

import "github.com/kestrel-perps/kestrel/internal/wire"

// Meaning explains a kind of warning, for the API, the command line, the page and the alerts alike.
type Meaning struct {
	// Urgent means that orders wait, or could be lost, until someone acts.
	Urgent      bool
	Why, Advice string
}

// Meanings holds every kind that this version raises.
var Meanings = map[wire.WarningKind]Meaning{
	wire.ClockWrong: {
		Why:    "A node's clock is far from the time that the stores agree on. No order is affected.",
		Advice: "Mend the time service on that host.",
	},
	wire.ClocksDisagree: {
		Urgent: true,
		Why:    "No majority of the stores agrees on the time, so orders with not_before or expires_at wait.",
		Advice: "Mend the time service on the stores' hosts.",
	},
}

// MeaningOf explains a kind. One that only a newer version knows is taken to be urgent.
func MeaningOf(kind wire.WarningKind) Meaning {
	if meaning, known := Meanings[kind]; known {
		return meaning
	}
	return Meaning{Urgent: true, Why: "A newer version of Kestrel raised this warning.", Advice: "See that version's docs/operations.md."}
}
