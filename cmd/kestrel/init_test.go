package main

import (
	"strings"
	"testing"
)

func TestInitAllowsAnyDataOnlyInSoManyWords(t *testing.T) {
	const address = "0x0000000000000000000000000000000000009000"
	if _, err := (&initCmd{Allow: []string{address}}).plan(); err == nil || !strings.Contains(err.Error(), "name the function") {
		t.Errorf("a bare address gives %v", err)
	}
	plan, err := (&initCmd{Allow: []string{address + "=*", address + " = 0xa9059cbb"}}).plan()
	if err != nil || !(*plan.Allow[0].Selectors)[0].Any || (*plan.Allow[1].Selectors)[0].Bytes != [4]byte{0xa9, 0x05, 0x9c, 0xbb} {
		t.Errorf("got %+v, %v", plan.Allow, err)
	}
}
