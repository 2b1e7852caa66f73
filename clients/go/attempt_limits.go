package tallytree

import "context"

// Each attempt in flight needs a connection for each of its copies. Without these limits, the TLS
// handshakes of a backlog outlast attemptTimeout, and the backlog never ends.
const (
	maxFirstBatchAttemptCount = 128
	// For each other kind of attempt.
	maxAttemptCount = 64
)

// semaphore grants its permits in the order of the requests.
type semaphore chan struct{}

// acquirePermit returns false if ctx is done first.
func (s semaphore) acquirePermit(ctx context.Context) bool {
	if ctx.Err() != nil {
		return false
	}
	select {
	case s <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (s semaphore) releasePermit() { <-s }

// attemptSemaphores limits the attempts of one operation.
type attemptSemaphores struct{ firstAttempts, retries semaphore }

// attemptLimits has separate semaphores for each operation, because one can stall while the others
// complete: without a root leader, claims wait and confirmations do not. Retries of batches are
// separate too, so that those for a failed shard delay no new call.
type attemptLimits map[string]attemptSemaphores

func newAttemptLimits() attemptLimits {
	limits := attemptLimits{}
	for _, operation := range []string{"claim", "confirm", "release", "lookup"} {
		limits[operation] = attemptSemaphores{make(semaphore, maxFirstBatchAttemptCount), make(semaphore, maxAttemptCount)}
	}
	for _, operation := range []string{"void", "read", "subscribe"} {
		permits := make(semaphore, maxAttemptCount)
		limits[operation] = attemptSemaphores{permits, permits}
	}
	return limits
}

func (l attemptLimits) selectSemaphore(operation string, isRetry bool) semaphore {
	if isRetry {
		return l[operation].retries
	}
	return l[operation].firstAttempts
}
