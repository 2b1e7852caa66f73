package tallytree

import (
	"context"
	"net"
	"net/http/httptrace"
	"sync"
	"time"
)

// Above the time between two attempts of a call.
const maxLookupAge = 5 * time.Second

// addressRotation gives each address of a name a share of the connections. A paused gateway
// accepts connections, so a dial of the name would never try the addresses after it.
type addressRotation struct {
	mutex sync.Mutex
	// lookups is indexed by "name:port".
	lookups map[string]*lookupResult
}

type lookupResult struct {
	time time.Time
	// unusedAddresses are those after the first and of its family, as "IP:port".
	unusedAddresses []string
}

// rotateAddresses returns a dial that uses each further address of a lookup once before it dials
// the name again.
func rotateAddresses(dial dialFunction) dialFunction {
	rotation := &addressRotation{lookups: map[string]*lookupResult{}}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		if next, isFound := rotation.takeAddress(address); isFound {
			if connection, err := dial(ctx, network, next); err == nil || ctx.Err() != nil {
				return connection, err
			}
		}
		return dial(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			DNSDone: func(info httptrace.DNSDoneInfo) { rotation.recordLookup(address, info.Addrs) },
		}), network, address)
	}
}

func (r *addressRotation) recordLookup(address string, ips []net.IPAddr) {
	_, port, _ := net.SplitHostPort(address)
	result := &lookupResult{time: time.Now()}
	for index, ip := range ips {
		// The other family may have no route.
		if index > 0 && (ip.IP.To4() == nil) == (ips[0].IP.To4() == nil) {
			result.unusedAddresses = append(result.unusedAddresses, net.JoinHostPort(ip.String(), port))
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lookups[address] = result
}

func (r *addressRotation) takeAddress(address string) (string, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	result := r.lookups[address]
	if result == nil || len(result.unusedAddresses) == 0 || time.Since(result.time) > maxLookupAge {
		return "", false
	}
	next := result.unusedAddresses[0]
	result.unusedAddresses = result.unusedAddresses[1:]
	return next, true
}
