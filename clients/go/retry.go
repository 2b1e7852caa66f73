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

func (e *transientError) getMinDelay() time.Duration {
	return time.Duration(e.retryAfterMs) * time.Millisecond
}

// drawRandom returns a number in [0, limit). Before Go 1.20, math/rand's default source yields the
// same sequence in every process.
func drawRandom(limit int64) int64 {
	return int64(new(maphash.Hash).Sum64() % uint64(limit))
}

// backoff yields random delays whose limit doubles from minBackoff to maxBackoff.
type backoff struct{ limit time.Duration }

// doubleLimit returns the limit of the next delay.
func (b *backoff) doubleLimit() time.Duration {
	b.limit = clampDuration(2*b.limit, minBackoff, maxBackoff)
	return b.limit
}

func (b *backoff) drawDelay(failure *transientError) time.Duration {
	return failure.getMinDelay() + time.Duration(drawRandom(int64(b.doubleLimit())))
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

// fetchDocument sends an unbatched request with retries, and decodes the reply into document.
func (c *Client) fetchDocument(ctx context.Context, message request, document any) error {
	return c.fetchBody(ctx, message, func(body []byte) error { return json.Unmarshal(body, document) })
}

// fetchBody also retries after an error of parseBody.
func (c *Client) fetchBody(parent context.Context, message request, parseBody func([]byte) error) error {
	if err := c.checkContext(parent); err != nil {
		return err
	}
	clientContext, cancel := c.deriveContext(parent)
	defer cancel()
	ctx, cancel := context.WithTimeout(clientContext, c.retryTimeout)
	defer cancel()
	permits := c.attemptLimits[message.operation]
	var delays backoff
	var previous *gateway
	cause := errBacklog
	for permits.acquirePermit(ctx) {
		target, _ := c.gateways.selectGateway(previous)
		reply := c.gateways.sendWithFailover(ctx, target, message, func() (request, bool) { return message, true })
		permits.releasePermit()
		if reply.err == nil {
			if err := parseBody(reply.body); err != nil {
				reply.err = &transientError{cause: err}
			}
		}
		failure, isTransient := reply.err.(*transientError)
		if !isTransient {
			return attemptContext{message.operation, reply.hasOtherCopies || previous != nil}.qualifyError(reply.err)
		}
		cause, previous = failure.cause, reply.gateway
		c.gateways.checkReadiness(previous)
		if c.gateways.isEveryGatewayUntrusted() || !sleepFor(ctx, delays.drawDelay(failure)) {
			break
		}
	}
	if err := c.checkContext(parent); err != nil {
		if previous == nil {
			return err
		}
		cause = err
	}
	return &UnknownOutcomeError{Cause: cause}
}
