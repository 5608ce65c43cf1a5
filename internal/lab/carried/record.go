package carried

import "encoding/binary"

// Outcome is what became of a member or an update.
type Outcome uint8

// The outcomes, in the order of Calls.sol.
const (
	None Outcome = iota
	Succeeded
	Reverted
	NotReached
	NoCode
	Refused
	TicketUsed
	SetWon
	PrerequisiteUnmet
	TimePassed
	UpdateFailed
	ConditionFalse
	ConditionUnread
	PostconditionFalse
	PostconditionUnread
)

func (o Outcome) String() string {
	return [...]string{
		"none", "succeeded", "reverted", "not reached", "no code", "refused", "ticket used", "set won", "prerequisite unmet", "time passed",
		"update failed", "condition false", "condition unread", "postcondition false", "postcondition unread",
	}[o]
}

// Called reports whether the member's call was made, whatever came of it.
func (o Outcome) Called() bool {
	return o == Succeeded || o == Reverted || o == PostconditionFalse || o == PostconditionUnread
}

// ofUpdate is added to the index in an update's record.
const ofUpdate = 128

// Record is the guard's word on one member or update.
type Record struct {
	Outcome  Outcome
	OfUpdate bool
	// Index is the update's place, or that of the condition which stopped the member.
	Index, GasUsed uint64
	Mark           Mark
	// Data is the word of a false condition, or the start of a revert's data.
	Data []byte
}

// DecodeRecord reads the data of one of the guard's logs without topics. A carrier's opening record is of no member or update, and counts as malformed.
func DecodeRecord(data []byte) (Record, error) {
	r := &reader{rest: data, short: new(bool)}
	record := Record{Outcome: Outcome(r.number(1)), Index: r.number(1), GasUsed: r.number(4)}
	size := r.number(2)
	whole := size == uint64(len(r.rest))
	if record.Index >= ofUpdate {
		record.OfUpdate, record.Index = true, record.Index-ofUpdate
	} else {
		record.Mark = r.mark()
	}
	opens := record.Outcome == Refused && !record.OfUpdate && record.Mark == Mark{}
	if *r.short || !whole || opens || record.Outcome == None || record.Outcome > PostconditionUnread {
		return Record{}, ErrMalformed
	}
	record.Data = r.rest
	return record, nil
}

// AppendTo writes the record as the guard does.
func (r *Record) AppendTo(data []byte) []byte {
	index, mark := r.Index, r.Mark[:]
	if r.OfUpdate {
		index, mark = index+ofUpdate, nil
	}
	data = binary.BigEndian.AppendUint32(append(data, byte(r.Outcome), byte(index)), uint32(r.GasUsed))
	data = binary.BigEndian.AppendUint16(data, uint16(len(mark)+len(r.Data)))
	return append(append(data, mark...), r.Data...)
}
