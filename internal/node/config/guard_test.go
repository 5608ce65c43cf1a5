package config

import (
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	theGuard = "0x0000000000000000000000000000000000001111"
	theVenue = "0x0000000000000000000000000000000000002222"
	toVenue  = "to = '" + theVenue + "'\n"
)

// withGuard returns the example with a guard, unless that is empty, and more allow entries.
func withGuard(guard string, entries ...string) []byte {
	var lines string
	if guard != "" {
		lines = "guard = '" + guard + "'\n"
	}
	for _, entry := range entries {
		lines += "[[chain.allow]]\n" + entry + "\n"
	}
	return []byte(strings.Replace(example, "[[chain.allow]]", lines+"[[chain.allow]]", 1))
}

func TestOnlyTheFunctionsOfAGuardedEntryGoThroughTheGuard(t *testing.T) {
	rules := must.Get(Parse(FileName, withGuard(theGuard, toVenue, toVenue+"selectors = ['0x01020304']\nguarded = true"))).Chains[0].Policy
	venue := common.HexToAddress(theVenue)
	if rules.Guard != common.HexToAddress(theGuard) || !rules.Guards(order.Call{To: venue, Data: []byte{1, 2, 3, 4, 5}}) {
		t.Errorf("the guarded function goes plain: %+v", rules)
	}
	if rules.Batches(order.Call{To: venue, Data: []byte{1, 2, 3, 4}}) {
		t.Error("it is batched, although no entry says so")
	}
	for _, plain := range []order.Call{{To: venue}, {To: venue, Data: []byte{4, 3, 2, 1}}, {To: common.Address{1}, Data: []byte{1, 2, 3, 4}}} {
		if rules.Guards(plain) {
			t.Errorf("%+v is guarded", plain)
		}
	}
	if err := rules.Call(order.Call{To: rules.Guard}); err == nil || !strings.Contains(err.Error(), "the chain's guard") {
		t.Errorf("a call to the guard: %v", err)
	}
}

func TestAMistakeAboutTheGuardIsNamed(t *testing.T) {
	key := must.Get(Parse(FileName, []byte(example))).Addresses()[0]
	update := "\n[[source]]\nname = 'prices'\nurl = 'https://prices.example'\n[[source.update]]\ndata = '0x01020304'\nto = '" + theGuard + "'\n"
	for want, text := range map[string][]byte{
		"guarded: the chain has no guard":     withGuard("", toVenue+"guarded = true"),
		"guarded: cannot go with no_code":     withGuard(theGuard, toVenue+"guarded = true\nno_code = true"),
		"batched: needs guarded = true":       withGuard(theGuard, toVenue+"batched = true"),
		"reverts_without_gas: needs batched":  withGuard(theGuard, toVenue+"guarded = true\nreverts_without_gas = true"),
		"to: is the chain's guard":            withGuard(theGuard, "to = '"+theGuard+"'"),
		"guard: is the zero address":          withGuard(common.Address{}.Hex()),
		"guard: is one of the cluster's keys": withGuard(key.Hex()),
		"guard: a source's update":            append(withGuard(theGuard), update...),
	} {
		if _, err := Parse(FileName, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// A build of version 5 knows no guard, so a file that names none must have the parts that it had.
func TestNodesCompareTheirGuardsAndRoutesInAPartOfItsOwn(t *testing.T) {
	const guarded, oneFunction = toVenue + "guarded = true\n", "selectors = ['0x01020304']\n"
	plain := must.Get(Parse(FileName, withGuard("", toVenue))).Describe().Parts
	digest := func(guard string, entries ...string) uint64 {
		parts := must.Get(Parse(FileName, withGuard(guard, entries...))).Describe().Parts
		if rest := slices.DeleteFunc(slices.Clone(parts), func(p wire.Part) bool { return p.Name == wire.PartGuard }); !slices.Equal(rest, plain) {
			t.Errorf("%q changes another part", entries)
		}
		return wire.Digest(parts, wire.PartGuard, 8453)
	}
	if digest("", toVenue) != 0 || digest(theGuard, guarded) != digest(theGuard, guarded+oneFunction, toVenue, guarded) {
		t.Error("files of one meaning differ")
	}
	different := []uint64{0, digest(theGuard, guarded+"batched = true"), digest(theGuard, toVenue), digest(theGuard, guarded), digest(theGuard, toVenue, guarded+oneFunction), digest(common.Address{3}.Hex(), guarded)}
	if slices.Sort(different); len(slices.Compact(different)) != 6 {
		t.Error("files with different guards or routes agree")
	}
}

func TestTheTablesThatNameAFunctionDecideWhetherItIsBatched(t *testing.T) {
	const one, guarded, batched = "selectors = ['0x01020304']\n", toVenue + "guarded = true\n", toVenue + "guarded = true\nbatched = true\n"
	type batches struct{ named, others bool }
	digests := map[batches]uint64{}
	for _, c := range []struct {
		entries []string
		want    batches
	}{
		{[]string{batched, guarded + one + "batched = false"}, batches{others: true}},
		{[]string{toVenue + one + "batched = false", batched}, batches{others: true}},
		{[]string{guarded, batched + one}, batches{named: true}},
		{[]string{guarded, batched + one, guarded + one}, batches{}},
		{[]string{batched, guarded}, batches{}},
		{[]string{batched, batched + one}, batches{true, true}},
		{[]string{batched}, batches{true, true}},
	} {
		cluster := must.Get(Parse(FileName, withGuard(theGuard, c.entries...)))
		told := cluster.Describe()
		var heard policy.Rules
		for _, entry := range told.Chains[0].Guarded {
			heard.Allow = append(heard.Allow, policy.Allow{To: entry.To, Selectors: entry.Selectors, Guarded: true, Batched: entry.Batched})
		}
		venue := common.HexToAddress(theVenue)
		for _, rules := range []*policy.Rules{&cluster.Chains[0].Policy, &heard} {
			got := batches{rules.Batches(order.Call{To: venue, Data: []byte{1, 2, 3, 4}}), rules.Batches(order.Call{To: venue, Data: []byte{4, 3, 2, 1}})}
			if got != c.want {
				t.Errorf("%q batches %+v", c.entries, got)
			}
		}
		digest := wire.Digest(told.Parts, wire.PartGuard, 8453)
		for meaning, other := range digests {
			if (meaning == c.want) != (other == digest) {
				t.Errorf("nodes wrongly compare %q with a file that batches %+v", c.entries, meaning)
			}
		}
		digests[c.want] = digest
	}
}

func TestEveryTableThatNamesAFunctionMustDeclareThatItRevertsWithoutGas(t *testing.T) {
	const one, batched = "selectors = ['0x01020304']\n", toVenue + "guarded = true\nbatched = true\n"
	const declared = batched + "reverts_without_gas = true\n"
	undeclared := must.Get(Parse(FileName, withGuard(theGuard, batched))).Describe()
	for _, c := range []struct {
		entries       []string
		named, others bool
	}{
		{[]string{declared}, true, true},
		{[]string{declared, batched}, false, false},
		{[]string{declared, batched + one}, false, true},
		{[]string{batched, declared + one}, true, false},
		{[]string{batched, declared + one, batched + one}, false, false},
	} {
		cluster := must.Get(Parse(FileName, withGuard(theGuard, c.entries...)))
		reverts := func(selector ...byte) bool {
			return cluster.Chains[0].Policy.RevertsWithoutGas(order.Call{To: common.HexToAddress(theVenue), Data: selector})
		}
		if reverts(1, 2, 3, 4) != c.named || reverts(4, 3, 2, 1) != c.others {
			t.Errorf("%q is misread", c.entries)
		}
		if slices.Equal(cluster.Describe().Parts, undeclared.Parts) == (c.named || c.others) {
			t.Errorf("nodes wrongly compare %q with a file that declares nothing", c.entries)
		}
	}
}
