package tallytree

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A connection waits this long for a lookup before it also tries the name's previous address.
const refreshTimeout = 100 * time.Millisecond

// hostDialer keeps a silent name server from delaying the connections to a known gateway.
type hostDialer struct {
	dialer net.Dialer
	// previousAddresses maps "name:port" to the "IP:port" of its last connection.
	previousAddresses sync.Map
}

type dialResult struct {
	connection net.Conn
	err        error
}

func (d *hostDialer) dialHost(ctx context.Context, network, address string) (net.Conn, error) {
	results := make(chan dialResult, 2)
	var isResolved atomic.Bool
	go func() {
		dialer := d.dialer
		dialer.Control = func(string, string, syscall.RawConn) error {
			isResolved.Store(true)
			return nil
		}
		connection, err := dialer.DialContext(ctx, network, address)
		if err == nil {
			d.previousAddresses.Store(address, connection.RemoteAddr().String())
		}
		results <- dialResult{connection, err}
	}()
	timer := time.NewTimer(refreshTimeout)
	defer timer.Stop()
	for pendingCount := 1; ; {
		select {
		case <-timer.C:
			if previous, isKnown := d.previousAddresses.Load(address); isKnown && !isResolved.Load() {
				pendingCount++
				go func() {
					connection, err := d.dialer.DialContext(ctx, network, previous.(string))
					results <- dialResult{connection, err}
				}()
			}
		case result := <-results:
			// A lookup also fails at once without a file descriptor, and its error hides that cause.
			var lookupError *net.DNSError
			if previous, isKnown := d.previousAddresses.Load(address); isKnown &&
				errors.As(result.err, &lookupError) && !lookupError.IsNotFound && timer.Stop() {
				return d.dialer.DialContext(ctx, network, previous.(string))
			}
			if pendingCount--; pendingCount == 0 {
				return result.connection, result.err
			} else if result.err == nil {
				go func() {
					if other := <-results; other.err == nil {
						_ = other.connection.Close()
					}
				}()
				return result.connection, nil
			}
		}
	}
}
