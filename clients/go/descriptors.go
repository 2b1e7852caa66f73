package tallytree

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

const descriptorPollInterval = 100 * time.Millisecond

type dialFunction = func(ctx context.Context, network, address string) (net.Conn, error)

// waitForDescriptors returns a dial that waits up to attemptTimeout while the process has no free
// file descriptor. http.Transport meanwhile gives the request the next idle connection.
func waitForDescriptors(dial dialFunction) dialFunction {
	return func(parent context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(parent, attemptTimeout)
		defer cancel()
		for {
			connection, err := dial(ctx, network, address)
			isExhausted := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
			if !isExhausted || !sleepFor(ctx, descriptorPollInterval) {
				return connection, err
			}
		}
	}
}
