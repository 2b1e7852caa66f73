package tallytree

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"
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

// answerQuery resolves the name of one query, in the framing of TCP, to 127.0.0.1 after delay.
func answerQuery(connection net.Conn, delay time.Duration) {
	defer connection.Close()
	var size uint16
	_ = binary.Read(connection, binary.BigEndian, &size)
	query := make([]byte, size)
	if _, err := io.ReadFull(connection, query); err != nil || size == 0 {
		return
	}
	const headerSize = 12
	question := string(query[headerSize:])
	question = question[:strings.IndexByte(question, 0)+5]
	answerCount, answer := "\x00", ""
	if isTypeA := strings.HasSuffix(question, "\x00\x01\x00\x01"); isTypeA {
		answerCount, answer = "\x01", "\xc0\x0c\x00\x01\x00\x01\x00\x00\x00\x01\x00\x04\x7f\x00\x00\x01"
	}
	reply := string(query[:2]) + "\x81\x80\x00\x01\x00" + answerCount + "\x00\x00\x00\x00" + question + answer
	time.Sleep(delay)
	_, _ = connection.Write(append([]byte{0, byte(len(reply))}, reply...))
}

func TestSlowLookupReplacesThePreviousAddress(t *testing.T) {
	f := newFixture(t, 2, Config{})
	oldAddress, newAddress := f.gateways[0].Listener.Addr().String(), f.gateways[1].Listener.Addr().String()
	dialer := &hostDialer{dialer: net.Dialer{Resolver: &net.Resolver{PreferGo: true,
		Dial: func(context.Context, string, string) (net.Conn, error) {
			client, server := net.Pipe()
			go answerQuery(server, 5*refreshTimeout)
			return client, nil
		}}}}
	target := strings.Replace(newAddress, "127.0.0.1", "gateway.test.", 1)
	dialer.previousAddresses.Store(target, oldAddress)
	connection, err := waitForDescriptors(dialer.dialHost)(background, "tcp", target)
	if err != nil {
		t.Fatal(err)
	}
	f.expectEqual(connection.Close(), nil)
	f.waitUntil("the dialer has the new address", func() bool {
		address, _ := dialer.previousAddresses.Load(target)
		return address == newAddress
	})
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
