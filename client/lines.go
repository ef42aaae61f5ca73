package client

import (
	"bytes"

	"github.com/shardline/shardline/internal/api/lineproto"
)

// LineLength returns the length of the first line of line protocol in data, with its line break. A string field may
// hold line breaks of its own, and a backslash among the labels joins two lines, which a node refuses together.
// If whole is false, more data could make the line longer.
func LineLength(data []byte) (n int, whole bool) { return lineproto.LineLength(data) }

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
	blanks := line[len(bytes.TrimRight(line[:i], " \t")):i]
	return len(blanks) == 0 || blanks[0] != ' '
}
