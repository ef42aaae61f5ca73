package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/api/flat"
)

// Format is a way to write an answer.
type Format int

// The formats. A flat one is a plain table, with a column for each label, and a row for each point, window or span.
const (
	JSON Format = iota
	Arrow
	FlatCSV
	FlatArrow
)

// CopyOptions say how Copy writes.
type CopyOptions struct {
	Format Format
	// Wide gives a flat aggregate a row for each device and window, with columns for each of the device's series.
	Wide bool
	// Zone, such as Europe/Vienna or +01:00, is that of the times in CSV. The default is UTC.
	Zone string
}

// Copy writes an answer of any size to w, as one document or table. It asks for pages as AggregatePages does. If one fails
// after others were written, it ends the output so that a reader fails too.
func (c *Client) Copy(ctx context.Context, w io.Writer, q Query, opts CopyOptions) error {
	p, out := q.pager(), &joiner{to: w, format: opts.Format, timeHeading: timeHeadingOf(q)}
	p.sameColumns = opts.Format != JSON
	if opts.Format < FlatCSV {
		p.step = 0 // these have each series once
	}
	p.wholeDevices = p.wholeDevices || opts.Wide
	p.client, p.ask = c, func(scope Scope) error {
		call, err := opts.call(q, scope, p)
		if err != nil {
			return err
		}
		r, err := c.do(ctx, call)
		if err != nil {
			return err
		}
		defer r.release()
		return out.add(r)
	}
	err := p.run(ctx)
	if err == nil {
		return out.close()
	}
	if out.pages > 1 && opts.Format != JSON {
		_, _ = io.WriteString(w, flat.Format{Arrow: opts.Format != FlatCSV}.BrokenEnd()) // if this fails, so did the output
	}
	return err
}

func (o CopyOptions) call(q Query, scope Scope, p *pager) (*call, error) {
	kind, body := q.bodyFor(scope)
	switch o.Format {
	case JSON:
		return body.call("/api/v1/"+kind, "application/json")
	case Arrow:
		return body.call("/api/v1/"+kind, arrowio.ContentType)
	case FlatCSV:
		kind += ".csv"
	case FlatArrow:
		kind += ".arrows"
	}
	params := url.Values{"wide": {fmt.Sprint(o.Wide)}, "zone": {o.Zone}, "label": p.labels}
	if o.Wide {
		params["field"] = p.names
	}
	if o.Wide && p.textColumns {
		params.Set("text_columns", "true")
	}
	return body.call("/api/v1/table/"+kind+"?"+params.Encode(), "")
}

// timeHeadingOf returns the column in which a CSV table has the marks of its ends, or "" if it has none.
func timeHeadingOf(q Query) string {
	switch kind, body := q.bodyFor(Scope{}); {
	case body.Bins != Bins{}:
		return ""
	case kind == "states" && body.Every == nil:
		return "start"
	}
	return "time"
}

// joiner writes pages as one answer. A single page stays as it is, byte for byte.
type joiner struct {
	to     io.Writer
	format Format
	pages  int
	first  []byte // until there is a second

	begun, hasSeries bool
	headings         string
	timeHeading      string
	rows             flat.EndMarker
	stream           *ipc.Writer
	schema           *arrow.Schema
}

func (j *joiner) add(r *reply) error {
	page := r.body.Bytes()
	if j.format != FlatCSV {
		if err := checkWhole(r); err != nil {
			return fmt.Errorf("the answer from %s: %w", r.node.url, err)
		}
	} else if int64(bytes.Count(page, []byte("\n"))) != 1+headerInt(r.header, "Rows") {
		return fmt.Errorf("the answer from %s is cut short", r.node.url)
	}
	if j.pages++; j.pages == 1 {
		j.first = bytes.Clone(page)
		return nil
	} else if j.pages == 2 {
		if err := j.join(j.first); err != nil {
			return err
		}
		j.first = nil
	}
	return j.join(page)
}

func (j *joiner) join(page []byte) (err error) {
	switch j.format {
	case Arrow, FlatArrow:
		return j.joinArrow(page)
	case JSON:
		const opening = `"series":[`
		head, list, _ := bytes.Cut(page[:bytes.LastIndexByte(page, ']')], []byte(opening))
		if !j.begun {
			_, err = fmt.Fprintf(j.to, "%s%s", head, opening)
		} else if j.hasSeries && len(list) > 0 {
			_, err = io.WriteString(j.to, ",")
		}
		page, j.hasSeries = list, j.hasSeries || len(list) > 0
	case FlatCSV:
		return j.joinCSV(page)
	}
	if j.begun = true; err == nil {
		_, err = j.to.Write(page)
	}
	return err
}

func (j *joiner) joinCSV(page []byte) error {
	firstLine, rows, _ := bytes.Cut(page, []byte("\n"))
	headings := string(firstLine)
	if !j.begun {
		cells, err := csv.NewReader(strings.NewReader(headings)).Read()
		if err == nil {
			_, err = fmt.Fprintln(j.to, headings)
		}
		if err != nil {
			return err
		}
		j.begun, j.headings, j.rows = true, headings, flat.EndMarker{To: j.to, Column: slices.Index(cells, j.timeHeading)}
	}
	if j.headings != headings {
		return errOtherColumns
	}
	return j.rows.Write(rows)
}

func (j *joiner) joinArrow(page []byte) error {
	in, err := ipc.NewReader(bytes.NewReader(page))
	if err != nil {
		return err
	}
	defer in.Release()
	for in.Next() {
		if j.stream == nil {
			j.stream = ipc.NewWriter(j.to, ipc.WithSchema(in.Schema()))
		} else if !in.Schema().Equal(j.schema) {
			return errOtherColumns
		}
		j.schema = in.Schema()
		if err := j.stream.Write(in.RecordBatch()); err != nil {
			return err
		}
	}
	j.schema = cmp.Or(j.schema, in.Schema())
	return in.Err()
}

var errOtherColumns = errors.New("only some pages of the answer have text, so their columns differ: ask for numbers and text apart, or for the type all")

func (j *joiner) close() (err error) {
	switch {
	case j.pages == 1:
		_, err = j.to.Write(j.first)
	case j.format == JSON:
		_, err = io.WriteString(j.to, "]}\n")
	case j.format == FlatCSV:
		err = j.rows.Close()
	default:
		err = cmp.Or(j.stream, ipc.NewWriter(j.to, ipc.WithSchema(j.schema))).Close()
	}
	return err
}
