package main

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"tallytree"
)

const seatsPerPage = 4096

// seatPage has 1 + the index of the key whose grant starts at each seat, -1 for its further
// seats, or 0.
type seatPage [seatsPerPage]atomic.Int64

type lookupFunction func(key string) (tallytree.Result, error)

// problemLog counts problems and keeps the first few.
type problemLog struct {
	mutex    sync.Mutex
	count    int
	examples []string
}

func (l *problemLog) addProblem(text string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count++; len(l.examples) < 5 {
		l.examples = append(l.examples, text)
	}
}

// snapshot is what the completed calls had shown when a call started.
type snapshot struct {
	maxSeat   int64
	isSoldOut bool
}

// checker verifies that the seats of one process are unique, within the capacity, ordered and saved.
type checker struct {
	traffic
	sale      string
	firstSeat int64
	// customers is nil without a limit per customer.
	customers *customerChecker
	// pages maps seat / seatsPerPage to a *seatPage. An edit can change the capacity during the run.
	pages     sync.Map
	maxSeat   atomic.Int64
	isSoldOut atomic.Bool
	// shortGrantEnd is the last seat of a grant with fewer seats than requested, or 0.
	shortGrantEnd atomic.Int64
	violations    problemLog
}

// customerChecker verifies the limit of a tour.
type customerChecker struct {
	maxSeatCount int
	// firstQuantities maps a customer with two keys to the seats or positions of the one that got some.
	firstQuantities sync.Map
}

func (c *checker) addViolation(format string, values ...any) {
	c.violations.addProblem(fmt.Sprintf(format, values...))
}

func (c *checker) getSnapshot() snapshot { return snapshot{c.maxSeat.Load(), c.isSoldOut.Load()} }

// markSeats returns false if one of the seats was marked before.
func (c *checker) markSeats(firstSeat, lastSeat, keyIndex int64) bool {
	var page any
	for seat, mark := firstSeat, keyIndex+1; seat <= lastSeat; seat, mark = seat+1, -1 {
		if page == nil || seat%seatsPerPage == 0 {
			if page, _ = c.pages.Load(seat / seatsPerPage); page == nil {
				page, _ = c.pages.LoadOrStore(seat/seatsPerPage, new(seatPage))
			}
		}
		if !page.(*seatPage)[seat%seatsPerPage].CompareAndSwap(0, mark) {
			return false
		}
	}
	return true
}

func (c *checker) checkClaim(keyIndex int64, before snapshot, result *tallytree.Result) {
	quantity := c.getQuantity(keyIndex)
	if c.customers != nil && c.checkCustomer(keyIndex, result) {
		return
	}
	switch seat, lastSeat := result.Seat, result.Seat+int64(result.Quantity)-1; {
	case result.Status == tallytree.SoldOut || result.Status == tallytree.Waitlisted:
		if !before.isSoldOut {
			c.isSoldOut.Store(true)
		}
	case result.Status != tallytree.Granted || seat < c.firstSeat || result.Quantity < 1 || result.Quantity > quantity:
		c.addViolation("key %s got %+v; expected %d seats from %d", c.formatKey(keyIndex), result, quantity, c.firstSeat)
	case !c.markSeats(seat, lastSeat, keyIndex):
		c.addViolation("key %s got seat %d, which another key has", c.formatKey(keyIndex), seat)
	case seat <= before.maxSeat || before.isSoldOut:
		c.addViolation("key %s got seat %d, but started after %+v", c.formatKey(keyIndex), seat, before)
	case result.Quantity < quantity && !c.shortGrantEnd.CompareAndSwap(0, lastSeat):
		c.addViolation("key %s got fewer than %d seats, as did another key", c.formatKey(keyIndex), quantity)
	default:
		storeMaximum(&c.maxSeat, lastSeat)
	}
}

// checkCustomer returns true if result is CustomerLimit.
func (c *checker) checkCustomer(keyIndex int64, result *tallytree.Result) bool {
	customer, hasTwoKeys := getCustomer(keyIndex)
	requestedCount, limit := c.getQuantity(customer), c.customers.maxSeatCount
	if hasTwoKeys {
		requestedCount += c.getQuantity(customer + 1)
	}
	if result.Status == tallytree.CustomerLimit {
		if requestedCount <= limit {
			c.addViolation("key %s got customer_limit, but its customer requested %d seats", c.formatKey(keyIndex), requestedCount)
		}
		return true
	} else if requestedCount > limit && result.Quantity > 0 {
		total := result.Quantity
		if first, exists := c.customers.firstQuantities.LoadOrStore(customer, result.Quantity); exists {
			total += first.(int)
		}
		if total > limit {
			c.addViolation("the customer of key %s has %d seats or positions; the limit is %d", c.formatKey(keyIndex), total, limit)
		}
	}
	return false
}

// checkReading takes a reading from after the last claim.
func (c *checker) checkReading(reading tallytree.Reading) {
	if lastSeat := c.firstSeat + reading.Capacity - reading.Added - 1; c.maxSeat.Load() > lastSeat {
		c.addViolation("a key got seat %d, but the last seat is %d", c.maxSeat.Load(), lastSeat)
	} else if end := c.shortGrantEnd.Load(); end != 0 && end != lastSeat {
		c.addViolation("a key got fewer seats than requested, up to seat %d, but the last seat is %d", end, lastSeat)
	}
	if c.isSoldOut.Load() && reading.Remaining > 0 {
		c.addViolation("a key got sold_out or waitlisted, but %d seats remain", reading.Remaining)
	}
}

// checkSavedSeats looks up every key that got a seat.
func (c *checker) checkSavedSeats(lookUpKey lookupFunction) {
	workerCount := int(math.Min(5000, float64(c.maxSeat.Load()/8+1)))
	type grant struct{ seat, keyIndex int64 }
	grants := make(chan grant, workerCount)
	var group sync.WaitGroup
	var hasFailed atomic.Bool
	group.Add(workerCount)
	for worker := 0; worker < workerCount; worker++ {
		go func() {
			defer group.Done()
			for grant := range grants {
				key := c.formatKey(grant.keyIndex)
				if state, err := lookUpKey(key); err != nil || state.Seat != grant.seat {
					hasFailed.Store(true)
					c.addViolation("key %s got seat %d, but its lookup got seat %d and error %v", key, grant.seat, state.Seat, err)
				}
			}
		}()
	}
	c.pages.Range(func(pageIndex, page any) bool {
		for offset := int64(0); offset < seatsPerPage; offset++ {
			if value := page.(*seatPage)[offset].Load(); value > 0 {
				grants <- grant{pageIndex.(int64)*seatsPerPage + offset, value - 1}
			}
		}
		// After a failure, each further lookup could take the whole RetryTimeout.
		return !hasFailed.Load()
	})
	close(grants)
	group.Wait()
}

func storeMaximum(maximum *atomic.Int64, value int64) {
	for old := maximum.Load(); value > old && !maximum.CompareAndSwap(old, value); {
		old = maximum.Load()
	}
}
