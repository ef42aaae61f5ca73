package client

import "bytes"

// LineLength returns the length of the first line of line protocol in data, with its line break. A string field may
// hold line breaks of its own, and a backslash among the labels joins two lines, which a node refuses together.
// If whole is false, more data could make the line longer.
func LineLength(data []byte) (n int, whole bool) {
	n, whole = afterBreak(data, 0)
	line := bytes.TrimLeft(data[:n], " \t")
	if len(line) == 0 || line[0] == '#' {
		return n, whole
	}
	if endsInBackslash(line) && keyLength(line) == len(line) {
		return afterContinued(data, n)
	}
	if bytes.IndexByte(line, '"') < 0 {
		return n, whole
	}
	for i := n - len(line) + keyLength(line); i < n; i++ {
		switch {
		case data[i] == '\\':
			i++
		case data[i] == '"' && data[i-1] == '=':
			closed := closingQuote(data, i)
			if closed >= len(data) {
				return n, false
			}
			// As for a node, a quote that is not at the end of a field closes nothing, and the first was a stray one.
			if closed+1 < len(data) && bytes.IndexByte([]byte(", \r\n"), data[closed+1]) < 0 {
				return n, whole
			}
			// So it is if it could open a later line's string, and no timestamp follows it.
			end, ended := afterBreak(data, closed)
			if rest := data[closed+1 : end]; end > n && data[closed-1] == '=' && ended && rest[0] == ' ' && len(bytes.Trim(rest, " \t\r\n-0123456789")) > 0 {
				return afterBreak(data, 0)
			}
			i, n, whole = closed, end, ended
		}
	}
	return n, whole
}

// keyLength returns the length of a line's measurement and tags.
func keyLength(line []byte) int {
	for i, c := range line {
		if c == ' ' && (i == 0 || line[i-1] != '\\') {
			return i
		}
	}
	return len(line)
}

func endsInBackslash(line []byte) bool {
	return bytes.HasSuffix(line, []byte("\\\n")) || bytes.HasSuffix(line, []byte("\\\r\n"))
}

// afterContinued returns the end of the lines that go on from one that ends at n. A blank one adds nothing to them.
func afterContinued(data []byte, n int) (end int, whole bool) {
	for {
		end, whole = afterBreak(data, n)
		if len(bytes.TrimSpace(data[n:end])) == 0 {
			return n, whole
		}
		if n = end; !endsInBackslash(data[:end]) {
			return end, whole
		}
	}
}

func afterBreak(data []byte, from int) (n int, found bool) {
	if i := bytes.IndexByte(data[from:], '\n'); i >= 0 {
		return from + i + 1, true
	}
	return len(data), false
}

// closingQuote returns the place of the next quote that is not escaped, or one past the data.
func closingQuote(data []byte, open int) int {
	i := open + 1
	for ; i < len(data) && data[i] != '"'; i++ {
		if data[i] == '\\' {
			i++
		}
	}
	return i
}

// LacksTimestamp reports whether a line of line protocol is a point with no time of its own.
func LacksTimestamp(line []byte) bool {
	line = bytes.TrimSpace(line)
	if len(line) == 0 || line[0] == '#' {
		return false
	}
	i := len(line)
	for i > 0 && '0' <= line[i-1] && line[i-1] <= '9' {
		i--
	}
	if i == len(line) {
		return true
	}
	if i > 0 && line[i-1] == '-' {
		i--
	}
	return i == 0 || line[i-1] != ' '
}
