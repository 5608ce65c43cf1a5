package audit

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// checkedBefore audits an order that was checked so many blocks before its signature, where endpoints are prompt.
func checkedBefore(t *testing.T, blocks uint64, endpoints int, faults ...Fault) *Report {
	t.Helper()
	w := &world{faults: faults}
	a := &w.confirm("k", 20, unguarded).final.Attempts[0]
	a.CheckedBlock, a.CheckedBlockHash = 20-blocks, blockHash(20-blocks)
	record := w.record(t)
	record.run.Setup.Prompt, record.run.Setup.Chains[0].Endpoints = true, endpoints
	return must.Get(Check(record))
}

func TestACheckIsOfTheNewestBlockUnlessItsEndpointsMayLag(t *testing.T) {
	during := func(chainID uint64) []Fault {
		return []Fault{{ChainID: chainID, Start: moment(1, 0), End: moment(30, 0)}}
	}
	for name, c := range map[string]struct {
		blocks uint64
		faults []Fault
		stale  int
	}{
		"half a second old":                       {3, nil, 0},
		"two seconds old":                         {9, nil, 1},
		"under a node's fault":                    {9, during(0), 1},
		"under its chain's":                       {9, during(testChain), 1},
		"while another chain's endpoints may lag": {9, []Fault{{ChainID: testChain + 1, Start: moment(1, 0), End: moment(30, 0), Lags: true}}, 1},
		"while endpoints may lag":                 {9, []Fault{{Name: "every endpoint is behind", ChainID: testChain, Start: moment(1, 0), End: moment(30, 0), Lags: true}}, 0},
	} {
		if report := checkedBefore(t, c.blocks, 3, c.faults...); report.ByRule[staleCheck.name] != c.stale {
			t.Errorf("%s:\n%s", name, report)
		}
	}
}

func TestALateEndpointExcusesAStaleCheckOnlyIfTooFewOthersAreLeft(t *testing.T) {
	late := func(endpoint int, until uint64) Fault {
		return Fault{ChainID: testChain, Start: moment(1, 0), End: moment(until, 0), Lags: true, Endpoint: &endpoint}
	}
	cut := Fault{Start: moment(1, 0), End: moment(30, 0), Hides: true}
	for name, c := range map[string]struct {
		endpoints int
		faults    []Fault
		stale     int
	}{
		"one of three":                   {3, []Fault{late(1, 30)}, 1},
		"one of three, twice":            {3, []Fault{late(1, 15), late(1, 30)}, 1},
		"one of two":                     {2, []Fault{late(1, 30)}, 0},
		"two of three":                   {3, []Fault{late(0, 30), late(1, 30)}, 0},
		"one of three, with others cut":  {3, []Fault{late(1, 30), cut}, 0},
		"none is late, and some are cut": {3, []Fault{cut}, 1},
	} {
		if report := checkedBefore(t, 9, c.endpoints, c.faults...); report.ByRule[staleCheck.name] != c.stale {
			t.Errorf("%s:\n%s", name, report)
		}
	}
}
