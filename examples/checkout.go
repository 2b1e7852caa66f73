// Command checkout claims a seat for each order id. If the sale is scheduled or paused, it waits for
// the opening. In a sale with holds it also confirms the seat, or releases it if the id starts with
// "unpaid".
//
// Usage, in this directory: TALLYTREE_TOKEN=... go run . GATEWAY_URL[,GATEWAY_URL...] SALE ORDER_ID...
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"tallytree"
)

// Replace callPaymentProvider with a call to your provider. It returns false if the payment is
// declined. A crash can repeat any action, so the payment id must be the provider's idempotency
// key. "cancel" ends an authorization, refunds a capture, and has no effect without either.
func callPaymentProvider(action, sale, key string) bool {
	log.Printf("%s %s/%s", action, sale, key)
	return !strings.HasPrefix(key, "unpaid")
}

func claimOnceOpen(ctx context.Context, client *tallytree.Client, sale, key string) (tallytree.Result, error) {
	isNotOpen := func(event tallytree.Event) bool {
		if event.Type == "sold_out" {
			// A sold-out sale keeps that state while its waitlist is paused, so poll it.
			time.Sleep(500 * time.Millisecond)
		}
		return event.Type == "scheduled" || event.Type == "paused"
	}
	for {
		claim, err := client.Claim(ctx, sale, key)
		// After a failover, not_open is the cause of an UnknownOutcomeError.
		var cause *tallytree.APIError
		if claim.Status != tallytree.NotOpen && !(errors.As(err, &cause) && cause.Code == "not_open") {
			return claim, err
		}
		if err := client.Subscribe(ctx, sale, isNotOpen); err != nil {
			return claim, err
		}
	}
}

// checkOutOrder returns the order's seat, or why it has none. Store key with the order first. Call
// it again after an error or a crash at any step, or once the order's position is offered.
func checkOutOrder(ctx context.Context, client *tallytree.Client, sale, key string) (string, error) {
	claim, err := claimOnceOpen(ctx, client, sale, key)
	if claim.Status == tallytree.Waitlisted || claim.Status == tallytree.Granted && !claim.ExpiresAt.IsZero() {
		// A repeated claim gets its first reply, so only a lookup has the current status.
		claim, err = client.Lookup(ctx, sale, key)
	}
	if claim.Status == tallytree.Held || claim.Status == tallytree.Offered {
		if callPaymentProvider("authorize", sale, key) {
			claim, err = client.Confirm(ctx, sale, key, claim.ExpiresAt)
		} else {
			claim, err = client.Release(ctx, sale, key)
		}
	}
	switch claim.Status {
	case tallytree.Granted, tallytree.Confirmed:
		if !claim.ExpiresAt.IsZero() {
			callPaymentProvider("capture", sale, key)
		}
		if seats := claim.Seats(); len(seats) > 0 {
			return fmt.Sprint(seats[0]), nil
		}
	case tallytree.Waiting:
		return fmt.Sprint("position ", claim.Position), nil
	case tallytree.Released, tallytree.Expired, tallytree.Voided:
		callPaymentProvider("cancel", sale, key)
	}
	return string(claim.Status), err
}

func main() {
	log.SetFlags(0)
	if len(os.Args) < 4 {
		log.Fatal("Usage: TALLYTREE_TOKEN=... checkout URL[,URL...] SALE ORDER_ID...")
	}
	client, err := tallytree.NewClient(tallytree.Config{
		Gateways: strings.Split(os.Args[1], ","), Token: os.Getenv("TALLYTREE_TOKEN")})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	for _, orderID := range os.Args[3:] {
		outcome, err := checkOutOrder(context.Background(), client, os.Args[2], orderID)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(orderID, outcome)
	}
}
