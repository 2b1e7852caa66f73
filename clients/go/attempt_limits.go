package tallytree

import "context"

// maxAttemptCount limits an operation's attempts in flight whose number grows with the backlog:
// unbatched ones, and the retries beyond one batch per tick. Each needs a connection for each of its
// copies. Without a limit, the TLS handshakes outlast attemptTimeout, and the backlog never ends.
const maxAttemptCount = 64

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

// attemptLimits has a semaphore for each operation, because one can stall while the others complete.
type attemptLimits map[string]semaphore

func newAttemptLimits() attemptLimits {
	limits := attemptLimits{}
	for _, operation := range []string{"claim", "confirm", "release", "lookup", "void", "read", "changes", "subscribe"} {
		limits[operation] = make(semaphore, maxAttemptCount)
	}
	return limits
}
