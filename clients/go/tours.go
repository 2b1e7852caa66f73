package tallytree

import (
	"context"
	"net/http"
)

// TourReading has the settings of a tour and the sums of its sales' counts, as the HTTP API defines
// them.
type TourReading struct {
	Tour                 string `json:"tour"`
	TourID               int64  `json:"tour_id"`
	ShardCount           int    `json:"shard_count"`
	MaxPerCustomer       int    `json:"max_per_customer"`
	MaxClaimsPerCustomer int    `json:"max_claims_per_customer"`
	PublicAvailability   bool   `json:"public_availability"`

	Sales          int `json:"sales"`
	ScheduledSales int `json:"scheduled_sales"`
	OpenSales      int `json:"open_sales"`
	PausedSales    int `json:"paused_sales"`
	SoldOutSales   int `json:"sold_out_sales"`
	ClosedSales    int `json:"closed_sales"`

	Capacity    int64 `json:"capacity"`
	Count       int64 `json:"count"`
	Granted     int64 `json:"granted"`
	Remaining   int64 `json:"remaining"`
	Gaps        int64 `json:"gaps"`
	Unconfirmed int64 `json:"unconfirmed"`
	Voided      int64 `json:"voided"`
	Added       int64 `json:"added"`
	Held        int64 `json:"held"`
	Confirmed   int64 `json:"confirmed"`
	Offered     int64 `json:"offered"`
	Returned    int64 `json:"returned"`
	Released    int64 `json:"released"`
	Expired     int64 `json:"expired"`
	Positions   int64 `json:"positions"`
	Waiting     int64 `json:"waiting"`
}

// SaleAvailability has the recent counts of one sale of a tour.
type SaleAvailability struct {
	Sale      string `json:"sale"`
	State     string `json:"state"`
	Capacity  int64  `json:"capacity"`
	Remaining int64  `json:"remaining"`
	// Returned seats await a waitlist position, and Waiting positions a seat.
	Returned int64 `json:"returned"`
	Waiting  int64 `json:"waiting"`
}

// ReadTour returns the settings of a tour and the sums of an exact read of each of its sales.
func (c *Client) ReadTour(ctx context.Context, tour string) (TourReading, error) {
	var reading TourReading
	err := c.fetchTourDocument(ctx, tour, "", &reading)
	return reading, err
}

// ReadAvailability returns the sales of a tour in the order of their names. The gateway answers from
// its own copy, which is as old as the live feed.
func (c *Client) ReadAvailability(ctx context.Context, tour string) ([]SaleAvailability, error) {
	var document struct{ Sales []SaleAvailability }
	err := c.fetchTourDocument(ctx, tour, "/availability", &document)
	return document.Sales, err
}

func (c *Client) fetchTourDocument(ctx context.Context, tour, suffix string, document any) error {
	if err := validateName("tour", tour); err != nil {
		return err
	}
	return c.fetchDocument(ctx, request{method: http.MethodGet, path: "/v1/tours/" + tour + suffix, operation: "read"}, document)
}
