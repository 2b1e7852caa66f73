package tallytree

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

// takeValue returns the text of the next value, and does not validate it.
func (s *jsonScanner) takeValue() []byte {
	s.peekByte()
	start, depth := s.offset, 0
	for index := start; index < len(s.text); index++ {
		switch character := s.text[index]; character {
		case '"':
			for index++; index < len(s.text) && s.text[index] != '"'; index++ {
				if s.text[index] == '\\' {
					index++
				}
			}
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
