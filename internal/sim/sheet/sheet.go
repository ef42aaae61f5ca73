// Package sheet is a workload of writes, deletes and reads that race for the same points, and its judge. The
// simulation and the history check both run it.
//
// A sheet is a few devices. Each has two series of eight blocks of points, and one block of one series is a cell.
// Requests cover whole cells, and a write tags its values, so all that a device holds is sixteen tags.
// On a wide sheet each of the two has twins, which every request treats alike.
package sheet

import (
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// The shape of every sheet.
const (
	Devices = 3
	Fields  = 2
	Blocks  = 8
)

// Sheet says where the points lie.
type Sheet struct {
	Name       string // the value of the label "sheet"
	Base, Step int64  // the first time, and the distance between two
	Width      int    // the points of a cell, in each series
	Twins      int    `json:",omitempty"` // further series of each field
}

// RowTwins are enough for a write of one field to be kept as a row.
const RowTwins = 8

// Cells is a bit for each cell of a device, field by field.
type Cells uint16

// Tags is what each cell of a device holds: the tag of the write that stored it, or zero.
type Tags [Fields * Blocks]uint8

// Has reports whether a cell is in the set.
func (c Cells) Has(cell int) bool { return c>>cell&1 == 1 }

// Series returns the series of one field and its twins, in the order of answers.
func (s *Sheet) Series(device, field int) []series.Series {
	labels := map[string]string{"_measurement": "sheet", "sheet": s.Name, "device": strconv.Itoa(device)}
	all := []series.Series{{Name: "f" + strconv.Itoa(field), Device: series.NewDevice(labels)}}
	for twin := range s.Twins {
		all = append(all, series.Series{Name: fmt.Sprintf("f%d_%02d", field, twin), Device: all[0].Device})
	}
	return all
}

func (s *Sheet) cellPoints() int { return s.Width * (1 + s.Twins) }

// Selector picks the whole sheet.
func (s *Sheet) Selector() string { return fmt.Sprintf("{sheet=%q}", s.Name) }

// Time returns the time of a series' i-th point.
func (s *Sheet) Time(i int) int64 { return s.Base + int64(i)*s.Step }

// value zigzags, so that charts have something to pick.
func value(tag uint8, i int) float64 { return float64(tag) + float64(i*i%251)/256 }

// Column returns the points of one of a field's Series. Twins differ in their values.
func (s *Sheet) Column(tags Tags, field, twin int) (t []int64, v []float64) {
	for i := range Blocks * s.Width {
		if tag := tags[field*Blocks+i/s.Width]; tag != 0 {
			t, v = append(t, s.Time(i)), append(v, value(tag, i+twin))
		}
	}
	return t, v
}

// Decode returns what all the raw points of a snapshot amount to. It fails unless they are whole cells.
func (s *Sheet) Decode(lines []chart.Line) (tags [Devices]Tags, _ error) {
	known := 0
	for device := range Devices {
		for field := range Fields {
			for twin, name := range s.Series(device, field) {
				line := find(lines, name)
				if line == nil {
					continue
				}
				known++
				for i := 0; i < len(line.T); i += s.Width {
					block := min(max((line.T[i]-s.Base)/s.Step/int64(s.Width), 0), Blocks-1)
					tags[device][field*Blocks+int(block)] = uint8(line.V[i])
				}
				if t, v := s.Column(tags[device], field, twin); len(t) == 0 || !same(line, t, v) {
					return tags, fmt.Errorf("%v has %d points, which are not whole cells of single writes", line.Series, len(line.T))
				}
			}
		}
	}
	if known != len(lines) {
		return tags, fmt.Errorf("%d series of %s were never written, or come twice", len(lines)-known, s.Name)
	}
	return tags, nil
}

// Write is one request for one device.
type Write struct {
	Device int
	Cells  Cells
	Tag    uint8 // not zero
}

// Tags returns what the write would leave in an empty device.
func (w Write) Tags() (tags Tags) {
	for cell := range tags {
		if w.Cells.Has(cell) {
			tags[cell] = w.Tag
		}
	}
	return tags
}

// Delete is one request, which is always sent with the same ID.
type Delete struct {
	ID            string
	Device, Field int  // or All
	From, To      int  // blocks
	Exact         bool `json:",omitempty"` // it names its series one by one, and so reaches only their groups
}

// All stands for every device, or every field.
const All = -1

// Cells returns what the delete takes from a device.
func (d Delete) Cells(device int) (cells Cells) {
	for field := range Fields {
		if (d.Device == All || d.Device == device) && (d.Field == All || d.Field == field) {
			cells |= (1<<d.To - 1<<d.From) << (field * Blocks)
		}
	}
	return cells
}

// Request spells out a delete.
func (s *Sheet) Request(d Delete) *chart.Deletion {
	selector := fmt.Sprintf("{sheet=%q", s.Name)
	if d.Field != All && s.Twins > 0 {
		selector += fmt.Sprintf(`,__name__=~"f%d.*"`, d.Field)
	} else if d.Field != All {
		selector = "f" + strconv.Itoa(d.Field) + selector
	}
	if d.Device != All {
		selector += fmt.Sprintf(`,device="%d"`, d.Device)
	}
	req := &chart.Deletion{Start: s.Time(d.From * s.Width), End: s.Time(d.To * s.Width), ID: d.ID, Digest: xxhash.Sum64String(fmt.Sprint(d))}
	if !d.Exact {
		req.Selectors = []string{selector + "}"}
		return req
	}
	for device := range Devices {
		for field := range Fields {
			if d.Cells(device).Has(field*Blocks + d.From) {
				req.Exact = append(req.Exact, s.Series(device, field)...)
			}
		}
	}
	return req
}

// Reuse returns another request with the same ID, which asks for the whole sheet. Once d has been answered it must be
// refused, so it is left out of the history, where any point that it took then shows.
func (d Delete) Reuse() Delete {
	return Delete{ID: d.ID, Device: All, Field: All, To: Blocks, Exact: !d.Exact}
}

// NewWrite makes up a write: of a few cells, or of most. On a wide sheet, half are of one block, as only a row that
// meets no other is copied unread.
func (s *Sheet) NewWrite(rng *rand.Rand, tag uint8) Write {
	if s.Twins > 0 && rng.IntN(2) == 0 {
		fields := []Cells{1, 1 << Blocks, 1 | 1<<Blocks}[rng.IntN(3)]
		return Write{Device: rng.IntN(Devices), Cells: fields << rng.IntN(Blocks), Tag: tag}
	}
	cells := Cells(rng.Uint32())
	if rng.IntN(2) == 0 {
		cells |= Cells(rng.Uint32())
	} else {
		cells &= Cells(rng.Uint32())
	}
	return Write{Device: rng.IntN(Devices), Cells: cells | 1<<rng.IntN(Fields*Blocks), Tag: tag}
}

// NewDelete makes up a delete.
func NewDelete(rng *rand.Rand, id string) Delete {
	d := Delete{ID: id, Device: max(All, rng.IntN(Devices+2)-2), Field: max(All, rng.IntN(Fields+2)-2), To: Blocks, Exact: rng.IntN(3) == 0}
	if rng.IntN(5) > 0 {
		d.From = rng.IntN(Blocks)
		d.To = d.From + 1 + rng.IntN(Blocks-d.From)
	}
	return d
}

// NewChart makes up a question about the whole sheet.
func (s *Sheet) NewChart(rng *rand.Rand) chart.Request {
	points := Blocks * s.Width
	from := rng.IntN(points+points/4) - points/4
	return chart.Request{
		Scope:  chart.Scope{Selectors: []string{s.Selector()}, Start: s.Time(from), End: s.Time(from + 1 + rng.IntN(2*points)>>rng.IntN(4))},
		Method: []chart.Method{chart.LTTB, chart.LTTBTime, chart.M4}[rng.IntN(3)], Points: 4 + rng.IntN(12),
	}
}
