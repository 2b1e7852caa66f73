package main

import (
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
		checker := newChecker(3, 8)
		checker.checkClaim("a", snapshot{}, tallytree.Result{Status: tallytree.Granted, Seat: 5, Quantity: 1})
		checker.checkClaim("b", test.before, tallytree.Result{Status: tallytree.Granted, Seat: test.seat, Quantity: 1})
		if checker.violations.count != test.expectedCount {
			t.Errorf("%s: got the violations %v; expected %d", name, checker.violations.examples, test.expectedCount)
		}
	}
}
