package tallytree

import (
	"context"
	"net"
	"strings"
	"syscall"
	"testing"
)

func TestSilentNameServerDoesNotFailAConnectionToAKnownHost(t *testing.T) {
	checkConnectionToKnownHost(t, func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	})
}

func TestLookupWithoutADescriptorDoesNotFailAConnectionToAKnownHost(t *testing.T) {
	checkConnectionToKnownHost(t, func(context.Context) error { return syscall.EMFILE })
}

func checkConnectionToKnownHost(t *testing.T, dialNameServer func(context.Context) error) {
	f := newFixture(t, 1, Config{})
	address := f.gateways[0].Listener.Addr().String()
	ctx, cancel := context.WithCancel(background)
	defer cancel()
	dialer := &hostDialer{dialer: net.Dialer{Timeout: testTimeout, Resolver: &net.Resolver{PreferGo: true,
		Dial: func(context.Context, string, string) (net.Conn, error) {
			return nil, dialNameServer(ctx)
		}}}}
	expectConnection := func(target string) {
		connection, err := dialer.dialHost(ctx, "tcp", target)
		if err != nil {
			t.Fatal(err)
		}
		f.expectEqual(connection.RemoteAddr().String(), address)
		f.expectEqual(connection.Close(), nil)
	}
	// Only this name resolves without a name server, so its result stands in for that of the other.
	expectConnection(strings.Replace(address, "127.0.0.1", "localhost", 1))
	previous, _ := dialer.previousAddresses.Load(strings.Replace(address, "127.0.0.1", "localhost", 1))
	dialer.previousAddresses.Store("gateway.test:1", previous)
	expectConnection("gateway.test:1")
}
