package loader

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"strconv"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/tools/importer/parse"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// requestBytes is the usual size of a request of line protocol.
const requestBytes = 8 << 20

// LineOptions are what the user states about a file of line protocol. What is empty is taken from the file.
type LineOptions struct {
	Encoding, Epoch string
	Database        string   // in place of the file's
	DefaultPolicies []string // each POLICY or DB/POLICY
}

// stamped is a line with its timestamp, if it has one.
type stamped struct {
	reader.Line
	stamp    []byte
	stampCut bool // the file seems to end inside it
}

// Lines loads line protocol. Unless it replaces, it leaves parsing to the cluster, and sends one request at a time so that the earlier line wins.
func (j *Job) Lines(ctx context.Context, source *reader.Source, stated LineOptions) error {
	read := func(phase string, visit func(stamped) error) error {
		var times countWatch
		return source.Lines(phase, stated.Encoding, func(l reader.Line) error {
			line := stamped{Line: l}
			if l.IsData() && !client.LacksTimestamp(l.Text) {
				line.stamp = l.Text[bytes.LastIndexAny(l.Text, " \t")+1:]
				line.stampCut = times.isShort(len(line.stamp)) && l.Cut
			}
			return visit(line)
		})
	}
	var found dump
	unit, err := j.surveyLines(read, stated.Epoch, &found)
	if err != nil {
		return err
	}
	buckets, err := j.bucketsOf(&found, stated)
	if err != nil {
		return err
	}
	opts := client.WriteOptions{Database: stated.Database, Precision: time.Duration(math.Pow10(parse.EpochDigits[unit]))}
	var body []byte
	linesBefore := 0 // those of the file before the body's first
	parsed := j.newSender(ctx)
	send := func(nextLine int) (err error) {
		if j.spool != nil {
			err = parsed.parseLines(body, opts, linesBefore)
		} else {
			err = j.sendLines(ctx, body, opts, linesBefore)
		}
		body, linesBefore = body[:0], nextLine-1
		return err
	}
	var where lineContext
	err = read(reader.Loading, func(l stamped) error {
		number, line, before := l.Number, l.Text, where
		where = where.after(line)
		if where != before || len(body) >= cmp.Or(j.RequestSize, requestBytes) {
			if err := send(number); err != nil {
				return err
			}
			opts.Database = buckets[where]
		}
		switch {
		case !l.IsData():
		case l.stamp == nil:
			j.Report.refuse(number, 1, "the line has no timestamp, so each import would store it anew")
		case l.stampCut:
			j.Report.refuse(number, 1, "the file ends in the middle of this timestamp; if the line is whole, end it with a line break")
		default:
			j.Report.Rows++
			body = append(append(body, line...), '\n')
			return nil
		}
		body = append(body, bytes.Repeat(newline, 1+bytes.Count(line, newline))...) // to keep the lines' numbers
		return nil
	})
	if err != nil {
		return err
	}
	return send(0)
}

func (j *Job) sendLines(ctx context.Context, body []byte, opts client.WriteOptions, linesBefore int) error {
	if j.Client == nil || len(bytes.TrimSpace(body)) == 0 {
		return nil
	}
	j.Report.Sent = true
	opts.StoreStrings = hasStrings(body, opts.Precision) // a node of release 0.5.0 refuses any request that asks for it
	result, err := j.Client.Write(ctx, body, opts)
	if err != nil && !errors.Is(err, client.RefusedPoints) {
		return err
	}
	refused, _ := errors.AsType[*client.Error](err)
	j.Report.answered(0, result, refused, func(line int) int { return linesBefore + line })
	return nil
}

// surveyLines shows the whole file to a dump, and returns the unit of its timestamps.
func (j *Job) surveyLines(read func(string, func(stamped) error) error, epoch string, found *dump) (string, error) {
	const units = "s, ms, us or ns"
	if epoch == parse.Excel {
		return "", errors.New("for line protocol, --epoch is " + units)
	}
	var stamps parse.EpochRange
	statements := false
	err := read(reader.Checking, func(l stamped) error {
		found.observe(l.Line)
		if t, err := strconv.ParseInt(string(l.stamp), 10, 64); err == nil && !l.stampCut {
			stamps.Add(float64(t), l.Number)
		}
		statements = statements || l.Statement
		return nil
	})
	if statements {
		j.Report.note("the file's statements are not run, so they set no retention")
	}
	if err != nil || epoch != "" || stamps.Count == 0 {
		return epoch, err
	}
	unit, err := stamps.Unit("line", units)
	if err == nil && unit != "ns" {
		j.Report.note("timestamps count %s since 1970, the only unit that gives likely dates", unit)
	}
	return unit, err
}

var newline = []byte{'\n'}
