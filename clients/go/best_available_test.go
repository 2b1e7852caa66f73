package tallytree

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"testing"
)

type callOutcome struct {
	result Result
	err    error
}

func startCall(run func() (Result, error)) <-chan callOutcome {
	outcomes := make(chan callOutcome, 1)
	go func() {
		result, err := run()
		outcomes <- callOutcome{result, err}
	}()
	return outcomes
}

func (f *fixture) startBestClaim(ctx context.Context, options ClaimOptions) <-chan callOutcome {
	return startCall(func() (Result, error) { return f.client.ClaimBest(ctx, "t", []string{"a", "b"}, "{c}1", options) })
}

const (
	unavailableReply   = `{"results":[[0]],"outcomes":[{"code":"unavailable"}]}`
	secondSaleReply    = `{"results":[[0,7,1]],"outcomes":[{"code":"granted","quantity":3}]}`
	customerLimitReply = `{"results":[[0]],"outcomes":[{"code":"customer_limit"}]}`
)

func TestRetryRepeatsTheSaleListAndTheOptions(t *testing.T) {
	f := newFixture(t, 1, Config{})
	outcomes := f.startBestClaim(context.Background(), ClaimOptions{Quantity: 3, MinQuantity: 2, Waitlist: SkipWaitlist})
	for _, reply := range []string{unavailableReply, secondSaleReply} {
		request := f.receiveRequest()
		columns, _ := json.Marshal([]any{request.Sales, request.Quantities, request.MinQuantities, request.Waitlist})
		if expected := `[["t/a,b"],[3],[2],[false]]`; string(columns) != expected {
			t.Fatalf("the columns are %s; expected %s", columns, expected)
		}
		request.sendReply(200, reply)
	}
	expected := callOutcome{result: Result{Status: Granted, Sale: "b", Seat: 7, Quantity: 3}}
	if outcome := receiveValue(t, outcomes); !reflect.DeepEqual(outcome, expected) {
		t.Fatalf("the outcome is %+v; expected %+v", outcome, expected)
	}
}

func TestBatchStatesTheDefaultOptionsOfItsOtherCalls(t *testing.T) {
	body := encodeBatch([]*call{{arguments: arguments{sale: "a", key: "1", options: ClaimOptions{1, 1, DefaultWaitlist}}},
		{arguments: arguments{sale: "a", key: "2", options: ClaimOptions{2, 2, JoinWaitlist}}}})
	if expected := `"min_quantities":[1,2],"waitlist":[null,true]`; !strings.Contains(string(body), expected) {
		t.Fatalf("the body is %s; expected it to contain %s", body, expected)
	}
}

func TestCustomerLimitIsConclusiveOnlyWithoutOtherAttempts(t *testing.T) {
	f := newFixture(t, 1, Config{})
	outcomes := f.startBestClaim(context.Background(), ClaimOptions{})
	f.receiveRequest().sendReply(200, customerLimitReply)
	if outcome := receiveValue(t, outcomes); outcome.result.Status != CustomerLimit {
		t.Fatalf("the outcome is %+v; expected CustomerLimit", outcome)
	}
	outcomes = f.startBestClaim(context.Background(), ClaimOptions{})
	f.receiveRequest().sendReply(200, unavailableReply)
	f.receiveRequest().sendReply(200, customerLimitReply)
	var unknown *UnknownOutcomeError
	if outcome := receiveValue(t, outcomes); !errors.As(outcome.err, &unknown) || unknown.Sale != "t/a,b" {
		t.Fatalf("the outcome is %+v; expected an UnknownOutcomeError with the sale list", outcome)
	}
}

func TestAbandonedBestClaimNamesItsSale(t *testing.T) {
	sales := make(chan string, 1)
	f := newFixture(t, 1, Config{OnAbandonedClaim: func(sale, _ string, _ Result) { sales <- sale }})
	ctx, cancel := context.WithCancel(context.Background())
	outcomes := f.startBestClaim(ctx, ClaimOptions{})
	request := f.receiveRequest()
	cancel()
	receiveValue(t, outcomes)
	request.sendReply(200, secondSaleReply)
	if sale := receiveValue(t, sales); sale != "b" {
		t.Fatalf("the sale is %q; expected b", sale)
	}
}

func TestBatchOfTheLongestSaleListsFitsTheBodyLimit(t *testing.T) {
	sales := make([]string, maxSaleListLength)
	for index := range sales {
		sales[index] = fmt.Sprintf("%064d", index)
	}
	for _, saleCount := range []int{5, maxSaleListLength} {
		list, _ := formatSaleList(sales[0], sales[:saleCount])
		calls := make([]*call, maxBatchSize)
		for index := range calls {
			calls[index] = &call{arguments: arguments{sale: list, key: strings.Repeat(`"`, maxKeyLength),
				options: ClaimOptions{maxQuantity, maxQuantity, SkipWaitlist}}}
		}
		if size := len(encodeBatch(calls[:countFirstBatch(calls)])); size > 1<<20 || size < 400_000 {
			t.Fatalf("a batch with %d sales per call has %d bytes; expected 400000 to 1 MiB", saleCount, size)
		}
	}
}

func TestInvalidListsAndOptionsAreNotSent(t *testing.T) {
	f := newFixture(t, 1, Config{})
	tooMany := make([]string, maxSaleListLength+1)
	for index := range tooMany {
		tooMany[index] = strconv.Itoa(index)
	}
	for _, claim := range []struct {
		tour    string
		sales   []string
		options ClaimOptions
	}{{"t", nil, ClaimOptions{}}, {"t", tooMany, ClaimOptions{}}, {"t", []string{"a", "a"}, ClaimOptions{}},
		{"t", []string{"a,b"}, ClaimOptions{}}, {"t/", []string{"a"}, ClaimOptions{}},
		{"t", []string{"a", "b"}, ClaimOptions{Waitlist: JoinWaitlist}}, {"t", []string{"a"}, ClaimOptions{Waitlist: 3}},
		{"t", []string{"a"}, ClaimOptions{Quantity: 2, MinQuantity: 3}}} {
		var refusal *APIError
		_, err := f.client.ClaimBest(context.Background(), claim.tour, claim.sales, "{c}1", claim.options)
		if !errors.As(err, &refusal) || refusal.Code != "invalid_request" {
			t.Errorf("the error for %+v is %v; expected invalid_request", claim, err)
		}
	}
}
