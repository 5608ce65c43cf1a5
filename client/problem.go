package client

import (
	"errors"
	"fmt"
)

// The error of a call that writes is exactly one of these, under errors.Is. If a server answered,
// it also wraps that answer as a *Problem.
var (
	// ErrNotSaved means that no try saved anything, and none still can.
	ErrNotSaved = errors.New("nothing was saved")
	// ErrUnknown means that a try may have been saved, or may yet be. Submit the same order again,
	// or cancel its key; never submit it under a new key.
	ErrUnknown = errors.New("the outcome is unknown")
	// ErrConflict means that the saved order, which comes with it, stands in the way.
	ErrConflict = errors.New("the key is taken")
)

// Problem is an RFC 9457 problem document.
type Problem struct {
	Type   string `json:"type"`
	Title  string `json:"title"`
	Status int    `json:"status"`
	// Code is stable. It is empty if something other than Kestrel answered, such as a proxy.
	Code   string `json:"code"`
	Detail string `json:"detail"`
	// Field is the path of the field at fault, such as "preconditions[1].op".
	Field string `json:"field,omitzero"`
	// Order is the saved order of a 409. In a batch it is beside the problem instead.
	Order *Order `json:"order,omitzero"`
}

func (p *Problem) Error() string {
	if p.Code == "" {
		return fmt.Sprintf("HTTP %d %s", p.Status, p.Title)
	}
	return fmt.Sprintf("%s (%d %s)", p.Detail, p.Status, p.Code)
}

// The codes of problems.
const (
	CodeInvalidJSON      = "invalid_json"       // 400
	CodeUnknownField     = "unknown_field"      // 400
	CodeRepeatedField    = "repeated_field"     // 400
	CodeMissingField     = "missing_field"      // 400
	CodeInvalidField     = "invalid_field"      // 400
	CodeUnauthorized     = "unauthorized"       // 401
	CodeForbidden        = "forbidden"          // 403
	CodeNotFound         = "not_found"          // 404
	CodeMethodNotAllowed = "method_not_allowed" // 405
	CodeRequestTimeout   = "request_timeout"    // 408
	CodeConflict         = "conflict"           // 409
	CodeCancelled        = "cancelled"          // 409
	CodeStaleRevision    = "stale_revision"     // 409
	CodeTooLate          = "too_late"           // 409
	CodeAlreadyConfirmed = "already_confirmed"  // 409
	CodeCursorGone       = "cursor_gone"        // 410
	CodeTooLarge         = "too_large"          // 413
	CodeUnknownChain     = "unknown_chain"      // 422
	CodePolicy           = "policy"             // 422
	CodeExpired          = "expired"            // 422
	CodeOverloaded       = "overloaded"         // 429
	CodeUnavailable      = "unavailable"        // 503
	CodeDiskFull         = "disk_full"          // 503
	CodeOutcomeUnknown   = "outcome_unknown"    // 504
)
