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

// attemptLimits has one semaphore for each kind of attempt, so that a backlog of voids, or of
// retries for a failed shard, delays no new claim.
type attemptLimits struct{ firstBatches, repeatedBatches, voids, reads semaphore }

func newAttemptLimits() attemptLimits {
	return attemptLimits{make(semaphore, maxFirstBatchAttemptCount), make(semaphore, maxAttemptCount),
		make(semaphore, maxAttemptCount), make(semaphore, maxAttemptCount)}
}

func (l attemptLimits) selectSemaphore(operation string, isRetry bool) semaphore {
	switch {
	case operation == "void":
		return l.voids
	case operation == "read":
		return l.reads
	case isRetry:
		return l.repeatedBatches
	}
	return l.firstBatches
}
