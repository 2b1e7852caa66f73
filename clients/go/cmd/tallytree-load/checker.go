package main

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"tallytree"
)

// One seat in this many is looked up again after the run.
const sampleInterval = 101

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
	firstSeat, lastSeat int64
	seatBits            []atomic.Uint64
	maxSeat             atomic.Int64
	isSoldOut           atomic.Bool
	samples             sync.Map
	violations          problemLog
}

func newChecker(firstSeat, capacity int64) *checker {
	return &checker{firstSeat: firstSeat, lastSeat: firstSeat + capacity - 1,
		seatBits: make([]atomic.Uint64, capacity/64+1)}
}

func (c *checker) addViolation(format string, values ...any) {
	c.violations.addProblem(fmt.Sprintf(format, values...))
}

func (c *checker) getSnapshot() snapshot { return snapshot{c.maxSeat.Load(), c.isSoldOut.Load()} }

// markSeat returns false if seat was marked before.
func (c *checker) markSeat(seat int64) bool {
	word, bit := &c.seatBits[(seat-c.firstSeat)/64], uint64(1)<<(seat%64)
	for bits := word.Load(); bits&bit == 0; bits = word.Load() {
		if word.CompareAndSwap(bits, bits|bit) {
			return true
		}
	}
	return false
}

func (c *checker) checkClaim(key string, before snapshot, result tallytree.Result) {
	switch seat := result.Seat; {
	case result.Status == tallytree.SoldOut || result.Status == tallytree.Waitlisted:
		if !before.isSoldOut {
			c.isSoldOut.Store(true)
		}
	case result.Status != tallytree.Granted || seat < c.firstSeat || seat > c.lastSeat || result.Quantity != 1:
		c.addViolation("key %s got %+v; expected one seat from %d to %d", key, result, c.firstSeat, c.lastSeat)
	case !c.markSeat(seat):
		c.addViolation("key %s got seat %d, which another key has", key, seat)
	case seat <= before.maxSeat || before.isSoldOut:
		c.addViolation("key %s got seat %d, but started after %+v", key, seat, before)
	default:
		storeMaximum(&c.maxSeat, seat)
		if seat%sampleInterval == 0 {
			c.samples.Store(key, seat)
		}
	}
}

func (c *checker) checkSamples(client *tallytree.Client, sale string) {
	slots := make(chan struct{}, 5000)
	c.samples.Range(func(key, seat any) bool {
		slots <- struct{}{}
		go func() {
			defer func() { <-slots }()
			if state, err := client.Lookup(context.Background(), sale, key.(string)); err != nil || state.Seat != seat {
				c.addViolation("key %s got seat %d, but its lookup got seat %d and error %v", key, seat, state.Seat, err)
			}
		}()
		return true
	})
	for index := 0; index < cap(slots); index++ {
		slots <- struct{}{}
	}
}

func storeMaximum(maximum *atomic.Int64, value int64) {
	for old := maximum.Load(); value > old && !maximum.CompareAndSwap(old, value); {
		old = maximum.Load()
	}
}
