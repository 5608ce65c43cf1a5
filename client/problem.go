package client

import (
	"errors"
	"fmt"
	"net/http"
)

// The error of a call that writes is exactly one of these, under errors.Is. If a server answered,
// it also wraps that answer as a *Problem.
var (
	// ErrNotSaved means that no try saved anything, and none still can.
	ErrNotSaved = errors.New("nothing was saved")
	// ErrUnknown means that a try may have been saved, or may yet be. Submit the same order again,
	// or cancel its key; never submit it under a new key.
	ErrUnknown = errors.New("the outcome is unknown")
	// ErrConflict means that the saved order, which comes with it, stands in the way. For a change
	// of settings, their version does.
	ErrConflict = errors.New("what is saved stands in the way")
)

// ErrRefused comes with ErrNotSaved or ErrUnknown, and means that the same request would be refused again. With ErrUnknown,
// an earlier try may have been saved all the same: mend the cause and use the same key, or cancel that key.
var ErrRefused = errors.New("the last try was refused")

// Is reports whether target is ErrRefused, and the problem is one of Kestrel's that lasts until its cause is mended.
func (p *Problem) Is(target error) bool {
	return target == ErrRefused && p.Code != "" && settles(p.Status) && p.Status != http.StatusConflict
}

// ProblemHeader repeats a problem's code. Only Kestrel sends it, which tells its refusals from a gateway's.
const ProblemHeader = "Kestrel-Problem"

// PeerHeader has the address that a request came from, in a reply that refuses anything. Unless that is the client's own, a
// gateway may have made an earlier try by itself.
const PeerHeader = "Kestrel-Peer"

// Problem is an RFC 9457 problem document.
type Problem struct {
	Type   string `json:"type"`
	Title  string `json:"title"`
	Status int    `json:"status"`
	// Code is stable. It is empty if something other than Kestrel answered, such as a proxy.
	Code   string `json:"code" jsonschema:"format=code"`
	Detail string `json:"detail"`
	// Field is the path of the field at fault, such as "preconditions[1].op".
	Field string `json:"field,omitzero"`
	// Order is the saved order of a 409. In a batch it is beside the problem instead.
	Order *Order `json:"order,omitzero"`
	// Position comes with stale_position, and is the one to send instead.
	Position string `json:"position,omitzero"`
}

func (p *Problem) Error() string {
	if p.Code == "" {
		return fmt.Sprintf("HTTP %d %s", p.Status, p.Title)
	}
	return fmt.Sprintf("%s (%d %s)", p.Detail, p.Status, p.Code)
}

// The codes of problems.
const (
	CodeInvalidJSON      = "invalid_json"
	CodeUnknownField     = "unknown_field"
	CodeRepeatedField    = "repeated_field"
	CodeMissingField     = "missing_field"
	CodeInvalidField     = "invalid_field"
	CodeUnauthorized     = "unauthorized"
	CodeForbidden        = "forbidden"
	CodeNotFound         = "not_found"
	CodeMethodNotAllowed = "method_not_allowed"
	CodeRequestTimeout   = "request_timeout"
	CodeConflict         = "conflict"
	CodeCancelled        = "cancelled"
	CodeStaleRevision    = "stale_revision"
	CodeTooLate          = "too_late"
	CodeAlreadyConfirmed = "already_confirmed"
	CodeStaleSettings    = "stale_settings"
	CodeStalePosition    = "stale_position"
	CodeVersionRequired  = "version_required"
	CodeCursorGone       = "cursor_gone"
	CodeTooLarge         = "too_large"
	CodeUnknownChain     = "unknown_chain"
	CodeUnknownSigner    = "unknown_signer"
	CodeUnknownSource    = "unknown_source"
	CodePolicy           = "policy"
	CodeExpired          = "expired"
	CodeNeedsUpgrade     = "needs_upgrade"
	CodeOverloaded       = "overloaded"
	CodeUnavailable      = "unavailable"
	CodeDiskFull         = "disk_full"
	CodeOutcomeUnknown   = "outcome_unknown"
)

var statusOf = map[string]int{
	CodeInvalidJSON:      http.StatusBadRequest,
	CodeUnknownField:     http.StatusBadRequest,
	CodeRepeatedField:    http.StatusBadRequest,
	CodeMissingField:     http.StatusBadRequest,
	CodeInvalidField:     http.StatusBadRequest,
	CodeUnauthorized:     http.StatusUnauthorized,
	CodeForbidden:        http.StatusForbidden,
	CodeNotFound:         http.StatusNotFound,
	CodeMethodNotAllowed: http.StatusMethodNotAllowed,
	CodeRequestTimeout:   http.StatusRequestTimeout,
	CodeConflict:         http.StatusConflict,
	CodeCancelled:        http.StatusConflict,
	CodeStaleRevision:    http.StatusConflict,
	CodeTooLate:          http.StatusConflict,
	CodeAlreadyConfirmed: http.StatusConflict,
	CodeStaleSettings:    http.StatusConflict,
	CodeStalePosition:    http.StatusConflict,
	CodeVersionRequired:  http.StatusConflict,
	CodeCursorGone:       http.StatusGone,
	CodeTooLarge:         http.StatusRequestEntityTooLarge,
	CodeUnknownChain:     http.StatusUnprocessableEntity,
	CodeUnknownSource:    http.StatusUnprocessableEntity,
	CodeUnknownSigner:    http.StatusUnprocessableEntity,
	CodePolicy:           http.StatusUnprocessableEntity,
	CodeExpired:          http.StatusUnprocessableEntity,
	CodeNeedsUpgrade:     http.StatusUnprocessableEntity,
	CodeOverloaded:       http.StatusTooManyRequests,
	CodeUnavailable:      http.StatusServiceUnavailable,
	CodeDiskFull:         http.StatusServiceUnavailable,
	CodeRecovering:       http.StatusGatewayTimeout,
	CodeOutcomeUnknown:   http.StatusGatewayTimeout,
}

// NewProblem returns the problem with this code, as the API would send it.
func NewProblem(code, detail string) *Problem {
	status := statusOf[code]
	return &Problem{Type: "about:blank", Title: http.StatusText(status), Status: status, Code: code, Detail: detail}
}
