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
	// These two are the percentiles of the other answered claims, such as those that got sold_out.
	RefusedP50Ms float64 `json:"refused_p50_ms"`
	RefusedP99Ms float64 `json:"refused_p99_ms"`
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

type histogram [bucketCount]atomic.Int64

type recorder struct {
	grantedLatencies, refusedLatencies histogram
	seconds                            []struct{ claimCount, maxLatency atomic.Int64 }
	warmupClaimCount                   atomic.Int64
	failures                           problemLog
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
		r.grantedLatencies.addLatency(latency)
	} else {
		r.refusedLatencies.addLatency(latency)
	}
}

var bucketsPerLogUnit = 1 / math.Log(bucketRatio)

func (h *histogram) addLatency(latency time.Duration) {
	// The last bucket exceeds the RetryTimeout many times.
	h[(int(math.Log(float64(latency.Microseconds()+1))*bucketsPerLogUnit)+1)%bucketCount].Add(1)
}

func (h *histogram) countLatencies() (count int64) {
	for bucket := range h {
		count += h[bucket].Load()
	}
	return count
}

func (r *recorder) recordFailure(scheduledTime time.Duration, err error) {
	r.failures.addProblem("at " + scheduledTime.String() + ": " + err.Error())
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration/(10*time.Microsecond)) / 100
}

func (h *histogram) findQuantileMs(fraction float64) float64 {
	rank := fraction * float64(h.countLatencies())
	for bucket := range h {
		if rank -= float64(h[bucket].Load()); rank <= 0 {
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
	granted, refused := &r.grantedLatencies, &r.refusedLatencies
	result.GrantedCount = granted.countLatencies()
	result.P50Ms, result.P99Ms, result.P999Ms = granted.findQuantileMs(0.5), granted.findQuantileMs(0.99), granted.findQuantileMs(0.999)
	result.RefusedP50Ms, result.RefusedP99Ms = refused.findQuantileMs(0.5), refused.findQuantileMs(0.99)
	return result
}

// readCPUSeconds returns 0 after an error.
func readCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}
