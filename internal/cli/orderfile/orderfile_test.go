package orderfile

import (
	"strings"
	"testing"
)

const a, b = `{"key":"a","to":"1"}`, `{"to":"2","to":"3","key":"b"}`

func split(text string) (string, error) {
	decoded, err := Read(strings.NewReader(text))
	if err != nil {
		return "", err
	}
	orders, err := Split(decoded)
	var got []string
	for _, order := range orders {
		got = append(got, order.Key+"="+string(order.JSON))
	}
	return strings.Join(got, " "), err
}

func TestEveryLayoutGivesTheSameOrders(t *testing.T) {
	for _, text := range []string{a + "\n" + b, "\ufeff" + a + "\r\n\r\n" + b + "\r\n", "[" + a + ", " + b + "]", `{"orders": [` + a + "," + b + "]}", "[" + a + "]" + b} {
		if got, err := split(text); err != nil || got != "a="+a+" b="+b {
			t.Errorf("%q: got %s, %v", text, got, err)
		}
	}
}

func TestNothingIsDroppedFromWhatIsNotABatch(t *testing.T) {
	for _, text := range []string{`{"orders":[` + a + `],"atomic":true}`, `{"orders":[` + a + `],"orders":[]}`} {
		if got, err := split(text); err != nil || got != "="+text {
			t.Errorf("%q: got %s, %v", text, got, err)
		}
	}
}

func TestBrokenFileGivesNoOrders(t *testing.T) {
	for text, want := range map[string]string{a + "\n" + b[:9]: "line 2", a + ",\n" + b: "line 1", "": "no orders", "[]": "no orders"} {
		if got, err := split(text); got != "" || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %s, %v", text, got, err)
		}
	}
}
