package tallytree

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	// Above the gateway's own deadline of 2 s.
	attemptTimeout = 3 * time.Second
	// Above the reply for 1,000 offers of 1,000 seats.
	maxReplyBytes = 16 << 20
)

type request struct {
	method, path string
	body         []byte
	// header has further fields, or is nil.
	header map[string]string
	// operation names the call: claim, confirm, release, lookup, void, read or changes.
	operation string
	// readResults, unless nil, consumes the body of a successful reply as it arrives.
	readResults func(source *gateway, reply *http.Response) error
}

type response struct {
	gateway *gateway
	// statusCode is 0 if the gateway did not answer, or not completely.
	statusCode int
	body       []byte
	// instance is the value of instanceHeader.
	instance string
	// hasOtherCopies is true if the request was also sent on another connection.
	hasOtherCopies bool
	// err is nil, a *transientError or an *APIError.
	err error
}

func (r response) isTransient() bool {
	_, ok := r.err.(*transientError)
	return ok
}

func (r response) classifyHealth() health {
	switch {
	case !r.isTransient():
		return ready
	case r.statusCode != 0:
		return unready
	case isCertificateError(r.err):
		return untrusted
	}
	return unreachable
}

func isCertificateError(err error) bool {
	return errors.As(err, &x509.UnknownAuthorityError{}) || errors.As(err, &x509.HostnameError{}) ||
		errors.As(err, &x509.CertificateInvalidError{})
}

func newTransport(config *tls.Config, dial dialFunction) *http.Transport {
	dial = waitForDescriptors(dial)
	return &http.Transport{
		DialContext:         bindToRequest(dial),
		DialTLSContext:      bindToRequest(addHandshake(dial, config)),
		MaxIdleConnsPerHost: 1024,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}
}

// openResponse returns once the response's headers have arrived.
func (p *gatewayPool) openResponse(ctx context.Context, target *gateway, request request) (*http.Response, error) {
	return p.openResponseWith(ctx, p.transport, target.url, request)
}

func (p *gatewayPool) openResponseWith(ctx context.Context, transport *http.Transport, url string,
	request request) (*http.Response, error) {
	message, err := http.NewRequestWithContext(attachRequestContext(ctx), request.method, url+request.path,
		bytes.NewReader(request.body))
	if err != nil {
		return nil, err
	}
	message.Header.Set("Authorization", p.authorization)
	message.Header.Set("Request-Timeout-Ms", strconv.FormatInt(attemptTimeout.Milliseconds(), 10))
	for name, value := range request.header {
		// net/http repeats a request with Idempotency-Key if its connection fails, and hides that
		// attempt from hasOtherCopies. It recognizes only the name's canonical form.
		message.Header[strings.ToLower(name)] = []string{value}
	}
	if request.body != nil {
		message.Header.Set("Content-Type", "application/json")
	}
	return transport.RoundTrip(message)
}

func (p *gatewayPool) sendRequest(parent context.Context, target *gateway, request request) response {
	ctx, cancel := context.WithTimeout(parent, attemptTimeout)
	defer cancel()
	reply, err := p.openResponse(ctx, target, request)
	if err != nil {
		return response{gateway: target, err: &transientError{cause: err}}
	}
	defer reply.Body.Close()
	var body []byte
	if request.readResults == nil || reply.StatusCode != http.StatusOK {
		body, err = readBody(reply)
	} else if cause := request.readResults(target, reply); cause == errMalformedReply {
		err = &transientError{cause: cause}
	} else if cause != nil {
		return response{gateway: target, err: &transientError{cause: cause}}
	}
	return response{gateway: target, statusCode: reply.StatusCode, body: body,
		instance: reply.Header.Get(instanceHeader), err: err}
}

// readBody returns the body of a successful reply, a *transientError or an *APIError.
func readBody(reply *http.Response) ([]byte, error) {
	var buffer bytes.Buffer
	if reply.ContentLength > 0 && reply.ContentLength <= maxReplyBytes {
		buffer.Grow(int(reply.ContentLength) + bytes.MinRead)
	}
	_, err := buffer.ReadFrom(io.LimitReader(reply.Body, maxReplyBytes))
	body := buffer.Bytes()
	if err != nil {
		return nil, &transientError{cause: err}
	} else if reply.StatusCode == http.StatusOK {
		return body, nil
	}
	var problem struct {
		APIError
		RetryAfterMs int `json:"retry_after_ms"`
	}
	if json.Unmarshal(body, &problem) != nil || problem.Code == "" {
		problem.APIError = APIError{unexpectedResponse, "HTTP " + reply.Status}
	}
	if status := reply.StatusCode; status == http.StatusTooManyRequests || status == http.StatusRequestTimeout ||
		status >= http.StatusInternalServerError && problem.Code != "data_loss" && problem.Code != "memory_full" {
		return nil, &transientError{&problem.APIError, problem.RetryAfterMs}
	}
	return nil, &problem.APIError
}
