package tallytree

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// The calls in flight at 1,000,000 claims/s and a latency of 30 ms.
const benchmarkConcurrency = 30000

// newBenchmarkClient returns a client of a gateway that grants every key of the form {customer}order.
// With -cpu 1, the time per operation is the CPU time of both.
func newBenchmarkClient(b *testing.B) *Client {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, message *http.Request) {
		body := make([]byte, message.ContentLength)
		_, _ = io.ReadFull(message.Body, body)
		if keyCount := bytes.Count(body, []byte("{")) - 1; keyCount > 0 {
			_, _ = io.WriteString(writer, `{"results":[`+strings.Repeat("[0,1041],", keyCount-1)+`[0,1041]],"outcomes":[
				{"code":"granted","quantity":2,"granted_at":"2030-05-01T09:00:00.013250Z"}]}`)
		}
	}))
	b.Cleanup(server.Close)
	client, err := NewClient(Config{Gateways: []string{server.URL}, Token: "token"})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(client.Close)
	return client
}

func formatBenchmarkKey(index int64) string {
	return "{customer-" + strconv.FormatInt(index, 10) + "}1"
}

func BenchmarkClaim(b *testing.B) {
	client := newBenchmarkClient(b)
	var group sync.WaitGroup
	var index atomic.Int64
	group.Add(benchmarkConcurrency)
	for worker := 0; worker < benchmarkConcurrency; worker++ {
		go func() {
			defer group.Done()
			for next := index.Add(1); next <= int64(b.N); next = index.Add(1) {
				if _, err := client.ClaimN(background, "world:berlin-floor", formatBenchmarkKey(next), 2); err != nil {
					b.Error(err)
				}
			}
		}()
	}
	group.Wait()
}

func BenchmarkStartClaim(b *testing.B) {
	client := newBenchmarkClient(b)
	permits := make(chan struct{}, benchmarkConcurrency)
	callback := func(_ Result, err error) {
		if <-permits; err != nil {
			b.Error(err)
		}
	}
	for index := 0; index < b.N+benchmarkConcurrency; index++ {
		if permits <- struct{}{}; index < b.N {
			client.StartClaim("world:berlin-floor", formatBenchmarkKey(int64(index)), ClaimOptions{Quantity: 2}, callback)
		}
	}
}
