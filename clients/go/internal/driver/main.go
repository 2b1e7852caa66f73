// Command driver exposes the client to the conformance suite, tests/cluster/client_driver.py, which
// describes the protocol.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"log"
	"os"
	"sync"
	"time"

	"tallytree"
)

type command struct {
	ID                   int
	Operation, Sale, Key string
	Quantity             int
	MinQuantity          int `json:"min_quantity"`
	Waitlist             *bool
	// With Sales, Sale is the tour.
	Sales     []string
	ExpiresAt time.Time `json:"expires_at"`
	TimeoutMs int       `json:"timeout_ms"`
}

var outputMutex sync.Mutex

func writeMessage(id int, message any) {
	outputMutex.Lock()
	defer outputMutex.Unlock()
	if err := json.NewEncoder(os.Stdout).Encode([]any{id, message}); err != nil {
		log.Fatal(err)
	}
}

func describeResult(result tallytree.Result, err error) (any, error) {
	result.OfferedSeats = result.Seats()
	return result, err
}

func describeError(err error) any {
	var unknown *tallytree.UnknownOutcomeError
	var refusal *tallytree.APIError
	if errors.As(err, &unknown) {
		return map[string]string{"error": "unknown_outcome", "key": unknown.Key}
	} else if errors.As(err, &refusal) {
		return map[string]string{"error": refusal.Code}
	}
	return map[string]string{"error": "other"}
}

func runCommand(client *tallytree.Client, c command) (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(c.TimeoutMs)*time.Millisecond)
	defer cancel()
	writeEvent := func(event tallytree.Event) bool {
		writeMessage(c.ID, event)
		return true
	}
	options := tallytree.ClaimOptions{Quantity: c.Quantity, MinQuantity: c.MinQuantity}
	if c.Waitlist != nil {
		options.Waitlist = map[bool]tallytree.WaitlistOption{true: tallytree.JoinWaitlist, false: tallytree.SkipWaitlist}[*c.Waitlist]
	}
	switch c.Operation {
	case "claim_with":
		return describeResult(client.ClaimWith(ctx, c.Sale, c.Key, options))
	case "claim_best":
		return describeResult(client.ClaimBest(ctx, c.Sale, c.Sales, c.Key, options))
	case "void_all":
		return describeResult(client.VoidAll(ctx, c.Sale, c.Sales, c.Key))
	case "claim":
		return describeResult(client.ClaimN(ctx, c.Sale, c.Key, c.Quantity))
	case "confirm":
		return describeResult(client.Confirm(ctx, c.Sale, c.Key, c.ExpiresAt))
	case "release":
		return describeResult(client.Release(ctx, c.Sale, c.Key))
	case "lookup":
		return describeResult(client.Lookup(ctx, c.Sale, c.Key))
	case "void":
		return describeResult(client.Void(ctx, c.Sale, c.Key))
	case "read":
		return client.Read(ctx, c.Sale)
	case "read_tour":
		return client.ReadTour(ctx, c.Sale)
	case "availability":
		sales, err := client.ReadAvailability(ctx, c.Sale)
		return map[string]any{"sales": sales}, err
	case "subscribe":
		return struct{}{}, client.Subscribe(ctx, c.Sale, writeEvent)
	case "changes":
		feed := client.OpenChanges(tallytree.ChangeOptions{After: c.Key, Prefix: c.Sale, Limit: 1})
		for {
			page, err := feed.NextPage(ctx)
			if err != nil {
				return nil, err
			}
			for _, change := range page.Changes {
				writeMessage(c.ID, change)
			}
		}
	case "feed":
		return struct{}{}, client.SubscribeFeed(ctx, c.Sale, writeEvent)
	}
	panic("unknown operation " + c.Operation)
}

func main() {
	input := json.NewDecoder(os.Stdin)
	var settings struct {
		Gateways  []string
		Token, CA string
	}
	if err := input.Decode(&settings); err != nil {
		log.Fatal(err)
	}
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM([]byte(settings.CA))
	client, err := tallytree.NewClient(tallytree.Config{
		Gateways: settings.Gateways, Token: settings.Token, TLS: &tls.Config{RootCAs: authorities},
		OnAbandonedClaim: func(sale, key string, result tallytree.Result) {
			writeMessage(0, map[string]any{"sale": sale, "key": key, "seat": result.Seat})
		}})
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()
	for {
		var next command
		if err := input.Decode(&next); err == io.EOF {
			return
		} else if err != nil {
			log.Fatal(err)
		}
		go func() {
			message, err := runCommand(client, next)
			if err != nil {
				message = describeError(err)
			}
			writeMessage(next.ID, message)
		}()
	}
}
