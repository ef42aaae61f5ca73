// Package flat writes answers as plain tables, in CSV or Arrow: a row for each point, window or span, and a column for each label.
package flat

import (
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/series"
)

// Kind is the type of a column.
type Kind int

// The kinds.
const (
	Float Kind = iota
	Integer
	Time
	Text
)

// Column follows the name and the labels.
type Column struct {
	Name string
	Kind Kind
	// Whole says that its times are whole seconds. Some readers of CSV need all of a column's to have as many digits.
	Whole bool
}

// Cells is part of a column. It has the slice of its kind, or none if all cells are empty. So is a float that is not finite.
type Cells struct {
	Floats   []float64
	Integers []int64 // or times
	Texts    []string
	Absent   func(row int) bool // may be nil

	place func(row int) (int, bool) // if set, finds a row in the above
}

// Repeated returns cells that all have one text.
func Repeated(text string) Cells {
	return Cells{Texts: []string{text}, place: func(int) (int, bool) { return 0, true }}
}

// find returns the place of a row's cell, unless that is empty.
func (c *Cells) find(row int) (_ int, found bool) {
	if c.place != nil {
		if row, found = c.place(row); !found {
			return 0, false
		}
	}
	if c.Floats != nil {
		return row, math.Abs(c.Floats[row]) <= math.MaxFloat64
	}
	return row, (c.Integers != nil || c.Texts != nil) && (c.Absent == nil || !c.Absent(row))
}

// Block is some rows of one series, or in a wide table of one device.
type Block struct {
	Series series.Series
	Rows   int
	Cells  []Cells // for each Column
}

// Layout is the columns of a table.
type Layout struct {
	Wide     bool     // it has no column of names
	Labels   []string // sorted
	Columns  []Column
	Snapshot string
}

// Headings returns the names of all columns. A label that would pass for another column gets a prefix, as SQL ignores case.
func (l *Layout) Headings() (headings []string) {
	var others []string
	if !l.Wide {
		headings = []string{"name"}
	}
	for _, c := range l.Columns {
		others = append(others, c.Name)
	}
	return slices.Concat(headings, LabelHeadings(l.Labels, slices.Concat(headings, others)), others)
}

// mostPrefixes is how often a heading may get the same one. After that it gets its label's place, so that no heading is long.
const mostPrefixes = 8

// LabelHeadings returns the column of each label, in a table that has some others.
func LabelHeadings(labels, others []string) []string {
	taken, isLabel, names := map[string]bool{}, map[string]bool{}, make([]string, len(labels))
	for _, name := range others {
		taken[strings.ToLower(name)] = true
	}
	for _, name := range labels {
		isLabel[name] = true
	}
	for i, name := range labels {
		for prefixes := 0; taken[strings.ToLower(name)] || prefixes > 0 && isLabel[name]; prefixes++ {
			if prefixes == mostPrefixes {
				name = strconv.Itoa(i+1) + "_" + labels[i]
			}
			name = "label_" + name
		}
		names[i], taken[strings.ToLower(name)] = name, true
	}
	return names
}

// naming returns the cells with which each row of a series begins. That of a label which it lacks is empty.
func (l *Layout) naming(s series.Series) []string {
	cells := make([]string, len(l.Labels), 1+len(l.Labels))
	for name, value := range series.Labels(s.Device) {
		if at, found := slices.BinarySearch(l.Labels, name); found {
			cells[at] = value
		}
	}
	if l.Wide {
		return cells
	}
	return slices.Insert(cells, 0, series.Field(s.Name))
}

// LabelsOf returns the sorted names of some series' labels.
func LabelsOf(all []series.Series) []string {
	seen := map[string]bool{}
	for _, s := range all {
		for name := range series.Labels(s.Device) {
			seen[name] = true
		}
	}
	return slices.Sorted(maps.Keys(seen))
}

// Writer writes one table. It keeps nothing of a Block.
type Writer interface {
	Write(*Block) error
	// Close marks the table as whole.
	Close() error
}

// Format is how a table is written.
type Format struct {
	Arrow bool
	Zone  *time.Location // of the times in CSV; nil is UTC
}

// CSVType is the media type of CSV.
const CSVType = "text/csv"

// ColumnBytes returns about the memory that a Writer takes for columns with some names.
func (f Format) ColumnBytes(names []string) (bytes int64) {
	const inCSV, inArrow, copies = 512, 1536, 4
	each := inCSV
	if f.Arrow {
		each = inArrow
	}
	for _, name := range names {
		bytes += int64(each + copies*len(name))
	}
	return bytes
}

// NewWriter writes nothing yet.
func (f Format) NewWriter(w io.Writer, l *Layout) Writer {
	if f.Arrow {
		return newArrowWriter(w, l)
	}
	return newCSVWriter(w, l, f.Zone)
}

// BrokenEnd returns what to write after a failure, so that a reader fails too: the start of an Arrow message, or a quote that never closes.
func (f Format) BrokenEnd() string {
	if f.Arrow {
		return "\xff\xff\xff\xff\xff\x00\x00\x00cut short"
	}
	return "\n\"the export failed here, and is not complete"
}
