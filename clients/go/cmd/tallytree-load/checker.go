package main

import (
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"

	"tallytree"
)

const seatsPerPage = 4096

// seatPage has 1 + the index of the key that got each seat, or 0.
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
	firstSeat int64
	keyPrefix string
	// pages maps seat / seatsPerPage to a *seatPage. An edit can change the capacity during the run.
	pages      sync.Map
	maxSeat    atomic.Int64
	isSoldOut  atomic.Bool
	violations problemLog
}

func (c *checker) formatKey(keyIndex int64) string {
	return c.keyPrefix + strconv.FormatInt(keyIndex, 10)
}

func (c *checker) addViolation(format string, values ...any) {
	c.violations.addProblem(fmt.Sprintf(format, values...))
}

func (c *checker) getSnapshot() snapshot { return snapshot{c.maxSeat.Load(), c.isSoldOut.Load()} }

// markSeat returns false if seat was marked before.
func (c *checker) markSeat(seat, keyIndex int64) bool {
	page, exists := c.pages.Load(seat / seatsPerPage)
	if !exists {
		page, _ = c.pages.LoadOrStore(seat/seatsPerPage, new(seatPage))
	}
	return page.(*seatPage)[seat%seatsPerPage].CompareAndSwap(0, keyIndex+1)
}

func (c *checker) checkClaim(keyIndex int64, before snapshot, result tallytree.Result) {
	switch seat := result.Seat; {
	case result.Status == tallytree.SoldOut || result.Status == tallytree.Waitlisted:
		if !before.isSoldOut {
			c.isSoldOut.Store(true)
		}
	case result.Status != tallytree.Granted || seat < c.firstSeat || result.Quantity != 1:
		c.addViolation("key %s got %+v; expected one seat from %d", c.formatKey(keyIndex), result, c.firstSeat)
	case !c.markSeat(seat, keyIndex):
		c.addViolation("key %s got seat %d, which another key has", c.formatKey(keyIndex), seat)
	case seat <= before.maxSeat || before.isSoldOut:
		c.addViolation("key %s got seat %d, but started after %+v", c.formatKey(keyIndex), seat, before)
	default:
		storeMaximum(&c.maxSeat, seat)
	}
}

// checkReading takes a reading from after the last claim.
func (c *checker) checkReading(reading tallytree.Reading) {
	if lastSeat := c.firstSeat + reading.Capacity - reading.Added - 1; c.maxSeat.Load() > lastSeat {
		c.addViolation("a key got seat %d, but the last seat is %d", c.maxSeat.Load(), lastSeat)
	}
	if c.isSoldOut.Load() && reading.Remaining > 0 {
		c.addViolation("a key got sold_out or waitlisted, but %d seats remain", reading.Remaining)
	}
}

// checkSavedSeats looks up every key that got a seat.
func (c *checker) checkSavedSeats(lookUpKey lookupFunction) {
	const workerCount = 5000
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
			if value := page.(*seatPage)[offset].Load(); value != 0 {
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
