package ethrpc

import (
	"cmp"
	"fmt"
	"testing"
)

func TestLiftLists(t *testing.T) {
	for text, want := range map[string]string{
		`{"id":1,"result":[ {"a":[1,"]"]} , 2 ]}`:                  `{"id":1,"result":[ ]} map[0:[{"a":[1,"]"]} 2]]`,
		`[7,{"result":null},{"result":[3],"id":1},{"result":[]}]`:  `[7,{"result":null},{"result":[],"id":1},{"result":[]}] map[2:[3] 3:[]]`,
		`{"id":"result","error":{"result":[1]},"x":["result",[]]}`: `{"id":"result","error":{"result":[1]},"x":["result",[]]} map[]`,
		`null`:                        `null map[]`,
		`{"result":[1],"result":[2]}`: "",
		`{"result":[1,`:               "",
		``:                            "",
	} {
		rest, lists, err := liftLists([]byte(text))
		shown := map[int]string{}
		for place, items := range lists {
			shown[place] = fmt.Sprintf("%s", items)
		}
		if got := fmt.Sprint(string(rest), " ", shown); err == nil && got != want || (err != nil) != (want == "") {
			t.Errorf("%s gave %s, %v", text, got, err)
		}
	}
}

func TestDropHashes(t *testing.T) {
	for text, want := range map[string]string{
		`{"result":{"a":[1],"transactions":["0x1", "0x2"],"uncles":["0x3"]}}`: `{"result":{"a":[1],"transactions":[],"uncles":["0x3"]}}`,
		`{"transactions":[]}`:                  "",
		`{"transactions":[{"accessList":[]}]}`: "",
		`{"error":"\"transactions\":[1]"}`:     "",
		`{"transactions":["0x1"`:               "",
		`{"result":[1]}`:                       "",
	} {
		if got := string(dropHashes([]byte(text))); got != cmp.Or(want, text) {
			t.Errorf("%s gave %s", text, got)
		}
	}
}
