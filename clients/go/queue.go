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

type queueID struct{ sale, operation string }

// callQueue collects the calls of the next batch. Adding one takes no lock, because thousands of
// goroutines do so at once when a reply wakes them.
type callQueue struct {
	id queueID
	// newest heads a list through call.previous, or is removedQueueMarker.
	newest atomic.Pointer[call]
	// callCount can exceed the list's length, which only makes a batch start early.
	callCount     atomic.Int32
	inFlightCount atomic.Int32
	flushMutex    sync.Mutex
}

var removedQueueMarker = new(call)

func (q *callQueue) isBatchDue() bool {
	return q.callCount.Load() >= computeMinBatchSize(q.inFlightCount.Load())
}

func (c *Client) getQueue(id queueID) *callQueue {
	queue, ok := c.queues.Load(id)
	if !ok {
		queue, _ = c.queues.LoadOrStore(id, &callQueue{id: id})
	}
	return queue.(*callQueue)
}

func (c *Client) enqueueCall(id queueID, pending *call) {
	for queue := c.getQueue(id); ; {
		if pending.previous = queue.newest.Load(); pending.previous == removedQueueMarker {
			queue = c.getQueue(id)
		} else if queue.newest.CompareAndSwap(pending.previous, pending) {
			if queue.callCount.Add(1); queue.isBatchDue() {
				c.flushQueue(queue)
			}
			return
		}
	}
}

// flushQueue starts a batch if one is due, and removes an idle queue.
func (c *Client) flushQueue(queue *callQueue) {
	queue.flushMutex.Lock()
	defer queue.flushMutex.Unlock()
	if queue.isBatchDue() && queue.newest.Load() != removedQueueMarker {
		capacity := queue.callCount.Swap(0)
		queue.inFlightCount.Add(1)
		go c.runBatches(queue, queue.newest.Swap(nil), make([]*call, 0, capacity+8))
	} else if queue.inFlightCount.Load() == 0 && queue.newest.CompareAndSwap(nil, removedQueueMarker) {
		c.queues.Delete(queue.id)
	}
}

// runBatches sends the list that newest heads. calls is an empty buffer.
func (c *Client) runBatches(queue *callQueue, newest *call, calls []*call) {
	releaseSlot := func() {
		queue.inFlightCount.Add(-1)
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
	for ; len(calls) > maxBatchSize; calls = calls[maxBatchSize:] {
		go c.runBatch(queue.id, calls[:maxBatchSize], nil)
	}
	// A batch that waits for attemptLimits keeps its slot, so that later calls form larger batches.
	var slotTimer *time.Timer
	c.runBatch(queue.id, calls, func() { slotTimer = time.AfterFunc(maxQueueDelay, releaseSlot) })
	if slotTimer == nil || slotTimer.Stop() {
		releaseSlot()
	}
}
