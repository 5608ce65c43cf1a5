package api

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// unknownVersion stands for a shard that did not answer when a chain's version was read.
const unknownVersion = "x"

// version is the API's settings_version: each shard's own number, joined by dots. A lane has one.
type version []*uint64

func (v version) String() string {
	parts := make([]string, len(v))
	for i, number := range v {
		parts[i] = unknownVersion
		if number != nil {
			parts[i] = strconv.FormatUint(*number, 10)
		}
	}
	return strings.Join(parts, ".")
}

func parseVersion(text string) (v version, ok bool) {
	for part := range strings.SplitSeq(strings.TrimSpace(text), ".") {
		switch number, err := strconv.ParseUint(part, 10, 64); {
		case err == nil:
			v = append(v, &number)
		case part == unknownVersion:
			v = append(v, nil)
		default:
			return nil, false
		}
	}
	return v, true
}

// settingsChange is a PATCH.
type settingsChange struct {
	wire.Configure
	// seen is the version that the client sent, if it did.
	seen version
}

var settingsRule = ruleFor[client.Settings]("SettingsInput")

func parseSettings(body []byte) (change settingsChange, refusal *client.Problem) {
	settings, refusal := decode[client.Settings](body, settingsRule)
	if refusal != nil {
		return change, refusal
	}
	ceiling := func(a client.Amount) *uint64 {
		if a == "" {
			return nil
		}
		return new(a.Big().Uint64())
	}
	change.Mode, _ = order.ParseMode(string(settings.Mode))
	change.CallCeiling, change.NoopCeiling = ceiling(settings.FeeCeiling), ceiling(settings.NoopFeeCeiling)
	change.seen, _ = parseVersion(settings.Version)
	if change.Configure == (wire.Configure{}) {
		refusal = problem(client.CodeMissingField, "give at least one of mode, fee_ceiling and noop_fee_ceiling")
	}
	return change, refusal
}

// settingsIn finds a lane's settings, or a whole chain's.
func settingsIn(overview *wire.Overview, id order.LaneID) (settings order.Settings, found bool) {
	if !id.IsWholeChain() {
		if i := findLane(overview, id); i >= 0 {
			return overview.Lanes[i].Lane.Settings(), true
		}
	} else if i := findChain(overview, id.ChainID); i >= 0 {
		return overview.Chains[i].Chain.Settings(), true
	}
	return settings, false
}

func (s *server) setLane(x *exchange) *client.Problem {
	lane, badLane := s.laneID(x)
	change, badBody := parseSettings(x.body)
	if refusal := cmp.Or(badLane, badBody); refusal != nil {
		return refusal
	}
	shard, refusal := s.ownerOf(x, lane)
	if refusal != nil {
		return refusal
	}
	change.Lane = lane
	overviews, refusal := s.configure(x, []*storeclient.Shard{shard}, change)
	if refusal != nil {
		return refusal
	}
	return sendLane(x, overviews[0], lane)
}

func (s *server) setChain(x *exchange) *client.Problem {
	id, badChain := s.chainID(x)
	change, badBody := parseSettings(x.body)
	if refusal := cmp.Or(badChain, badBody); refusal != nil {
		return refusal
	}
	change.Lane.ChainID = id
	overviews, refusal := s.configure(x, s.Store.Shards, change)
	if refusal == nil {
		x.sendValue(s.chainOf(id, overviews))
	}
	return refusal
}

// configure makes a change on every shard that answers, or on none if any shard's settings forbid it.
// Each write names the version that it was judged against, so it cannot take effect after another change.
func (s *server) configure(x *exchange, shards []*storeclient.Shard, change settingsChange) ([]*wire.Overview, *client.Problem) {
	if refusal := s.checkCeilings(&change.Configure); refusal != nil {
		return nil, refusal
	}
	change.By = x.token.Name
	if change.seen == nil {
		change.seen = make(version, len(shards))
	} else if len(change.seen) != len(shards) {
		return nil, fieldProblem(client.CodeInvalidField, "settings_version", "is not a version of these settings")
	}
	overviews, refusals := awaitOverviews(x.request.Context(), shards)
	writes := make([]wire.Configure, len(shards))
	for i, overview := range overviews {
		if overview == nil {
			continue
		}
		var refusal *client.Problem
		if writes[i], refusal = s.judge(change.Configure, change.seen[i], overview); refusal != nil {
			return nil, refusal
		}
	}
	refusals = onEach(shards, func(shard *storeclient.Shard) *client.Problem {
		i := slices.Index(shards, shard)
		if refusals[i] == nil {
			overviews[i], refusals[i] = s.writeSettings(x, shard, &writes[i])
		}
		return refusals[i]
	})
	refusal := cmp.Or(refusals...)
	if refusal != nil && len(shards) > 1 && slices.ContainsFunc(refusals, func(p *client.Problem) bool { return p == nil || p.Code == client.CodeOutcomeUnknown }) {
		refusal = problem(client.CodeOutcomeUnknown, "the change may have reached only some shards; send the same request again, to any executor")
	}
	return overviews, refusal
}

func (s *server) checkCeilings(change *wire.Configure) *client.Problem {
	chain := s.Node.Current().Chain(change.Lane.ChainID)
	if chain == nil {
		return problem(client.CodeNotFound, "chain %d has left the configuration", change.Lane.ChainID)
	}
	configured := chain.Policy.Ceilings
	check := func(field string, asked *uint64, most uint64) *client.Problem {
		if asked == nil || *asked <= most {
			return nil
		}
		return fieldProblem(client.CodePolicy, field, "%d wei is above the configured ceiling of %d; to go higher, raise %s in the configuration", *asked, most, field)
	}
	return cmp.Or(check("fee_ceiling", change.CallCeiling, configured.Call), check("noop_fee_ceiling", change.NoopCeiling, configured.Noop))
}

// judge returns one shard's write, or why there may be none. seen is nil if the client named no version.
func (s *server) judge(change wire.Configure, seen *uint64, overview *wire.Overview) (wire.Configure, *client.Problem) {
	current, found := settingsIn(overview, change.Lane)
	change.Version = cmp.Or(seen, &current.Version)
	switch {
	case !found:
		return change, problem(client.CodeNotFound, "shard %d has no such lane or chain", overview.Shard)
	case overview.Recovering && change.Resumes() && strings.HasSuffix(current.Halt, wire.RecoveryHint):
		return change, problem(client.CodeConflict, "shard %d has gone back in time, and only its recovery can clear the halt: run kestrel recover", overview.Shard)
	case change.InForce(current):
	case *change.Version != current.Version:
		return change, problem(client.CodeStaleSettings, "the settings have changed, or a halt has begun, since that version was read; read them again")
	case seen != nil:
	case current.Halt != "" && change.Resumes():
		return change, problem(client.CodeVersionRequired, "clearing a halt needs the settings_version that is shown with it; the halt is: %s", current.Halt)
	case change.Loosens(current):
		return change, problem(client.CodeVersionRequired, "resuming, or raising a ceiling, needs the settings_version that is shown with the settings, so that a delayed request cannot undo a later change")
	case s.changedWhilePaused(current.Changed, overview.Now):
		return change, problem(client.CodeUnavailable, "this executor was paused, and the settings may have changed since the request was sent; read them again, and send settings_version")
	}
	return change, nil
}

func (s *server) changedWhilePaused(changed order.Change, leaderNow order.Time) bool {
	since, paused := s.limits.pauses.backlog(time.Now())
	return paused && leaderNow.Std().Sub(changed.At.Std()) <= time.Since(since)
}

func (s *server) writeSettings(x *exchange, shard *storeclient.Shard, change *wire.Configure) (*wire.Overview, *client.Problem) {
	reply, _, refusal := x.change(shard, wire.Request{Configure: change})
	if refusal != nil {
		return nil, refusal
	}
	if now, _ := settingsIn(reply.Overview, change.Lane); !change.InForce(now) {
		return nil, problem(client.CodeOutcomeUnknown, "another change or a halt came at the same moment, and it stands; read the settings again")
	}
	s.Node.Log.Info("settings changed", "by", change.By, "shard", shard.Number, "path", x.request.URL.Path, "settings", string(x.body))
	return reply.Overview, nil
}
