package audit

import "testing"

func TestEverySpellingOfAnAmountIsOneOrder(t *testing.T) {
	orderWith := func(amount string) *spec {
		return parseSpec([]byte(`{"key":"a","value":` + amount + `,"preconditions":[{"op":"eq","value":"1"},{"op":"eq","value":` + amount + `}]}`))
	}
	want := orderWith(`"255"`).fingerprint()
	for amount, same := range map[string]bool{`"0xff"`: true, `255`: true, `256`: false} {
		if got := orderWith(amount); got == nil || (got.fingerprint() == want) != same {
			t.Errorf("with %s, the order is read as %+v", amount, got)
		}
	}
}
