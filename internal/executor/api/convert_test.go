package api

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A field that is described but not converted would be accepted and then ignored.
func TestEveryFieldOfAnOrderIsSavedAndShown(t *testing.T) {
	filled := map[string]bool{}
	for _, text := range []string{fullOrder, singleTryOrder, orderJSON("k", trigger)} {
		spec := parsed(parseOrder([]byte(text)))
		shown := as[client.Order](t, reply{body: appendOrder(nil, &order.Order{Spec: spec, State: order.Queued})})
		for _, whole := range []any{*spec, shown.Request} {
			for field, value := range reflect.ValueOf(whole).Fields() {
				name := fmt.Sprintf("%T.%s", whole, field.Name)
				filled[name] = filled[name] || !value.IsZero()
			}
		}
	}
	for name, ok := range filled {
		if leadersOwn := name == "order.Spec.Guarded" || name == "order.Spec.Updated" || name == "order.Spec.CountsOverhead"; ok == leadersOwn {
			t.Errorf("%s is empty: give it in fullOrder, and convert it in specOf and object.spec", name)
		}
	}
}

// singleTryOrder has the fields that cannot stand beside those of fullOrder.
var singleTryOrder = orderJSON("k", `"once":true,"rearm":0`)

func TestARearmOfZeroIsKeptApartFromTheDefault(t *testing.T) {
	for members, want := range map[string]int{`"value":0`: order.DefaultRearm, `"rearm":null`: order.DefaultRearm, `"rearm":0`: 0, `"rearm":"0"`: 0, `"once":true`: 0, `"once":true,"rearm":3`: 0, `"rearm":7`: 7} {
		saved := &order.Order{Spec: parsed(parseOrder([]byte(orderJSON("k", members)))), State: order.Queued}
		shown := as[client.Order](t, reply{body: appendOrder(nil, saved)})
		replayed := &order.Order{Spec: parsed(parseOrder(appendValue(nil, shown.Request)))}
		if saved.Rearms() != want || replayed.Rearms() != want {
			t.Errorf("%s gives %d further tries, and %d once the Go client has sent it back; want %d", members, saved.Rearms(), replayed.Rearms(), want)
		}
	}
}

const trigger = `"trigger":{"to":"` + contract + `","op":"eq","value":1}`

func TestAStopsRetryRevertsOfZeroIsKeptApartFromTheDefault(t *testing.T) {
	for members, want := range map[string]int{
		`"value":0`: 0, trigger: 3, trigger + `,"retry_reverts":null`: 3, trigger + `,"retry_reverts":0`: 0, trigger + `,"retry_reverts":"0"`: 0,
		trigger + `,"once":true`: 0, trigger + `,"once":true,"retry_reverts":0`: 0, trigger + `,"retry_reverts":7`: 7,
	} {
		saved := parsed(parseOrder([]byte(orderJSON("k", members))))
		shown := as[client.Order](t, reply{body: appendOrder(nil, &order.Order{Spec: saved, State: order.Queued})})
		if replayed := parsed(parseOrder(appendValue(nil, shown.Request))); saved.Retries() != want || !replayed.Equal(saved) {
			t.Errorf("%s gives %d further tries, and %d once the Go client has sent it back; want %d", members, saved.Retries(), replayed.Retries(), want)
		}
	}
}

// ExpiresAt is the last field that version 3 has.
func TestEveryLaterFieldWaitsForItsVersion(t *testing.T) {
	full := reflect.ValueOf(*parsed(parseOrder([]byte(fullOrder))))
	last, _ := full.Type().FieldByName("ExpiresAt")
	for i := last.Index[0] + 1; i < full.NumField(); i++ {
		var spec order.Spec
		if name := full.Type().Field(i).Name; name == "NoRearm" || name == "RetriesByDefault" || name == "CountsOverhead" { // An older version accepts it, and its ledger drops it.
			continue
		}
		reflect.ValueOf(&spec).Elem().Field(i).Set(full.Field(i))
		spec.Once, spec.Guarded = full.Type().Field(i).Name == "Once", full.Type().Field(i).Name == "Guarded"
		if full.Type().Field(i).Name == "Updated" {
			spec.Updated = &order.FeedSet{}
		}
		if version, _ := spec.NeedsVersion(); version < 4 || !spec.Plain().Equal(&order.Spec{}) {
			t.Errorf("an older store would drop Spec.%s: name it in NeedsVersion and Plain", full.Type().Field(i).Name)
		}
	}
}

func TestRepliesShowZerosThatAreValues(t *testing.T) {
	zeros := []string{
		`"to":"0x` + strings.Repeat("0", 40) + `"`, `"data":"0x"`, `"value":"0"`, `"revision":0`,
		`"nonce":0`, `"block_number":0`, `"block_hash":"0x` + strings.Repeat("0", 64) + `"`, `"gas_used":0`,
	}
	mined := string(appendOrder(nil, &order.Order{
		Spec: &order.Spec{Key: "k", ChainID: 1}, State: order.Confirmed, Attempts: make([]order.Attempt, 1),
		Inclusion: &order.Inclusion{Outcome: order.CallSucceeded, Hash: common.Hash{1}},
	}))
	barred := string(appendOrder(nil, &order.Order{Spec: &order.Spec{Key: "k"}, State: order.Failed}))
	for _, zero := range zeros {
		if !strings.Contains(mined, zero) || strings.Contains(barred, zero) {
			t.Errorf("%s belongs only in the first of\n%s\n%s", zero, mined, barred)
		}
	}
}

func TestAMalformedOrderOfABatchIsBlamedAloneAndNamed(t *testing.T) {
	for _, c := range []struct{ text, key, code, field string }{
		{`{"gas":{"a":[1]},"key":"late"}`, "late", client.CodeUnknownField, "gas"},
		{`{"key":"first","key":"second"}`, "first", client.CodeRepeatedField, "key"},
		{`{"preconditions":[{"word":-1,"to":[]}],"to":1,"key":"k"}`, "k", client.CodeInvalidField, "preconditions[0].word"},
		{`{"key":7}`, "", client.CodeInvalidField, "key"},
		{`[{"key":"k"}]`, "", client.CodeInvalidField, ""},
	} {
		entries := parsed(parseBatch(fmt.Appendf(nil, `{"orders":[%s, %s, %[1]s]}`, fullOrder, c.text)))
		if len(entries) != 3 || entries[0].refusal != nil || entries[2].refusal != nil {
			t.Fatalf("%s spoilt its batch", c.text)
		}
		if e := entries[1]; e.spec.Key != c.key || e.refusal == nil || e.refusal.Code != c.code || e.refusal.Field != c.field {
			t.Errorf("%s: got key %q and %#v", c.text, e.spec.Key, e.refusal)
		}
	}
}

func TestAnAdoptedOrderShowsNoAppendedBytes(t *testing.T) {
	for _, adoption := range []*order.Adoption{nil, {By: "operator"}} {
		saved := &order.Order{Spec: parsed(parseOrder([]byte(fullOrder))), State: order.Confirmed, Appended: []byte{1}, Adoption: adoption}
		saved.Attempts = make([]order.Attempt, 1)
		if shown := as[client.Order](t, reply{body: appendOrder(nil, saved)}); (shown.Appended == nil) != (adoption != nil) {
			t.Errorf("with adoption %v it shows %x", adoption, shown.Appended)
		}
	}
}

func TestAViewIsSavedShownAndWaitsForItsVersion(t *testing.T) {
	condition := func(gas string) string {
		return `{"to":"` + contract + `","data":"0x01","op":"eq","value":1,"view_gas":` + gas + `}`
	}
	for _, members := range []string{`"trigger":` + condition("50000"), `"preconditions":[` + condition("50000") + `]`} {
		spec := parsed(parseOrder([]byte(orderJSON("k", members))))
		shown := string(appendOrder(nil, &order.Order{Spec: spec, State: order.Queued}))
		if version, _ := spec.NeedsVersion(); version != 6 || spec.Plain().HasView() || !strings.Contains(shown, `"view_gas":50000`) {
			t.Errorf("it needs version %d, and shows as %s", version, shown)
		}
	}
	for _, gas := range []string{"9999", "10000001"} {
		if _, err := parseOrder([]byte(orderJSON("k", `"trigger":`+condition(gas)))); err == nil {
			t.Errorf("a view_gas of %s is taken", gas)
		}
	}
}

func TestAnEnforcedConditionIsSavedShownAndWaitsForItsVersion(t *testing.T) {
	const condition = `{"to":"` + contract + `","data":"0x01","op":"eq","value":1,"enforced":true}`
	for _, members := range []string{`"trigger":` + condition, `"preconditions":[` + condition + `]`} {
		spec := parsed(parseOrder([]byte(orderJSON("k", members))))
		shown := string(appendOrder(nil, &order.Order{Spec: spec, State: order.Queued}))
		if refusal := tooNew(spec, 7); refusal == nil || refusal.Field != "enforced" || tooNew(spec, 8) != nil || !strings.Contains(shown, `"enforced":true`) {
			t.Errorf("version 7 says %v, and it shows as %s", refusal, shown)
		}
		if onChain := parsed(parseOrder([]byte(orderJSON("k", strings.Replace(members, "true", "false", 1))))); spec.Equal(onChain) || spec.Plain().Enforces() {
			t.Error("it is no part of the order's content")
		}
	}
	if _, refusal := parseOrder([]byte(orderJSON("k", `"postconditions":[`+condition+`]`))); refusal == nil || refusal.Field != "postconditions[0].enforced" {
		t.Errorf("as a postcondition it gets %v", refusal)
	}
}
