// Package importer loads files into a cluster.
//
// A stored point can never be changed, so a wrong guess about a file would be permanent. Every file is
// therefore read to its end before anything is sent. That first reading settles what only the whole file
// can show, such as day/month order and the decimal mark, and stops the import if it is still open.
package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
)

// Format is a kind of file.
type Format string

// The formats. Any of them may be compressed with gzip or Zstandard.
const (
	Detect       Format = ""
	Delimited    Format = "csv"
	LineProtocol Format = "line-protocol"
	Parquet      Format = "parquet"
	Arrow        Format = "arrow"
	Workbook     Format = "xlsx"
)

// DateOrder is how a date such as 01/02/2024 is read.
type DateOrder int

// The zero DateOrder is found from the file.
const (
	DayFirst DateOrder = iota + 1
	MonthFirst
)

// RepeatedHour says which instant a local time means when the clocks go back and show it twice.
type RepeatedHour string

// The zero RepeatedHour stops the import at such a time.
const (
	First   RepeatedHour = "first"
	Second  RepeatedHour = "second"
	InOrder RepeatedHour = "in-order"
)

// EmptyTag says what an empty cell in a column of tags means.
type EmptyTag string

// The zero EmptyTag stops the import at such a cell.
const (
	TagAbove EmptyTag = "above"
	NoTag    EmptyTag = "none"
)

// Options are the user's statements about a file. Whatever is left zero is found from the file.
// Messages name them by the flags of `shardline import`.
type Options struct {
	Format   Format
	Labels   map[string]string // for every series of a table; _measurement defaults to the file's name
	Database string            // DB or DB/POLICY, for tables and line protocol

	Sheet       string // of a workbook
	Encoding    string // a WHATWG name; UTF-8 by default, and a byte-order mark overrides it
	Delimiter   rune
	HeadingLine int
	NoHeadings  bool
	RaggedRows  bool // a row of another width only lacks or adds empty cells at its end
	Decimal     byte // '.' or ','

	TimeColumns  []string // one, or its parts from the largest on
	TagColumns   []string
	SkipColumns  []string
	ValueColumns []string // no part of the time, whatever their headings
	SkipTagCheck bool
	EmptyTag     EmptyTag
	Namesake     string // another file of the same command that gives the same _measurement

	Zone         *time.Location // of times that name none; UTC by default
	DateOrder    DateOrder
	RepeatedHour RepeatedHour
	SpanStart    bool   // a time such as 08:00-09:00 is its start
	DecimalHours bool   // 13.50 is half past one
	Epoch        string // the unit of numeric times: s, ms, us, ns or excel
	TimeLayout   string // as in package time

	// Progress, if set, is told how many of the file's bytes each reading has passed.
	Progress func(phase string, done, total int64)
}

// The phases that Options.Progress hears of.
const (
	checking = "checking"
	loading  = "loading"
)

// job is the import of one file.
type job struct {
	Options
	source *source
	client *client.Client // nil to check the file and store nothing
	report *Report
}

// Run imports a file, or only checks it if c is nil. The path "-" means stdin. Running it again is safe.
//
// Cells that cannot be stored are no error: they are the Report's Refused. The Report is never nil.
func Run(ctx context.Context, c *client.Client, path string, stdin io.Reader, opts Options) (*Report, error) {
	j := &job{Options: opts, client: c, report: &Report{Unit: "line"}}
	var err error
	j.source, err = openSource(ctx, path, stdin, opts.Progress)
	if err != nil {
		return j.report, err
	}
	defer j.source.Close()
	if j.Format == Detect {
		j.Format, err = j.source.format(j.Encoding)
		if err != nil {
			return j.report, err
		}
	}
	j.report.Format = j.Format
	if j.Sheet != "" && j.Format != Workbook {
		return j.report, errors.New("this is not an Excel workbook, so --sheet does not apply")
	}
	switch j.Format {
	case Arrow:
		err = j.importExport(ctx, j.readArrow)
	case LineProtocol:
		err = j.importLineProtocol(ctx)
	case Parquet:
		err = j.importParquet(ctx)
	case Workbook:
		err = j.importTable(ctx, j.openWorkbook)
	default:
		if read := j.csvExport(); read != nil {
			return j.report, j.importExport(ctx, read)
		}
		err = j.importTable(ctx, j.openDelimited)
	}
	return j.report, err
}

// tableLabels returns the labels that all the series of a table share.
func (j *job) tableLabels() (map[string]string, error) {
	database, err := series.ParseDatabase(j.Database, "")
	if err != nil {
		return nil, fmt.Errorf("--db: %w", err)
	}
	labels := map[string]string{"_measurement": j.source.stem, series.DatabaseLabel: database.Name, series.PolicyLabel: database.Policy}
	maps.Copy(labels, j.Labels)
	if labels["_measurement"] == "" {
		return nil, errors.New("the input has no file name to serve as _measurement: pass --measurement NAME")
	}
	if j.Namesake != "" && j.Labels["_measurement"] == "" {
		return nil, fmt.Errorf("%s has the same name, so both files would go to the same series: import each with its own --measurement or --label, "+
			"or pass --measurement %q if they are of one device", j.Namesake, j.source.stem)
	}
	return labels, nil
}

// refuseTableOptions keeps flags from being silently ignored on a file that names its own series.
func (j *job) refuseTableOptions() error {
	if len(j.Labels)+len(j.TimeColumns)+len(j.TagColumns)+len(j.SkipColumns)+len(j.ValueColumns) > 0 || j.Zone != nil {
		return errors.New("this file names its own series and holds absolute times, so --measurement, --label, " +
			"--timezone and the column flags do not apply")
	}
	return nil
}
