package tallytree

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const maxBatchSize = 1000

// The states of a call.
const (
	callQueued int32 = iota
	callSent
	callCancelled
	callCompleted
)

type arguments struct {
	key       string
	quantity  int
	expiresAt time.Time
}

type call struct {
	arguments
	previous *call
	state    atomic.Int32
	result   Result
	err      error
	done     chan struct{}
}

var callPool = sync.Pool{New: func() any { return &call{done: make(chan struct{}, 1)} }}

// complete passes ownership of the call back to its caller. It returns false if the caller has left.
func (c *call) complete(result Result, err error) bool {
	if c.state.Swap(callCompleted) == callCancelled {
		return false
	}
	c.result, c.err = result, err
	c.done <- struct{}{}
	return true
}

func (c *Client) submitCall(ctx context.Context, id queueID, arguments arguments) (Result, error) {
	if err := validateKey(id.sale, arguments.key); err != nil {
		return Result{}, err
	}
	if err := c.checkContext(ctx); err != nil {
		return Result{}, err
	}
	pending := callPool.Get().(*call)
	pending.arguments = arguments
	pending.state.Store(callQueued)
	c.enqueueCall(id, pending)
	select {
	case <-pending.done:
	case <-ctx.Done():
		switch pending.state.Swap(callCancelled) {
		case callQueued:
			return Result{}, ctx.Err()
		case callSent:
			return Result{}, &UnknownOutcomeError{id.sale, arguments.key, ctx.Err()}
		}
		<-pending.done
	}
	result, err := pending.result, pending.err
	callPool.Put(pending)
	return result, err
}

// runBatch completes each call that is not cancelled. A retry or copy carries only the calls that
// are neither answered nor cancelled. It calls onStart, unless nil, before the first attempt.
func (c *Client) runBatch(id queueID, calls []*call, onStart func()) {
	buildRequest := func() (request, bool) {
		if onStart != nil {
			onStart()
			onStart = nil
		}
		calls = markSent(calls)
		path := "/v1/sales/" + id.sale + "/batch/" + id.operation
		return request{method: http.MethodPost, path: path, body: encodeBatch(calls), operation: id.operation,
			calls: calls}, len(calls) > 0
	}
	err := c.retryRequest(c.lifetime, id.operation, buildRequest, func(reply response) (err error) {
		calls, err = c.completeCalls(id, reply)
		return err
	})
	for _, call := range calls {
		call.complete(Result{}, attachKey(err, id.sale, call.key))
	}
}

// markSent returns the calls that are not cancelled. A copy in flight may still refer to calls.
func markSent(calls []*call) []*call {
	active := make([]*call, 0, len(calls))
	for _, call := range calls {
		if call.state.CompareAndSwap(callQueued, callSent) || call.state.Load() == callSent {
			active = append(active, call)
		}
	}
	return active
}

func encodeBatch(calls []*call) []byte {
	var batch struct {
		Keys       []string    `json:"keys"`
		Quantities []int       `json:"quantities,omitempty"`
		ExpiresAt  []time.Time `json:"expires_at,omitempty"`
	}
	batch.Keys = make([]string, len(calls))
	quantities := make([]int, len(calls))
	for index, call := range calls {
		batch.Keys[index], quantities[index] = call.key, call.quantity
		if call.quantity > 1 {
			batch.Quantities = quantities
		}
		if !call.expiresAt.IsZero() {
			batch.ExpiresAt = append(batch.ExpiresAt, call.expiresAt.UTC())
		}
	}
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	// Escaping <, > and & could take a batch above the gateway's limit of 1 MiB.
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(batch); err != nil {
		panic(fmt.Sprintf("tallytree: cannot encode validated arguments: %v", err))
	}
	return body.Bytes()
}

// completeCalls completes the calls that response answers. It returns the others, with a
// *transientError if there are any.
func (c *Client) completeCalls(id queueID, response response) ([]*call, error) {
	calls := response.request.calls
	var reply struct {
		// An index into Outcomes, and the seat or position.
		Results  [][2]int64 `json:"results"`
		Outcomes []outcome  `json:"outcomes"`
	}
	reply.Results = make([][2]int64, 0, len(calls))
	if err := json.Unmarshal(response.body, &reply); err != nil {
		return calls, &transientError{cause: err}
	}
	if len(reply.Results) != len(calls) {
		return calls, &transientError{
			cause: fmt.Errorf("the reply has %d results; expected %d", len(reply.Results), len(calls))}
	}
	var unanswered []*call
	var failure transientError
	for index, call := range calls {
		outcomeIndex, number := reply.Results[index][0], reply.Results[index][1]
		if outcomeIndex < 0 || outcomeIndex >= int64(len(reply.Outcomes)) {
			failure.cause = fmt.Errorf("the reply has no outcome with index %d", outcomeIndex)
		} else if outcome := &reply.Outcomes[outcomeIndex]; !outcome.isRetryable() {
			result, err := outcome.buildResult(number)
			if !response.isConclusive(outcome.Code, outcome.Final) {
				result, err = Result{}, &UnknownOutcomeError{id.sale, call.key, &APIError{outcome.Code, outcome.Detail}}
			}
			if !call.complete(result, err) && id.operation == "claim" && number != 0 {
				go c.onAbandonedClaim(id.sale, call.key, result)
			}
			continue
		} else if failure.cause == nil || outcome.RetryAfterMs > failure.retryAfterMs {
			failure = transientError{&APIError{outcome.Code, outcome.Detail}, outcome.RetryAfterMs}
		}
		unanswered = append(unanswered, call)
	}
	if unanswered == nil {
		return nil, nil
	}
	return unanswered, &failure
}
