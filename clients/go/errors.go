package tallytree

import (
	"errors"
	"fmt"
)

// ErrClosed reports a call on a closed Client.
var ErrClosed = errors.New("tallytree: the client is closed")

// unexpectedResponse is the code of a reply that is no problem document, such as a proxy's.
const unexpectedResponse = "unexpected_response"

// APIError is a refusal that an immediate retry cannot fix.
type APIError struct {
	// Code is a problem code of the HTTP API, such as unknown_sale or key_reused. An argument that
	// the client refuses to send has invalid_request.
	Code   string `json:"code"`
	Detail string `json:"detail"`
}

func (e *APIError) Error() string {
	if e.Detail == "" {
		return "tallytree: " + e.Code
	}
	return "tallytree: " + e.Code + ": " + e.Detail
}

// UnknownOutcomeError reports a call that ended after its request was sent, so the key may hold a
// seat. Repeat the call with the same key, or void the key.
type UnknownOutcomeError struct {
	// Sale is TOUR/SALE,SALE,... after ClaimBest and VoidAll.
	Sale, Key string
	// Cause is the context's error, ErrClosed, or the failure of the last attempt.
	Cause error
}

func (e *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("tallytree: unknown outcome for key %q of sale %q: %v", e.Key, e.Sale, e.Cause)
}

func (e *UnknownOutcomeError) Unwrap() error { return e.Cause }

// attemptContext decides what a reply proves about a call.
type attemptContext struct {
	operation string
	// hasOtherAttempts is true if the call was also sent earlier or on another connection.
	hasOtherAttempts bool
}

// isConclusive returns whether a reply's code also holds for the other attempts of its call. One
// that is still pending can reach the sale after its creation, its opening or an edit, and the key
// after its next claim.
func (a attemptContext) isConclusive(code string, isFinal bool) bool {
	switch code {
	case "ok", "granted", "waitlisted", "sold_out", "closed", "confirmed", "released", "expired", "voided",
		"key_reused", "invalid_request":
		return true
	case "memory_full":
		// The cluster itself can have another copy of the request.
		return false
	case "unknown_sale", "no_seat", "no_holds", "hold_mismatch", "data_loss":
		// A confirmation names its hold, so it cannot take effect on a later one.
		if a.operation == "confirm" || a.operation == "lookup" || a.operation == "read" {
			return true
		}
	}
	return isFinal || !a.hasOtherAttempts || a.operation == "changes"
}

// qualifyError turns a refusal that is not conclusive into an *UnknownOutcomeError.
func (a attemptContext) qualifyError(err error) error {
	if refusal, ok := err.(*APIError); ok && !a.isConclusive(refusal.Code, false) {
		return &UnknownOutcomeError{Cause: err}
	}
	return err
}

// interpretOutcome returns the result or error for an element of a batch reply, whose seat or
// position is number.
func (a attemptContext) interpretOutcome(outcome *outcome, number int64) (Result, error) {
	if outcome.isRetryable() {
		return Result{}, &transientError{&APIError{outcome.Code, outcome.Detail}, outcome.RetryAfterMs}
	} else if !a.isConclusive(outcome.Code, outcome.Final) {
		return Result{}, &UnknownOutcomeError{Cause: &APIError{outcome.Code, outcome.Detail}}
	}
	return outcome.buildResult(number)
}

// attachKey copies an *UnknownOutcomeError with sale and key set, and returns other errors unchanged.
func attachKey(err error, sale, key string) error {
	if unknown, ok := err.(*UnknownOutcomeError); ok {
		return &UnknownOutcomeError{sale, key, unknown.Cause}
	}
	return err
}
