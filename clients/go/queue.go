package tallytree

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// This many batches of a queue can be in flight before a call waits for others.
	immediateBatchCount = 4
	// This many calls never wait. It is below maxBatchSize, since more arrive during a flush.
	fullBatchSize = 512
	// An older batch no longer counts as in flight, so a failed shard delays no call for another.
	maxQueueDelay = 100 * time.Millisecond
	// Once maxAttemptCount batches of any age are unanswered, a further one counts as this many, so
	// that only a full one follows within maxQueueDelay. An outage then needs few connections.
	backlogBatchWeight = 16
)

// computeMinBatchSize doubles with each further batch in flight. A call therefore waits for only a
// fraction of a round trip at any steady rate.
func computeMinBatchSize(inFlightCount int32) int32 {
	minSize := int32(1)
	for count := int32(immediateBatchCount); count <= inFlightCount && minSize < fullBatchSize; count++ {
		minSize *= 2
	}
	return minSize
}

// callQueue collects the calls of one operation, in any sale, for its next batch. Adding one takes
// no lock, because thousands of goroutines do so at once when a reply wakes them.
type callQueue struct {
	operation string
	// newest heads a list through call.previous.
	newest atomic.Pointer[call]
	// callCount can exceed the list's length, which only makes a batch start early.
	callCount     atomic.Int32
	inFlightCount atomic.Int32
	// unansweredCount includes the batches that no longer count as in flight.
	unansweredCount atomic.Int32
	flushMutex      sync.Mutex
}

func (q *callQueue) isBatchDue() bool {
	return q.callCount.Load() >= computeMinBatchSize(q.inFlightCount.Load())
}

func (c *Client) enqueueCall(queue *callQueue, pending *call) {
	for isAdded := false; !isAdded; {
		pending.previous = queue.newest.Load()
		isAdded = queue.newest.CompareAndSwap(pending.previous, pending)
	}
	if queue.callCount.Add(1); queue.isBatchDue() {
		c.flushQueue(queue)
	}
}

// flushQueue starts a batch if one is due.
func (c *Client) flushQueue(queue *callQueue) {
	queue.flushMutex.Lock()
	defer queue.flushMutex.Unlock()
	if queue.isBatchDue() {
		capacity := queue.callCount.Swap(0)
		weight := int32(1)
		if queue.unansweredCount.Add(1) > maxAttemptCount {
			weight = backlogBatchWeight
		}
		queue.inFlightCount.Add(weight)
		go c.sendQueuedCalls(queue, weight, queue.newest.Swap(nil), make([]*call, 0, capacity+8))
	}
}

// sendQueuedCalls sends the list that newest heads. calls is an empty buffer.
func (c *Client) sendQueuedCalls(queue *callQueue, weight int32, newest *call, calls []*call) {
	releaseSlot := func() {
		queue.inFlightCount.Add(-weight)
		c.flushQueue(queue)
	}
	for newest != nil {
		calls = append(calls, newest)
		newest, newest.previous = newest.previous, nil
	}
	// Earlier calls come first, so that they tend to get the earlier seats.
	for low, high := 0, len(calls)-1; low < high; low, high = low+1, high-1 {
		calls[low], calls[high] = calls[high], calls[low]
	}
	slotTimer := time.AfterFunc(maxQueueDelay, releaseSlot)
	c.sendBatches(queue.operation, calls, nil)
	queue.unansweredCount.Add(-1)
	if slotTimer.Stop() {
		releaseSlot()
	}
}
