package api

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var guardAddress = common.Address{0x6a}

func TestAnOrderThatCannotGoItsWayIsRefusedByName(t *testing.T) {
	rules := policy.Rules{Guard: guardAddress, MaxGas: 1 << 24, Allow: []policy.Allow{
		{To: common.HexToAddress(contract)}, {To: common.HexToAddress(contract), Selectors: [][4]byte{{1, 2, 3, 4}}, Guarded: true},
	}, Updates: []policy.Update{{Feed: order.Feed{Source: "prices", ID: "ETH"}}}}
	cluster := &config.Cluster{
		Shards: 1, Keys: []config.Key{{Address: signerAddress}}, Sources: []config.Source{{Name: "prices"}},
		Chains: []config.Chain{{Profile: chain.Profile{ID: 9001}, Policy: rules}},
	}
	const guarded, appends = `"data":"0x01020304",`, `"append":{"source":"prices","id":"ETH"}`
	const after = `"postconditions":[{"to":"` + contract + `","op":"eq","value":1}]`
	const bare, unverified = `"append":{"source":"prices","id":"BTC"}`, `append: source "prices" has no update call for id "BTC"` // Bug 247.
	const bareCondition = `{"to":"` + contract + `","op":"eq","value":1,` + guarded + bare + `}`
	named := `"signer":"` + signerAddress.Hex() + `",`
	large := strings.Repeat(`{"to":"`+contract+`","op":"eq","value":1,"data":"0x`+strings.Repeat("00", 16<<10)+`"},`, 8)
	for members, want := range map[string]string{
		guarded + bare:                                 unverified,
		`"data":"0x04030201",` + bare:                  unverified,
		`"preconditions":[` + bareCondition + `]`:      unverified,
		guarded + bare + `,"trigger":` + bareCondition: "",
		guarded + after:                                "",
		guarded + `"gas_limit":16777216`:               "gas_limit: 16777216 is above the limit of 16252928 for a guarded order",
		guarded + named + appends:                      "",
		`"data":"0x04030201",` + appends:               "",
		after:                                          "postconditions: only the guard checks them, and no allow entry",
		guarded + named + after:                        "postconditions: only the guard checks them, and an order that names its signer",
		guarded + appends:                              "",
		guarded + `"preconditions":[` + strings.TrimSuffix(large, ",") + `]`: "data: a guarded order's conditions travel with its call",
	} {
		refusal := forbids(cluster, parsed(parseOrder([]byte(orderJSON("k", members)))))
		if (refusal == nil) != (want == "") || refusal != nil && (refusal.Code != client.CodePolicy || !strings.HasPrefix(refusal.Detail, want)) {
			t.Errorf("%.100s: got %v, want %q", members, refusal, want)
		}
	}
}

func TestAMemberShowsItsOwnLogsAndWhyEachTryWasSkipped(t *testing.T) {
	r := newRig(t, 1, func(r *rig) {
		r.deps.Logs = func(context.Context, uint64, *order.Inclusion) ([]chain.Log, error) {
			return []chain.Log{{Index: 10}, {Index: 11}, {Index: 12}, {Index: 13}}, nil
		}
	})
	member := signedOrder(7)
	member.State, member.Seat = order.Included, &order.Seat{Guard: guardAddress, Place: 1, Members: 2}
	member.Inclusion = &order.Inclusion{Outcome: order.CallSucceeded, Hash: common.Hash{1}, Record: &order.Record{FirstLog: 2, Logs: 1}}
	for outcome := contracts.Reverted; outcome <= contracts.PostconditionUnread; outcome++ {
		skipped := order.Inclusion{Outcome: order.Skipped, Hash: common.Hash{2}, Revert: "why", Record: &order.Record{Outcome: outcome}}
		member.Tries = append(member.Tries, order.Try{Inclusion: skipped, Seat: member.Seat, Open: true, Failure: order.Failure{Reason: order.PreconditionFailed}})
	}
	r.always(wire.Reply{Orders: []order.Redacted{order.Redact(member)}})
	shown := as[client.Order](t, r.expect("GET /v1/orders/k?include=logs", "", http.StatusOK, ""))
	if len(shown.Logs) != 1 || shown.Logs[0].LogIndex != 12 || *shown.Carrier != (client.Seat{Guard: guardAddress, Place: 1, Size: 2}) {
		t.Errorf("it has the logs %+v and the seat %+v", shown.Logs, shown.Carrier)
	}
	for _, try := range shown.Tries {
		if try.Outcome != "skipped" || try.SkipReason == "" || try.RevertReason != "" || !try.Open || try.Carrier == nil {
			t.Errorf("a skipped try shows as %+v", try)
		}
	}
}

func TestACarriersHashFindsTheFirstMemberThatATokenMayRead(t *testing.T) {
	secrets := map[string]string{}
	r := newRig(t, 1, func(r *rig) {
		r.deps.FindTx = func(context.Context, common.Hash) (order.Slot, error) { return order.Slot{}, chain.ErrNotFound }
		for _, prefix := range []string{"", "b", "c"} {
			secrets[prefix] = must.Get(tokens.Add(r.deps.Node.TokensFile, tokens.Token{Name: "team" + prefix, Scope: tokens.Read, Prefix: prefix}))
		}
	})
	carrier := signedOrder(7)
	carrier.Spec.Key, carrier.Manifest = order.CarrierKey(common.Hash{1}), &order.Manifest{Members: []order.Member{{Key: "a1"}, {Key: "b1"}, {Key: "b2"}}}
	r.play(func(_ int, request *wire.Request) *wire.Reply {
		if request.Get != nil {
			return &wire.Reply{Orders: []order.Redacted{order.Redact(openOrder(request.Get.Key))}}
		}
		return &wire.Reply{Orders: []order.Redacted{order.Redact(carrier)}}
	})
	lookUp := func(prefix string) reply {
		request := r.request("GET /v1/transactions/"+common.Hash{1}.Hex(), "")
		request.Header.Set("Authorization", "Bearer "+secrets[prefix])
		return r.send(request)
	}
	all := []client.Member{{Key: "a1"}, {Key: "b1"}, {Key: "b2"}}
	for prefix, want := range map[string][]client.Member{"": all, "b": all[1:]} {
		if found := as[client.Order](t, lookUp(prefix)); found.Key != want[0].Key || !slices.Equal(found.Members, want) {
			t.Errorf("with the prefix %q it finds %s, among %v", prefix, found.Key, found.Members)
		}
	}
	if got := lookUp("c"); got.status != http.StatusForbidden {
		t.Errorf("a stranger gets %d: %s", got.status, got.body)
	}
	if found := must.Get(r.client().Order(t.Context(), carrier.Spec.Key)); found.Key != "a1" {
		t.Errorf("the carrier's key finds %s", found.Key)
	}
	journal := as[client.JournalPage](t, r.expect("GET /v1/lanes/9001/"+signerAddress.Hex()+"/journal", "", http.StatusOK, ""))
	if !slices.Equal(journal.Slots[0].Members, all) {
		t.Errorf("the journal has %+v", journal.Slots)
	}
	// Bug 417: a lost carrier has no record, and only some of its members may be known.
	r.always(wire.Reply{Orders: []order.Redacted{order.Redact(openOrder("a1")), order.Redact(openOrder("b2"))}})
	for prefix, want := range map[string]string{"": "a1", "b": "b2"} {
		if found := as[client.Order](t, lookUp(prefix)); found.Key != want || found.Members != nil {
			t.Errorf("with the prefix %q a lost carrier's hash finds %s, among %v", prefix, found.Key, found.Members)
		}
	}
	if got := lookUp("c"); got.status != http.StatusForbidden {
		t.Errorf("a stranger gets %d for a lost carrier: %s", got.status, got.body)
	}
}

// Bug 519.
func TestACarrierShowsItsOwnFeeAndWhatItDidForEachMember(t *testing.T) {
	r := newRig(t, 1, func(r *rig) {
		r.deps.FindTx = func(context.Context, common.Hash) (order.Slot, error) { return order.Slot{}, chain.ErrNotFound }
	})
	mined := func(outcome order.Outcome, hash byte, fee uint64) *order.Inclusion {
		return &order.Inclusion{Outcome: outcome, Hash: common.Hash{hash}, GasUsed: fee, Fee: *uint256.NewInt(fee), Record: &order.Record{Outcome: contracts.TimePassed}}
	}
	carrier, ran, skipped, lapsed := signedOrder(7), signedOrder(7), signedOrder(8), signedOrder(9)
	carrier.Spec.Key, carrier.Manifest = order.CarrierKey(common.Hash{1}), &order.Manifest{Members: []order.Member{{Key: "ran"}, {Key: "skipped"}, {Key: "lapsed"}}}
	carrier.State, carrier.Inclusion, ran.Inclusion = order.Confirmed, mined(order.CallSucceeded, 1, 100), mined(order.CallSucceeded, 1, 60)
	skipped.Tries, lapsed.Tries = []order.Try{{Slot: carrier.Slot(), Inclusion: *mined(order.Skipped, 1, 30)}}, []order.Try{{Slot: carrier.Slot()}}
	lapsed.State, lapsed.Inclusion = order.Confirmed, mined(order.CallSucceeded, 2, 70)
	r.play(func(_ int, request *wire.Request) *wire.Reply {
		found := carrier
		if request.Get != nil {
			found = map[string]*order.Order{"ran": ran, "skipped": skipped, "lapsed": lapsed}[request.Get.Key]
		}
		return &wire.Reply{Orders: []order.Redacted{order.Redact(found)}}
	})
	line := "GET /v1/carriers/" + common.Hash{1}.Hex()
	shown := as[client.Carrier](t, r.expect(line, "", http.StatusOK, ""))
	if shown.FeePaid != "100" || shown.Outcome != "succeeded" || shown.Nonce != 7 || len(shown.Attempts) == 0 || !slices.Equal(shown.Riders, []client.Rider{
		{Member: client.Member{Key: "ran"}, State: client.Sent, Outcome: "succeeded", GasUsed: 60, FeePaid: "60"},
		{Member: client.Member{Key: "skipped"}, State: client.Sent, Outcome: "skipped", SkipReason: "time_passed", GasUsed: 30, FeePaid: "30"},
		{Member: client.Member{Key: "lapsed"}, State: client.Confirmed},
	}) {
		t.Errorf("it shows as %+v", shown)
	}
	r.always(wire.Reply{Orders: []order.Redacted{order.Redact(ran)}})
	r.expect(line, "", http.StatusNotFound, client.CodeNotFound)
}

func TestFeesThatNoListedTryPaidAreShown(t *testing.T) {
	saved := signedOrder(7)
	saved.Inclusion = &order.Inclusion{Outcome: order.CallSucceeded, Hash: common.Hash{1}, Fee: *uint256.NewInt(100), Unshared: uint256.NewInt(3)}
	saved.Forgotten = &order.Forgotten{Tries: 2, Fees: *uint256.NewInt(20), UpdateFees: *uint256.NewInt(9)}
	shown := as[client.Order](t, reply{body: appendOrder(nil, saved)})
	if shown.FeePaid != "120" || shown.UnsharedFee != "3" || shown.Omitted != (client.Omitted{Tries: 2, FeePaid: "20", UpdateFee: "9"}) {
		t.Errorf("it shows as %+v", shown)
	}
}
