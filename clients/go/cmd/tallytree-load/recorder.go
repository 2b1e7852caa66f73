package main

import (
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"tallytree"
)

// Histogram bucket n has the latencies up to bucketRatio^n microseconds.
const (
	bucketRatio = 1.01
	bucketCount = 2200
)

type report struct {
	StartUnixSeconds float64 `json:"start_unix_seconds"`
	ClaimsPerSecond  int64   `json:"claims_per_second"`
	GrantedCount     int64   `json:"granted_count"`
	// The percentiles are those of granted claims, and SlowestMs is that of all answered ones.
	P50Ms     float64 `json:"p50_ms"`
	P99Ms     float64 `json:"p99_ms"`
	P999Ms    float64 `json:"p999_ms"`
	SlowestMs float64 `json:"slowest_ms"`
	// The open loop's longest delay behind its schedule. Latencies include it.
	MaxLagMs float64 `json:"max_lag_ms"`
	// These two include the warm-up.
	TotalClaimCount int64    `json:"total_claim_count"`
	CPUSeconds      float64  `json:"cpu_seconds"`
	FailureCount    int      `json:"failure_count"`
	Failures        []string `json:"failures,omitempty"`
	ViolationCount  int      `json:"violation_count"`
	Violations      []string `json:"violations,omitempty"`
	// A claim counts in the second of its scheduled time.
	ClaimsBySecond    []int64   `json:"claims_by_second"`
	SlowestMsBySecond []float64 `json:"slowest_ms_by_second"`
}

type recorder struct {
	grantedLatencies [bucketCount]atomic.Int64
	seconds          []struct{ claimCount, maxLatency atomic.Int64 }
	warmupClaimCount atomic.Int64
	failures         problemLog
}

func newRecorder(duration time.Duration) *recorder {
	return &recorder{seconds: make([]struct{ claimCount, maxLatency atomic.Int64 }, (duration-1)/time.Second+1)}
}

// recordReply takes a negative scheduledTime during the warm-up.
func (r *recorder) recordReply(scheduledTime, latency time.Duration, status tallytree.Status) {
	if scheduledTime < 0 {
		r.warmupClaimCount.Add(1)
		return
	}
	second := &r.seconds[scheduledTime/time.Second]
	second.claimCount.Add(1)
	storeMaximum(&second.maxLatency, int64(latency))
	if status == tallytree.Granted {
		bucket := math.Ceil(math.Log1p(float64(latency.Microseconds())) / math.Log(bucketRatio))
		r.grantedLatencies[int(math.Min(bucket, bucketCount-1))].Add(1)
	}
}

func (r *recorder) recordFailure(scheduledTime time.Duration, err error) {
	r.failures.addProblem("at " + scheduledTime.String() + ": " + err.Error())
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration/(10*time.Microsecond)) / 100
}

func (r *recorder) findLatencyAtRank(rank float64) float64 {
	for bucket := range r.grantedLatencies {
		if rank -= float64(r.grantedLatencies[bucket].Load()); rank <= 0 {
			return convertToMilliseconds(time.Duration(math.Pow(bucketRatio, float64(bucket))) * time.Microsecond)
		}
	}
	return 0
}

func (r *recorder) buildReport(duration, maxLag time.Duration) report {
	result := report{MaxLagMs: convertToMilliseconds(maxLag), FailureCount: r.failures.count, Failures: r.failures.examples}
	var claimCount int64
	for index := range r.seconds {
		second := &r.seconds[index]
		slowestMs := convertToMilliseconds(time.Duration(second.maxLatency.Load()))
		claimCount += second.claimCount.Load()
		result.SlowestMs = math.Max(result.SlowestMs, slowestMs)
		result.ClaimsBySecond = append(result.ClaimsBySecond, second.claimCount.Load())
		result.SlowestMsBySecond = append(result.SlowestMsBySecond, slowestMs)
	}
	result.ClaimsPerSecond = int64(float64(claimCount) / duration.Seconds())
	result.TotalClaimCount = claimCount + r.warmupClaimCount.Load()
	for bucket := range r.grantedLatencies {
		result.GrantedCount += r.grantedLatencies[bucket].Load()
	}
	result.P50Ms = r.findLatencyAtRank(0.5 * float64(result.GrantedCount))
	result.P99Ms = r.findLatencyAtRank(0.99 * float64(result.GrantedCount))
	result.P999Ms = r.findLatencyAtRank(0.999 * float64(result.GrantedCount))
	var usage syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &usage) == nil {
		result.CPUSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	return result
}
