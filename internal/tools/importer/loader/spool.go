package loader

import (
	"bufio"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// scratchFile is a temporary file with no name, which is written from its start and then read.
type scratchFile struct {
	file *os.File
	out  *bufio.Writer
	size int64
}

func newScratchFile() (*scratchFile, error) {
	file, err := os.CreateTemp("", "shardline-import-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &scratchFile{file: file, out: bufio.NewWriterSize(file, 1<<20)}, nil
}

func (f *scratchFile) Write(p []byte) (int, error) {
	f.size += int64(len(p))
	return f.out.Write(p)
}

// since returns what has been written from an offset on. It can be read once out is flushed.
func (f *scratchFile) since(offset int64) *io.SectionReader {
	return io.NewSectionReader(f.file, offset, f.size-offset)
}

func (f *scratchFile) close() { _ = f.file.Close() } // it holds nothing to keep

// spool sorts more points than fit in memory, by series and time.
type spool struct {
	*scratchFile
	series map[series.Series]*spooled
}

// spooled is the points of one series.
type spooled struct {
	runs     []sortedRun
	hasFloat bool
}

// sortedRun is points in time order.
type sortedRun struct {
	first, offset, size int64
}

// spooledPoint takes three words in the file. In a series of text, bits is the length of the string that follows.
type spooledPoint struct {
	t    int64
	bits uint64
	line int
	text string
}

const spooledBytes = 24

func (s *spool) add(p *piece) error {
	name := series.Series{Name: p.Name, Device: series.NewDevice(p.Labels)}
	if p.Text != nil {
		name = name.Text()
	}
	order := make([]int, len(p.T))
	for i := range order {
		order[i] = i
	}
	if !slices.IsSorted(p.T) {
		slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(p.T[a], p.T[b]), a-b) })
	}
	offset, put := s.size, binary.LittleEndian.AppendUint64
	var record []byte
	for _, i := range order {
		if record = put(record[:0], uint64(p.T[i])); p.Text != nil {
			record = append(put(put(record, uint64(len(p.Text[i]))), uint64(p.lines[i])), p.Text[i]...)
		} else {
			record = put(put(record, math.Float64bits(p.V[i])), uint64(p.lines[i]))
		}
		if _, err := s.Write(record); err != nil {
			return err
		}
	}
	if len(order) > 0 {
		of := cmp.Or(s.series[name], new(spooled))
		of.runs, of.hasFloat = append(of.runs, sortedRun{p.T[order[0]], offset, s.size - offset}), of.hasFloat || !p.Integer
		s.series[name] = of
	}
	return nil
}

// each visits a series' points in time order. It reads only those runs at once whose times overlap.
func (s *spool) each(name series.Series, visit func(*spooledPoint) error) error {
	runs, open := s.series[name].runs, cursors{}
	slices.SortStableFunc(runs, func(a, b sortedRun) int { return cmp.Compare(a.first, b.first) })
	for len(runs)+len(open) > 0 {
		if len(runs) > 0 && (len(open) == 0 || runs[0].first <= open[0].t) {
			in := io.NewSectionReader(s.file, runs[0].offset, runs[0].size)
			c := &cursor{in: bufio.NewReaderSize(in, int(min(in.Size(), 32<<10))), isText: series.IsText(name.Name)}
			if err := c.advance(); err != nil {
				return err
			}
			heap.Push(&open, c)
			runs = runs[1:]
			continue
		}
		if err := visit(&open[0].spooledPoint); err != nil {
			return err
		}
		switch err := open[0].advance(); {
		case err == nil:
			heap.Fix(&open, 0)
		case errors.Is(err, io.EOF):
			heap.Pop(&open)
		default:
			return err
		}
	}
	return nil
}

// cursor is the next point of a run.
type cursor struct {
	spooledPoint
	in     *bufio.Reader
	isText bool
	record [spooledBytes]byte
}

func (c *cursor) advance() error {
	if _, err := io.ReadFull(c.in, c.record[:]); err != nil {
		return err
	}
	word := binary.LittleEndian.Uint64
	if c.t, c.bits, c.line = int64(word(c.record[:])), word(c.record[8:]), int(word(c.record[16:])); !c.isText {
		return nil
	}
	text := make([]byte, c.bits)
	_, err := io.ReadFull(c.in, text)
	c.text = string(text)
	return err
}

// cursors is a heap, with the earliest point first.
type cursors []*cursor

func (c *cursors) Len() int           { return len(*c) }
func (c *cursors) Less(i, j int) bool { return (*c)[i].t < (*c)[j].t }
func (c *cursors) Swap(i, j int)      { (*c)[i], (*c)[j] = (*c)[j], (*c)[i] }
func (c *cursors) Push(x any)         { *c = append(*c, x.(*cursor)) }

func (c *cursors) Pop() any {
	*c = (*c)[:len(*c)-1]
	return nil
}
