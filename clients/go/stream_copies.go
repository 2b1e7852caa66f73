package tallytree

import "time"

const (
	// A reconnection after a silent stream sends more copies until no stream has opened for this long.
	searchDuration = time.Second
	// Between such copies of all subscriptions together, which limits the rate of handshakes.
	searchCopyInterval = 5 * time.Millisecond
	// A copy is overdue once it has waited this many times as long as a later one took.
	overdueLatencyFactor = 4
)

// streamOpening describes a request that has opened an event stream.
type streamOpening struct {
	startTime time.Time
	latency   time.Duration
}

// pendingCopy describes an unanswered request for an event stream.
type pendingCopy struct {
	startTime time.Time
	// The start of the reconnection if it follows a silent stream, and otherwise zero.
	searchStartTime time.Time
	// The number of this client's subscriptions that are being opened.
	openingCount int
	// The last one at the same URL, or nil.
	lastOpening *streamOpening
}

// isOverdue returns true if the request must be sent again on another connection.
func (c pendingCopy) isOverdue(now time.Time) bool {
	wait := now.Sub(c.startTime)
	isSearching := !c.searchStartTime.IsZero() && (now.Sub(c.searchStartTime) < searchDuration ||
		c.lastOpening != nil && now.Sub(c.lastOpening.startTime) < searchDuration)
	// This client's own handshakes delay all requests alike, so they let none overtake another.
	isOvertaken := c.lastOpening != nil && c.lastOpening.startTime.After(c.startTime) &&
		wait >= overdueLatencyFactor*c.lastOpening.latency
	// Without a free permit, the delay can be that of those handshakes.
	isWithinRate := c.openingCount < maxAttemptCount && wait >= time.Duration(c.openingCount)*searchCopyInterval
	return wait >= hedgeDelay || isSearching && (isOvertaken || isWithinRate)
}
