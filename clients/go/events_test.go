package tallytree

import (
	"net/http"
	"testing"
	"time"
)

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

func TestSubscriptionLeavesAStreamWithoutHeartbeatsAlthoughProbesSucceed(t *testing.T) {
	f := newFixture(t, 1, Config{})
	done := make(chan error, 1)
	go func() { done <- f.client.Subscribe(background, "sale", func(Event) bool { return true }) }()
	testEnd := make(chan struct{})
	defer close(testEnd)
	f.receiveRequest().replies <- func(writer http.ResponseWriter) {
		writer.Header().Set("Heartbeat-Interval-Ms", "250")
		_, _ = writer.Write([]byte(": state open\n\n"))
		writer.(http.Flusher).Flush()
		<-testEnd
	}
	f.receiveRequest().sendReply(200, "event: deleted\ndata: {}\n\n")
	f.expectEqual(receiveValue(t, done), nil)
}

func TestSubscriptionProbesTheProcessOfAStreamWithoutShortHeartbeats(t *testing.T) {
	f := newFixture(t, 1, Config{})
	done := make(chan error, 1)
	go func() { done <- f.client.Subscribe(background, "sale", func(Event) bool { return true }) }()
	testEnd := make(chan struct{})
	defer close(testEnd)
	f.receiveRequest().replies <- func(writer http.ResponseWriter) {
		writer.Header().Set(instanceHeader, "own")
		writer.(http.Flusher).Flush()
		<-testEnd
	}
	var addresses []string
	for _, instance := range []string{"other", "own", "own"} {
		probe, header := f.receiveRequest(), instance
		f.expectEqual(probe.path, "/v1/instance")
		addresses = append(addresses, probe.remoteAddress)
		probe.replies <- func(writer http.ResponseWriter) { writer.Header().Set(instanceHeader, header) }
	}
	f.expectEqual([]bool{addresses[0] == addresses[1], addresses[1] == addresses[2]}, []bool{false, true})
	f.expectEqual(f.receiveRequest().path, "/v1/instance")
	f.receiveRequest().sendReply(200, "event: deleted\ndata: {}\n\n")
	f.expectEqual(receiveValue(t, done), nil)
}

func TestSubscriptionSendsCopiesOfAnUnansweredRequest(t *testing.T) {
	f := newFixture(t, 1, Config{})
	done := make(chan error, 1)
	go func() { done <- f.client.Subscribe(background, "sale", func(Event) bool { return true }) }()
	first := f.receiveRequest()
	f.receiveRequest()
	// The first request is still in flight, which it would not be before a retry.
	first.sendReply(200, "event: deleted\ndata: {}\n\n")
	f.expectEqual(receiveValue(t, done), nil)
}

func TestSubscriptionKeepsAStreamWithALongerHeartbeatInterval(t *testing.T) {
	f := newFixture(t, 1, Config{})
	done := make(chan error, 1)
	go func() { done <- f.client.Subscribe(background, "sale", func(Event) bool { return true }) }()
	f.receiveRequest().replies <- func(writer http.ResponseWriter) {
		writer.Header().Set("Heartbeat-Interval-Ms", "15000")
		writer.(http.Flusher).Flush()
		time.Sleep(heartbeatTimeout * 3 / 2)
		_, _ = writer.Write([]byte("event: deleted\ndata: {}\n\n"))
	}
	f.expectEqual(receiveValue(t, done), nil)
}
