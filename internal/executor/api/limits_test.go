package api

import "testing"

// Bug 1120.
func TestOneTokenCannotTakeEveryListing(t *testing.T) {
	pages, held := &newLimits().pages, []func(){}
	for give, refusal := pages.takeFor("flood"); refusal == nil; give, refusal = pages.takeFor("flood") {
		held = append(held, give)
	}
	if _, refusal := pages.takeFor("other"); refusal != nil || len(held) != 128 {
		t.Fatalf("one token holds %d, and another gets %v", len(held), refusal)
	}
	held[0]()
	if _, refusal := pages.takeFor("flood"); refusal != nil {
		t.Errorf("it cannot take what it gave back: %v", refusal)
	}
}
