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
	"errors"
	"flag"
	"fmt"
	"hash/maphash"
	"log"
	"math"
	"os"
	"runtime/pprof"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tallytree"
)

var (
	gatewayURLs = flag.String("gateways", "http://127.0.0.1:7400", "comma-separated gateway `URLs`")
	caPath      = flag.String("ca", "", "the PEM `file` of the certificate authority of https gateways")
	saleNames   = flag.String("sale", "", "the comma-separated `names` of open sales, in the order of their popularity")
	tourName    = flag.String("tour", "", "instead of -sale, the `name` of a tour, whose claims then have up to max_quantity seats")
	skew        = flag.Float64("skew", 0, "the sale of rank N gets claims in proportion to 1 / N^skew")
	warmupSale  = flag.String("warmup-sale", "", "the `name` of a further sale, which gets the claims of the warm-up")
	startAt     = flag.Int64("start-at", 0, "the Unix `time` of the warm-up's start, in seconds; by default at once")
	isAsync     = flag.Bool("async", false, "use StartClaim and StartConfirm instead of a goroutine per call; needs -rate")
	profilePath = flag.String("cpuprofile", "", "write a CPU profile of the load to this `file`")
	concurrency = flag.Int("concurrency", 10000, "the number of concurrent calls; with -rate, their limit")
	rate        = flag.Float64("rate", 0, "claims per second in an open loop, whose latency starts at the scheduled time")
	duration    = flag.Duration("duration", 10*time.Second, "the measured time")
	warmup      = flag.Duration("warmup", time.Second, "the time before it, in which answers are only checked")
	confirms    = flag.Bool("confirm", false, "confirm each hold; the latency remains the claim's")
	isUnbatched = flag.Bool("unbatched", false, "send one net/http request per claim, without retries, for comparison")
)

type claimFunction func(sale, key string) (tallytree.Result, error)

type generator struct {
	client *tallytree.Client
	// unbatchedClaim is nil without -unbatched.
	unbatchedClaim claimFunction
	startTime      time.Time
	// checkers has one element per sale. That of -warmup-sale is the last.
	checkers []*checker
	sales    *saleTable
	recorder *recorder
}

// attempt is one claim and its confirmation.
type attempt struct {
	*generator
	checker       *checker
	index         int64
	key           string
	scheduledTime time.Duration
	before        snapshot
	seat          int64
}

func (g *generator) createAttempt(index int64, scheduledTime time.Duration) attempt {
	checker := g.checkers[g.sales.selectSale(index)]
	if scheduledTime < *warmup && *warmupSale != "" {
		checker = g.checkers[len(g.checkers)-1]
	}
	return attempt{g, checker, index, checker.formatKey(index), scheduledTime, checker.getSnapshot(), 0}
}

// checkClaim returns true if a confirmation must follow.
func (a *attempt) checkClaim(result *tallytree.Result, err error) bool {
	if err != nil {
		a.recorder.recordFailure(a.scheduledTime-*warmup, err)
		return false
	}
	a.recorder.recordReply(a.scheduledTime-*warmup, time.Since(a.startTime)-a.scheduledTime, result.Status)
	a.checker.checkClaim(a.index, a.before, result)
	a.seat = result.Seat
	return *confirms && !result.ExpiresAt.IsZero()
}

func (a *attempt) checkConfirmation(state tallytree.Result, err error) {
	if err != nil {
		a.recorder.recordFailure(a.scheduledTime-*warmup, err)
	} else if state.Status != tallytree.Confirmed || state.Seat != a.seat {
		a.checker.addViolation("key %s has seat %d, but its confirmation got %+v", a.key, a.seat, state)
	}
}

func (g *generator) runClaim(index int64, scheduledTime time.Duration) {
	a := g.createAttempt(index, scheduledTime)
	var result tallytree.Result
	var err error
	if g.unbatchedClaim != nil {
		result, err = g.unbatchedClaim(a.checker.sale, a.key)
	} else {
		result, err = g.client.ClaimWith(context.Background(), a.checker.sale, a.key, a.checker.getOptions(index))
	}
	if a.checkClaim(&result, err) {
		a.checkConfirmation(g.client.Confirm(context.Background(), a.checker.sale, a.key, result.ExpiresAt))
	}
}

// startClaim is runClaim for -async. It calls finish at the end.
func (g *generator) startClaim(index int64, scheduledTime time.Duration, finish func()) {
	a := g.createAttempt(index, scheduledTime)
	g.client.StartClaim(a.checker.sale, a.key, a.checker.getOptions(index), func(result tallytree.Result, err error) {
		if !a.checkClaim(&result, err) {
			finish()
			return
		}
		g.client.StartConfirm(a.checker.sale, a.key, result.ExpiresAt, func(state tallytree.Result, err error) {
			a.checkConfirmation(state, err)
			finish()
		})
	})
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
		permits := make(chan struct{}, int64(*concurrency)/dispatcherCount)
		releasePermit := func() { <-permits }
		defer func() {
			// Waits for the calls of -async.
			for count := 0; count < cap(permits); count++ {
				permits <- struct{}{}
			}
		}()
		for workerCount := int64(0); computeTime(index) < *warmup+*duration; index += dispatcherCount {
			lag := time.Since(g.startTime) - computeTime(index)
			time.Sleep(-lag)
			if computeTime(index) >= *warmup {
				storeMaximum(&maxLag, int64(lag))
			}
			if *isAsync {
				permits <- struct{}{}
				g.startClaim(index, computeTime(index), releasePermit)
				continue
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

// visitCheckers calls visit concurrently for each element of g.checkers.
func (g *generator) visitCheckers(visit func(*checker)) {
	permits := make(chan struct{}, 32)
	var group sync.WaitGroup
	for _, element := range g.checkers {
		permits <- struct{}{}
		group.Add(1)
		go func(element *checker) {
			defer group.Done()
			visit(element)
			<-permits
		}(element)
	}
	group.Wait()
}

// checkSale compares the state of a sale after the run with the answers that checker has seen.
func (g *generator) checkSale(checker *checker) {
	if reading, err := g.client.Read(context.Background(), checker.sale); err != nil {
		checker.addViolation("the read of sale %s after the run failed: %v", checker.sale, err)
	} else {
		checker.checkReading(reading)
	}
	checker.checkSavedSeats(func(key string) (tallytree.Result, error) {
		return g.client.Lookup(context.Background(), checker.sale, key)
	})
}

// listSales returns the sales of -sale or -tour, and the checker of the tour's limit if it has one.
func listSales(client *tallytree.Client) (names []string, customers *customerChecker, err error) {
	if *tourName == "" {
		return strings.Split(*saleNames, ","), nil, nil
	}
	tour, err := client.ReadTour(context.Background(), *tourName)
	if err != nil {
		return nil, nil, err
	} else if tour.MaxPerCustomer != 0 {
		customers = &customerChecker{maxSeatCount: tour.MaxPerCustomer}
	}
	var sales []tallytree.SaleAvailability
	// A gateway can lack the sales that were just created.
	for ; err == nil && len(sales) < tour.Sales; time.Sleep(100 * time.Millisecond) {
		sales, err = client.ReadAvailability(context.Background(), *tourName)
	}
	for _, sale := range sales {
		names = append(names, sale.Sale)
	}
	if err == nil && len(names) == 0 {
		err = fmt.Errorf("tour %s has no sale", *tourName)
	}
	return names, customers, err
}

func newGenerator(client *tallytree.Client) (*generator, error) {
	names, customers, err := listSales(client)
	if err != nil {
		return nil, err
	}
	load := &generator{client: client, sales: newSaleTable(len(names), *skew), recorder: newRecorder(*duration)}
	keys := traffic{keyPrefix: fmt.Sprintf("%x-", new(maphash.Hash).Sum64()>>16), isTour: *tourName != ""}
	for _, sale := range names {
		load.checkers = append(load.checkers, &checker{traffic: keys, sale: sale, customers: customers})
	}
	if *warmupSale != "" {
		load.checkers = append(load.checkers, &checker{traffic: keys, sale: *warmupSale})
	}
	var failures problemLog
	load.visitCheckers(func(checker *checker) {
		reading, err := client.Read(context.Background(), checker.sale)
		if err != nil {
			failures.addProblem(fmt.Sprintf("cannot read sale %s: %v", checker.sale, err))
		} else if checker.firstSeat = reading.FirstSeat; keys.isTour {
			checker.maxQuantity = reading.MaxQuantity
		}
	})
	if failures.count > 0 {
		return nil, errors.New(failures.examples[0])
	}
	return load, nil
}

// runSchedule returns the result of runOpenLoop, or 0 for a closed loop.
func (g *generator) runSchedule() (time.Duration, error) {
	time.Sleep(time.Until(time.Unix(*startAt, 0)))
	if *profilePath != "" {
		file, err := os.Create(*profilePath)
		if err == nil {
			defer file.Close()
			err = pprof.StartCPUProfile(file)
		}
		if err != nil {
			return 0, err
		}
		defer pprof.StopCPUProfile()
	}
	g.startTime = time.Now()
	if *rate > 0 {
		return g.runOpenLoop(), nil
	}
	g.runClosedLoop()
	return 0, nil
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
	load, err := newGenerator(client)
	if err != nil {
		return report{}, err
	} else if *isUnbatched {
		load.unbatchedClaim = newUnbatchedClaim(config)
	}
	initialCPUSeconds := readCPUSeconds()
	maxLag, err := load.runSchedule()
	if err != nil {
		return report{}, err
	}
	result := load.recorder.buildReport(*duration, maxLag)
	result.CPUSeconds = readCPUSeconds() - initialCPUSeconds
	result.StartUnixSeconds = float64(load.startTime.Add(*warmup).UnixMilli()) / 1000
	load.visitCheckers(load.checkSale)
	for _, checker := range load.checkers {
		result.ViolationCount += checker.violations.count
		result.Violations = append(result.Violations, checker.violations.examples...)
	}
	return result, nil
}

func main() {
	log.SetFlags(0)
	if flag.Parse(); flag.NArg() > 0 || (*saleNames == "") == (*tourName == "") || *isAsync && *rate == 0 ||
		*isUnbatched && (*isAsync || *tourName != "") || *duration <= 0 || *warmup < 0 || *concurrency < 1 || *rate < 0 {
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
