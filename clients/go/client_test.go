package tallytree

import (
	"context"
	"errors"
	"net/http/httptest"
	"reflect"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

var background = context.Background()

type completion struct {
	result Result
	err    error
}

func (f *fixture) startClaim(ctx context.Context, key string) <-chan completion {
	return f.startClaimInSale(ctx, "sale", key)
}

func (f *fixture) startClaimInSale(ctx context.Context, sale, key string) <-chan completion {
	done := make(chan completion, 1)
	go func() {
		result, err := f.client.Claim(ctx, sale, key)
		done <- completion{result, err}
	}()
	return done
}

func (f *fixture) expectEqual(actual, expected any) {
	f.Helper()
	if !reflect.DeepEqual(actual, expected) {
		f.Fatalf("got %+v; expected %+v", actual, expected)
	}
}

func (f *fixture) expectSeat(done <-chan completion, seat int) {
	f.Helper()
	f.expectEqual(receiveValue(f, done), completion{result: Result{Status: Granted, Seat: int64(seat), Quantity: 1}})
}

// expectUnknownOutcome returns the error's cause.
func (f *fixture) expectUnknownOutcome(done <-chan completion, key string) error {
	f.Helper()
	err := receiveValue(f, done).err
	unknown, ok := err.(*UnknownOutcomeError)
	if !ok || unknown.Sale != "sale" || unknown.Key != key {
		f.Fatalf("got the error %v; expected an unknown outcome for key %s", err, key)
	}
	return unknown.Cause
}

// blockQueue makes later claims wait for a full batch, and returns a function that ends this.
func (f *fixture) blockQueue() func() {
	queue := &f.client.claims
	queue.inFlightCount.Add(100)
	return func() {
		queue.inFlightCount.Add(-100)
		f.client.flushQueue(queue)
	}
}

func (f *fixture) waitUntilQueued(callCount int32) {
	queue := &f.client.claims
	f.waitUntil("the calls are queued", func() bool { return queue.callCount.Load() == callCount })
}

func TestMinimumBatchSizeDoublesWithBatchesInFlight(t *testing.T) {
	for inFlightCount, expected := range map[int32]int32{0: 1, 3: 1, 4: 2, 6: 8, 12: 512, 100: 512} {
		if minSize := computeMinBatchSize(inFlightCount); minSize != expected {
			t.Errorf("got %d for %d batches in flight; expected %d", minSize, inFlightCount, expected)
		}
	}
}

func TestNoCallIsLostDuringConcurrentFlushes(t *testing.T) {
	f := newFixture(t, 1, Config{})
	// A batch of a closed client ends at once, so flushes are frequent.
	f.client.Close()
	finished := make(chan bool)
	for worker := 0; worker < 4; worker++ {
		go func() {
			for count := 0; count < 5000; count++ {
				pending := &call{done: make(chan struct{}, 1)}
				f.client.enqueueCall(&f.client.claims, pending)
				<-pending.done
			}
			finished <- true
		}()
	}
	for worker := 0; worker < 4; worker++ {
		receiveValue(t, finished)
	}
}

func TestEachConcurrentCallGetsItsOwnResult(t *testing.T) {
	f := newFixture(t, 2, Config{})
	f.serveRequests((*mockRequest).grantSeats)
	var calls []<-chan completion
	for seat := 1; seat <= 3000; seat++ {
		calls = append(calls, f.startClaim(background, strconv.Itoa(seat)))
	}
	for index, done := range calls {
		f.expectSeat(done, index+1)
	}
}

func TestBatchesFitTheGatewaysLimits(t *testing.T) {
	f := newFixture(t, 1, Config{})
	unblockQueue := f.blockQueue()
	// A delayed flush lets the queue grow beyond one batch.
	queue := &f.client.claims
	queue.flushMutex.Lock()
	for index := 0; index <= maxBatchSize; index++ {
		f.startClaimInSale(background, strings.Repeat("s", maxSaleLength), strings.Repeat("<", maxKeyLength))
	}
	f.waitUntilQueued(maxBatchSize + 1)
	queue.flushMutex.Unlock()
	unblockQueue()
	fitsBySize := map[int]bool{}
	for len(fitsBySize) < 2 {
		request := f.receiveRequest()
		fitsBySize[len(request.Keys)] = request.bodySize < 1<<20
	}
	f.expectEqual(fitsBySize, map[int]bool{1: true, maxBatchSize: true})
}

func TestUnansweredBatchesDoNotBlockLaterCalls(t *testing.T) {
	f := newFixture(t, 1, Config{})
	for index := 0; index < immediateBatchCount; index++ {
		f.startClaim(background, "stalled")
		f.receiveRequest()
	}
	f.serveRequests(func(request *mockRequest) {
		if request.Keys[0] != "stalled" {
			request.grantSeats()
		}
	})
	f.expectSeat(f.startClaim(background, "7"), 7)
}

func TestRetryWaitsAndCarriesOnlyUnansweredKeys(t *testing.T) {
	f := newFixture(t, 2, Config{})
	f.ignoreSlowProbes()
	unblockQueue := f.blockQueue()
	first := f.startClaim(background, "1")
	f.waitUntilQueued(1)
	second := f.startClaim(background, "2")
	f.waitUntilQueued(2)
	unblockQueue()
	request, replyTime := f.receiveRequest(), time.Now()
	request.sendReply(200, `{"results":[[0,1],[1]],
		"outcomes":[{"code":"granted","quantity":1},{"code":"overloaded","retry_after_ms":200}]}`)
	f.expectSeat(first, 1)
	retry := f.receiveRequest()
	f.expectEqual([]any{retry.Keys, time.Since(replyTime) >= 200*time.Millisecond}, []any{[]string{"2"}, true})
	retry.grantSeats()
	f.expectSeat(second, 2)
}

func TestInconclusiveRepliesAreRetried(t *testing.T) {
	for _, reply := range []struct {
		status int
		body   string
	}{{429, `{"code":"overloaded"}`}, {503, `{"code":"unavailable"}`}, {500, "<html>"}, {502, ""}, {200, "<html>"},
		{200, `{"results":[]}`}, {200, `{"results":[[1]],"outcomes":[{"code":"sold_out"}]}`}} {
		f := newFixture(t, 1, Config{})
		done := f.startClaim(background, "1")
		f.receiveRequest().sendReply(reply.status, reply.body)
		f.receiveRequest().grantSeats()
		f.expectSeat(done, 1)
	}
}

func TestRefusalAfterAnUnknownAttemptStaysUnknown(t *testing.T) {
	for _, reply := range []struct {
		status     int
		body, code string
	}{{401, `{"code":"unauthorized"}`, "unauthorized"}, {500, `{"code":"data_loss"}`, "data_loss"},
		{200, `{"results":[[0]],"outcomes":[{"code":"data_loss"}]}`, "data_loss"}} {
		f := newFixture(t, 1, Config{})
		done := f.startClaim(background, "1")
		f.receiveRequest().sendReply(reply.status, reply.body)
		f.expectEqual(receiveValue(t, done).err, &APIError{Code: reply.code})

		done = f.startClaim(background, "1")
		f.receiveRequest().sendReply(504, "")
		f.receiveRequest().sendReply(reply.status, reply.body)
		f.expectEqual(f.expectUnknownOutcome(done, "1"), &APIError{Code: reply.code})
	}
}

func TestNotOpenAfterAnUnknownAttemptStaysUnknown(t *testing.T) {
	const body = `{"results":[[0]],"outcomes":[{"code":"not_open"}]}`
	f := newFixture(t, 1, Config{})
	done := f.startClaim(background, "1")
	f.receiveRequest().sendReply(200, body)
	f.expectEqual(receiveValue(t, done).result.Status, NotOpen)

	done = f.startClaim(background, "1")
	f.receiveRequest().sendReply(504, "")
	f.receiveRequest().sendReply(200, body)
	f.expectEqual(f.expectUnknownOutcome(done, "1"), &APIError{Code: "not_open"})
}

func TestRetriesEndAtTheRetryTimeout(t *testing.T) {
	f := newFixture(t, 1, Config{RetryTimeout: 200 * time.Millisecond})
	f.serveRequests(func(request *mockRequest) { request.sendReply(503, `{"code":"unavailable"}`) })
	f.expectUnknownOutcome(f.startClaim(background, "1"), "1")
}

func TestCallCancelledInTheQueueIsNeverSent(t *testing.T) {
	f := newFixture(t, 1, Config{})
	unblockQueue := f.blockQueue()
	ctx, cancel := context.WithCancel(background)
	cancelled := f.startClaim(ctx, "1")
	f.startClaim(background, "2")
	f.waitUntilQueued(2)
	cancel()
	f.expectEqual(receiveValue(t, cancelled).err, context.Canceled)
	unblockQueue()
	f.expectEqual(f.receiveRequest().Keys, []string{"2"})
}

func TestSeatOfACancelledCallIsReported(t *testing.T) {
	reports := make(chan []any, 1)
	f := newFixture(t, 1, Config{OnAbandonedClaim: func(sale, key string, result Result) {
		reports <- []any{sale, key, result.Seats()}
	}})
	ctx, cancel := context.WithCancel(background)
	done := f.startClaim(ctx, "5")
	request := f.receiveRequest()
	cancel()
	f.expectEqual(f.expectUnknownOutcome(done, "5"), context.Canceled)
	request.grantSeats()
	f.expectEqual(receiveValue(t, reports), []any{"sale", "5", []int64{5}})
}

func TestCloseEndsCalls(t *testing.T) {
	f := newFixture(t, 1, Config{})
	done := f.startClaim(background, "1")
	f.receiveRequest()
	f.client.Close()
	f.expectEqual(f.expectUnknownOutcome(done, "1"), ErrClosed)
	f.expectEqual(receiveValue(t, f.startClaim(background, "2")).err, ErrClosed)
}

func TestFailedGatewayIsLeftUntilItIsReady(t *testing.T) {
	for _, probeStatus := range []int32{0, 503} {
		f := newFixture(t, 2, Config{})
		failed, other := f.gateways[0], f.gateways[1]
		failed.probeStatus.Store(probeStatus)
		// A busy test machine must not make the other gateway count as silent.
		f.client.gateways.gateways[1].latency = attemptTimeout
		var isRepaired atomic.Bool
		var requestCount atomic.Int32
		f.serveRequests(func(request *mockRequest) {
			if request.gateway == failed {
				requestCount.Add(1)
			}
			if request.gateway == other || isRepaired.Load() {
				request.grantSeats()
			}
		})
		for seat := 1; seat <= 20; seat++ {
			f.expectSeat(f.startClaim(background, strconv.Itoa(seat)), seat)
		}
		f.expectEqual(requestCount.Load(), int32(1))

		isRepaired.Store(true)
		failed.probeStatus.Store(200)
		failed.CloseClientConnections()
		f.waitUntil("the gateway is used again", func() bool {
			f.expectSeat(f.startClaim(background, "1"), 1)
			return requestCount.Load() > 1
		})
	}
}

func TestGatewayThatRefusesAtOnceIsAvoided(t *testing.T) {
	f := newFixture(t, 2, Config{})
	f.gateways[0].probeStatus.Store(503)
	f.client.gateways.gateways[1].latency = attemptTimeout
	var refusalCount atomic.Int32
	f.serveRequests(func(request *mockRequest) {
		if request.gateway == f.gateways[0] {
			refusalCount.Add(1)
			request.sendReply(200, `{"results":[[0]],"outcomes":[{"code":"unavailable","retry_after_ms":300}]}`)
		} else {
			request.grantSeats()
		}
	})
	for seat := 1; seat <= 10; seat++ {
		f.expectSeat(f.startClaim(background, strconv.Itoa(seat)), seat)
	}
	f.expectEqual(refusalCount.Load(), int32(1))
}

func TestResponsiveGatewayCausesNoCopyBeforeTheHedgeDelay(t *testing.T) {
	f := newFixture(t, 1, Config{})
	startTime := time.Now()
	done := f.startClaim(background, "1")
	f.receiveRequest()
	f.receiveRequest().grantSeats()
	f.expectSeat(done, 1)
	f.expectEqual(time.Since(startTime) >= hedgeDelay, true)
}

func TestProbeTimeoutFollowsTheLatency(t *testing.T) {
	f, target, now := fixture{T: t}, gateway{}, time.Now()
	// Returns the health just before the reply.
	runProbe := func(latency time.Duration) health {
		f.expectEqual(target.beginProbe(now, 0), true)
		now = now.Add(latency)
		defer target.endProbe(now, response{statusCode: 200})
		return target.getHealth(now)
	}
	f.expectEqual([]health{runProbe(time.Millisecond), runProbe(200 * time.Millisecond)}, []health{ready, silent})
	for count := 0; count < 5; count++ {
		runProbe(200 * time.Millisecond)
	}
	f.expectEqual(runProbe(200*time.Millisecond), ready)
	for count := 0; count < 30; count++ {
		runProbe(time.Millisecond)
	}
	f.expectEqual(target.computeProbeTimeout(), minProbeTimeout)
}

func TestUntrustedCertificatesEndTheRetries(t *testing.T) {
	f := newFixtureWith(t, 2, Config{}, (*httptest.Server).StartTLS)
	f.expectEqual(isCertificateError(receiveValue(t, f.startClaim(background, "1")).err), true)
	f = newFixtureWith(t, 2, Config{}, (*httptest.Server).StartTLS)
	f.expectEqual(isCertificateError(f.client.Subscribe(background, "sale", nil)), true)
}

func TestInvalidArgumentsAreNotSent(t *testing.T) {
	f := newFixture(t, 1, Config{})
	expectRefusal := func(_ any, err error) {
		t.Helper()
		var refusal *APIError
		f.expectEqual(errors.As(err, &refusal) && refusal.Code == "invalid_request", true)
	}
	for _, key := range []string{"", ".", "..", "a\n", "é", strings.Repeat("a", 256)} {
		expectRefusal(f.client.Claim(background, "sale", key))
	}
	expectRefusal(f.client.Lookup(background, "a/b", "key"))
	expectRefusal(f.client.ClaimN(background, "sale", "key", 1001))
	expectRefusal(f.client.Confirm(background, "sale", "key", time.Time{}))
	expectRefusal(NewClient(Config{Gateways: []string{"gateway-0:7400"}, Token: "token"}))
	expectRefusal(NewClient(Config{Gateways: []string{f.gateways[0].URL}}))
	f.expectEqual(len(f.requests), 0)
}
