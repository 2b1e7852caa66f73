package tallytree

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Deleted is the last change of a sale. The other types are Granted, Waitlisted, Offered, Confirmed,
// Released, Expired and Voided.
const Deleted Status = "deleted"

// Latest is the cursor that skips every change before the first page.
const Latest = "latest"

// changeWaitMs is below hedgeDelay, so that an idle feed causes no copies.
const changeWaitMs = 500

// Change is one change of a key, as the HTTP API defines it. Fields that do not apply are zero.
type Change struct {
	Sale      string    `json:"sale"`
	Key       string    `json:"key"`
	Type      Status    `json:"type"`
	Seats     []int64   `json:"seats"`
	Time      time.Time `json:"time"`
	ExpiresAt time.Time `json:"expires_at"`
	Position  int64     `json:"position"`
	Quantity  int       `json:"quantity"`
}

// ChangePage has consecutive changes, or none. Store NextAfter in the transaction that applies them.
type ChangePage struct {
	Changes   []Change `json:"changes"`
	NextAfter string   `json:"next_after"`
	// HasMore is false if no change that was committed before the page's request follows.
	HasMore bool `json:"has_more"`
}

// ChangeOptions selects the changes of a ChangeFeed.
type ChangeOptions struct {
	// After is a page's NextAfter, or Latest. By default the feed starts at the oldest change.
	After string
	// Prefix limits the feed to the sales whose name starts with it.
	Prefix string
	// Limit is the most changes of a page. The default is 1,000.
	Limit int
}

// ChangeFeed yields each change once and in order. It is not safe for concurrent use.
type ChangeFeed struct {
	client  *Client
	options ChangeOptions
	hasPage bool
}

// OpenChanges returns a feed, which needs an auditor or admin token and no closing.
func (c *Client) OpenChanges(options ChangeOptions) *ChangeFeed {
	return &ChangeFeed{client: c, options: options}
}

// NextPage waits up to half a second for changes, except for the first page. It retries through any
// gateway until ctx is done. A cursor that is too old gets an *APIError with the code cursor_expired.
// After an error the feed has not advanced.
func (f *ChangeFeed) NextPage(ctx context.Context) (ChangePage, error) {
	query := url.Values{}
	if f.options.After != "" {
		query.Set("after", f.options.After)
	}
	if f.options.Prefix != "" {
		query.Set("prefix", f.options.Prefix)
	}
	if f.options.Limit != 0 {
		query.Set("limit", strconv.Itoa(f.options.Limit))
	}
	if f.hasPage {
		query.Set("wait_ms", strconv.Itoa(changeWaitMs))
	}
	message := request{method: http.MethodGet, path: "/v1/changes?" + query.Encode(), operation: "changes"}
	for {
		var page ChangePage
		err := f.client.fetchBody(ctx, message, func(body []byte) (err error) {
			page, err = parseChangePage(body)
			return err
		})
		if err == nil {
			f.options.After, f.hasPage = page.NextAfter, true
			return page, nil
		}
		var timeout *UnknownOutcomeError
		if !errors.As(err, &timeout) {
			return ChangePage{}, err
		} else if err := f.client.checkContext(ctx); err != nil {
			return ChangePage{}, err
		} else if f.client.gateways.isEveryGatewayUntrusted() {
			return ChangePage{}, timeout.Cause
		}
	}
}
