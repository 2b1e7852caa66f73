package tallytree

import (
	"context"
	"errors"
	"net/http"
	"syscall"
	"time"
)

// A probe on an idle connection describes only the gateway that has that connection. Behind a TCP
// load balancer or a shared port, only new connections describe the whole URL.

// If half of a URL's gateways are ready, this many probes all miss them once in 256 times.
const outageProbeCount = 8

func (p *gatewayPool) probeNewConnection(target *gateway) response {
	transport := p.transport.Clone()
	transport.DisableKeepAlives = true
	ctx, cancel := context.WithTimeout(p.lifetime, attemptTimeout)
	defer cancel()
	reply, err := p.openResponseWith(ctx, transport, target.url, probeRequest)
	if err != nil {
		return response{err: &transientError{cause: err}}
	}
	defer reply.Body.Close()
	_, err = readBody(reply)
	return response{statusCode: reply.StatusCode, instance: reply.Header.Get(instanceHeader), err: err}
}

// detectOutage returns true if target refuses connections, or they reach only unready processes.
// Replies of a single process show nothing about the others.
func (p *gatewayPool) detectOutage(target *gateway) bool {
	instances := map[string]bool{}
	for count := 0; count < outageProbeCount; count++ {
		reply := p.probeNewConnection(target)
		if reply.classifyHealth() != unready {
			return errors.Is(reply.err, syscall.ECONNREFUSED)
		}
		instances[reply.instance] = true
	}
	return len(instances) > 1
}

// closeStaleConnectionsIfDue requires the mutex. While no URL is ready, it closes the idle
// connections once a new one reaches a ready gateway.
func (p *gatewayPool) closeStaleConnectionsIfDue(now time.Time) {
	if now.Sub(p.connectionCheckTime) < backgroundProbeInterval {
		return
	}
	var candidates []*gateway
	for _, candidate := range p.gateways {
		if health := candidate.getHealth(now); health == ready {
			return
		} else if health == unready {
			candidates = append(candidates, candidate)
		}
	}
	if len(candidates) > 0 {
		p.connectionCheckTime = now
		go func() {
			if p.probeNewConnection(candidates[drawRandom(int64(len(candidates)))]).statusCode == http.StatusOK {
				p.transport.CloseIdleConnections()
			}
		}()
	}
}

// checkOutage returns the last result of detectOutage, and renews it in the background.
func (p *gatewayPool) checkOutage(target *gateway) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); now.Sub(target.outageCheckTime) >= backgroundProbeInterval {
		target.outageCheckTime = now
		go func() {
			hasOutage := p.detectOutage(target)
			p.mutex.Lock()
			defer p.mutex.Unlock()
			target.hasNoReadyGateway = hasOutage
		}()
	}
	return target.hasNoReadyGateway
}
