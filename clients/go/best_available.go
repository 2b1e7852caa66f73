package tallytree

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
)

const maxSaleListLength = 32

// WaitlistOption states whether a claim takes a waitlist position after the last seat.
type WaitlistOption int8

// The default is SkipWaitlist in a tour, and JoinWaitlist otherwise.
const (
	DefaultWaitlist WaitlistOption = iota
	JoinWaitlist
	SkipWaitlist
)

var waitlistLiterals = [...]string{"null", "true", "false"}

// MarshalJSON encodes the option as the HTTP API does.
func (w WaitlistOption) MarshalJSON() ([]byte, error) { return []byte(waitlistLiterals[w]), nil }

// ClaimOptions must be the same in every call with one key.
type ClaimOptions struct {
	// Quantity is the number of adjacent seats. The default is 1.
	Quantity int
	// MinQuantity makes a claim get SoldOut instead of fewer seats. It needs a sale with holds.
	MinQuantity int
	Waitlist    WaitlistOption
}

func (o ClaimOptions) addDefaults() ClaimOptions {
	if o.Quantity == 0 {
		o.Quantity = 1
	}
	if o.MinQuantity == 0 {
		o.MinQuantity = 1
	}
	return o
}

// ClaimWith is ClaimN with options.
func (c *Client) ClaimWith(ctx context.Context, sale, key string, options ClaimOptions) (Result, error) {
	if err := validateSale(sale); err != nil {
		return Result{}, err
	}
	return c.submitClaim(ctx, sale, key, options)
}

// ClaimBest claims in the first of 1 to 32 sales of a tour that has seats. Result.Sale names it. A
// repeated call must have the same sales. key has the form {customer}order.
func (c *Client) ClaimBest(ctx context.Context, tour string, sales []string, key string, options ClaimOptions) (Result, error) {
	list, err := formatSaleList(tour, sales)
	if err != nil {
		return Result{}, err
	} else if options.Waitlist == JoinWaitlist && len(sales) > 1 {
		return Result{}, newArgumentError("Waitlist is JoinWaitlist with %d sales; expected one sale", len(sales))
	}
	return c.submitClaim(ctx, list, key, options)
}

// VoidAll is Void for each of the sales, and so abandons a ClaimBest. Result.Sale names the sale in
// which the key had seats, if there is one.
func (c *Client) VoidAll(ctx context.Context, tour string, sales []string, key string) (Result, error) {
	list, err := formatSaleList(tour, sales)
	if err != nil {
		return Result{}, err
	}
	body, err := json.Marshal(map[string][]string{"sales": sales})
	if err != nil {
		return Result{}, err
	}
	return c.sendVoid(ctx, list, key, request{method: http.MethodPost, path: "/v1/tours/" + tour + "/void",
		body: body, header: map[string]string{"Idempotency-Key": strconv.Quote(key)}})
}

// submitClaim takes a valid sale name or sale list.
func (c *Client) submitClaim(ctx context.Context, sale, key string, options ClaimOptions) (Result, error) {
	options = options.addDefaults()
	if err := validateClaimOptions(options); err != nil {
		return Result{}, err
	}
	return c.submitCall(ctx, &c.claims, arguments{sale: sale, key: key, options: options})
}

// formatSaleList returns TOUR/SALE,SALE,..., which a batch takes in place of a sale.
func formatSaleList(tour string, sales []string) (string, error) {
	if len(sales) < 1 || len(sales) > maxSaleListLength {
		return "", newArgumentError("sales has %d elements; expected 1 to %d", len(sales), maxSaleListLength)
	}
	for index, sale := range sales {
		if err := validateSale(sale); err != nil {
			return "", err
		}
		for _, earlier := range sales[:index] {
			if earlier == sale {
				return "", newArgumentError("sales has %q twice; expected different sales", sale)
			}
		}
	}
	return tour + "/" + strings.Join(sales, ","), validateName("tour", tour)
}

// findListedSale returns the sale with the given index, or "" if list has none or is a sale's name.
func findListedSale(list string, index int64) string {
	_, sales, _ := strings.Cut(list, "/")
	for ; index > 0 && sales != ""; index-- {
		_, sales, _ = strings.Cut(sales, ",")
	}
	sale, _, _ := strings.Cut(sales, ",")
	return sale
}
