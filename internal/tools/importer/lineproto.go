package importer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"time"

	"github.com/shardline/shardline/client"
)

// requestBytes is the size of a line protocol request. Tests lower it.
var requestBytes = 8 << 20

// contextDatabase starts the comment with which influx_inspect's exports name the database of the lines below.
const contextDatabase = "# CONTEXT-DATABASE:"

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
	err = j.readLines(loading, func(number int, line []byte) error {
		database, switches := bytes.CutPrefix(line, []byte(contextDatabase))
		if switches = switches && j.Database == ""; switches || len(body) >= requestBytes {
			if err := send(number); err != nil {
				return err
			}
		}
		switch {
		case switches:
			opts.Database = string(bytes.TrimSpace(database))
		case isPreamble(line):
		case client.LacksTimestamp(line):
			j.report.refuse(number, 1, "the line has no timestamp, so each import would store it anew")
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
	err := j.readLines(checking, func(number int, line []byte) error {
		if !isPreamble(line) && !client.LacksTimestamp(line) {
			if t, err := strconv.ParseInt(string(line[bytes.LastIndexByte(line, ' ')+1:]), 10, 64); err == nil {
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

// readLines calls visit with each line, trimmed.
func (j *job) readLines(phase string, visit func(number int, line []byte) error) error {
	return j.source.readText(phase, j.Encoding, func(text io.Reader) error {
		in := bufio.NewScanner(text)
		in.Buffer(make([]byte, readBytes), maxRecordBytes)
		number := 0
		for in.Scan() {
			number++
			if err := visit(number, bytes.TrimSpace(in.Bytes())); err != nil {
				return err
			}
		}
		if errors.Is(in.Err(), bufio.ErrTooLong) {
			return fmt.Errorf("line %d is longer than %d bytes", number+1, maxRecordBytes)
		}
		return in.Err()
	})
}
