package tallytree

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
)

// newCall returns a claim whose key spells seat, and whose last attempt failed at failedGateway.
func newCall(seat int, failedGateway *gateway) *call {
	return &call{arguments: arguments{sale: "sale", key: strconv.Itoa(seat)}, failedGateway: failedGateway,
		done: make(chan struct{}, 1)}
}

// ignoreSlowProbes keeps a busy test machine from making a gateway count as silent.
func (f *fixture) ignoreSlowProbes() {
	for _, gateway := range f.client.gateways.gateways {
		gateway.latency = attemptTimeout
	}
}

func TestCallsOfDifferentSalesShareABatchButNoError(t *testing.T) {
	f := newFixture(t, 1, Config{})
	unblockQueue := f.blockQueue()
	var calls []<-chan completion
	for index, sale := range []string{"a", "deleted", "full", "b"} {
		calls = append(calls, f.startClaimInSale(background, sale, "key"))
		f.waitUntilQueued(int32(index + 1))
	}
	f.expectEqual(receiveValue(t, f.startClaimInSale(background, "a/b", "key")).err.(*APIError).Code, "invalid_request")
	unblockQueue()
	request := f.receiveRequest()
	f.expectEqual([]any{request.path, request.Sales}, []any{"/v1/batch/claim", []string{"a", "deleted", "full", "b"}})
	request.sendReply(200, `{"results":[[0,5],[1],[2],[0,7]],
		"outcomes":[{"code":"granted","quantity":1},{"code":"unknown_sale"},{"code":"memory_full"}]}`)
	f.expectSeat(calls[0], 5)
	f.expectEqual(receiveValue(t, calls[1]).err, &APIError{Code: "unknown_sale"})
	f.expectEqual(receiveValue(t, calls[2]).err, &UnknownOutcomeError{"full", "key", &APIError{Code: "memory_full"}})
	f.expectSeat(calls[3], 7)
}

func TestNoNumberOfUnansweredBatchesDelaysACall(t *testing.T) {
	f, startTime := newFixture(t, 1, Config{}), time.Now()
	for count := 0; count < 4*maxAttemptCount; count++ {
		go f.client.sendBatches("claim", []*call{newCall(0, nil)}, nil)
	}
	for count := 0; count < 4*maxAttemptCount; count++ {
		f.receiveRequest()
	}
	f.serveRequests(func(request *mockRequest) {
		if request.Keys[0] != "0" {
			request.grantSeats()
		}
	})
	f.expectSeat(f.startClaim(background, "7"), 7)
	f.expectEqual(time.Since(startTime) < attemptTimeout, true)
}

func TestCallsMergeForABoundedTimeWhileManyBatchesAreUnanswered(t *testing.T) {
	f, startTime := newFixture(t, 1, Config{}), time.Now()
	f.client.claims.unansweredCount.Add(maxAttemptCount)
	f.startClaim(background, "1")
	f.receiveRequest()
	f.startClaim(background, "2")
	f.expectEqual([]any{f.receiveRequest().Keys, time.Since(startTime) >= maxQueueDelay}, []any{[]string{"2"}, true})
}

func TestRetriesOfSeparateBatchesMerge(t *testing.T) {
	f := newFixture(t, 1, Config{})
	var calls []<-chan completion
	var requests []*mockRequest
	for seat := 1; seat <= immediateBatchCount; seat++ {
		calls = append(calls, f.startClaimInSale(background, strconv.Itoa(seat), strconv.Itoa(seat)))
		requests = append(requests, f.receiveRequest())
	}
	startTime := time.Now()
	for _, request := range requests {
		request.sendReply(503, `{"code":"unavailable"}`)
	}
	var retryCount atomic.Int64
	var retryDelay atomic.Int64
	f.serveRequests(func(request *mockRequest) {
		retryCount.Add(1)
		retryDelay.Store(int64(time.Since(startTime)))
		request.grantSeats()
	})
	for index, done := range calls {
		f.expectSeat(done, index+1)
	}
	// A tick whose timer fires between two failures is used twice.
	f.expectEqual(retryCount.Load() <= retryDelay.Load()/int64(retryTickInterval)+2, true)
}

func TestOnlyRetriesBeyondOneBatchPerTickNeedAPermit(t *testing.T) {
	f := newFixture(t, 1, Config{})
	occupyPermits(f.client.attemptLimits["claim"])
	var calls []*call
	for seat := 0; seat <= maxBatchSize; seat++ {
		calls = append(calls, newCall(seat, f.client.gateways.gateways[0]))
	}
	f.serveRequests((*mockRequest).grantSeats)
	f.client.sendRetries("claim", calls)
	f.expectEqual([]int32{calls[0].state.Load(), calls[maxBatchSize].state.Load()}, []int32{callQueued, callCompleted})
	f.client.attemptLimits["claim"].releasePermit()
	receiveValue(t, calls[0].done)
}

func TestRetryDelayIsWithinItsRange(t *testing.T) {
	f := newFixture(t, 1, Config{})
	const minDelay = time.Hour
	earliest := time.Since(f.client.retries.epoch) + minDelay
	for count := 0; count < 1000; count++ {
		f.client.scheduleRetry("claim", newCall(1, nil), minDelay, maxBackoff)
	}
	latest := time.Since(f.client.retries.epoch) + minDelay + maxBackoff
	f.expectEqual(len(f.client.retries.calls) >= int(maxBackoff/retryTickInterval), true)
	for id := range f.client.retries.calls {
		sendTime := time.Duration(id.tick) * retryTickInterval
		f.expectEqual(earliest <= sendTime && sendTime <= latest, true)
	}
}

func TestMergedRetriesEachAvoidTheirFailedGateway(t *testing.T) {
	f := newFixture(t, 2, Config{})
	f.ignoreSlowProbes()
	gateways := f.client.gateways.gateways
	go f.client.sendBatches("claim", []*call{newCall(0, gateways[0]), newCall(1, gateways[1]), newCall(2, gateways[0])},
		gateways[0])
	keys := map[*mockGateway][]string{}
	for len(keys) < 2 {
		request := f.receiveRequest()
		keys[request.gateway] = request.Keys
		request.grantSeats()
	}
	f.expectEqual([][]string{keys[f.gateways[0]], keys[f.gateways[1]]}, [][]string{{"1"}, {"0", "2"}})
}

func TestRetryTimeoutEndsACallDuringItsRetry(t *testing.T) {
	const timeout = 700 * time.Millisecond
	seats := make(chan int64, 1)
	f := newFixture(t, 1, Config{RetryTimeout: timeout,
		OnAbandonedClaim: func(_, _ string, result Result) { seats <- result.Seat }})
	done := f.startClaim(background, "5")
	f.receiveRequest().sendReply(503, `{"code":"unavailable","retry_after_ms":400}`)
	retry := f.receiveRequest()
	f.expectEqual(f.expectUnknownOutcome(done, "5"), &APIError{Code: "unavailable"})
	// The batch goes on, since its other calls may have later deadlines.
	retry.grantSeats()
	f.expectEqual(receiveValue(t, seats), int64(5))
}

func TestCancellationAndCloseEndACallThatWaitsForItsRetry(t *testing.T) {
	f := newFixture(t, 1, Config{})
	ctx, cancel := context.WithCancel(background)
	var calls []<-chan completion
	for _, ctx := range []context.Context{ctx, background} {
		calls = append(calls, f.startClaim(ctx, "1"))
		f.receiveRequest().sendReply(503, `{"code":"unavailable","retry_after_ms":60000}`)
	}
	f.waitUntil("both attempts have ended", func() bool { return f.client.claims.inFlightCount.Load() == 0 })
	cancel()
	f.expectEqual(f.expectUnknownOutcome(calls[0], "1"), context.Canceled)
	f.client.Close()
	f.expectEqual(f.expectUnknownOutcome(calls[1], "1"), ErrClosed)
}
