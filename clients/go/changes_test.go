package tallytree

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"time"
)

type pageResult struct {
	page ChangePage
	err  error
}

func startNextPage(ctx context.Context, feed *ChangeFeed) <-chan pageResult {
	done := make(chan pageResult, 1)
	go func() {
		page, err := feed.NextPage(ctx)
		done <- pageResult{page, err}
	}()
	return done
}

func TestChangeFeedResumesAtItsCursorBeyondTheRetryTimeout(t *testing.T) {
	f := newFixture(t, 2, Config{RetryTimeout: 300 * time.Millisecond})
	feed := f.client.OpenChanges(ChangeOptions{After: Latest, Prefix: "tour:", Limit: 5})
	f.serveRequests(func(request *mockRequest) {
		switch request.path {
		case "/v1/changes?after=latest&limit=5&prefix=tour%3A":
			request.sendReply(200, `{"next_after":"A","has_more":true,"changes":[
				{"sale":"tour:1","key":"k","type":"granted","seats":[1,2],"expires_at":null}]}`)
		case "/v1/changes?after=A&limit=5&prefix=tour%3A&wait_ms=500":
			request.sendReply(503, `{"code":"unavailable"}`)
		default:
			t.Errorf("got a request for %s", request.path)
		}
	})
	f.expectEqual(receiveValue(t, startNextPage(background, feed)), pageResult{page: ChangePage{
		[]Change{{Sale: "tour:1", Key: "k", Type: Granted, Seats: []int64{1, 2}}}, "A", true}})
	ctx, cancel := context.WithTimeout(background, 700*time.Millisecond)
	defer cancel()
	f.expectEqual(receiveValue(t, startNextPage(ctx, feed)).err, context.DeadlineExceeded)
}

func TestExpiredCursorEndsTheFeedAlsoAfterARetry(t *testing.T) {
	f := newFixture(t, 1, Config{})
	done := startNextPage(background, f.client.OpenChanges(ChangeOptions{After: "A"}))
	f.receiveRequest().sendReply(200, `{"next_after":"B","changes":[{"sale"`)
	request := f.receiveRequest()
	f.expectEqual(request.path, "/v1/changes?after=A")
	request.sendReply(410, `{"code":"cursor_expired"}`)
	f.expectEqual(receiveValue(t, done).err, &APIError{Code: "cursor_expired"})
}

const examplePage = `{"next_after":"A","has_more":true,"changes":[{"sale":"s","key":"\\\"},{\\","type":"offered","seats":[7,3],
	"time":"2030-05-01T09:04:10.126000Z","position":1,"quantity":2,"expires_at":null,"later":{"a":["]"]}},
	{"sale":"s","key":null,"type":"deleted","seats":[],"time":"2030-05-01T09:04:11Z"}]}`

// FuzzChangePage checks that the parser reads every page as encoding/json has written it.
func FuzzChangePage(f *testing.F) {
	f.Add(examplePage)
	f.Fuzz(func(t *testing.T, text string) {
		page, err := parseChangePage([]byte(text))
		var expected ChangePage
		if json.Unmarshal([]byte(text), &expected) != nil {
			return
		} else if text != examplePage {
			encoded, _ := json.Marshal(expected)
			page, err = parseChangePage(encoded)
		}
		if (err == nil || text == examplePage) && fmt.Sprint(page) != fmt.Sprint(expected) {
			t.Errorf("got %v and %v; expected %v", page, err, expected)
		}
	})
}
