package tallytree

import (
	"encoding/json"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const testTimeout = 10 * time.Second

// mockGateway passes each request other than a probe to the test, which sends the reply.
type mockGateway struct {
	*httptest.Server
	requests chan *mockRequest
	// probeStatus is the status of probes; with 0 they get no reply.
	probeStatus atomic.Int32
	// With hasManyProcesses, the probes of each connection name another process.
	hasManyProcesses atomic.Bool
}

type mockRequest struct {
	Sales         []string `json:"sales"`
	Keys          []string `json:"keys"`
	Quantities    []int    `json:"quantities"`
	MinQuantities []int    `json:"min_quantities"`
	Waitlist      []*bool  `json:"waitlist"`
	ExpiresAt     []string `json:"expires_at"`
	path          string
	header        http.Header
	remoteAddress string
	bodySize      int
	gateway       *mockGateway
	replies       chan func(http.ResponseWriter)
}

func (g *mockGateway) ServeHTTP(writer http.ResponseWriter, message *http.Request) {
	body, _ := io.ReadAll(message.Body)
	if message.URL.Path == probeRequest.path {
		if status := g.probeStatus.Load(); status != 0 {
			writer.Header().Set(instanceHeader, "probed")
			if g.hasManyProcesses.Load() {
				writer.Header().Set(instanceHeader, message.RemoteAddr)
			}
			writer.WriteHeader(int(status))
		} else {
			<-message.Context().Done()
		}
		return
	}
	request := &mockRequest{path: message.RequestURI, header: message.Header, remoteAddress: message.RemoteAddr, bodySize: len(body), gateway: g,
		replies: make(chan func(http.ResponseWriter), 1)}
	_ = json.Unmarshal(body, request)
	g.requests <- request
	select {
	case write := <-request.replies:
		write(writer)
	case <-message.Context().Done():
	}
}

func (r *mockRequest) sendReply(status int, body string) {
	r.replies <- func(writer http.ResponseWriter) {
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	}
}

// grantSeats gives each key the seat that the key spells.
func (r *mockRequest) grantSeats() {
	results := make([][2]int, len(r.Keys))
	for index, key := range r.Keys {
		results[index][1], _ = strconv.Atoi(key)
	}
	encoded, _ := json.Marshal(results)
	r.sendReply(200, `{"outcomes":[{"code":"granted","quantity":1}],"results":`+string(encoded)+`}`)
}

type fixture struct {
	*testing.T
	client   *Client
	gateways []*mockGateway
	requests chan *mockRequest
}

func newFixture(t *testing.T, gatewayCount int, config Config) *fixture {
	return newFixtureWith(t, gatewayCount, config, (*httptest.Server).Start)
}

func newFixtureWith(t *testing.T, gatewayCount int, config Config, start func(*httptest.Server)) *fixture {
	f := &fixture{T: t, requests: make(chan *mockRequest, 10000)}
	config.Token = "token\n"
	for index := 0; index < gatewayCount; index++ {
		gateway := &mockGateway{requests: f.requests}
		gateway.probeStatus.Store(200)
		gateway.Server = httptest.NewUnstartedServer(gateway)
		gateway.Config.ErrorLog = log.New(io.Discard, "", 0)
		start(gateway.Server)
		t.Cleanup(gateway.Close)
		f.gateways, config.Gateways = append(f.gateways, gateway), append(config.Gateways, gateway.URL)
	}
	var err error
	if f.client, err = NewClient(config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.client.Close)
	return f
}

func receiveValue[T any](t testing.TB, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(testTimeout):
		t.Fatalf("received nothing within %v", testTimeout)
		panic("unreachable")
	}
}

func (f *fixture) receiveRequest() *mockRequest {
	f.Helper()
	return receiveValue(f, f.requests)
}

// serveRequests calls handle for each request in the background, until the test ends.
func (f *fixture) serveRequests(handle func(*mockRequest)) {
	var group sync.WaitGroup
	done := make(chan struct{})
	f.Cleanup(func() { close(done); group.Wait() })
	group.Add(1)
	go func() {
		defer group.Done()
		for {
			select {
			case request := <-f.requests:
				handle(request)
			case <-done:
				return
			}
		}
	}()
}

func (f *fixture) waitUntil(description string, isTrue func() bool) {
	f.Helper()
	for deadline := time.Now().Add(testTimeout); !isTrue(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("timeout while waiting until %s", description)
		}
	}
}
