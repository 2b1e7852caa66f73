package tallytree

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

const (
	maxBatchSize = 1000
	// With this total length of its sales and sale lists, a batch of the longest keys is below 1 MiB.
	maxTotalSaleLength = 400_000
)

// countFirstBatch returns how many of calls fit into one batch.
func countFirstBatch(calls []*call) int {
	length := 0
	for index, call := range calls {
		if length += len(call.sale); index == maxBatchSize || length > maxTotalSaleLength {
			return index
		}
	}
	return len(calls)
}

// sendBatches makes one attempt for each call that is not cancelled, and returns once that of the
// last batch has ended. It avoids the gateway previous, which may be nil.
func (c *Client) sendBatches(operation string, calls []*call, previous *gateway) {
	for count := countFirstBatch(calls); count < len(calls); count = countFirstBatch(calls) {
		go c.sendBatches(operation, calls[:count], previous)
		calls = calls[count:]
	}
	if c.lifetime.Err() != nil {
		for _, call := range calls {
			call.completeAttempt(Result{}, ErrClosed)
		}
		return
	}
	target, _ := c.gateways.selectGateway(previous)
	calls, excluded := excludeCallsThatFailedAt(target, previous, calls)
	if len(excluded) > 0 {
		go c.sendBatches(operation, excluded, target)
	}
	// A copy carries only the calls that are not cancelled.
	buildRequest := func() (request, bool) {
		calls = markSent(calls)
		return request{method: http.MethodPost, path: "/v1/batch/" + operation, body: encodeBatch(calls),
			operation: operation, calls: calls}, len(calls) > 0
	}
	if first, isNeeded := buildRequest(); isNeeded {
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(c.lifetime, c.retryTimeout)
		defer cancel()
		c.completeAttempts(c.gateways.sendWithFailover(ctx, target, first, buildRequest), startTime)
	}
}

// excludeCallsThatFailedAt separates the calls whose last attempt failed at target, unless target was
// selected although it is previous, and so has no alternative.
func excludeCallsThatFailedAt(target, previous *gateway, calls []*call) (included, excluded []*call) {
	if previous == nil || previous == target {
		return calls, nil
	}
	for _, call := range calls {
		if call.failedGateway == target {
			excluded = append(excluded, call)
		} else {
			included = append(included, call)
		}
	}
	return included, excluded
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
		Sales         []string         `json:"sales"`
		Keys          []string         `json:"keys"`
		Quantities    []int            `json:"quantities,omitempty"`
		MinQuantities []int            `json:"min_quantities,omitempty"`
		Waitlist      []WaitlistOption `json:"waitlist,omitempty"`
		ExpiresAt     []time.Time      `json:"expires_at,omitempty"`
	}
	batch.Sales, batch.Keys = make([]string, len(calls)), make([]string, len(calls))
	quantities, minQuantities := make([]int, len(calls)), make([]int, len(calls))
	waitlist := make([]WaitlistOption, len(calls))
	for index, call := range calls {
		batch.Sales[index], batch.Keys[index] = call.sale, call.key
		if quantities[index] = call.options.Quantity; quantities[index] > 1 {
			batch.Quantities = quantities
		}
		if minQuantities[index] = call.options.MinQuantity; minQuantities[index] > 1 {
			batch.MinQuantities = minQuantities
		}
		if waitlist[index] = call.options.Waitlist; waitlist[index] != DefaultWaitlist {
			batch.Waitlist = waitlist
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

type batchReply struct {
	// An index into Outcomes, the seat or position, and an index into the call's sale list.
	Results  [][3]int64 `json:"results"`
	Outcomes []outcome  `json:"outcomes"`
}

// decodeBatchReply returns a valid result for each call, a *transientError or an *APIError.
func decodeBatchReply(response response) (batchReply, error) {
	callCount := len(response.request.calls)
	reply := batchReply{Results: make([][3]int64, 0, callCount)}
	if response.err != nil {
		return reply, response.err
	} else if err := json.Unmarshal(response.body, &reply); err != nil {
		return reply, &transientError{cause: err}
	} else if len(reply.Results) != callCount {
		return reply, &transientError{cause: fmt.Errorf("the reply has %d results; expected %d", len(reply.Results), callCount)}
	}
	for _, result := range reply.Results {
		if result[0] < 0 || result[0] >= int64(len(reply.Outcomes)) {
			return reply, &transientError{cause: fmt.Errorf("the reply has no outcome with index %d", result[0])}
		}
	}
	return reply, nil
}

// completeAttempts passes each call of response's request back to its caller.
func (c *Client) completeAttempts(response response, startTime time.Time) {
	reply, batchError := decodeBatchReply(response)
	if failure, isTransient := batchError.(*transientError); isTransient && c.gateways.isEveryGatewayUntrusted() {
		batchError = &UnknownOutcomeError{Cause: failure.cause}
	}
	operation, hasRetries := response.request.operation, false
	for index, call := range response.request.calls {
		attempt := attemptContext{operation, response.hasOtherCopies || call.failedGateway != nil}
		var result Result
		var err error
		if batchError != nil {
			err = attempt.qualifyError(batchError)
		} else {
			result, err = attempt.interpretOutcome(&reply.Outcomes[reply.Results[index][0]], reply.Results[index][1])
		}
		if _, isTransient := err.(*transientError); isTransient {
			if !hasRetries {
				c.gateways.checkReadiness(response.gateway)
			}
			call.failedGateway, call.attemptStartTime, hasRetries = response.gateway, startTime, true
		}
		hasSeats := operation == "claim" && result.Seat+result.Position != 0
		sale := call.sale
		if hasSeats {
			if result.Sale = findListedSale(sale, reply.Results[index][2]); result.Sale != "" {
				sale = result.Sale
			}
		}
		if !call.completeAttempt(result, attachKey(err, call.sale, call.key)) && hasSeats {
			go c.onAbandonedClaim(sale, call.key, result)
		}
	}
}
