package tallytree

import (
	"context"
	"crypto/tls"
	"net"
)

// From Go 1.23 on, http.Transport gives a dial only the values of its request's context. A dial or
// handshake would then outlive the request, and take file descriptors from those that still wait.

type requestContextKey struct{}

// attachRequestContext lets bindToRequest find ctx among the values of a dial's context.
func attachRequestContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, requestContextKey{}, ctx)
}

// bindToRequest returns a dial that ends with the request that started it.
func bindToRequest(dial dialFunction) dialFunction {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		return dial(ctx.Value(requestContextKey{}).(context.Context), network, address)
	}
}

// addHandshake returns a dial that also completes the TLS handshake. config may be nil.
func addHandshake(dial dialFunction, config *tls.Config) dialFunction {
	if config = config.Clone(); config == nil {
		config = &tls.Config{}
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		hostConfig := config.Clone()
		if hostConfig.ServerName == "" {
			hostConfig.ServerName, _, _ = net.SplitHostPort(address)
		}
		handshakeContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		secureConnection := tls.Client(connection, hostConfig)
		if err := secureConnection.HandshakeContext(handshakeContext); err != nil {
			_ = connection.Close()
			return nil, err
		}
		return secureConnection, nil
	}
}
