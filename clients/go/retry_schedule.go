package tallytree

import (
	"sync"
	"time"
)

// Retries leave only at multiples of this interval, so that an outage causes a bounded number of
// them however many batches have failed. Each backoff limit is a multiple too.
const retryTickInterval = minBackoff

type retryID struct {
	operation string
	tick      int64
}

// retrySchedule merges the retries of calls.
type retrySchedule struct {
	// epoch is the time of tick 0. It differs between clients, which spreads their retries.
	epoch time.Time
	mutex sync.Mutex
	calls map[retryID][]*call
}

// scheduleRetry sends pending at a random tick between minDelay and minDelay + backoffLimit from now.
func (c *Client) scheduleRetry(operation string, pending *call, minDelay, backoffLimit time.Duration) {
	schedule := &c.retries
	firstTick := int64((time.Since(schedule.epoch)+minDelay)/retryTickInterval) + 1
	id := retryID{operation, firstTick + drawRandom(int64(backoffLimit/retryTickInterval))}
	schedule.mutex.Lock()
	defer schedule.mutex.Unlock()
	if schedule.calls[id] = append(schedule.calls[id], pending); len(schedule.calls[id]) > 1 {
		return
	}
	time.AfterFunc(time.Duration(id.tick)*retryTickInterval-time.Since(schedule.epoch), func() {
		schedule.mutex.Lock()
		calls := schedule.calls[id]
		delete(schedule.calls, id)
		schedule.mutex.Unlock()
		c.sendRetries(operation, calls)
	})
}

// sendRetries sends one batch at once. Each further one needs a permit, because their number grows
// with the backlog.
func (c *Client) sendRetries(operation string, calls []*call) {
	permits := c.attemptLimits[operation]
	for ; len(calls) > maxBatchSize; calls = calls[maxBatchSize:] {
		go func(batch []*call) {
			// After Close, the callers do not wait for their retries.
			if permits.acquirePermit(c.lifetime) {
				defer permits.releasePermit()
				c.sendBatches(operation, batch, batch[0].failedGateway)
			}
		}(calls[:maxBatchSize])
	}
	c.sendBatches(operation, calls, calls[0].failedGateway)
}
