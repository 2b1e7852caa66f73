package tallytree

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
)

func TestAttemptWithoutDescriptorUsesNextIdleConnection(t *testing.T) {
	f := newFixture(t, 1, Config{})
	pool := f.client.gateways
	var dialCount atomic.Int32
	pool.transport.DialContext = waitForDescriptors(func(ctx context.Context, network, address string) (net.Conn, error) {
		if dialCount.Add(1) > 1 {
			return nil, &net.OpError{Op: "dial", Err: os.NewSyscallError("socket", syscall.EMFILE)}
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	})
	statusCodes := make(chan int, 2)
	sendRead := func() {
		statusCodes <- pool.sendRequest(background, pool.gateways[0], request{method: "GET", path: "/"}).statusCode
	}
	go sendRead()
	first := f.receiveRequest()
	go sendRead()
	f.waitUntil("the second request has dialed", func() bool { return dialCount.Load() > 1 })
	f.serveRequests(func(request *mockRequest) { request.sendReply(200, "{}") })
	first.sendReply(200, "{}")
	f.expectEqual(receiveValue(t, statusCodes), 200)
	f.expectEqual(receiveValue(t, statusCodes), 200)
}
