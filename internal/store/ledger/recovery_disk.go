package ledger

// tableRecovery holds the recovery's record under recoveryKey. Up to version 5, its claims follow that.
const tableRecovery = 'r'

var recoveryKey = []byte{tableRecovery}

func (cp *Checkpoint) takeRecovery(r *recovery) {
	if r.Rollback.Generation != 0 {
		cp.set(recoveryKey, encode(nil, &r.recoveryRecord))
		cp.takeClaims(r)
	}
}

func (r *recovery) load(disk Disk) {
	if value := disk.Get(recoveryKey); value != nil {
		mustDecode(value, &r.recoveryRecord)
	}
	r.loadClaims(disk)
}

// eventFloor reads Ledger.EventFloor from a view of the disk.
func eventFloor(view Disk) uint64 {
	var record recoveryRecord
	if value := view.Get(recoveryKey); value != nil {
		mustDecode(value, &record)
	}
	return record.EventFloor
}
