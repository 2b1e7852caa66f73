package tallytree

import (
	"context"
	"net/http"
	"strconv"
	"testing"
	"time"
)

// occupyPermits returns a function that releases them.
func occupyPermits(permits semaphore) func() {
	for count := 0; count < cap(permits); count++ {
		permits.acquirePermit(background)
	}
	return func() {
		for count := 0; count < cap(permits); count++ {
			permits.releasePermit()
		}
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

func TestCallsMergeWhileBatchesWaitForAPermit(t *testing.T) {
	f := newFixture(t, 1, Config{})
	releasePermits := occupyPermits(f.client.attemptLimits.selectSemaphore("claim", false))
	queue := f.client.getQueue(queueID{"sale", "claim"})
	var calls []<-chan completion
	for seat := int32(1); seat <= immediateBatchCount; seat++ {
		calls = append(calls, f.startClaim(background, strconv.Itoa(int(seat))))
		f.waitUntil("the batch exists", func() bool { return queue.inFlightCount.Load() == seat })
	}
	time.Sleep(2 * maxQueueDelay)
	calls = append(calls, f.startClaim(background, "5"))
	f.waitUntilQueued(1)
	f.expectEqual([]int{int(queue.inFlightCount.Load()), len(f.requests)}, []int{immediateBatchCount, 0})
	f.serveRequests((*mockRequest).grantSeats)
	releasePermits()
	for index, done := range calls {
		f.expectSeat(done, index+1)
	}
}

func TestWaitForAPermitEnds(t *testing.T) {
	f := newFixture(t, 1, Config{})
	occupyPermits(f.client.attemptLimits.selectSemaphore("void", false))
	ctx, cancel := context.WithTimeout(background, 10*time.Millisecond)
	defer cancel()
	_, err := f.client.Void(ctx, "sale", "1")
	f.expectEqual(err, context.DeadlineExceeded)

	f = newFixture(t, 1, Config{RetryTimeout: 10 * time.Millisecond})
	occupyPermits(f.client.attemptLimits.selectSemaphore("claim", false))
	f.expectEqual(f.expectUnknownOutcome(f.startClaim(background, "1"), "1"), errBacklog)
}

func TestStalledOperationsDelayNoConfirmation(t *testing.T) {
	f := newFixture(t, 1, Config{})
	for _, operation := range []string{"claim", "release", "lookup", "void", "read"} {
		for _, isRetry := range []bool{false, true} {
			if permits := f.client.attemptLimits.selectSemaphore(operation, isRetry); len(permits) == 0 {
				occupyPermits(permits)
			}
		}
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
