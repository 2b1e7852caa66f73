package tallytree

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	// A stream behind a shared port that gets no short heartbeats names its gateway's process.
	instanceHeader = "Gateway-Instance"
	// The delay before the next connection grows by this for each one that reached another process.
	instanceSearchDelay = 10 * time.Millisecond
)

type instanceKey struct{ url, instance string }

// instanceMonitor probes one process for all of a client's streams that it serves.
type instanceMonitor struct {
	// ctx is done once the process is silent, or has no stream left.
	ctx         context.Context
	cancel      context.CancelFunc
	streamCount int
}

type instanceMonitors struct {
	mutex    sync.Mutex
	monitors map[instanceKey]*instanceMonitor
}

// awaitSilence returns once the process named instance at target is silent, or ctx is done.
func (p *gatewayPool) awaitSilence(ctx context.Context, target *gateway, instance string) {
	key, instances := instanceKey{target.url, instance}, &p.instances
	instances.mutex.Lock()
	monitor := instances.monitors[key]
	if monitor == nil || monitor.ctx.Err() != nil {
		monitor = &instanceMonitor{}
		monitor.ctx, monitor.cancel = context.WithCancel(p.lifetime)
		instances.monitors[key] = monitor
		go func() {
			defer monitor.cancel()
			p.probeInstance(monitor.ctx, key)
		}()
	}
	monitor.streamCount++
	instances.mutex.Unlock()

	select {
	case <-ctx.Done():
	case <-monitor.ctx.Done():
	}

	instances.mutex.Lock()
	defer instances.mutex.Unlock()
	if monitor.streamCount--; monitor.streamCount == 0 {
		monitor.cancel()
		if instances.monitors[key] == monitor {
			delete(instances.monitors, key)
		}
	}
}

// probeInstance returns once a probe has no reply within heartbeatTimeout, or ctx is done. The
// kernel selects a process for each connection, so it keeps the first that reaches the right one.
func (p *gatewayPool) probeInstance(ctx context.Context, key instanceKey) {
	transport := p.transport.Clone()
	defer transport.CloseIdleConnections()
	var searchDelay time.Duration
	for delay := searchDelay; sleepFor(ctx, delay); {
		probeContext, cancel := context.WithTimeout(ctx, heartbeatTimeout)
		var instance string
		if reply, err := p.openResponseWith(probeContext, transport, key.url, request{method: http.MethodGet, path: "/v1/instance"}); err == nil {
			_, _ = io.Copy(io.Discard, reply.Body)
			_ = reply.Body.Close()
			instance = reply.Header.Get(instanceHeader)
		}
		isLate := probeContext.Err() != nil
		cancel()
		switch {
		case instance == key.instance:
			delay = backgroundProbeInterval
		case isLate:
			return
		default:
			transport.CloseIdleConnections()
			if searchDelay < backgroundProbeInterval {
				searchDelay += instanceSearchDelay
			}
			delay = searchDelay
		}
	}
}
