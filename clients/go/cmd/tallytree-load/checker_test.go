package main

import (
	"strconv"
	"testing"

	"tallytree"
)

func TestCheckerFindsEachViolation(t *testing.T) {
	for name, test := range map[string]struct {
		before        snapshot
		seat          int64
		expectedCount int
	}{
		"concurrent":           {snapshot{}, 4, 0},
		"below the first seat": {snapshot{}, 2, 1},
		"duplicate":            {snapshot{}, 5, 1},
		"above the capacity":   {snapshot{}, 11, 1},
		"out of order":         {snapshot{maxSeat: 5}, 4, 1},
		"after sold_out":       {snapshot{isSoldOut: true}, 6, 1},
	} {
		checker := &checker{firstSeat: 3}
		checker.checkClaim(0, snapshot{}, &tallytree.Result{Status: tallytree.Granted, Seat: 5, Quantity: 1})
		checker.checkClaim(1, test.before, &tallytree.Result{Status: tallytree.Granted, Seat: test.seat, Quantity: 1})
		checker.checkReading(tallytree.Reading{Capacity: 8})
		if checker.violations.count != test.expectedCount {
			t.Errorf("%s: got the violations %v; expected %d", name, checker.violations.examples, test.expectedCount)
		}
	}
}

func TestCheckerFindsAnEarlySoldOut(t *testing.T) {
	for remainingCount := 0; remainingCount < 2; remainingCount++ {
		checker := &checker{firstSeat: 1}
		checker.checkClaim(0, snapshot{}, &tallytree.Result{Status: tallytree.SoldOut})
		checker.checkReading(tallytree.Reading{Capacity: 8, Remaining: int64(remainingCount)})
		if checker.violations.count != remainingCount {
			t.Errorf("got the violations %v with %d remaining seats", checker.violations.examples, remainingCount)
		}
	}
}

func TestCheckerFindsOneLostSeat(t *testing.T) {
	const seatCount, lostSeat = 3 * seatsPerPage, 5000
	checker := &checker{firstSeat: 1}
	for seat := int64(1); seat <= seatCount; seat++ {
		checker.checkClaim(seat, snapshot{}, &tallytree.Result{Status: tallytree.Granted, Seat: seat, Quantity: 1})
	}
	checker.checkSavedSeats(func(key string) (tallytree.Result, error) {
		seat, err := strconv.ParseInt(key, 10, 64)
		if seat == lostSeat {
			return tallytree.Result{Status: tallytree.NoSeat}, err
		}
		return tallytree.Result{Status: tallytree.Granted, Seat: seat}, err
	})
	if checker.violations.count != 1 {
		t.Errorf("got the violations %v; expected 1", checker.violations.examples)
	}
}

func TestCheckerFindsViolationsOfTheCustomerLimit(t *testing.T) {
	granted := func(seat int64) *tallytree.Result {
		return &tallytree.Result{Status: tallytree.Granted, Seat: seat, Quantity: 1}
	}
	refused := &tallytree.Result{Status: tallytree.CustomerLimit}
	for name, test := range map[string]struct {
		limit         int
		second        *tallytree.Result
		expectedCount int
	}{
		"within the limit": {2, granted(2), 0},
		"above the limit":  {1, granted(2), 1},
		"due refusal":      {1, refused, 0},
		"early refusal":    {2, refused, 1},
	} {
		checker := &checker{firstSeat: 1, customers: &customerChecker{maxSeatCount: test.limit}}
		checker.checkClaim(0, snapshot{}, granted(1))
		checker.checkClaim(1, snapshot{}, test.second)
		if checker.violations.count != test.expectedCount {
			t.Errorf("%s: got the violations %v; expected %d", name, checker.violations.examples, test.expectedCount)
		}
	}
}
