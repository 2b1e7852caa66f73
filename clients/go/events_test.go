package tallytree

import (
	"context"
	"errors"
	"net/http"
	"testing"
	"time"
)

const deletionEvent = "event: deleted\ndata: {}\n\n"

// listEventTypes serves one of streams to each connection of a subscription, until that ends.
func (f *fixture) listEventTypes(streams []string) []string {
	f.serveRequests(func(request *mockRequest) {
		if request.path != "/v1/sales/sale/events" {
			request.sendReply(200, `{"sale":"sale"}`)
			return
		}
		request.sendReply(200, streams[0])
		streams = streams[1:]
	})
	var types []string
	f.expectEqual(f.client.Subscribe(background, "sale", func(event Event) bool {
		types = append(types, event.Type)
		return true
	}), nil)
	return types
}

func TestSubscriptionOmitsEventsThatAReconnectionRepeats(t *testing.T) {
	f := newFixture(t, 1, Config{})
	const alarm = "event: sold_out\ndata: {}\n\nevent: offered\ndata: {\"through_position\":2}\n\n"
	streams := []string{": state open\n\n:\n\n" + alarm, ": state sold_out\n\n" + alarm + "event: deleted\ndata: {}\n\n"}
	f.expectEqual(f.listEventTypes(streams), []string{"open", "sold_out", "offered", "deleted"})
}

func TestSubscriptionInfersAResumptionOnlyFromItsStream(t *testing.T) {
	f := newFixture(t, 1, Config{})
	const alarm = ": state sold_out\n\nevent: sold_out\ndata: {\"state\":\"sold_out\"}\n\n"
	const pause = "event: holds_paused\ndata: {}\n\n"
	// The second stream fails before it has reported the pause.
	streams := []string{alarm + pause + ":\n\n", alarm, alarm + pause + ":\n\n", alarm + ":\n\n:\n\nevent: deleted\ndata: {}\n\n"}
	f.expectEqual(f.listEventTypes(streams), []string{"sold_out", "holds_paused", "holds_resumed", "deleted"})
}

func TestSubscriptionInfersNoResumptionForAFailedSale(t *testing.T) {
	f := newFixture(t, 1, Config{})
	streams := []string{"event: holds_paused\ndata: {}\n\n", ": state failed\n\nevent: failed\ndata: {}\n\n:\n\n" + deletionEvent}
	f.expectEqual(f.listEventTypes(streams), []string{"holds_paused", "failed", "deleted"})
}

// startSubscription returns the result of a subscription that lasts until its sale is deleted.
func (f *fixture) startSubscription() <-chan error {
	done := make(chan error, 1)
	go func() { done <- f.client.Subscribe(background, "sale", func(Event) bool { return true }) }()
	return done
}

// serveSilentStream answers the next request with one header, and then sends nothing.
func (f *fixture) serveSilentStream(name, value string) {
	testEnd := make(chan struct{})
	f.Cleanup(func() { close(testEnd) })
	f.receiveRequest().replies <- func(writer http.ResponseWriter) {
		writer.Header().Set(name, value)
		writer.(http.Flusher).Flush()
		<-testEnd
	}
}

func (f *fixture) endSubscription(request *mockRequest, done <-chan error) {
	f.Helper()
	request.sendReply(200, deletionEvent)
	f.expectEqual(receiveValue(f, done), nil)
}

func TestSubscriptionLeavesAStreamWithoutHeartbeatsAlthoughProbesSucceed(t *testing.T) {
	f := newFixture(t, 1, Config{})
	done := f.startSubscription()
	f.serveSilentStream("Heartbeat-Interval-Ms", "250")
	f.endSubscription(f.receiveRequest(), done)
}

func TestReconnectionAfterASilentStreamSendsMoreCopies(t *testing.T) {
	f := newFixture(t, 1, Config{})
	done := f.startSubscription()
	f.serveSilentStream("Heartbeat-Interval-Ms", "250")
	first := f.receiveRequest()
	// With one copy for each hedgeDelay, the first request would time out before these arrive.
	for count := time.Duration(0); count <= attemptTimeout/hedgeDelay; count++ {
		f.receiveRequest()
	}
	f.endSubscription(first, done)
}

func TestSubscriptionProbesTheProcessOfAStreamWithoutShortHeartbeats(t *testing.T) {
	f := newFixture(t, 1, Config{})
	done := f.startSubscription()
	f.serveSilentStream(instanceHeader, "own")
	var addresses []string
	for _, instance := range []string{"other", "own", "own"} {
		probe, header := f.receiveRequest(), instance
		f.expectEqual(probe.path, "/v1/instance")
		addresses = append(addresses, probe.remoteAddress)
		probe.replies <- func(writer http.ResponseWriter) { writer.Header().Set(instanceHeader, header) }
	}
	f.expectEqual([]bool{addresses[0] == addresses[1], addresses[1] == addresses[2]}, []bool{false, true})
	f.expectEqual(f.receiveRequest().path, "/v1/instance")
	f.endSubscription(f.receiveRequest(), done)
}

func TestStreamWithHeartbeatsEndsOnlyIfItsOwnProcessIsUnready(t *testing.T) {
	for _, instance := range []string{"probed", "other"} {
		f, header := newFixture(t, 2, Config{}), instance
		ctx, cancel := context.WithTimeout(background, testTimeout)
		f.serveRequests(func(request *mockRequest) {
			request.replies <- func(writer http.ResponseWriter) {
				writer.Header().Set(heartbeatHeader, heartbeatIntervalMs)
				writer.Header().Set(instanceHeader, header)
				for sleepFor(ctx, time.Millisecond) {
					_, _ = writer.Write([]byte(":\n\n"))
					writer.(http.Flusher).Flush()
				}
			}
		})
		pool := f.client.gateways
		var err error
		// A late probe can end a request before its stream starts.
		for hasStarted := false; !hasStarted && ctx.Err() == nil; {
			var endTime time.Time
			err = pool.readStream(ctx, pool.gateways[0], request{method: http.MethodGet, path: "/v1/events"},
				func(time.Time) bool { return false }, func(Event) bool {
					hasStarted = true
					f.gateways[0].probeStatus.Store(503)
					if !pool.isInstanceUnready(pool.gateways[0], "probed") {
						endTime = time.Now().Add(10 * minProbeTimeout)
					}
					return header == "probed" || endTime.IsZero() || time.Now().Before(endTime)
				})
		}
		f.expectEqual([]bool{ctx.Err() == nil, errors.Is(err, errStreamAbandoned)}, []bool{true, instance == "probed"})
		cancel()
	}
}

func TestSubscriptionSendsCopiesOfAnUnansweredRequest(t *testing.T) {
	f := newFixture(t, 1, Config{})
	done := f.startSubscription()
	first := f.receiveRequest()
	f.receiveRequest()
	// The first request is still in flight, which it would not be before a retry.
	f.endSubscription(first, done)
}

func TestSubscriptionKeepsAStreamWithALongerHeartbeatInterval(t *testing.T) {
	f := newFixture(t, 1, Config{})
	done := f.startSubscription()
	f.receiveRequest().replies <- func(writer http.ResponseWriter) {
		writer.Header().Set("Heartbeat-Interval-Ms", "15000")
		writer.(http.Flusher).Flush()
		time.Sleep(heartbeatTimeout * 3 / 2)
		_, _ = writer.Write([]byte(deletionEvent))
	}
	f.expectEqual(receiveValue(t, done), nil)
}
