package reader

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/shardline/shardline/client"
)

var newline = []byte{'\n'}

// Line is one of a file of line protocol. One whose strings hold line breaks comes whole, with its first number.
type Line struct {
	Number    int
	Text      []byte // trimmed
	Statement bool   // it is InfluxQL, as a file for `influx -import` has above its points
	Cut       bool   // no line break ends it
}

// IsData reports whether the line should be a point.
func (l Line) IsData() bool { return len(l.Text) > 0 && l.Text[0] != '#' && !l.Statement }

var statement = regexp.MustCompile(`(?i)^(alter|create|delete|drop|explain|grant|kill|revoke|select|set|show|use)\s`)

// lineReader tells statements from points. They stand between "# DDL" and either "# DML" or the first point.
type lineReader struct {
	breaks int
	inDDL  bool
}

func (r *lineReader) next(raw []byte) Line {
	l := Line{Number: r.breaks + 1, Text: bytes.TrimSpace(raw)}
	starts := func(prefix string) bool { return bytes.HasPrefix(l.Text, []byte(prefix)) }
	r.breaks += bytes.Count(raw, newline)
	r.inDDL = starts("# DDL") || r.inDDL && !starts("# DML") && (!l.IsData() || !linePoint.Match(l.Text))
	l.Statement = r.inDDL && statement.Match(l.Text) || starts("CREATE DATABASE ")
	l.Cut = bytes.HasSuffix(bytes.TrimRight(raw, " \t"), l.Text)
	return l
}

// Lines calls visit with each line of line protocol.
func (s *Source) Lines(phase, encoding string, visit func(Line) error) error {
	return s.readText(phase, encoding, func(text io.Reader) error {
		in := bufio.NewScanner(text)
		in.Buffer(make([]byte, readBytes), maxRecordBytes)
		in.Split(func(data []byte, atEOF bool) (int, []byte, error) {
			n, whole := client.LineLength(data)
			if n == 0 || !whole && !atEOF && (len(data) < maxRecordBytes || n == len(data)) {
				return 0, nil, nil
			}
			return n, data[:n], nil
		})
		var lines lineReader
		for in.Scan() {
			if err := visit(lines.next(in.Bytes())); err != nil {
				return err
			}
		}
		if errors.Is(in.Err(), bufio.ErrTooLong) {
			return fmt.Errorf("line %d is longer than %d bytes", lines.breaks+1, maxRecordBytes)
		}
		return in.Err()
	})
}
