package tallytree

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strconv"
	"testing"
)

// sendLines starts an incremental reply, which has each text of the channel and ends with it. An empty
// text resets the connection.
func (r *mockRequest) sendLines(t *testing.T) chan<- string {
	lines, done := make(chan string, 4), make(chan struct{})
	t.Cleanup(func() { close(done) })
	r.replies <- func(writer http.ResponseWriter) {
		writer.Header().Set("Content-Type", "application/x-ndjson")
		for {
			select {
			case line, isOpen := <-lines:
				if !isOpen {
					return
				} else if line == "" {
					panic(http.ErrAbortHandler)
				}
				_, _ = io.WriteString(writer, line)
				writer.(http.Flusher).Flush()
			case <-done:
				return
			}
		}
	}
	return lines
}

func formatGrantLine(index, seat int) string {
	return fmt.Sprintf(`{"indexes":[%d],"results":[[0,%d]],"outcomes":[{"code":"granted","quantity":1}]}`+"\n", index, seat)
}

// startBatch sends one batch with the keys 1 to 3. Each channel gets the seat of one, or 0 after an error.
func (f *fixture) startBatch() (seats []chan int64) {
	var calls []*call
	for key := 1; key <= 3; key++ {
		seat := make(chan int64, 2)
		seats = append(seats, seat)
		calls = append(calls, createCall(arguments{sale: "show", key: strconv.Itoa(key)},
			func(result Result, _ error) { seat <- result.Seat }))
	}
	go f.client.sendBatches("claim", calls, nil)
	return seats
}

func TestResultsArriveBeforeTheReplyEnds(t *testing.T) {
	f := newFixture(t, 1, Config{})
	seats := f.startBatch()
	request := f.receiveRequest()
	f.expectEqual(request.header.Get("Prefer"), "incremental")
	lines := request.sendLines(t)
	for _, index := range []int{2, 0, 1} {
		lines <- formatGrantLine(index, 10+index)
		f.expectEqual(receiveValue(t, seats[index]), int64(10+index))
	}
}

func TestOnlyKeysWithoutAResultAreSentAgain(t *testing.T) {
	for name, interrupt := range map[string]func(chan<- string){
		"reset":           func(lines chan<- string) { lines <- formatGrantLine(0, 99)[:40]; lines <- "" },
		"early end":       func(lines chan<- string) { close(lines) },
		"invalid index":   func(lines chan<- string) { lines <- formatGrantLine(3, 99) },
		"repeated result": func(lines chan<- string) { lines <- formatGrantLine(1, 99); close(lines) },
		"silence":         func(chan<- string) {},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, Config{})
			seats := f.startBatch()
			lines := f.receiveRequest().sendLines(t)
			lines <- formatGrantLine(1, 12)
			f.expectEqual(receiveValue(t, seats[1]), int64(12))
			interrupt(lines)
			f.serveRequests(func(request *mockRequest) {
				for _, key := range request.Keys {
					f.expectEqual(key == "2", false)
				}
				request.grantSeats()
			})
			f.expectEqual([]int64{receiveValue(t, seats[0]), receiveValue(t, seats[2]), int64(len(seats[1]))}, []int64{1, 3, 0})
		})
	}
}

func TestStartedCallsEndWithOneCallback(t *testing.T) {
	f := newFixture(t, 1, Config{})
	errs := make(chan error, 3)
	callback := func(_ Result, err error) { errs <- err }
	f.client.StartClaim("show", "..", ClaimOptions{}, callback)
	f.expectEqual(receiveValue(t, errs).(*APIError).Code, "invalid_request")
	f.client.StartClaim("show", `"\`, ClaimOptions{Quantity: 2}, callback)
	request := f.receiveRequest()
	f.expectEqual([]any{request.Keys, request.Quantities}, []any{[]string{`"\`}, []int{2}})
	f.client.Close()
	f.expectEqual(receiveValue(t, errs).(*UnknownOutcomeError).Cause, ErrClosed)
	f.client.StartClaim("show", "1", ClaimOptions{}, callback)
	f.expectEqual(receiveValue(t, errs), ErrClosed)
}

// FuzzReplyPart checks that a part that was accepted has no index out of range, and the results that
// encoding/json finds in it.
func FuzzReplyPart(f *testing.F) {
	f.Add(formatGrantLine(1, 7))
	f.Add(` { "sale" : "a\"]", "outcomes":[{"code":"ok","seats":[1,2]}], "results" : [ [0], [0,1,2] ] }`)
	f.Fuzz(func(t *testing.T, text string) {
		var part replyPart
		if !part.parseText([]byte(text), 2) {
			return
		}
		results := make([][3]int64, len(part.results))
		for index, result := range part.results {
			_, _ = part.outcomes[result.outcomeIndex].Code, [2]int{}[part.keyIndexes[index]]
			results[index] = [3]int64{result.outcomeIndex, result.number, result.saleIndex}
		}
		var fields map[string]json.RawMessage
		var expected [][3]int64
		if json.Unmarshal([]byte(text), &fields) == nil && json.Unmarshal(fields["results"], &expected) == nil &&
			len(expected) == len(results) && !reflect.DeepEqual(results, expected) {
			t.Errorf("got %v; expected %v", results, expected)
		}
	})
}
