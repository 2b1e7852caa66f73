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

const (
	// A connection waits this long for a lookup before it also tries the name's previous address.
	refreshTimeout = 100 * time.Millisecond
	// Above the default timeouts of two silent name servers.
	slowLookupTimeout = 30 * time.Second
)

// hostDialer keeps a silent name server from delaying the connections to a known gateway.
type hostDialer struct {
	dialer net.Dialer
	// previousAddresses maps "name:port" to the "IP:port" of its last connection.
	previousAddresses sync.Map
	// pendingRefreshes has each "name:port" for which refreshAddress is running.
	pendingRefreshes sync.Map
}

type dialResult struct {
	connection net.Conn
	err        error
}

// refreshAddress completes a slow lookup, which the end of the dial that started it would cancel.
// Only a connection shows which of the name's addresses works.
func (d *hostDialer) refreshAddress(network, address string) {
	if _, isPending := d.pendingRefreshes.LoadOrStore(address, true); isPending {
		return
	}
	defer d.pendingRefreshes.Delete(address)
	dialer := d.dialer
	dialer.Timeout = slowLookupTimeout
	if connection, err := dialer.Dial(network, address); err == nil {
		d.previousAddresses.Store(address, connection.RemoteAddr().String())
		_ = connection.Close()
	}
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
			if isResolved.Load() {
				continue
			}
			go d.refreshAddress(network, address)
			if previous, isKnown := d.previousAddresses.Load(address); isKnown {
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
