package tallytree

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"hash/maphash"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// With encoding/json, a batch's request and reply would take most of a call's CPU time
// (journal/completion-order.md). Only the outcomes, which elements share, use that package.

// appendString requires that text is printable ASCII.
func appendString(body []byte, text string) []byte {
	body = append(body, '"')
	start := 0
	for index := 0; index < len(text); index++ {
		if text[index] == '"' || text[index] == '\\' {
			body, start = append(append(body, text[start:index]...), '\\'), index
		}
	}
	return append(append(body, text[start:]...), '"')
}

// appendColumn appends an array with one element per call, and a comma.
func appendColumn(body []byte, name string, calls []*call, appendElement func([]byte, *call) []byte) []byte {
	body = append(appendString(body, name), ":["...)
	for _, call := range calls {
		body = append(appendElement(body, call), ',')
	}
	return append(body[:len(body)-1], "],"...)
}

// encodeBatch requires at least one call.
func encodeBatch(calls []*call) []byte {
	var size int
	var hasQuantities, hasMinQuantities, hasWaitlist bool
	for _, call := range calls {
		size += len(call.sale) + len(call.key) + len(`"","",1,1,false,`)
		hasQuantities = hasQuantities || call.options.Quantity > 1
		hasMinQuantities = hasMinQuantities || call.options.MinQuantity > 1
		hasWaitlist = hasWaitlist || call.options.Waitlist != DefaultWaitlist
	}
	hasExpiry := !calls[0].expiresAt.IsZero()
	if hasExpiry {
		size += len(calls) * len(time.RFC3339)
	}
	body := append(make([]byte, 0, size+100), '{')
	body = appendColumn(body, "sales", calls, func(body []byte, call *call) []byte {
		return append(append(append(body, '"'), call.sale...), '"')
	})
	body = appendColumn(body, "keys", calls, func(body []byte, call *call) []byte { return appendString(body, call.key) })
	if hasQuantities {
		body = appendColumn(body, "quantities", calls, func(body []byte, call *call) []byte {
			return strconv.AppendInt(body, int64(call.options.Quantity), 10)
		})
	}
	if hasMinQuantities {
		body = appendColumn(body, "min_quantities", calls, func(body []byte, call *call) []byte {
			return strconv.AppendInt(body, int64(call.options.MinQuantity), 10)
		})
	}
	if hasWaitlist {
		body = appendColumn(body, "waitlist", calls, func(body []byte, call *call) []byte {
			return append(body, waitlistLiterals[call.options.Waitlist]...)
		})
	}
	if hasExpiry {
		var lastTime time.Time
		var text []byte
		body = appendColumn(body, "expires_at", calls, func(body []byte, call *call) []byte {
			if !call.expiresAt.Equal(lastTime) {
				lastTime, text = call.expiresAt, call.expiresAt.UTC().AppendFormat(text[:0], `"`+time.RFC3339Nano+`"`)
			}
			return append(body, text...)
		})
	}
	return append(body[:len(body)-1], '}')
}

var errMalformedReply = errors.New("the reply to a batch is malformed")

// keyResult is one element of a reply's results.
type keyResult struct {
	outcomeIndex int64
	// number is the first seat or position, and saleIndex an index into the call's sale list.
	number, saleIndex int64
}

// replyPart is a whole reply, or one line of an incremental one.
type replyPart struct {
	// keyIndexes has the index in the request of each element of results.
	keyIndexes []int64
	results    []keyResult
	// outcomes are shared between replies, and so must not change.
	outcomes []*outcome
}

type replyReader struct {
	part   replyPart
	buffer []byte
}

var replyReaderPool = sync.Pool{New: func() any { return &replyReader{buffer: make([]byte, 32<<10)} }}

// readBatchReply calls handle with each part of reply, whose request had keyCount keys. A part is valid
// only during the call.
func readBatchReply(reply *http.Response, keyCount int, handle func(*replyPart)) error {
	reader := replyReaderPool.Get().(*replyReader)
	defer replyReaderPool.Put(reader)
	isIncremental := reply.Header.Get("Content-Type") == "application/x-ndjson"
	scanner := bufio.NewScanner(reply.Body)
	scanner.Buffer(reader.buffer, maxReplyBytes)
	scanner.Split(func(data []byte, isAtEnd bool) (int, []byte, error) {
		if index := bytes.IndexByte(data, '\n'); isIncremental && index >= 0 {
			return index + 1, data[:index], nil
		} else if isAtEnd && len(data) > 0 {
			return len(data), data, nil
		}
		return 0, nil, nil
	})
	for scanner.Scan() {
		if reader.part.parseText(scanner.Bytes(), keyCount) {
			handle(&reader.part)
		} else if scanner.Err() == nil {
			return errMalformedReply
		}
	}
	return scanner.Err()
}

// parseText returns false unless each result has a valid outcome, and a key index below keyCount.
func (p *replyPart) parseText(text []byte, keyCount int) bool {
	p.keyIndexes, p.results, p.outcomes = p.keyIndexes[:0], p.results[:0], p.outcomes[:0]
	s := jsonScanner{text: text}
	for hasField := s.beginList('{', '}'); hasField; hasField = s.continueList('}') {
		switch string(s.takeFieldName()) {
		case `"indexes"`:
			for hasElement := s.beginList('[', ']'); hasElement; hasElement = s.continueList(']') {
				p.keyIndexes = append(p.keyIndexes, s.takeNumber())
			}
		case `"results"`:
			for hasElement := s.beginList('[', ']'); hasElement; hasElement = s.continueList(']') {
				var numbers [3]int64
				s.expectByte('[')
				for index, hasNumber := 0, true; hasNumber; index, hasNumber = index+1, s.continueList(']') {
					if number := s.takeNumber(); index < len(numbers) {
						numbers[index] = number
					}
				}
				p.results = append(p.results, keyResult{numbers[0], numbers[1], numbers[2]})
			}
		case `"outcomes"`:
			for hasElement := s.beginList('[', ']'); hasElement; hasElement = s.continueList(']') {
				outcome := parseOutcome(s.takeValue())
				p.outcomes, s.hasFailed = append(p.outcomes, outcome), s.hasFailed || outcome == nil
			}
		default:
			s.takeValue()
		}
	}
	if len(p.keyIndexes) == 0 {
		for index := 0; index < keyCount; index++ {
			p.keyIndexes = append(p.keyIndexes, int64(index))
		}
	}
	isValid := !s.hasFailed && len(p.keyIndexes) == len(p.results)
	for index := 0; isValid && index < len(p.results); index++ {
		isValid = p.keyIndexes[index] < int64(keyCount) && p.results[index].outcomeIndex < int64(len(p.outcomes))
	}
	return isValid
}

type cachedOutcome struct {
	text string
	outcome
}

// The grants of one commit have few different outcomes, which many concurrent batches repeat.
var (
	outcomeCache     [4096]atomic.Pointer[cachedOutcome]
	outcomeCacheSeed = maphash.MakeSeed()
)

// parseOutcome returns nil if text is malformed.
func parseOutcome(text []byte) *outcome {
	slot := &outcomeCache[maphash.Bytes(outcomeCacheSeed, text)%uint64(len(outcomeCache))]
	entry := slot.Load()
	if entry == nil || entry.text != string(text) {
		if entry = (&cachedOutcome{text: string(text)}); json.Unmarshal(text, &entry.outcome) != nil {
			return nil
		}
		// A caller may modify its result's slice.
		if entry.OfferedSeats == nil {
			slot.Store(entry)
		}
	}
	return &entry.outcome
}
