package bench

import "testing"

func TestTheBackupCaseMeasuresLagAndRestore(t *testing.T) {
	t.Parallel()
	r := runSmall(t, Options{Case: "backup", Only: []string{"steady"}})
	if f := r.Figures; f["backup_mib"] <= 0 || f["restore_ms"] <= 0 || f["restore_ms"] == Forever {
		t.Errorf("%s", r)
	}
}
