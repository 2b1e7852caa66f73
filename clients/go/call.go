package tallytree

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// The states of a call.
const (
	callQueued int32 = iota
	callSent
	callCancelled
	callCompleted
)

type arguments struct {
	// sale is a sale list for ClaimBest.
	sale, key string
	// options is zero except in a claim.
	options   ClaimOptions
	expiresAt time.Time
}

// call belongs to a batch from its submission until the end of each attempt, and then to its caller.
type call struct {
	// The fields up to callback are adjacent, because a call with a callback touches only those.
	arguments
	previous *call
	state    atomic.Int32
	// failedGateway and attemptStartTime describe the last attempt that failed, if there is one.
	failedGateway *gateway
	// callback replaces done for the first attempt of a call that nothing waits for.
	callback Callback

	done chan struct{}
	// err is a *transientError if the call needs another attempt.
	err              error
	result           Result
	attemptStartTime time.Time
}

var callPool = sync.Pool{New: func() any { return new(call) }}

func createCall(arguments arguments, callback Callback) *call {
	pending := callPool.Get().(*call)
	pending.arguments, pending.callback, pending.failedGateway = arguments, callback, nil
	pending.state.Store(callQueued)
	return pending
}

// prepareWait must precede the submission of a call without a callback.
func (c *call) prepareWait() {
	if c.done == nil {
		c.done = make(chan struct{}, 1)
	}
}

// wakeCaller passes the call back to its caller. It returns false if the caller has left.
func (c *call) wakeCaller(result *Result, err error) bool {
	if c.state.Swap(callCompleted) == callCancelled {
		return false
	}
	c.result, c.err = *result, err
	c.done <- struct{}{}
	return true
}

// waitForAttempt returns callCompleted, or the state in which ctx or closed, which may be nil,
// cancelled the call.
func (c *call) waitForAttempt(ctx context.Context, closed <-chan struct{}) int32 {
	select {
	case <-c.done:
		return callCompleted
	case <-ctx.Done():
	case <-closed:
	}
	state := c.state.Swap(callCancelled)
	if state == callCompleted {
		<-c.done
	}
	return state
}

func (c *Client) submitSaleCall(ctx context.Context, queue *callQueue, arguments arguments) (Result, error) {
	if err := validateSale(arguments.sale); err != nil {
		return Result{}, err
	}
	return c.submitCall(ctx, queue, arguments)
}

// submitCall requires that arguments.sale is valid.
func (c *Client) submitCall(ctx context.Context, queue *callQueue, arguments arguments) (Result, error) {
	if err := validateKey(arguments.key); err != nil {
		return Result{}, err
	}
	if err := c.checkContext(ctx); err != nil {
		return Result{}, err
	}
	pending := createCall(arguments, nil)
	pending.prepareWait()
	c.enqueueCall(queue, pending)
	// Close ends the batch. A select on one channel for all calls would contend for its lock.
	switch pending.waitForAttempt(ctx, nil) {
	case callQueued:
		return Result{}, ctx.Err()
	case callSent:
		return Result{}, &UnknownOutcomeError{arguments.sale, arguments.key, ctx.Err()}
	}
	if failure, isTransient := pending.err.(*transientError); isTransient {
		return c.retryCall(ctx, queue.operation, pending, failure)
	}
	result, err := pending.result, pending.err
	callPool.Put(pending)
	return result, err
}

// retryCall repeats a call whose first attempt ended with failure, until retryTimeout after that
// attempt's start.
func (c *Client) retryCall(parent context.Context, operation string, pending *call, failure *transientError) (Result, error) {
	ctx, cancel := context.WithDeadline(parent, pending.attemptStartTime.Add(c.retryTimeout))
	defer cancel()
	var delays backoff
	for c.checkContext(ctx) == nil {
		pending.state.Store(callSent)
		c.scheduleRetry(operation, pending, failure.getMinDelay(), delays.doubleLimit())
		if pending.waitForAttempt(ctx, c.lifetime.Done()) != callCompleted || pending.err == ErrClosed {
			break
		}
		var isTransient bool
		if failure, isTransient = pending.err.(*transientError); !isTransient {
			return pending.result, pending.err
		}
	}
	cause := c.checkContext(parent)
	if cause == nil {
		cause = failure.cause
	}
	return Result{}, &UnknownOutcomeError{pending.sale, pending.key, cause}
}
