// Command tallytree-load claims seats of existing sales with one call per claim, checks every
// answer, and prints a JSON report. It exits with 1 after a failed call or a wrong answer.
//
// The token is read from TALLYTREE_TOKEN.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tallytree"
)

var (
	gatewayURLs = flag.String("gateways", "http://127.0.0.1:7400", "comma-separated gateway `URLs`")
	caPath      = flag.String("ca", "", "the PEM `file` of the certificate authority of https gateways")
	saleNames   = flag.String("sale", "", "the comma-separated `names` of open sales, which get equally many claims")
	concurrency = flag.Int("concurrency", 10000, "the number of concurrent calls; with -rate, their limit")
	rate        = flag.Float64("rate", 0, "claims per second in an open loop, whose latency starts at the scheduled time")
	duration    = flag.Duration("duration", 10*time.Second, "the measured time")
	warmup      = flag.Duration("warmup", time.Second, "the time before it, in which answers are only checked")
	confirms    = flag.Bool("confirm", false, "confirm each hold; the latency remains the claim's")
	isUnbatched = flag.Bool("unbatched", false, "send one net/http request per claim, without retries, for comparison")
)

type claimFunction func(sale, key string) (tallytree.Result, error)

type generator struct {
	client    *tallytree.Client
	claim     claimFunction
	startTime time.Time
	sales     []string
	// checkers has the index of sales.
	checkers []*checker
	recorder *recorder
}

func (g *generator) runClaim(index int64, scheduledTime time.Duration) {
	saleIndex := index % int64(len(g.sales))
	sale, checker := g.sales[saleIndex], g.checkers[saleIndex]
	key := checker.formatKey(index)
	before := checker.getSnapshot()
	result, err := g.claim(sale, key)
	if err != nil {
		g.recorder.recordFailure(scheduledTime-*warmup, err)
		return
	}
	g.recorder.recordReply(scheduledTime-*warmup, time.Since(g.startTime)-scheduledTime, result.Status)
	checker.checkClaim(index, before, result)
	if *confirms && !result.ExpiresAt.IsZero() {
		state, err := g.client.Confirm(context.Background(), sale, key, result.ExpiresAt)
		if err != nil {
			g.recorder.recordFailure(scheduledTime-*warmup, err)
		} else if state.Status != tallytree.Confirmed || state.Seat != result.Seat {
			checker.addViolation("key %s has seat %d, but its confirmation got %+v", key, result.Seat, state)
		}
	}
}

func (g *generator) runClosedLoop() {
	var group sync.WaitGroup
	for worker := 0; worker < *concurrency; worker++ {
		group.Add(1)
		go func(index int64) {
			defer group.Done()
			for now := time.Since(g.startTime); now < *warmup+*duration; now = time.Since(g.startTime) {
				g.runClaim(index, now)
				index += int64(*concurrency)
			}
		}(int64(worker))
	}
	group.Wait()
}

// runOpenLoop returns the longest delay between a claim's scheduled time and its dispatch, which
// grows while every worker is busy.
func (g *generator) runOpenLoop() time.Duration {
	const maxDispatcherCount = 8
	dispatcherCount := int64(math.Min(maxDispatcherCount, float64(*concurrency)))
	computeTime := func(index int64) time.Duration { return time.Duration(float64(index) / *rate * float64(time.Second)) }
	var group sync.WaitGroup
	var maxLag atomic.Int64
	runWorker := func(index int64, indexes <-chan int64) {
		defer group.Done()
		for isOpen := true; isOpen; index, isOpen = <-indexes {
			g.runClaim(index, computeTime(index))
		}
	}
	runDispatcher := func(index int64) {
		defer group.Done()
		// Reusing an idle worker avoids growing a new goroutine's stack for each claim.
		indexes := make(chan int64)
		defer close(indexes)
		for workerCount := int64(0); computeTime(index) < *warmup+*duration; index += dispatcherCount {
			lag := time.Since(g.startTime) - computeTime(index)
			time.Sleep(-lag)
			if computeTime(index) >= *warmup {
				storeMaximum(&maxLag, int64(lag))
			}
			select {
			case indexes <- index:
			default:
				if workerCount < int64(*concurrency)/dispatcherCount {
					workerCount++
					group.Add(1)
					go runWorker(index, indexes)
				} else {
					indexes <- index
				}
			}
		}
	}
	for index := int64(0); index < dispatcherCount; index++ {
		group.Add(1)
		go runDispatcher(index)
	}
	group.Wait()
	return time.Duration(maxLag.Load())
}

func loadConfig() (tallytree.Config, error) {
	config := tallytree.Config{Gateways: strings.Split(*gatewayURLs, ","), Token: os.Getenv("TALLYTREE_TOKEN")}
	if *caPath != "" {
		certificates, err := os.ReadFile(*caPath)
		if err != nil {
			return config, err
		}
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !config.TLS.RootCAs.AppendCertsFromPEM(certificates) {
			return config, fmt.Errorf("%s has no PEM certificate", *caPath)
		}
	}
	return config, nil
}

// checkSale compares the state of sale after the run with the answers that checker has seen.
func checkSale(client *tallytree.Client, sale string, checker *checker) {
	if reading, err := client.Read(context.Background(), sale); err != nil {
		checker.addViolation("the read of sale %s after the run failed: %v", sale, err)
	} else {
		checker.checkReading(reading)
	}
	checker.checkSavedSeats(func(key string) (tallytree.Result, error) {
		return client.Lookup(context.Background(), sale, key)
	})
}

func runLoad() (report, error) {
	config, err := loadConfig()
	if err != nil {
		return report{}, err
	}
	client, err := tallytree.NewClient(config)
	if err != nil {
		return report{}, err
	}
	defer client.Close()
	load := &generator{client: client, sales: strings.Split(*saleNames, ","), recorder: newRecorder(*duration)}
	keyPrefix := fmt.Sprintf("%x-%x-", os.Getpid(), time.Now().UnixNano())
	for _, sale := range load.sales {
		reading, err := client.Read(context.Background(), sale)
		if err != nil {
			return report{}, err
		}
		load.checkers = append(load.checkers, &checker{firstSeat: reading.FirstSeat, keyPrefix: keyPrefix})
	}
	load.claim = func(sale, key string) (tallytree.Result, error) { return client.Claim(context.Background(), sale, key) }
	if *isUnbatched {
		load.claim = newUnbatchedClaim(config)
	}
	load.startTime = time.Now()
	var maxLag time.Duration
	if *rate > 0 {
		maxLag = load.runOpenLoop()
	} else {
		load.runClosedLoop()
	}
	result := load.recorder.buildReport(*duration, maxLag)
	result.StartUnixSeconds = float64(load.startTime.Add(*warmup).UnixMilli()) / 1000
	for index, sale := range load.sales {
		checker := load.checkers[index]
		checkSale(client, sale, checker)
		result.ViolationCount += checker.violations.count
		result.Violations = append(result.Violations, checker.violations.examples...)
	}
	return result, nil
}

func main() {
	log.SetFlags(0)
	if flag.Parse(); flag.NArg() > 0 || *saleNames == "" || *duration <= 0 || *warmup < 0 || *concurrency < 1 || *rate < 0 {
		flag.Usage()
		os.Exit(2)
	}
	result, err := runLoad()
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(result)
	}
	if err != nil {
		log.Fatal(err)
	} else if result.FailureCount+result.ViolationCount > 0 {
		os.Exit(1)
	}
}
