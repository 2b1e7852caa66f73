package tallytree

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"
)

// detachedContext has only the values of its parent, like the context of a dial from Go 1.23 on.
type detachedContext struct{ context.Context }

func (detachedContext) Done() <-chan struct{} { return nil }

func (detachedContext) Err() error { return nil }

// startDetachedRequest sends a request to url whose connection comes from dial, and returns a
// function that cancels it. The transport's dials are detached in every version of Go.
func startDetachedRequest(url string, dial dialFunction) context.CancelFunc {
	transport := newTransport(nil, dial)
	for _, field := range []*dialFunction{&transport.DialContext, &transport.DialTLSContext} {
		if original := *field; original != nil {
			*field = func(ctx context.Context, network, address string) (net.Conn, error) {
				return original(detachedContext{ctx}, network, address)
			}
		}
	}
	ctx, cancel := context.WithCancel(background)
	pool := &gatewayPool{transport: transport, authorization: "Bearer token"}
	go pool.sendRequest(ctx, &gateway{url: url}, request{method: http.MethodGet, path: "/"})
	return cancel
}

func TestWaitForADescriptorEndsWithItsRequest(t *testing.T) {
	f, startTime, contexts := fixture{T: t}, time.Now(), make(chan context.Context, 100)
	cancel := startDetachedRequest("http://gateway.test", func(ctx context.Context, _, _ string) (net.Conn, error) {
		contexts <- ctx
		return nil, os.NewSyscallError("socket", syscall.EMFILE)
	})
	dialContext := receiveValue(t, contexts)
	cancel()
	receiveValue(t, dialContext.Done())
	f.expectEqual(time.Since(startTime) < attemptTimeout, true)
}

func TestHandshakeEndsWithItsRequest(t *testing.T) {
	f, startTime := fixture{T: t}, time.Now()
	client, server := net.Pipe()
	cancel := startDetachedRequest("https://gateway.test", func(context.Context, string, string) (net.Conn, error) {
		return client, nil
	})
	f.expectEqual(server.SetReadDeadline(startTime.Add(testTimeout)), nil)
	_, err := server.Read(make([]byte, 1))
	f.expectEqual(err, nil)
	cancel()
	_, err = io.ReadAll(server)
	f.expectEqual([]any{err, time.Since(startTime) < attemptTimeout}, []any{nil, true})
}
