package api

import (
	"bytes"
	"fmt"
	"math/big"
	"reflect"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/ethereum/go-ethereum/common"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const fullOrder = `{"key": "{acct-17:ETH}stop-42", "chain_id": 9001, "to": "` + contract + `", "data": "0xA9059cbb00", "value": "0x10",
 "gas_limit": 120000, "max_fee": "2000000000000000", "exclusive": true, "oco": "bracket", "revision": 3, "min_block": 77, "priority": "urgent", "rearm": 2, "retry_reverts": 1, "signer": "` + contract + `",
 "append": {"source": "prices", "id": "ETH"}, "after": "{acct-17:ETH}entry-41",
 "simulate": false, "not_before": "2027-01-05T10:00:00.5Z", "expires_at": "2027-01-05T11:05:00+01:00",
 "postconditions": [{"to": "` + contract + `", "data": "0x03", "op": "eq", "value": 0}],
 "trigger": {"to": "` + contract + `", "data": "0x01", "op": "lt", "signed": true, "value": -5},
 "preconditions": [{"to": "` + contract + `", "data": "0x02", "word": 1, "op": "lte", "signed": false, "value": "2450"}]}`

func precondition(members string) string {
	return fmt.Sprintf(`"preconditions":[{"to":%q,"op":"eq","value":1},{"to":%[1]q,%s}]`, contract, members)
}

func TestParseReadsEveryField(t *testing.T) {
	to := common.HexToAddress(contract)
	want := &order.Spec{
		Key: "{acct-17:ETH}stop-42", ChainID: 9001, Call: order.Call{To: to, Value: *uint256.NewInt(16), Data: []byte{0xa9, 0x05, 0x9c, 0xbb, 0}},
		GasLimit: 120000, MaxFee: *uint256.NewInt(2e15), Exclusive: true, OCO: "bracket", Revision: 3, MinBlock: 77, SkipSimulate: true,
		Append: &order.Feed{Source: "prices", ID: "ETH"}, After: "{acct-17:ETH}entry-41",
		Priority: order.Urgent, Rearm: 2, RetryReverts: 1, Signer: &to,
		NotBefore: 1799143200_500000, ExpiresAt: 1799143500_000000,
		Trigger:        &order.Condition{Probe: order.Probe{To: to, Data: []byte{1}}, Op: order.Lt, Signed: true, Value: *uint256.MustFromBig(big.NewInt(-5))},
		Preconditions:  []order.Condition{{Probe: order.Probe{To: to, Data: []byte{2}, Word: 1}, Op: order.Lte, Value: *uint256.NewInt(2450)}},
		Postconditions: []order.Condition{{Probe: order.Probe{To: to, Data: []byte{3}}, Op: order.Eq}},
	}
	if got := parsed(parseOrder([]byte(fullOrder))); !got.Equal(want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

func TestEqualMeaningGivesEqualSpecs(t *testing.T) {
	with := func(members string) string { return orderJSON("k", members) }
	plain := orderJSON("k")
	wide := []byte{0xff, 0xfe}
	for _, unit := range utf16.Encode([]rune(plain)) {
		wide = append(wide, byte(unit), byte(unit>>8))
	}
	for _, spellings := range [][]string{
		{
			plain, "\ufeff" + plain, string(wide), "\r\n\t " + plain + "\r\n", strings.ToLower(plain),
			strings.Replace(plain, contract[2:], strings.ToUpper(contract[2:]), 1), strings.Replace(plain, `"key":"k"`, `"\u006bey":"\u006b"`, 1),
			strings.Replace(plain, "9001", `"9001"`, 1), strings.Replace(plain, "9001", `"0x2329"`, 1), strings.Replace(plain, "9001", "9001.0", 1),
			with(`"data":"0x","value":0,"preconditions":[],"simulate":true,"exclusive":false,"revision":0,"min_block":0`),
			with(`"data":null,"value":null,"gas_limit":null,"trigger":null,"expires_at":null,"simulate":null,"oco":null`),
		},
		{with(`"value":255`), with(`"value":"255"`), with(`"value":"0255"`), with(`"value":"0xFf"`), with(`"value":"0x` + strings.Repeat("0", 62) + `ff"`)},
		{with(`"value":9007199254740991`), with(`"value":"0x1fffffffffffff"`)},
		{
			with(`"expires_at":"2027-01-05T10:05:00Z"`), with(`"expires_at":"2027-01-05T10:05:00.000Z"`),
			with(`"expires_at":"2027-01-05 05:05:00-05:00"`), with(`"expires_at":"2027-01-05t10:05:00z"`), with(`"expires_at":"2027-01-05T11:05:00+0100"`),
		},
		{
			with(precondition(`"op":"ne","value":-1`)), with(precondition(`"op":"ne","value":"-0x1","signed":true,"word":0`)),
			with(precondition(`"op":"ne","signed":false,"value":"0x` + strings.Repeat("f", 64) + `"`)),
		},
	} {
		first := parsed(parseOrder([]byte(spellings[0])))
		for _, spelling := range spellings {
			if spec, refusal := parseOrder([]byte(spelling)); refusal != nil || !spec.Equal(first) {
				t.Errorf("%s differs from %s: %v", spelling, spellings[0], refusal)
			}
		}
	}
}

func TestParseNamesTheFault(t *testing.T) {
	const invalid, missing, tooLarge = client.CodeInvalidField, client.CodeMissingField, client.CodeTooLarge
	with := func(members string) string { return orderJSON("k", members) }
	half := new(big.Int).Lsh(big.NewInt(1), 255)
	for _, c := range []struct{ body, code, field, says string }{
		{"", client.CodeInvalidJSON, "", "empty"},
		{"{\n\"key\": 'k'}", client.CodeInvalidJSON, "", "line 2"},
		{orderJSON("k")[:30], client.CodeInvalidJSON, "", ""},
		{orderJSON("k") + orderJSON("l"), client.CodeInvalidJSON, "", "batch"},
		{with(`"value":` + strings.Repeat("[", 20_000)), client.CodeInvalidJSON, "", ""},
		{"[" + orderJSON("k") + "]", invalid, "", "object"},
		{"null", invalid, "", "object"},
		{with(`"precondition":[]`), client.CodeUnknownField, "precondition", `"preconditions"?`},
		{with(`"gasLimit":1`), client.CodeUnknownField, "gasLimit", `"gas_limit"?`},
		{with(`"Value":null`), client.CodeUnknownField, "Value", `"value"?`},
		{with(precondition(`"op":"eq","value":1,"sined":true`)), client.CodeUnknownField, "preconditions[1].sined", `"signed"?`},
		{with(`"value":1,"value":1`), client.CodeRepeatedField, "value", ""},
		{with(`"value":null,"valu\u0065":1`), client.CodeRepeatedField, "value", ""},
		{`{"key":"k","chain_id":1}`, missing, "to", ""},
		{`{"key":null,"chain_id":1,"to":"` + contract + `"}`, missing, "key", ""},
		{orderJSON(""), invalid, "key", "empty"},
		{orderJSON("a/b"), invalid, "key", "'/'"},
		{orderJSON(".."), invalid, "key", ""},
		{orderJSON("é"), invalid, "key", "ASCII"},
		{orderJSON("a\n"), invalid, "key", "ASCII"},
		{orderJSON(strings.Repeat("k", maxKey+1)), invalid, "key", "256"},
		{strings.Replace(orderJSON("k"), "9001", "0", 1), invalid, "chain_id", ""},
		{strings.Replace(orderJSON("k"), "9001", "18446744073709560617", 1), invalid, "chain_id", "at most"},
		{strings.Replace(orderJSON("k"), "5aAeb", "5AAeb", 1), invalid, "to", "checksum"},
		{strings.Replace(orderJSON("k"), "0x", "", 1), invalid, "to", "0x"},
		{with(`"data":"0xabc"`), invalid, "data", "odd"},
		{with(`"data":"0xzz"`), invalid, "data", "hex"},
		{with(`"data":"ab"`), invalid, "data", "0x"},
		{with(`"data":"0x` + strings.Repeat("00", maxCalldata+1) + `"`), tooLarge, "data", "limit"},
		{with(`"value":9007199254740992`), invalid, "value", "string"},
		{with(`"value":1e18`), invalid, "value", "exponent"},
		{with(`"value":1.0`), invalid, "value", "point"},
		{with(`"value":"1.5"`), invalid, "value", ""},
		{with(`"value":"1_000"`), invalid, "value", ""},
		{with(`"value":"0+1"`), invalid, "value", ""},
		{with(`"value":""`), invalid, "value", ""},
		{with(`"value":"0x"`), invalid, "value", ""},
		{with(`"value":"-1"`), invalid, "value", "negative"},
		{with(`"value":"0x1` + strings.Repeat("0", 64) + `"`), invalid, "value", "2^256"},
		{with(`"value":"` + new(big.Int).Lsh(half, 1).String() + `"`), invalid, "value", "2^256"},
		{with(`"max_fee":"0"`), invalid, "max_fee", "leave it out"},
		{with(`"gas_limit":0`), invalid, "gas_limit", "21000"},
		{with(`"gas_limit":21019,"data":"0x0001"`), invalid, "gas_limit", "21020"},
		{with(`"simulate":"false"`), invalid, "simulate", "quotes"},
		{with(`"data":"0x010203","append":{"source":"prices","id":"ETH/USD"}`), invalid, "data", "selector"},
		{with(`"data":"0x` + strings.Repeat("00", 1025) + `","append":{"source":"prices","id":"1"}`), client.CodeTooLarge, "data", "1024"},
		{with(`"append":{"source":"prices"}`), missing, "append.id", "required"},
		{with(`"append":{"source":"prices","id":"ETH\n"}`), invalid, "append.id", "printable"},
		{with(`"append":{"url":"http://127.0.0.1:1"}`), client.CodeUnknownField, "append.url", "source"},
		{with(precondition(`"op":"eq","value":1,"append":{"source":"prices","id":"1"}`)), invalid, "preconditions[1].data", "selector"},
		{with(`"exclusive":true`), invalid, "exclusive", "tag"},
		{orderJSON("{}k", `"oco":"a"`), invalid, "oco", "tag"},
		{with(`"not_before":"2027-01-05T10:05:00Z"`), missing, "expires_at", "not_before"},
		{with(`"not_before":"2027-01-05T10:05:00Z","expires_at":"2027-01-05T10:05:00+01:00"`), invalid, "expires_at", "later"},
		{with(`"expires_at":"2027-01-05T10:05:00"`), invalid, "expires_at", "zone"},
		{with(`"expires_at":1799143500`), invalid, "expires_at", "RFC 3339"},
		{with(`"expires_at":"1970-01-01T00:00:00Z"`), invalid, "expires_at", "1970"},
		{with(`"preconditions":{}`), invalid, "preconditions", "array"},
		{with(`"preconditions":[null]`), invalid, "preconditions[0]", "object"},
		{with(`"trigger":{}`), missing, "trigger.to", ""},
		{with(precondition(`"op":"<","value":1`)), invalid, "preconditions[1].op", "lte"},
		{with(precondition(`"op":"gt","value":1`)), missing, "preconditions[1].signed", ""},
		{with(precondition(`"op":"gt","signed":false,"value":-1`)), invalid, "preconditions[1].value", "signed"},
		{with(precondition(`"op":"gt","signed":true,"value":"` + half.String() + `"`)), invalid, "preconditions[1].value", "range"},
		{with(precondition(`"op":"eq","value":"-` + new(big.Int).Add(half, big.NewInt(1)).String() + `"`)), invalid, "preconditions[1].value", "range"},
		{with(precondition(`"op":"eq","value":1`) + `,"revision":-1`), invalid, "revision", ""},
		{with(`"preconditions":[` + strings.Repeat(`{"to":"`+contract+`","op":"eq","value":1},`, maxPreconditions) + `{}]`), tooLarge, "preconditions", "64"},
	} {
		_, refusal := parseOrder([]byte(c.body))
		if refusal == nil || refusal.Code != c.code || refusal.Field != c.field || !strings.Contains(refusal.Detail, c.says) {
			t.Errorf("%.200s\nwant %s at %q saying %q, got %#v", c.body, c.code, c.field, c.says, refusal)
		}
	}
}

// FuzzParseOrder checks that an order means the same alone, in a batch, to a general JSON library
// and after it has been shown to a client and submitted again.
func FuzzParseOrder(f *testing.F) {
	for _, seed := range []string{fullOrder, typicalOrder("k"), orderJSON("k"), orderJSON("k", `"x":[{"y":null}]`), `[]`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		spec, refusal := parseOrder(body)
		if value := jsontext.Value(body); value.IsValid() && !bytes.Contains(body, bytes.Repeat([]byte("["), 100)) {
			entries, bad := parseBatch(fmt.Appendf(nil, `{"orders":[%s,%s]}`, body, fullOrder))
			if bad != nil || len(entries) != 2 || entries[1].refusal != nil || !reflect.DeepEqual(entries[0].refusal, refusal) || refusal == nil && !entries[0].spec.Equal(spec) {
				t.Fatalf("in a batch: %v, %+v", bad, entries)
			}
		} else if refusal == nil && body[0] == '{' {
			t.Fatal("accepted what is not strict JSON")
		}
		if refusal != nil {
			if refusal.Status/100 != 4 || len(appendValue(nil, refusal)) > 2000 {
				t.Fatalf("refused with %#v", refusal)
			}
			return
		}
		shown := as[client.Order](t, reply{body: appendOrder(nil, &order.Order{Spec: spec, State: order.Queued})})
		if again, refusal := parseOrder(must.Get(json.Marshal(shown.Request))); refusal != nil || !again.Equal(spec) {
			t.Fatalf("submitted again: %v\n%+v\n%+v", refusal, spec, again)
		}
	})
}

func FuzzParseMagnitude(f *testing.F) {
	for _, seed := range []string{"0", "007", "0x0f", "+1", "0x-1", "1_0", strings.Repeat("9", 77), strings.Repeat("9", 78)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		digits, base := text, 10
		if strings.HasPrefix(strings.ToLower(text), "0x") {
			digits, base = text[2:], 16
		}
		want, valid := new(big.Int).SetString(digits, base)
		valid = valid && !strings.ContainsAny(text, "+-") && want.BitLen() <= 256
		if got, ok := parseMagnitude([]byte(text)); ok != valid || (ok && got.ToBig().Cmp(want) != 0) {
			t.Fatalf("got %v, %t; want %v, %t", &got, ok, want, valid)
		}
	})
}

func FuzzOtherInput(f *testing.F) {
	for _, seed := range []string{`{"orders":[{},1]}`, `{"prefix":"a"}`, `{"mode":"paused","fee_ceiling":"0x1"}`, cursor{1, 300}.encode("test")} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if entries, refusal := parseBatch(text); refusal == nil {
			for _, e := range entries {
				if line := jsontext.Value(appendEntry(nil, e)); !line.IsValid() {
					t.Fatalf("rendered %s", line)
				}
			}
		}
		if input, refusal := decode[client.CancelInput](text, cancelRule); refusal == nil && input.Prefix == "" {
			t.Fatal("accepted a prefix that matches everything")
		}
		_, _ = parseSettings(text)
		if at, ok := parseCursor(string(text), "test", 2); ok && len(at) != 2 {
			t.Fatalf("read %v", at)
		}
	})
}
