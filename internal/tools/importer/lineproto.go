package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
)

// requestBytes is the size of a line protocol request. Tests lower it.
var requestBytes = 8 << 20

// With these comments, influx_inspect's exports name the database and retention policy of the lines below.
const (
	contextDatabase = "# CONTEXT-DATABASE:"
	contextPolicy   = "# CONTEXT-RETENTION-POLICY:"
)

// lineContext is where the lines of a file go.
type lineContext struct{ database, policy string }

// after returns the context for what follows a line.
func (c lineContext) after(line []byte) lineContext {
	if name, ok := bytes.CutPrefix(line, []byte(contextDatabase)); ok {
		return lineContext{database: string(bytes.TrimSpace(name))}
	}
	if name, ok := bytes.CutPrefix(line, []byte(contextPolicy)); ok {
		c.policy = string(bytes.TrimSpace(name))
	}
	return c
}

// bucket returns the context as a write names it. The user's database replaces the file's, but policies stay apart.
func (c lineContext) bucket(stated string) (string, error) {
	d, err := series.ParseDatabase(cmp.Or(stated, c.database), c.policy)
	switch {
	case err != nil:
		return "", fmt.Errorf("the database %q with the retention policy %q: %w", cmp.Or(stated, c.database), c.policy, err)
	case d.Policy == "":
		return d.Name, nil
	case d.Name == "":
		return "", fmt.Errorf("the retention policy %q has no database: pass --db", d.Policy)
	}
	return d.Name + "/" + d.Policy, nil
}

// isPreamble reports whether a trimmed line is blank, a comment, or the DDL of an InfluxDB export.
func isPreamble(line []byte) bool {
	return len(line) == 0 || line[0] == '#' || bytes.HasPrefix(line, []byte("CREATE DATABASE "))
}

// importLineProtocol leaves parsing to the cluster, and sends one request at a time so that the earlier line wins.
func (j *job) importLineProtocol(ctx context.Context) error {
	if err := j.refuseTableOptions(); err != nil {
		return err
	}
	unit, err := j.linePrecision()
	if err != nil {
		return err
	}
	opts := client.WriteOptions{Database: j.Database, Precision: time.Duration(math.Pow10(epochDigits[unit]))}
	var body []byte
	linesBefore := 0 // those of the file before the body's first
	send := func(nextLine int) error {
		err := j.sendLines(ctx, body, opts, linesBefore)
		body, linesBefore = body[:0], nextLine-1
		return err
	}
	var where lineContext
	err = j.readLines(loading, func(number int, line []byte) error {
		before := where
		where = where.after(line)
		if where != before || len(body) >= requestBytes {
			if err := send(number); err != nil {
				return err
			}
			opts.Database, _ = where.bucket(j.Database) // checked by the first reading
		}
		switch {
		case isPreamble(line):
		case client.LacksTimestamp(line):
			j.report.refuse(number, 1, "the line has no timestamp, so each import would store it anew")
			body = append(body, bytes.Repeat(newline, bytes.Count(line, newline))...)
		default:
			j.report.Rows++
			body = append(body, line...)
		}
		body = append(body, '\n') // even after nothing, to keep the lines' numbers
		return nil
	})
	if err != nil {
		return err
	}
	return send(0)
}

func (j *job) sendLines(ctx context.Context, body []byte, opts client.WriteOptions, linesBefore int) error {
	if j.client == nil || len(bytes.TrimSpace(body)) == 0 {
		return nil
	}
	j.report.Sent = true
	result, err := j.client.Write(ctx, body, opts)
	if err != nil && !errors.Is(err, client.RefusedPoints) {
		return err
	}
	refused, _ := errors.AsType[*client.Error](err)
	j.report.answered(0, result, refused, func(line int) int { return linesBefore + line })
	return nil
}

// linePrecision reads the whole file, and returns the unit of its timestamps.
func (j *job) linePrecision() (string, error) {
	const units = "s, ms, us or ns"
	if j.Epoch == excel {
		return "", errors.New("for line protocol, --epoch is " + units)
	}
	var stamps epochRange
	var where lineContext
	err := j.readLines(checking, func(number int, line []byte) error {
		if next := where.after(line); next != where {
			where = next
			_, err := where.bucket(j.Database)
			return err
		}
		if !isPreamble(line) && !client.LacksTimestamp(line) {
			if t, err := strconv.ParseInt(string(line[bytes.LastIndexAny(line, " \t")+1:]), 10, 64); err == nil {
				stamps.add(float64(t), number)
			}
		}
		return nil
	})
	if err != nil || j.Epoch != "" || stamps.count == 0 {
		return j.Epoch, err
	}
	unit, err := stamps.unit("line", units)
	if err == nil && unit != "ns" {
		j.report.note("timestamps count %s since 1970, the only unit that gives likely dates", unit)
	}
	return unit, err
}

var newline = []byte{'\n'}

// readLines calls visit with each line, trimmed. One whose strings hold line breaks comes whole, with its first number.
func (j *job) readLines(phase string, visit func(number int, line []byte) error) error {
	return j.source.readText(phase, j.Encoding, func(text io.Reader) error {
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
