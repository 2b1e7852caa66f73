package tallytree

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func TestCallLeavesAConnectionToAnUnreadyGatewayBehindAReadyURL(t *testing.T) {
	var isFirstUnready atomic.Bool
	var earlyAddresses sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, message *http.Request) {
		if !isFirstUnready.Load() {
			earlyAddresses.Store(message.RemoteAddr, true)
			time.Sleep(minProbeTimeout)
		} else if _, isEarly := earlyAddresses.Load(message.RemoteAddr); isEarly {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = io.WriteString(writer, `{"sale":"sale"}`)
	}))
	defer server.Close()
	client, err := NewClient(Config{Gateways: []string{server.URL}, Token: "token", RetryTimeout: testTimeout})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	readSale := func() {
		if _, err := client.Read(background, "sale"); err != nil {
			t.Error(err)
		}
	}
	// With fewer idle connections, a probe and a retry together would need a new one.
	var group sync.WaitGroup
	for range [8]int{} {
		group.Add(1)
		go func() {
			defer group.Done()
			readSale()
		}()
	}
	group.Wait()
	isFirstUnready.Store(true)
	readSale()
}

func TestConnectionsUseEachAddressOfTheFirstFamily(t *testing.T) {
	var dialedAddresses []string
	dial := rotateAddresses(func(ctx context.Context, _, address string) (net.Conn, error) {
		dialedAddresses = append(dialedAddresses, address)
		if address == "gateway.test:1" {
			var info httptrace.DNSDoneInfo
			for _, ip := range []string{"192.0.2.1", "2001:db8::1", "192.0.2.2", "192.0.2.3"} {
				info.Addrs = append(info.Addrs, net.IPAddr{IP: net.ParseIP(ip)})
			}
			httptrace.ContextClientTrace(ctx).DNSDone(info)
		} else if address == "192.0.2.3:1" {
			return nil, syscall.ECONNREFUSED
		}
		return nil, nil
	})
	f := newFixture(t, 1, Config{})
	for range [4]int{} {
		_, err := dial(background, "tcp", "gateway.test:1")
		f.expectEqual(err, nil)
	}
	f.expectEqual(dialedAddresses,
		[]string{"gateway.test:1", "192.0.2.2:1", "192.0.2.3:1", "gateway.test:1", "192.0.2.2:1"})
}

func TestEveryStreamLeavesAURLThatRefusesConnections(t *testing.T) {
	checkOutageOfURL(t, func(f *fixture) {
		_ = f.gateways[0].Listener.Close()
		f.client.gateways.transport.CloseIdleConnections()
	})
}

func TestEveryStreamLeavesAURLWhoseProcessesAreAllUnready(t *testing.T) {
	checkOutageOfURL(t, func(f *fixture) {
		f.gateways[0].hasManyProcesses.Store(true)
		f.gateways[0].probeStatus.Store(503)
	})
}

// checkOutageOfURL calls startOutage for each heartbeat of a stream whose process no probe names.
func checkOutageOfURL(t *testing.T, startOutage func(*fixture)) {
	f := newFixture(t, 2, Config{})
	ctx, cancel := context.WithTimeout(background, testTimeout)
	defer cancel()
	f.serveRequests(func(request *mockRequest) {
		request.replies <- func(writer http.ResponseWriter) {
			writer.Header().Set(heartbeatHeader, heartbeatIntervalMs)
			writer.Header().Set(instanceHeader, "other")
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
		err = pool.readStream(ctx, pool.gateways[0], request{method: http.MethodGet, path: "/v1/events"},
			func(time.Time) bool { return false }, func(Event) bool {
				hasStarted = true
				startOutage(f)
				return true
			})
	}
	f.expectEqual([]bool{ctx.Err() == nil, errors.Is(err, errStreamAbandoned)}, []bool{true, true})
}
