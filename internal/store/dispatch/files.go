package dispatch

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// files is what the leader makes of the configurations that nodes report. Its own is one among them.
type files struct {
	// byName outlasts a connected node's silence, so that one which wakes is still known.
	byName map[string]*file
	// live are those of the nodes that still report, by name.
	live []*file
	// settled means that most voters have reported in this term. Until then the leader knows only
	// its own file, which may be the odd one.
	settled bool
	// stale asks for a comparison although no report has changed.
	stale    bool
	standing *wire.Standing
	// told holds the sessions that have the standing.
	told     map[*session]bool
	finality map[uint64]wire.Finality
	// routes and policies have the chains on which the leader's own are outvoted.
	routes, policies map[uint64]*policy.Rules
	// outvotedAt is since when its own file has been outvoted in a treasury, or zero.
	outvotedAt time.Duration
	service
}

// file is one node's configuration.
type file struct {
	pki.Identity
	*wire.Configuration
	// misplaced is how it contradicts the ledger, and odd lists the parts in which it is outvoted.
	misplaced error
	odd       []wire.Part
	// oddReceivers names the webhooks for which most nodes have another URL.
	oddReceivers []string
	// policies are those of its chains that have been decoded.
	policies map[uint64]*policy.Rules
}

// finality returns the strictest rule that any node has for a chain. No block may become final
// while it is not known.
func (l *Leader) finality(chainID uint64) (rule wire.Finality, known bool) {
	l.compareFiles()
	rule, known = l.files.finality[chainID]
	if profile, own := l.cfg.Chains[chainID]; own && !known {
		rule, known = profile.Finality(), true
	}
	return rule, known && l.files.settled
}

// namedOnly reports whether a key is kept for the orders that name it. One node's file is enough for that.
func (l *Leader) namedOnly(address common.Address) bool {
	name := wire.PartNamedOnly + address.Hex()
	for _, node := range l.files.byName {
		if wire.Digest(node.Parts, name, 0) != 0 {
			return true
		}
	}
	return l.files.byName[l.cfg.Name] == nil && slices.Contains(l.cfg.NamedOnly, address)
}

// compareFiles does little unless a report has changed, come or gone, or the version has risen.
func (l *Leader) compareFiles() {
	f := &l.files
	if !f.takeReports(l.reports) && f.settled && f.standing.Version == l.ledger.Version() {
		return
	}
	l.schedule.PolicyChanged()
	quorate := l.heardMostVoters()
	f.settled = f.settled || quorate
	placement := l.ledger.Placement()
	maps.DeleteFunc(f.byName, func(name string, node *file) bool { return !slices.Contains(f.live, node) && !l.connected(name) })
	for _, node := range f.byName {
		node.misplaced = node.Contradiction(node.Placement.Shard, &placement)
	}
	for id, ln := range l.lanes {
		ln.queue.NamedOnly = l.namedOnly(id.Signer)
	}
	f.finality = map[uint64]wire.Finality{}
	for _, node := range f.live {
		for _, rules := range node.Chains {
			f.finality[rules.ID] = f.finality[rules.ID].Stricter(rules.Finality)
		}
	}
	voting := slices.DeleteFunc(slices.Clone(f.live), func(node *file) bool { return node.misplaced != nil })
	standing := &wire.Standing{Placement: placement, Parts: prevailing(voting), Version: l.ledger.Version()}
	var tokenWarnings []wire.Warning
	for _, node := range oddTokens(voting) {
		standing.OddTokens = append(standing.OddTokens, node.Tokens)
		tokenWarnings = append(tokenWarnings, wire.Warning{Kind: wire.ConfigDiffers, Node: node.Name, Detail: "its tokens differ from other executors'"})
	}
	for _, key := range placement.Keys {
		if l.namedOnly(key.Address) {
			standing.NamedOnly = append(standing.NamedOnly, key.Address)
		}
	}
	if !reflect.DeepEqual(standing, f.standing) {
		f.standing, f.told = standing, map[*session]bool{}
		l.trackWebhooks()
	}
	for _, node := range f.live {
		node.odd = differences(node.Parts, standing.Parts)
	}
	f.routes, f.policies = f.routesInPlaceOf(l.cfg.Name), f.policiesInPlaceOf(l.cfg.Name)
	l.warnings.Set("files", slices.Concat(f.warnings(), tokenWarnings, compareReceivers(voting))...)
	if quorate {
		l.serve(voting, placement)
	}
	for _, s := range l.sessions {
		f.tell(s)
	}
}

// takeReports reports whether the files must be compared again.
func (f *files) takeReports(reports []*report) bool {
	if f.byName == nil {
		f.byName = map[string]*file{}
	}
	live := make([]*file, 0, len(reports))
	for _, r := range reports {
		if r.Config == nil {
			continue
		}
		node := f.byName[r.Name]
		if node == nil || !reflect.DeepEqual(node.Configuration, r.Config) {
			node = &file{Identity: r.Identity, policies: map[uint64]*policy.Rules{}}
			f.byName[r.Name] = node
		}
		node.Configuration, live = r.Config, append(live, node)
	}
	changed := f.stale || !slices.Equal(live, f.live)
	f.live, f.stale = live, false
	return changed
}

func (l *Leader) heardMostVoters() bool {
	heard, silent := 1, 0
	for _, view := range l.host.Stores() {
		switch name := view.Member.Name; {
		case view.Learner || name == l.cfg.Name:
		case slices.ContainsFunc(l.reports, func(r *report) bool { return r.Name == name }):
			heard++
		default:
			silent++
		}
	}
	return heard > silent
}

func (f *files) tell(s *session) {
	if f.byName[s.Name] != nil && !f.told[s] {
		maps.DeleteFunc(f.told, func(s *session, _ bool) bool { return s.closed })
		f.told[s] = true
		s.Send(&wire.Message{Standing: f.standing})
	}
}

// prevailing returns the digest that most nodes have of each part, and leaves out a part that most lack.
// Signers settle a tie, since what they permit is what happens. A pool's members that agree count as one node,
// or an old image would prevail by being scaled out.
func prevailing(nodes []*file) (parts []wire.Part) {
	var names []wire.Part
	for _, node := range nodes {
		names = append(names, node.Parts...)
	}
	for _, part := range distinct(names) {
		votes, cast := map[uint64]int{}, map[wire.Part]bool{}
		for _, node := range nodes {
			digest := wire.Digest(node.Parts, part.Name, part.ChainID)
			ballot := wire.Part{Name: pki.CertName(node.Name), Digest: digest}
			if cast[ballot] {
				continue
			}
			cast[ballot] = true
			votes[digest] += len(nodes) + 1
			if node.Role == pki.Signer {
				votes[digest]++
			}
		}
		part.Digest = slices.MaxFunc(slices.Collect(maps.Keys(votes)), func(a, b uint64) int { return cmp.Or(votes[a]-votes[b], cmp.Compare(a, b)) })
		if part.Digest != 0 {
			parts = append(parts, part)
		}
	}
	return parts
}

// distinct sorts parts in place by chain and name, and returns one of each.
func distinct(parts []wire.Part) []wire.Part {
	compare := func(a, b wire.Part) int {
		return cmp.Or(cmp.Compare(a.ChainID, b.ChainID), cmp.Compare(a.Name, b.Name))
	}
	slices.SortStableFunc(parts, compare)
	return slices.CompactFunc(parts, func(a, b wire.Part) bool { return compare(a, b) == 0 })
}

// differences returns the parts that two configurations do not share.
func differences(a, b []wire.Part) []wire.Part {
	return slices.DeleteFunc(distinct(slices.Concat(a, b)), func(part wire.Part) bool {
		return wire.Digest(a, part.Name, part.ChainID) == wire.Digest(b, part.Name, part.ChainID)
	})
}

func (f *files) warnings() (all []wire.Warning) {
	for _, node := range f.live {
		if node.misplaced != nil {
			all = append(all, wire.Warning{Kind: wire.ConfigMisplaced, Node: node.Name, Detail: "it serves nothing, because " + node.misplaced.Error()})
			continue
		}
		byChain := map[uint64][]string{}
		for _, part := range node.odd {
			byChain[part.ChainID] = append(byChain[part.ChainID], part.Name)
		}
		for chainID, names := range byChain {
			detail := "its configuration differs from most nodes' in: " + strings.Join(names, ", ")
			switch {
			case chainID == 0:
			case wire.Digest(node.Parts, wire.PartProfile, chainID) == 0:
				detail = fmt.Sprintf("its configuration lacks chain %d, which most nodes have", chainID)
			case wire.Digest(f.standing.Parts, wire.PartProfile, chainID) == 0:
				detail = fmt.Sprintf("its configuration has chain %d, which most nodes lack", chainID)
			}
			all = append(all, wire.Warning{Kind: wire.ConfigDiffers, Node: node.Name, ChainID: chainID, Detail: detail})
		}
	}
	return all
}

// oddTokens returns the executors whose tokens are not those of most: one may still take a revoked token.
func oddTokens(nodes []*file) []*file {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *file) bool { return node.Tokens == 0 })
	votes := map[uint64]int{}
	for _, node := range nodes {
		votes[node.Tokens]++
	}
	half := len(nodes) / 2
	return slices.DeleteFunc(nodes, func(node *file) bool { return votes[node.Tokens] > half })
}
