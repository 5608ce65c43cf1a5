package consensus

import (
	"cmp"
	"math"
	"slices"
)

// Standing is how far an incarnation is known to have come. It only rises.
type Standing uint8

const (
	// Starting is a process behind its gate. It may have died there.
	Starting Standing = iota
	// Passed is a process that has passed its gate.
	Passed
	// Absent is no process. It takes the place of a voter that did not report, and so shuts it out.
	Absent
	// Waived is Absent on an operator's command.
	Waived
)

// noProcess is the Boot of an absent voter. It outranks every process of the same Number.
const noProcess = math.MaxUint64

// Incarnation is one process of a member, for one passage of the gate. Of two with the same ID only the later counts.
type Incarnation struct {
	ID           ID
	Number, Boot uint64
	Standing     Standing
	// Floor is the lowest with which a gate opened without this absent voter. It cannot have committed anything above it.
	Floor Position `json:",omitzero"`
}

func (i Incarnation) compare(o Incarnation) int {
	return cmp.Or(cmp.Compare(i.Number, o.Number), cmp.Compare(i.Boot, o.Boot))
}

func (i Incarnation) is(o Incarnation) bool { return i.compare(o) == 0 }

func (i Incarnation) absent() bool { return i.Boot == noProcess }

// merge returns the later of two incarnations of a member, with all that either knows of it.
func (i Incarnation) merge(o Incarnation) Incarnation {
	switch order := i.compare(o); {
	case order < 0:
		return o
	case order == 0:
		i.Standing = max(i.Standing, o.Standing)
		if none := (Position{}); i.Floor == none || o.Floor != none && o.Floor.Less(i.Floor) {
			i.Floor = o.Floor
		}
	}
	return i
}

// Incarnations holds the latest known of each member. The slice is shared, and never changed in place.
type Incarnations []Incarnation

func (all Incarnations) of(id ID) Incarnation {
	for _, i := range all {
		if i.ID == id {
			return i
		}
	}
	return Incarnation{ID: id}
}

func (all Incarnations) with(i Incarnation) Incarnations {
	return append(slices.DeleteFunc(slices.Clone(all), func(o Incarnation) bool { return o.ID == i.ID }), i)
}
