package tallytree

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"
)

const (
	maxBatchSize = 1000
	// With this total length of its sales and sale lists, a batch of the longest keys is below 1 MiB.
	maxTotalSaleLength = 400_000
)

var errMissingResult = &transientError{cause: errors.New("the reply has no result for the key")}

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
			c.completeAttempt(operation, call, &Result{}, ErrClosed)
		}
		return
	}
	target, _ := c.gateways.selectGateway(previous)
	calls, excluded := excludeCallsThatFailedAt(target, previous, calls)
	if len(excluded) > 0 {
		go c.sendBatches(operation, excluded, target)
	}
	attempt := &batchAttempt{client: c, operation: operation, startTime: time.Now(), calls: markSent(calls)}
	if first, isNeeded := attempt.buildRequest(); isNeeded {
		ctx, cancel := context.WithTimeout(c.lifetime, c.retryTimeout)
		defer cancel()
		attempt.failRemainingCalls(c.gateways.sendWithFailover(ctx, target, first, attempt.buildRequest))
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

// markSent returns the calls that are not cancelled.
func markSent(calls []*call) []*call {
	active := make([]*call, 0, len(calls))
	for _, call := range calls {
		if call.state.CompareAndSwap(callQueued, callSent) || call.state.Load() == callSent {
			active = append(active, call)
		}
	}
	return active
}

// batchAttempt is one attempt for the calls of a batch. Each call gets the first result that any copy
// of the request returns for it.
type batchAttempt struct {
	client    *Client
	operation string
	startTime time.Time

	mutex sync.Mutex
	// An element is nil once its call has been passed back to its caller.
	calls     []*call
	copyCount int
}

var incrementalHeader = map[string]string{"Prefer": "incremental"}

// buildRequest returns a copy with the calls that have no result and are not cancelled.
func (a *batchAttempt) buildRequest() (request, bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	calls, callIndexes := make([]*call, 0, len(a.calls)), make([]uint16, 0, len(a.calls))
	for index, call := range a.calls {
		if call != nil && call.state.Load() == callSent {
			calls, callIndexes = append(calls, call), append(callIndexes, uint16(index))
		}
	}
	if len(calls) == 0 {
		return request{}, false
	}
	a.copyCount++
	return request{method: http.MethodPost, path: "/v1/batch/" + a.operation, body: encodeBatch(calls),
		header: incrementalHeader, operation: a.operation,
		readResults: func(source *gateway, reply *http.Response) error {
			return readBatchReply(reply, len(callIndexes), func(part *replyPart) { a.completeCalls(source, part, callIndexes) })
		}}, true
}

// completeCalls takes the index in a.calls of each key of the copy that part answers.
func (a *batchAttempt) completeCalls(source *gateway, part *replyPart, callIndexes []uint16) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, outcome := range part.outcomes {
		if outcome.isRetryable() {
			a.client.gateways.checkReadiness(source)
			break
		}
	}
	for resultIndex, element := range part.results {
		index := callIndexes[part.keyIndexes[resultIndex]]
		call := a.calls[index]
		if call == nil {
			continue
		}
		result, err := a.getContext(call).interpretOutcome(part.outcomes[element.outcomeIndex], element.number)
		hasSeats := a.operation == "claim" && result.Seat+result.Position != 0
		sale := call.sale
		if hasSeats {
			if result.Sale = findListedSale(sale, element.saleIndex); result.Sale != "" {
				sale = result.Sale
			}
		}
		if !a.completeCall(int(index), source, &result, err) && hasSeats {
			go a.client.onAbandonedClaim(sale, call.key, result)
		}
	}
}

// failRemainingCalls ends the attempt with the last response of its copies.
func (a *batchAttempt) failRemainingCalls(response response) {
	err := response.err
	if err == nil {
		err = errMissingResult
	} else if failure, isTransient := err.(*transientError); isTransient {
		a.client.gateways.checkReadiness(response.gateway)
		if a.client.gateways.isEveryGatewayUntrusted() {
			err = &UnknownOutcomeError{Cause: failure.cause}
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index, call := range a.calls {
		if call != nil {
			a.completeCall(index, response.gateway, &Result{}, a.getContext(call).qualifyError(err))
		}
	}
}

func (a *batchAttempt) getContext(call *call) attemptContext {
	return attemptContext{a.operation, a.copyCount > 1 || call.failedGateway != nil}
}

// completeCall returns false if the caller has left. It requires the mutex.
func (a *batchAttempt) completeCall(index int, source *gateway, result *Result, err error) bool {
	call := a.calls[index]
	a.calls[index] = nil
	if _, isTransient := err.(*transientError); isTransient {
		call.failedGateway, call.attemptStartTime = source, a.startTime
	}
	return a.client.completeAttempt(a.operation, call, result, attachKey(err, call.sale, call.key))
}
