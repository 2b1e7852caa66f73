package tallytree

import (
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// A gateway with a pending request is probed once it has been silent for this long.
	requestProbeInterval = 20 * time.Millisecond
	// The interval of probes for a gateway that has an event stream or is not ready.
	backgroundProbeInterval = 500 * time.Millisecond
	minProbeTimeout         = 50 * time.Millisecond
)

var probeRequest = request{method: http.MethodGet, path: "/readyz/gateway"}

// health orders gateways from the most to the least preferred.
type health int

const (
	ready health = iota
	unready
	// silent means that a probe is overdue.
	silent
	unreachable
	// untrusted means that the gateway's certificate was rejected.
	untrusted
)

// gateway is the failure detector of one URL. Probes distinguish a silent gateway from a slow
// cluster, to which copies of late requests would only add load. The pool's mutex guards the
// fields other than url, host and lastStreamOpening.
type gateway struct {
	url, host         string
	inFlightCount     int
	lastStreamOpening atomic.Pointer[streamOpening]

	// observedHealth ignores the pending probe.
	observedHealth health
	// probedInstance names the process that answered the last probe, if that one was unready.
	probedInstance string
	// hasNoReadyGateway is the result of the last probes on new connections since it was last ready.
	hasNoReadyGateway bool
	outageCheckTime   time.Time
	isProbing         bool
	probeStartTime    time.Time
	// The time of the last reply or failed probe.
	contactTime time.Time
	// The smoothed latency of probes and its mean deviation, as in RFC 6298.
	latency, deviation time.Duration
}

func (g *gateway) computeProbeTimeout() time.Duration {
	return clampDuration(g.latency+4*g.deviation, minProbeTimeout, attemptTimeout)
}

func (g *gateway) getHealth(now time.Time) health {
	if g.isProbing && g.observedHealth < silent && now.Sub(g.probeStartTime) > g.computeProbeTimeout() &&
		now.Sub(g.contactTime) > g.computeProbeTimeout() {
		return silent
	}
	return g.observedHealth
}

// beginProbe returns true if the caller must send a probe and pass its reply to endProbe.
func (g *gateway) beginProbe(now time.Time, interval time.Duration) bool {
	lastTime := g.probeStartTime
	if g.observedHealth == ready && g.contactTime.After(lastTime) {
		lastTime = g.contactTime
	}
	if g.isProbing || now.Sub(lastTime) < interval {
		return false
	}
	g.isProbing, g.probeStartTime = true, now
	return true
}

func (g *gateway) endProbe(now time.Time, reply response) {
	g.isProbing, g.contactTime, g.observedHealth = false, now, reply.classifyHealth()
	g.probedInstance = reply.instance
	g.hasNoReadyGateway = g.hasNoReadyGateway && g.observedHealth != ready
	if g.observedHealth <= unready {
		// The limit keeps one pause of the gateway from delaying the detection of the next.
		sample := clampDuration(now.Sub(g.probeStartTime), 0, 2*g.computeProbeTimeout())
		g.deviation += ((sample - g.latency).Abs() - g.deviation) / 4
		g.latency += (sample - g.latency) / 8
	}
}
