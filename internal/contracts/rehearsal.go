package contracts

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
)

// AppendRehearsed appends the members' reports from a receipt, in the form that ReportsOfCall reads.
// The Data of each is then a hash of its logs, or empty if it has none.
func AppendRehearsed(records []byte, reports []Report) []byte {
	for _, report := range reports {
		if report.Mark == nil {
			continue
		}
		var logged []byte
		if len(report.Logs) > 0 {
			encoded, _ := rlp.EncodeToBytes(report.Logs) // It takes their addresses, topics and data, and cannot fail.
			logged = crypto.Keccak256(encoded)
		}
		records = binary.BigEndian.AppendUint32(append(records, byte(report.Outcome), byte(report.Index)), uint32(report.GasUsed))
		records = binary.BigEndian.AppendUint16(records, uint16(len(report.Mark)+len(logged)))
		records = append(append(records, report.Mark[:]...), logged...)
	}
	return records
}
