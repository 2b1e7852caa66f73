package tallytree

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// Several gateways can share a URL, so only heartbeats show that the stream's own one is alive.
	heartbeatHeader     = "Heartbeat-Interval-Ms"
	heartbeatIntervalMs = "250"
	// For a stream whose response confirms that interval, and for a probe of one process.
	heartbeatTimeout = time.Second
	// Above the 15 s between the heartbeats of any other stream.
	streamTimeout = 20 * time.Second

	// The types of the internal events for the start of a stream, and for an empty comment.
	streamStartType = ":start"
	heartbeatType   = ":heartbeat"
)

var errStreamAbandoned = errors.New("the gateway of the event stream is silent or not ready")

// Event is a change of a sale.
type Event struct {
	// Type is the name of a state, such as "sold_out" (the alarm), or "offered", "holds_paused" or
	// "holds_resumed". A feed also has "remaining" and "synchronized".
	Type  string `json:"type"`
	Sale  string `json:"sale"`
	State string `json:"state"`
	// ThroughPosition is set with "offered".
	ThroughPosition int64 `json:"through_position"`
	// Capacity and Remaining are set in a feed.
	Capacity  int64 `json:"capacity"`
	Remaining int64 `json:"remaining"`
}

// Subscribe calls handle with the current state of sale and then with each event, until handle
// returns false, the sale is deleted or ctx is done. It reconnects through any gateway, and omits
// the events that a reconnection repeats.
func (c *Client) Subscribe(ctx context.Context, sale string, handle func(Event) bool) error {
	if err := validateSale(sale); err != nil {
		return err
	}
	var filter eventFilter
	// What the current stream has reported.
	var state string
	var isPaused bool
	deliverEvent := func(event Event) bool {
		event.Sale = sale
		return !filter.isNew(event) || handle(event) && event.Type != "deleted"
	}
	return c.followStream(ctx, "/v1/sales/"+sale+"/events", func(event Event) bool {
		switch event.Type {
		case streamStartType:
			isPaused = false
			return true
		case heartbeatType:
			// A stream reports a pause before its first heartbeat, but no resumption that preceded it.
			return isPaused || deliverEvent(Event{Type: "holds_resumed", State: state})
		// The stream of a failed sale reports no pause, so that sale's pause counts as unchanged.
		case "holds_paused", "failed":
			isPaused = true
		}
		if event.State != "" {
			state = event.State
		}
		return deliverEvent(event)
	})
}

// eventFilter detects the events that a reconnection repeats.
type eventFilter struct {
	state              string
	throughPosition    int64
	hasAlarm, isPaused bool
}

func (f *eventFilter) isNew(event Event) bool {
	before := *f
	switch event.Type {
	case "offered":
		if event.ThroughPosition > f.throughPosition {
			f.throughPosition = event.ThroughPosition
		}
	case "holds_paused", "holds_resumed":
		f.isPaused = event.Type == "holds_paused"
	case "sold_out":
		f.hasAlarm = true
	default:
		f.state = event.Type
	}
	return *f != before
}

// SubscribeFeed is like Subscribe for the live feed of all sales whose name starts with prefix.
// After a reconnection, the state of each sale and "synchronized" are repeated.
func (c *Client) SubscribeFeed(ctx context.Context, prefix string, handle func(Event) bool) error {
	path := "/v1/events"
	if prefix != "" {
		path += "?prefix=" + url.QueryEscape(prefix)
	}
	return c.followStream(ctx, path, func(event Event) bool {
		return event.Type == streamStartType || event.Type == heartbeatType || handle(event)
	})
}

func (c *Client) followStream(parent context.Context, path string, handle func(Event) bool) error {
	ctx, cancel := c.deriveContext(parent)
	defer cancel()
	var target *gateway
	var delays backoff
	message := request{method: http.MethodGet, path: path, header: map[string]string{heartbeatHeader: heartbeatIntervalMs}}
	permits := c.attemptLimits["subscribe"]
	hasSilentGateway := false
	for permits.acquirePermit(ctx) {
		hasStarted := false
		var searchStartTime time.Time
		if hasSilentGateway {
			searchStartTime = time.Now()
		}
		isCopyOverdue := func(copyStartTime time.Time) bool {
			return pendingCopy{startTime: copyStartTime, searchStartTime: searchStartTime,
				openingCount: len(permits), lastOpening: target.lastStreamOpening.Load()}.isOverdue(time.Now())
		}
		target, _ = c.gateways.selectGateway(target)
		err := c.gateways.readStream(ctx, target, message, isCopyOverdue, func(event Event) bool {
			if event.Type == streamStartType {
				hasStarted = true
				permits.releasePermit()
				// With this header, a reconnection gets the last events of a sale that has been deleted.
				// An abandoned copy may still read the previous map.
				message.header = map[string]string{heartbeatHeader: heartbeatIntervalMs, "Last-Event-ID": "0"}
			} else {
				delays = backoff{}
			}
			return handle(event)
		})
		if !hasStarted {
			permits.releasePermit()
		}
		failure, isTransient := err.(*transientError)
		if !isTransient {
			return err
		} else if isCertificateError(err) && c.gateways.isEveryGatewayUntrusted() {
			return failure.cause
		}
		hasSilentGateway = failure.cause == errStreamAbandoned
		c.gateways.checkReadiness(target)
		if !sleepFor(ctx, delays.drawDelay(failure)) {
			break
		}
	}
	return c.checkContext(parent)
}

// openStream sends a copy of message whenever the last one is overdue, and returns the first
// response. Behind a proxy or a shared port, a paused gateway passes probes and can get any copy.
func (p *gatewayPool) openStream(ctx context.Context, target *gateway, message request,
	isCopyOverdue func(startTime time.Time) bool) (*http.Response, error) {
	type result struct {
		index int
		reply *http.Response
		err   error
	}
	results := make(chan result, searchDuration/minProbeTimeout+attemptTimeout/hedgeDelay)
	var cancels []context.CancelFunc
	var lastStartTime time.Time
	for {
		if index := len(cancels); index == 0 || index < cap(results) && isCopyOverdue(lastStartTime) {
			startTime := time.Now()
			lastStartTime = startTime
			copyContext, cancel := context.WithCancel(ctx)
			cancels = append(cancels, cancel)
			go func() {
				reply, err := p.openResponse(copyContext, target, message)
				if err == nil && reply.StatusCode == http.StatusOK {
					target.lastStreamOpening.Store(&streamOpening{startTime, time.Since(startTime)})
				}
				results <- result{index, reply, err}
			}()
		}
		select {
		case <-time.After(minProbeTimeout):
		case first := <-results:
			for index, cancel := range cancels {
				if index != first.index {
					cancel()
				}
			}
			return first.reply, first.err
		}
	}
}

// readStream returns nil once handle returns false.
func (p *gatewayPool) readStream(parent context.Context, target *gateway, message request,
	isCopyOverdue func(startTime time.Time) bool, handle func(Event) bool) error {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	// A silent gateway closes no connection, so without heartbeats only probes detect it. With them,
	// an unanswered probe may only show that this process is busy, and a refusal can come from another
	// gateway behind the URL. This is set once the stream has heartbeats.
	var heartbeatInstance atomic.Pointer[string]
	go func() {
		defer cancel()
		for sleepFor(ctx, minProbeTimeout) {
			health, instance := p.checkHealth(target, backgroundProbeInterval), heartbeatInstance.Load()
			if health == ready || instance != nil && health == silent {
				continue
			}
			_, otherHealth := p.selectGateway(target)
			isOtherHealthier := otherHealth < health
			if instance == nil && (isOtherHealthier || health == unreachable) ||
				instance != nil && isOtherHealthier && (p.isInstanceUnready(target, *instance) || p.checkOutage(target)) {
				return
			}
		}
	}()
	idleTimer := time.AfterFunc(attemptTimeout, cancel)
	defer idleTimer.Stop()
	reply, err := p.openStream(ctx, target, message, isCopyOverdue)
	if err != nil {
		return &transientError{cause: err}
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		_, err := readBody(reply)
		return err
	}
	idleTimeout, instance := streamTimeout, reply.Header.Get(instanceHeader)
	if reply.Header.Get(heartbeatHeader) == heartbeatIntervalMs {
		idleTimeout = heartbeatTimeout
		heartbeatInstance.Store(&instance)
	} else if instance != "" {
		go func() {
			defer cancel()
			p.awaitSilence(ctx, target, instance)
		}()
	}
	lines := bufio.NewScanner(reply.Body)
	// The time that handle takes is no silence of the gateway.
	scanLine := func() bool {
		idleTimer.Reset(idleTimeout)
		defer idleTimer.Stop()
		return lines.Scan()
	}
	handle(Event{Type: streamStartType})
	var event Event
	for scanLine() {
		switch field, value, _ := strings.Cut(lines.Text(), ": "); {
		case field == ":":
			event.Type = heartbeatType
		case field == "event":
			event.Type = value
		case field == "data":
			if err := json.Unmarshal([]byte(value), &event); err != nil {
				return &transientError{cause: err}
			}
		// Any other state follows as an event, and after the alarm if there was one.
		case field == "" && (value == "state scheduled" || value == "state open" || value == "state paused"):
			event.Type = strings.TrimPrefix(value, "state ")
			event.State = event.Type
		case lines.Text() == "" && event.Type != "":
			if !handle(event) {
				return nil
			}
			event = Event{}
		}
	}
	if ctx.Err() != nil {
		return &transientError{cause: errStreamAbandoned}
	}
	return &transientError{cause: io.ErrUnexpectedEOF}
}
