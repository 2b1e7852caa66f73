package tallytree

import "bytes"

// jsonScanner reads JSON without allocating. After an error, hasFailed is true and every list ends.
type jsonScanner struct {
	text      []byte
	offset    int
	hasFailed bool
}

// peekByte skips white space, and returns 0 at the end of the text.
func (s *jsonScanner) peekByte() byte {
	for ; s.offset < len(s.text); s.offset++ {
		if s.text[s.offset] > ' ' {
			return s.text[s.offset]
		}
	}
	return 0
}

// acceptByte consumes the next byte if it equals expected.
func (s *jsonScanner) acceptByte(expected byte) bool {
	isEqual := s.peekByte() == expected
	if isEqual {
		s.offset++
	}
	return isEqual
}

func (s *jsonScanner) expectByte(expected byte) { s.hasFailed = !s.acceptByte(expected) || s.hasFailed }

// beginList returns true if the array or object that starts here has an element.
func (s *jsonScanner) beginList(start, end byte) bool {
	s.expectByte(start)
	return !s.acceptByte(end) && !s.hasFailed
}

// continueList returns true if a further element follows.
func (s *jsonScanner) continueList(end byte) bool {
	if s.acceptByte(',') {
		return !s.hasFailed
	}
	s.expectByte(end)
	return false
}

// takeNumber reads a non-negative integer of up to 18 digits.
func (s *jsonScanner) takeNumber() (number int64) {
	s.peekByte()
	start, end := s.offset, s.offset
	for ; end < len(s.text) && s.text[end]-'0' <= 9; end++ {
		number = 10*number + int64(s.text[end]-'0')
	}
	s.offset, s.hasFailed = end, s.hasFailed || end == start || end-start > 18
	return number
}

// takeFieldName returns the name with its quotes, and consumes the colon.
func (s *jsonScanner) takeFieldName() []byte {
	name := s.takeValue()
	s.expectByte(':')
	return bytes.TrimSpace(name)
}

// takeValue returns the text of the next value, and does not validate it.
func (s *jsonScanner) takeValue() []byte {
	s.peekByte()
	start, depth := s.offset, 0
	for index := start; index < len(s.text); index++ {
		switch character := s.text[index]; character {
		case '"':
			index = findStringEnd(s.text, index+1)
		case '[', '{':
			depth++
		case ']', '}', ',', ':':
			if depth == 0 {
				s.offset = index
				return s.text[start:index]
			} else if character == ']' || character == '}' {
				depth--
			}
		}
	}
	s.hasFailed = true
	return nil
}

// findStringEnd returns the index of the first quote from index on that is not escaped, or len(text).
func findStringEnd(text []byte, index int) int {
	for {
		length := bytes.IndexByte(text[index:], '"')
		if length < 0 {
			return len(text)
		}
		end, backslashCount := index+length, 0
		for backslashCount < length && text[end-1-backslashCount] == '\\' {
			backslashCount++
		}
		if backslashCount%2 == 0 {
			return end
		}
		index = end + 1
	}
}
