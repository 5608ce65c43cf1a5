package adoptfile

import (
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
)

func TestParseTakesWhatSpreadsheetsSave(t *testing.T) {
	a, b := common.Hash{0xaa}, common.Hash{0xbb}
	want := []client.Adoption{{Key: "{7}:stop 1", TxHash: a}, {Key: "a,b", TxHash: b}}
	for _, text := range []string{
		"{7}:stop 1," + a.Hex() + "\n\"a,b\"," + b.Hex(),
		"Key,Transaction\r\n{7}:stop 1, " + strings.ToUpper(a.Hex()) + " \r\n\r\n\"a,b\",\"" + b.Hex() + "\"\r\n,\r\n",
		"{7}:stop 1;" + a.Hex() + "\na,b;" + b.Hex(),
		"Key;Transaction hash\r\n{7}:stop 1; " + a.Hex() + "\r\n\"a,b\";\"" + b.Hex() + "\"\r\n;\r\n",
		"key\thash\n{7}:stop 1\t" + a.Hex() + "\na,b\t" + b.Hex(),
		"{7}:stop 1,\t" + a.Hex() + "\n\"a,b\",\t" + b.Hex(),
	} {
		if got, err := Parse([]byte(text)); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q: got %v, %v", text, got, err)
		}
	}
}

func TestParseNamesTheLineAtFault(t *testing.T) {
	good := "k," + common.Hash{1}.Hex() + "\n"
	for text, want := range map[string]string{
		"":                                 "no transaction",
		"key\na\n":                         "line 1: expected",
		good + "j,\n":                      "line 2",
		"k,0x12\n":                         "line 1",
		good + "j,0x12,3\n":                "line 2: expected",
		good + "j," + common.Hash{}.Hex():  "line 2",
		good + "j;" + common.Hash{1}.Hex(): "line 2: expected",
		"k|" + common.Hash{1}.Hex():        "line 1: expected",
		good + "key,hash\n":                "line 2",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
