package tallytree

import (
	"bytes"
	"encoding/json"
	"errors"
	"time"
)

// changeParser reads a page several times as fast as encoding/json (journal/completion-order.md).
type changeParser struct {
	jsonScanner
	// names and times have the values that changes share, by their JSON text.
	names map[string]string
	times map[string]time.Time
	// seats is the memory of the next changes' Seats.
	seats []int64
}

func parseChangePage(body []byte) (page ChangePage, err error) {
	p := changeParser{jsonScanner: jsonScanner{text: body}, names: map[string]string{}, times: map[string]time.Time{}}
	page.Changes = make([]Change, 0, bytes.Count(body, []byte(`},{`))+1)
	for hasField := p.beginList('{', '}'); hasField; hasField = p.continueList('}') {
		switch string(p.takeFieldName()) {
		case `"next_after"`:
			page.NextAfter = p.decodeString(p.takeValue())
		case `"has_more"`:
			p.decodeValue(p.takeValue(), &page.HasMore)
		case `"changes"`:
			for hasElement := p.beginList('[', ']'); hasElement; hasElement = p.continueList(']') {
				page.Changes = append(page.Changes, Change{})
				p.readChange(&page.Changes[len(page.Changes)-1])
			}
		default:
			p.takeValue()
		}
	}
	if p.hasFailed || page.NextAfter == "" {
		return ChangePage{}, errors.New("the reply is no page of changes")
	}
	return page, nil
}

func (p *changeParser) readChange(change *Change) {
	for hasField := p.beginList('{', '}'); hasField; hasField = p.continueList('}') {
		switch string(p.takeFieldName()) {
		case `"sale"`:
			change.Sale = takeSharedValue(p, p.names)
		case `"key"`:
			change.Key = p.decodeString(p.takeValue())
		case `"type"`:
			change.Type = Status(takeSharedValue(p, p.names))
		case `"seats"`:
			for hasElement := p.beginList('[', ']'); hasElement; hasElement = p.continueList(']') {
				if cap(p.seats) == 0 {
					p.seats = make([]int64, 0, 1024)
				}
				p.seats = append(p.seats, p.takeNumber())
			}
			count := len(p.seats)
			change.Seats, p.seats = p.seats[:count:count], p.seats[count:]
		case `"time"`:
			change.Time = takeSharedValue(p, p.times)
		case `"expires_at"`:
			change.ExpiresAt = takeSharedValue(p, p.times)
		case `"position"`:
			change.Position = p.takeNumber()
		case `"quantity"`:
			change.Quantity = int(p.takeNumber())
		default:
			p.takeValue()
		}
	}
}

func (p *changeParser) decodeValue(text []byte, value any) {
	p.hasFailed = json.Unmarshal(text, value) != nil || p.hasFailed
}

// decodeString returns "" for null.
func (p *changeParser) decodeString(text []byte) string {
	if size := len(text); size >= 2 && text[0] == '"' && text[size-1] == '"' && bytes.IndexByte(text, '\\') < 0 {
		return string(text[1 : size-1])
	}
	var value string
	p.decodeValue(text, &value)
	return value
}

func takeSharedValue[T any](p *changeParser, values map[string]T) T {
	text := p.takeValue()
	if value, exists := values[string(text)]; exists {
		return value
	}
	var value T
	p.decodeValue(text, &value)
	values[string(text)] = value
	return value
}
