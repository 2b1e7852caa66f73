package tallytree

import (
	"testing"
	"time"
)

func TestWithoutAFreePermitOnlyAnOvertakenCopyOfAReconnectionIsOverdueEarly(t *testing.T) {
	getTime := func(milliseconds int64) time.Time { return time.UnixMilli(milliseconds) }
	createOpening := func(startMs, latencyMs int64) *streamOpening {
		return &streamOpening{getTime(startMs), time.Duration(latencyMs) * time.Millisecond}
	}
	startTime := getTime(5000)
	for name, row := range map[string]struct {
		request  pendingCopy
		nowMs    int64
		expected bool
	}{
		"no opening":      {pendingCopy{startTime, startTime, maxAttemptCount, nil}, 5100, false},
		"hedge delay":     {pendingCopy{startTime, startTime, maxAttemptCount, nil}, 5750, true},
		"overtaken":       {pendingCopy{startTime, startTime, maxAttemptCount, createOpening(5010, 20)}, 5100, true},
		"earlier opening": {pendingCopy{startTime, startTime, maxAttemptCount, createOpening(4990, 20)}, 5100, false},
		"slow opening":    {pendingCopy{startTime, startTime, maxAttemptCount, createOpening(5010, 80)}, 5100, false},
		"no search":       {pendingCopy{startTime, time.Time{}, maxAttemptCount, createOpening(5010, 20)}, 5100, false},
		"ended search":    {pendingCopy{startTime, getTime(3000), 1, nil}, 5100, false},
		"extended search": {pendingCopy{startTime, getTime(3000), 1, createOpening(4990, 20)}, 5100, true},
	} {
		if actual := row.request.isOverdue(getTime(row.nowMs)); actual != row.expected {
			t.Errorf("%s: isOverdue is %v; expected %v", name, actual, row.expected)
		}
	}
}

func TestRequestThatOpensAStreamIsRecordedForItsURL(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.listEventTypes([]string{deletionEvent, deletionEvent, deletionEvent, deletionEvent})
	f.expectEqual(f.client.gateways.gateways[0].lastStreamOpening.Load() != nil, true)
}
