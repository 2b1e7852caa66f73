package tallytree

import (
	"context"
	"encoding/json"
	"errors"
	"hash/maphash"
	"time"
)

const (
	minBackoff = 50 * time.Millisecond
	maxBackoff = time.Second
)

var errBacklog = errors.New("earlier requests occupied every connection until RetryTimeout")

// transientError is the failure of an attempt whose outcome is unknown.
type transientError struct {
	cause        error
	retryAfterMs int
}

func (e *transientError) Error() string { return e.cause.Error() }

func (e *transientError) Unwrap() error { return e.cause }

// drawRandom returns a number in [0, limit). Before Go 1.20, math/rand's default source yields the
// same sequence in every process.
func drawRandom(limit int64) int64 {
	return int64(new(maphash.Hash).Sum64() % uint64(limit))
}

// backoff yields random delays whose limit doubles from minBackoff to maxBackoff.
type backoff struct{ limit time.Duration }

func (b *backoff) drawDelay(failure *transientError) time.Duration {
	b.limit = clampDuration(2*b.limit, minBackoff, maxBackoff)
	return time.Duration(failure.retryAfterMs)*time.Millisecond + time.Duration(drawRandom(int64(b.limit)))
}

func clampDuration(value, low, high time.Duration) time.Duration {
	if value < low {
		return low
	} else if value > high {
		return high
	}
	return value
}

// sleepFor returns false if ctx is done before delay has passed.
func sleepFor(ctx context.Context, delay time.Duration) bool {
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// requestBuilder returns the next copy of a request, or false if no call needs one.
type requestBuilder func() (request, bool)

// retryRequest sends the result of buildRequest until handleReply returns anything but a
// *transientError, or buildRequest returns false.
func (c *Client) retryRequest(parent context.Context, operation string, buildRequest requestBuilder,
	handleReply func(response) error) error {
	if err := c.checkContext(parent); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(parent, c.retryTimeout)
	defer cancel()
	var delays backoff
	var reply response
	cause := errBacklog
	for {
		permits := c.attemptLimits.selectSemaphore(operation, reply.gateway != nil)
		if !permits.acquirePermit(ctx) {
			break
		}
		request, isNeeded := buildRequest()
		if !isNeeded {
			permits.releasePermit()
			return nil
		}
		reply = c.gateways.sendWithFailover(ctx, request, buildRequest, reply.gateway)
		permits.releasePermit()
		err := reply.err
		if err == nil {
			err = handleReply(reply)
		}
		failure, isTransient := err.(*transientError)
		if !isTransient {
			return reply.qualifyError(err)
		}
		cause = failure.cause
		c.gateways.checkReadiness(reply.gateway)
		if c.gateways.isEveryGatewayUntrusted() || !sleepFor(ctx, delays.drawDelay(failure)) {
			break
		}
	}
	if err := c.checkContext(parent); err != nil {
		if reply.gateway == nil {
			return err
		}
		cause = err
	}
	return &UnknownOutcomeError{Cause: cause}
}

// fetchDocument sends an unbatched request with retries, and decodes the reply into document.
func (c *Client) fetchDocument(parent context.Context, message request, document any) error {
	ctx, cancel := c.deriveContext(parent)
	defer cancel()
	buildRequest := func() (request, bool) { return message, true }
	return c.retryRequest(ctx, message.operation, buildRequest, func(reply response) error {
		if err := json.Unmarshal(reply.body, document); err != nil {
			return &transientError{cause: err}
		}
		return nil
	})
}
