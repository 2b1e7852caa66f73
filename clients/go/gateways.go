package tallytree

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"
)

const (
	healthPollInterval = 10 * time.Millisecond
	// A gateway queues a claim for up to 500 ms, and holds a partial reply for up to 250 ms. After
	// that, the fault may be one that probes miss, such as one gateway behind a load balancer.
	hedgeDelay = 750 * time.Millisecond
)

// gatewayPool balances requests over the gateways, and fails over between them.
type gatewayPool struct {
	lifetime      context.Context
	transport     *http.Transport
	authorization string
	gateways      []*gateway
	instances     instanceMonitors

	mutex               sync.Mutex
	nextIndex           int
	connectionCheckTime time.Time
}

func newGatewayPool(lifetime context.Context, config Config) (*gatewayPool, error) {
	token := strings.TrimSpace(config.Token)
	if len(config.Gateways) == 0 || !isValidName(token, len(token), isPrintable) {
		return nil, newArgumentError("Config needs Gateways and a printable ASCII Token")
	}
	dialer := &hostDialer{dialer: net.Dialer{Timeout: attemptTimeout}}
	pool := &gatewayPool{lifetime: lifetime, transport: newTransport(config.TLS, rotateAddresses(dialer.dialHost)),
		authorization: "Bearer " + token, nextIndex: int(drawRandom(int64(len(config.Gateways))))}
	pool.instances.monitors = map[instanceKey]*instanceMonitor{}
	for _, address := range config.Gateways {
		parsed, err := url.Parse(address)
		if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, newArgumentError("gateway is %q; expected an http or https URL", address)
		}
		pool.gateways = append(pool.gateways,
			&gateway{url: strings.TrimRight(address, "/"), host: parsed.Hostname()})
	}
	return pool, nil
}

// selectGateway prefers the best health, then a host and a URL other than those of previous,
// which may be nil, and then the fewest requests in flight.
func (p *gatewayPool) selectGateway(previous *gateway) (*gateway, health) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.nextIndex = (p.nextIndex + 1) % len(p.gateways)
	var best *gateway
	var bestCost int
	for offset := range p.gateways {
		candidate := p.gateways[(p.nextIndex+offset)%len(p.gateways)]
		if candidate.observedHealth != ready {
			p.startProbeIfDue(candidate, now, backgroundProbeInterval)
		}
		rank := 3 * int(candidate.getHealth(now))
		if candidate == previous {
			rank += 2
		} else if previous != nil && candidate.host == previous.host {
			rank++
		}
		if cost := rank<<24 + candidate.inFlightCount; best == nil || cost < bestCost {
			best, bestCost = candidate, cost
		}
	}
	return best, best.getHealth(now)
}

// startProbeIfDue requires the mutex.
func (p *gatewayPool) startProbeIfDue(target *gateway, now time.Time, interval time.Duration) {
	if target.beginProbe(now, interval) {
		go func() {
			reply := p.sendRequest(p.lifetime, target, probeRequest)
			p.mutex.Lock()
			defer p.mutex.Unlock()
			target.endProbe(time.Now(), reply)
			if target.observedHealth == unready {
				p.closeStaleConnectionsIfDue(time.Now())
			}
		}()
	}
}

// checkHealth also probes target if nothing was heard from it for probeInterval.
func (p *gatewayPool) checkHealth(target *gateway, probeInterval time.Duration) health {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.startProbeIfDue(target, now, probeInterval)
	return target.getHealth(now)
}

// isInstanceUnready returns true if the last probe of target got unready from that process.
func (p *gatewayPool) isInstanceUnready(target *gateway, instance string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return target.observedHealth == unready && target.probedInstance == instance
}

// checkReadiness probes a gateway whose reply calls for a retry. One that refuses everything at
// once has the fewest requests in flight, and would otherwise attract the most.
func (p *gatewayPool) checkReadiness(target *gateway) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); now.Sub(target.probeStartTime) >= requestProbeInterval {
		p.startProbeIfDue(target, now, 0)
	}
}

// startRequest sends request in the background. responses must have room for the reply.
func (p *gatewayPool) startRequest(ctx context.Context, target *gateway, request request, responses chan<- response) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.inFlightCount++
	go func() {
		reply := p.sendRequest(ctx, target, request)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		target.inFlightCount--
		if health := reply.classifyHealth(); health <= unready {
			target.contactTime = time.Now()
		} else if ctx.Err() == nil {
			target.observedHealth = health
		}
		responses <- reply
	}()
}

// requestBuilder returns the next copy of a request, or false if no call needs one.
type requestBuilder func() (request, bool)

// sendWithFailover returns the first response that needs no retry, or the last failure. It sends a
// copy whenever a healthier gateway exists, and after hedgeDelay. Earlier copies stay in flight,
// so a wrong suspicion delays nothing. Each copy after first is a new result of buildRequest.
func (p *gatewayPool) sendWithFailover(parent context.Context, target *gateway, first request,
	buildRequest requestBuilder) response {
	const maxCopyCount = 4
	// Cancellation closes the connections of the unanswered copies.
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	responses := make(chan response, maxCopyCount)
	p.startRequest(ctx, target, first, responses)
	copyCount, failureCount, copyTime := 1, 0, time.Now()
	failOverIfDue := func() {
		health, isLate := p.checkHealth(target, requestProbeInterval), time.Since(copyTime) >= hedgeDelay
		if copyCount == maxCopyCount || health == ready && !isLate {
			return
		}
		if other, otherHealth := p.selectGateway(target); otherHealth < health || isLate && copyCount == 1 {
			if request, isNeeded := buildRequest(); isNeeded {
				target, copyCount, copyTime = other, copyCount+1, time.Now()
				p.startRequest(ctx, target, request, responses)
			}
		}
	}
	timer := time.NewTimer(requestProbeInterval)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
			failOverIfDue()
			timer.Reset(healthPollInterval)
		case reply := <-responses:
			if reply.isTransient() {
				if reply.statusCode == 0 && ctx.Err() == nil {
					failOverIfDue()
				}
				if failureCount++; failureCount < copyCount {
					continue
				}
			}
			reply.hasOtherCopies = copyCount > 1
			return reply
		}
	}
}

// isEveryGatewayUntrusted detects a wrong certificate authority, which no retry can fix.
func (p *gatewayPool) isEveryGatewayUntrusted() bool {
	_, health := p.selectGateway(nil)
	return health == untrusted
}
