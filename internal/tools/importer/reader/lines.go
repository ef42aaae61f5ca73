package reader

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/shardline/shardline/client"
)

var newline = []byte{'\n'}

// IsPreamble reports whether a trimmed line is blank, a comment, or the DDL of an InfluxDB export.
func IsPreamble(line []byte) bool {
	return len(line) == 0 || line[0] == '#' || bytes.HasPrefix(line, []byte("CREATE DATABASE "))
}

// Lines calls visit with each line of line protocol, trimmed. One whose strings hold line breaks comes whole, with its first number.
func (s *Source) Lines(phase, encoding string, visit func(number int, line []byte) error) error {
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
		number := 1
		for in.Scan() {
			if err := visit(number, bytes.TrimSpace(in.Bytes())); err != nil {
				return err
			}
			number += bytes.Count(in.Bytes(), newline)
		}
		if errors.Is(in.Err(), bufio.ErrTooLong) {
			return fmt.Errorf("line %d is longer than %d bytes", number, maxRecordBytes)
		}
		return in.Err()
	})
}
