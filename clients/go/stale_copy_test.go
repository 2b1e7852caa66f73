package tallytree

import (
	"context"
	"net/http"
	"testing"
)

type keyCall func(*Client, context.Context, string, string) (Result, error)

// callAfterUnknownAttempt answers the first attempt of invoke with 504, and the second as given.
func (f *fixture) callAfterUnknownAttempt(invoke keyCall, status int, body string) <-chan completion {
	done := make(chan completion, 1)
	go func() {
		result, err := invoke(f.client, background, "sale", "1")
		done <- completion{result, err}
	}()
	f.receiveRequest().sendReply(504, "")
	f.receiveRequest().sendReply(status, body)
	return done
}

func formatBatchReply(outcome string) string {
	return `{"results":[[0]],"outcomes":[` + outcome + `]}`
}

func TestRefusalThatAPendingAttemptCanOutliveIsUnknown(t *testing.T) {
	for _, test := range []struct {
		invoke     keyCall
		status     int
		body, code string
	}{
		{(*Client).Claim, 404, `{"code":"unknown_sale"}`, "unknown_sale"},
		{(*Client).Claim, 200, formatBatchReply(`{"code":"unknown_sale"}`), "unknown_sale"},
		{(*Client).Release, 200, formatBatchReply(`{"code":"no_seat","final":false}`), "no_seat"},
		{(*Client).Release, 200, formatBatchReply(`{"code":"no_holds"}`), "no_holds"},
		{(*Client).Void, 409, `{"code":"too_many_voids"}`, "too_many_voids"},
	} {
		f := newFixture(t, 1, Config{})
		done := f.callAfterUnknownAttempt(test.invoke, test.status, test.body)
		f.expectEqual(f.expectUnknownOutcome(done, "1"), &APIError{Code: test.code})
	}
}

func TestMemoryFullIsAnUnknownOutcomeWithoutARetry(t *testing.T) {
	const problem = `{"code":"memory_full"}`
	for status, body := range map[int]string{507: problem, 200: formatBatchReply(problem)} {
		f := newFixture(t, 1, Config{})
		done := f.startClaim(background, "1")
		f.receiveRequest().sendReply(status, body)
		f.expectEqual(f.expectUnknownOutcome(done, "1"), &APIError{Code: "memory_full"})
	}
}

func TestVoidWhoseIdleConnectionFailsCountsAsAnAttempt(t *testing.T) {
	for _, key := range []string{"1", "../1"} {
		f := newFixture(t, 1, Config{})
		done := f.startClaim(background, "7")
		f.receiveRequest().grantSeats()
		f.expectSeat(done, 7)

		voidDone := make(chan completion, 1)
		go func(key string) {
			result, err := f.client.Void(background, "sale", key)
			voidDone <- completion{result, err}
		}(key)
		f.receiveRequest().replies <- func(http.ResponseWriter) { panic(http.ErrAbortHandler) }
		f.receiveRequest().sendReply(404, `{"code":"unknown_sale"}`)
		f.expectEqual(f.expectUnknownOutcome(voidDone, key), &APIError{Code: "unknown_sale"})
	}
}

func TestConclusiveRefusalAfterAnUnknownAttemptIsAResult(t *testing.T) {
	for _, test := range []struct {
		invoke   keyCall
		outcome  string
		expected Result
	}{
		{(*Client).Claim, `{"code":"sold_out"}`, Result{Status: SoldOut}},
		{(*Client).Release, `{"code":"no_seat","final":true}`, Result{Status: NoSeat, Final: true}},
		{(*Client).Lookup, `{"code":"no_seat","final":false}`, Result{Status: NoSeat}},
	} {
		f := newFixture(t, 1, Config{})
		done := f.callAfterUnknownAttempt(test.invoke, 200, formatBatchReply(test.outcome))
		f.expectEqual(receiveValue(t, done), completion{result: test.expected})
	}
}

func TestCopyOmitsCancelledCalls(t *testing.T) {
	for _, answeredIndex := range []int{0, 1} {
		f := newFixture(t, 1, Config{OnAbandonedClaim: func(string, string, Result) {}})
		unblockQueue := f.blockQueue()
		ctx, cancel := context.WithCancel(background)
		cancelled := f.startClaim(ctx, "1")
		f.waitUntilQueued(1)
		done := f.startClaim(background, "2")
		f.waitUntilQueued(2)
		unblockQueue()
		first := f.receiveRequest()
		cancel()
		f.expectUnknownOutcome(cancelled, "1")
		second := f.receiveRequest()
		f.expectEqual(second.Keys, []string{"2"})
		// Each reply's indexes are those of its own copy.
		[]*mockRequest{first, second}[answeredIndex].grantSeats()
		f.expectSeat(done, 2)
	}
}
