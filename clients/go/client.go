// Package tallytree is a client of tallytree's gateways. It merges concurrent calls into batches
// across sales, retries unknown outcomes with the same key, and fails over between gateways.
//
// An expected refusal, such as SoldOut, is a Result. An error is an *UnknownOutcomeError if the
// request may have taken effect, and otherwise an *APIError, ErrClosed or the context's error.
package tallytree

import (
	"context"
	"crypto/tls"
	"errors"
	"log"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// Config has the settings of a Client.
type Config struct {
	// Gateways are URLs such as https://10.0.0.1:7400. One may front several gateways.
	Gateways []string
	Token    string
	// TLS configures https URLs. If nil, the system's certificate authorities are trusted.
	TLS *tls.Config
	// RetryTimeout bounds the retries of a call. The default is 30 s.
	RetryTimeout time.Duration
	// OnAbandonedClaim receives the seats or positions that arrive for a claim whose context or
	// RetryTimeout has ended. They stay with the key, since the caller may repeat the claim. It runs
	// in a goroutine of its own. The default writes to the standard logger.
	OnAbandonedClaim func(sale, key string, result Result)
}

// Client is safe for concurrent use. Share one per process, so that its batches are large.
type Client struct {
	gateways         *gatewayPool
	attemptLimits    attemptLimits
	retryTimeout     time.Duration
	onAbandonedClaim func(sale, key string, result Result)
	// lifetime is done after Close.
	lifetime context.Context
	cancel   context.CancelFunc

	claims, confirmations, releases, lookups callQueue
	retries                                  retrySchedule
}

// NewClient validates config. Connections are opened on demand.
func NewClient(config Config) (*Client, error) {
	lifetime, cancel := context.WithCancel(context.Background())
	gateways, err := newGatewayPool(lifetime, config)
	if err != nil {
		cancel()
		return nil, err
	}
	if config.RetryTimeout <= 0 {
		config.RetryTimeout = 30 * time.Second
	}
	if config.OnAbandonedClaim == nil {
		config.OnAbandonedClaim = logAbandonedClaim
	}
	return &Client{gateways: gateways, retryTimeout: config.RetryTimeout, lifetime: lifetime,
		cancel: cancel, onAbandonedClaim: config.OnAbandonedClaim, attemptLimits: newAttemptLimits(),
		claims: callQueue{operation: "claim"}, confirmations: callQueue{operation: "confirm"},
		releases: callQueue{operation: "release"}, lookups: callQueue{operation: "lookup"},
		retries: retrySchedule{epoch: time.Now(), calls: map[retryID][]*call{}}}, nil
}

func logAbandonedClaim(sale, key string, result Result) {
	log.Printf("tallytree: the cancelled claim of key %q in sale %q was %s (seat %d, position %d); repeat it or void the key",
		key, sale, result.Status, result.Seat, result.Position)
}

// Close ends all calls and subscriptions with ErrClosed, and closes the connections. For a call that
// was sent, ErrClosed is the cause of an *UnknownOutcomeError.
func (c *Client) Close() {
	c.cancel()
	c.gateways.transport.CloseIdleConnections()
}

// Claim claims one seat. Store key before the call; a repeated claim gets the same seat.
func (c *Client) Claim(ctx context.Context, sale, key string) (Result, error) {
	return c.ClaimN(ctx, sale, key, 1)
}

// ClaimN claims quantity adjacent seats. The claim that takes the last seat can get fewer.
func (c *Client) ClaimN(ctx context.Context, sale, key string, quantity int) (Result, error) {
	if err := validateQuantity("quantity", quantity, maxQuantity); err != nil {
		return Result{}, err
	}
	return c.ClaimWith(ctx, sale, key, ClaimOptions{Quantity: quantity})
}

// Confirm makes the hold or offer with the given Result.ExpiresAt permanent.
func (c *Client) Confirm(ctx context.Context, sale, key string, expiresAt time.Time) (Result, error) {
	if err := validateExpiry(expiresAt); err != nil {
		return Result{}, err
	}
	return c.submitSaleCall(ctx, &c.confirmations, arguments{sale: sale, key: key, expiresAt: expiresAt})
}

// Release returns held or offered seats, or leaves the waitlist. Confirmed seats stay Confirmed.
func (c *Client) Release(ctx context.Context, sale, key string) (Result, error) {
	return c.submitSaleCall(ctx, &c.releases, arguments{sale: sale, key: key})
}

// Lookup returns the current state of key without claiming a seat.
func (c *Client) Lookup(ctx context.Context, sale, key string) (Result, error) {
	return c.submitSaleCall(ctx, &c.lookups, arguments{sale: sale, key: key})
}

// Void cancels key permanently, including a claim that is still in flight. With a client token,
// a key whose seats are confirmed, or need no confirmation, keeps them and returns Confirmed.
func (c *Client) Void(ctx context.Context, sale, key string) (Result, error) {
	if err := validateSale(sale); err != nil {
		return Result{}, err
	}
	message := request{method: http.MethodPost, path: "/v1/sales/" + sale + "/claims/" + url.PathEscape(key) + "/void"}
	if strings.Contains(key, "../") {
		// A proxy such as nginx decodes the path, and refuses dot segments that leave its root.
		message.path, message.header = "/v1/sales/"+sale+"/void", map[string]string{"Idempotency-Key": strconv.Quote(key)}
	}
	result, err := c.sendVoid(ctx, sale, key, message)
	result.Sale = ""
	return result, err
}

// sendVoid takes a valid sale name or sale list.
func (c *Client) sendVoid(ctx context.Context, sale, key string, message request) (Result, error) {
	if err := validateKey(key); err != nil {
		return Result{}, err
	}
	reply := outcome{Code: string(Voided)}
	message.operation = "void"
	err := c.fetchDocument(ctx, message, &reply)
	var refusal *APIError
	if err == nil {
		return reply.buildResult(0)
	} else if errors.As(err, &refusal) && refusal.Code == string(Confirmed) {
		return Result{Status: Confirmed}, nil
	}
	return Result{}, attachKey(err, sale, key)
}

// Read returns the exact counts of a sale. It takes a round trip through every shard.
func (c *Client) Read(ctx context.Context, sale string) (Reading, error) {
	var reading Reading
	if err := validateSale(sale); err != nil {
		return reading, err
	}
	err := c.fetchDocument(ctx, request{method: http.MethodGet, path: "/v1/sales/" + sale, operation: "read"}, &reading)
	return reading, attachKey(err, sale, "")
}

// checkContext returns why a call with ctx must end, or nil.
func (c *Client) checkContext(ctx context.Context) error {
	select {
	case <-c.lifetime.Done():
		return ErrClosed
	default:
		return ctx.Err()
	}
}

// deriveContext returns a context that is also cancelled by Close.
func (c *Client) deriveContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		select {
		case <-c.lifetime.Done():
			cancel()
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}
