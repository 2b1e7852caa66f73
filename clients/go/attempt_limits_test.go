package tallytree

import (
	"context"
	"net/http"
	"strconv"
	"testing"
	"time"
)

func occupyPermits(permits semaphore) {
	for count := 0; count < cap(permits); count++ {
		permits.acquirePermit(background)
	}
}

func TestBacklogOfVoidsIsLimitedAndDelaysNoClaim(t *testing.T) {
	const voidCount = 4 * maxAttemptCount
	f := newFixture(t, 1, Config{})
	startTime, errors := time.Now(), make(chan error, voidCount)
	for index := 0; index < voidCount; index++ {
		go func(key string) {
			_, err := f.client.Void(background, "sale", key)
			errors <- err
		}(strconv.Itoa(index))
	}
	// Copies of one void have the same path.
	voids := map[string]*mockRequest{}
	for len(voids) < maxAttemptCount {
		request := f.receiveRequest()
		voids[request.path] = request
	}
	done := f.startClaim(background, "7")
	request := f.receiveRequest()
	for ; request.Keys == nil; request = f.receiveRequest() {
		voids[request.path] = request
	}
	// Only a timeout lets a further void start.
	f.expectEqual(len(voids) == maxAttemptCount || time.Since(startTime) >= attemptTimeout, true)
	request.grantSeats()
	for _, request := range voids {
		request.sendReply(200, "{}")
	}
	f.serveRequests(func(request *mockRequest) {
		if request.Keys == nil {
			request.sendReply(200, "{}")
		} else {
			request.grantSeats()
		}
	})
	f.expectSeat(done, 7)
	for index := 0; index < voidCount; index++ {
		f.expectEqual(receiveValue(t, errors), nil)
	}
}

func TestWaitForAPermitEnds(t *testing.T) {
	f := newFixture(t, 1, Config{})
	occupyPermits(f.client.attemptLimits["void"])
	ctx, cancel := context.WithTimeout(background, 10*time.Millisecond)
	defer cancel()
	_, err := f.client.Void(ctx, "sale", "1")
	f.expectEqual(err, context.DeadlineExceeded)

	f = newFixture(t, 1, Config{RetryTimeout: 10 * time.Millisecond})
	occupyPermits(f.client.attemptLimits["void"])
	_, err = f.client.Void(background, "sale", "1")
	f.expectEqual(err, &UnknownOutcomeError{"sale", "1", errBacklog})
}

func TestStalledOperationsDelayNoConfirmation(t *testing.T) {
	f := newFixture(t, 1, Config{})
	for operation, permits := range f.client.attemptLimits {
		if operation != "confirm" {
			occupyPermits(permits)
		}
	}
	for _, queue := range []*callQueue{&f.client.claims, &f.client.releases, &f.client.lookups} {
		queue.inFlightCount.Add(100)
	}
	done := make(chan error, 1)
	go func() {
		_, err := f.client.Confirm(background, "sale", "7", time.Now())
		done <- err
	}()
	f.receiveRequest().sendReply(503, `{"code":"unavailable"}`)
	f.serveRequests(func(request *mockRequest) {
		request.sendReply(200, `{"outcomes":[{"code":"confirmed","quantity":1}],"results":[[0,7]]}`)
	})
	f.expectEqual(receiveValue(t, done), nil)
}

func TestSubscriptionsThatOpenTogetherAreLimited(t *testing.T) {
	f := newFixture(t, 1, Config{})
	startTime := time.Now()
	for index := 0; index <= maxAttemptCount; index++ {
		go func() { _ = f.client.Subscribe(background, "sale", func(Event) bool { return true }) }()
	}
	for index := 0; index <= maxAttemptCount; index++ {
		f.receiveRequest()
	}
	// The last request is a copy.
	f.expectEqual(time.Since(startTime) >= hedgeDelay, true)
}

func TestStreamWithHeartbeatsOutlastsUnansweredProbes(t *testing.T) {
	f := newFixture(t, 2, Config{})
	done := make(chan error, 1)
	go func() { done <- f.client.Subscribe(background, "sale", func(Event) bool { return true }) }()
	request := f.receiveRequest()
	request.gateway.probeStatus.Store(0)
	request.replies <- func(writer http.ResponseWriter) {
		writer.Header().Set(heartbeatHeader, heartbeatIntervalMs)
		for count := 0; count < 30; count++ {
			_, _ = writer.Write([]byte(":\n\n"))
			writer.(http.Flusher).Flush()
			time.Sleep(50 * time.Millisecond)
		}
		_, _ = writer.Write([]byte("event: deleted\ndata: {}\n\n"))
	}
	f.expectEqual(receiveValue(t, done), nil)
}
