package tallytree

import (
	"context"
	"time"
)

// Callback receives the outcome of a call exactly once. It must not block, because it delays the other
// results of its batch. It may start further calls. For invalid arguments it runs before the start returns.
type Callback func(Result, error)

// StartClaim is ClaimWith without a waiting goroutine, and so takes far less CPU time at a high rate.
// Only Close and RetryTimeout end it early. The caller must limit the number of calls in flight.
func (c *Client) StartClaim(sale, key string, options ClaimOptions, callback Callback) {
	options = options.addDefaults()
	c.startCall(&c.claims, arguments{sale: sale, key: key, options: options}, validateClaimOptions(options), callback)
}

// StartConfirm is Confirm in the manner of StartClaim.
func (c *Client) StartConfirm(sale, key string, expiresAt time.Time, callback Callback) {
	c.startCall(&c.confirmations, arguments{sale: sale, key: key, expiresAt: expiresAt}, validateExpiry(expiresAt), callback)
}

// startCall takes the result of validating the arguments other than the sale and the key.
func (c *Client) startCall(queue *callQueue, arguments arguments, err error, callback Callback) {
	if err == nil {
		err = validateSale(arguments.sale)
	}
	if err == nil {
		err = validateKey(arguments.key)
	}
	if err != nil {
		callback(Result{}, err)
		return
	}
	c.enqueueCall(queue, createCall(arguments, callback))
}

// completeAttempt passes pending to its callback or back to its caller. It returns false if the caller
// has left.
func (c *Client) completeAttempt(operation string, pending *call, result *Result, err error) bool {
	callback := pending.callback
	if callback == nil {
		return pending.wakeCaller(result, err)
	}
	pending.callback = nil
	if failure, isTransient := err.(*transientError); isTransient {
		pending.prepareWait()
		go func() { callback(c.retryCall(context.Background(), operation, pending, failure)) }()
	} else {
		callPool.Put(pending)
		callback(*result, err)
	}
	return true
}
