package history

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"
)

// Read loads a record. Answers that have the same times or values share them, so those must not be changed.
func Read(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	in, err := zstd.NewReader(file)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	events, err := decode(bufio.NewReader(in))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	h := new(History)
	for _, e := range events {
		switch {
		case e.Batch != nil:
			h.Batches = append(h.Batches, e.Batch)
		case e.Op != nil:
			h.Ops = append(h.Ops, e.Op)
		case e.Fault != nil:
			h.Faults = append(h.Faults, e.Fault)
		}
	}
	return h, nil
}

// decode uses all cores, since the record of every fault has gigabytes of numbers.
func decode(in *bufio.Reader) (events []*event, _ error) {
	var decoders errgroup.Group
	decoders.SetLimit(4 * runtime.GOMAXPROCS(0))
	times := columns[int64]{bits: func(t int64) uint64 { return uint64(t) }}
	values := columns[float64]{bits: math.Float64bits}
	for {
		text, err := in.ReadBytes('\n')
		if errors.Is(err, io.EOF) && len(text) == 0 {
			return events, decoders.Wait()
		} else if err != nil {
			return nil, errors.Join(err, decoders.Wait())
		}
		e := new(event)
		events = append(events, e)
		decoders.Go(func() error {
			if err := json.Unmarshal(text, e); err != nil || e.Op == nil {
				return err
			}
			for i := range e.Op.Lines {
				line := &e.Op.Lines[i]
				line.T, line.V = times.share(line.T), values.share(line.V)
			}
			return nil
		})
	}
}

// columns keeps one copy of each list of numbers. Most answers repeat series that have not changed.
type columns[T any] struct {
	bits  func(T) uint64
	known sync.Map // by digest
}

func (c *columns[T]) share(numbers []T) []T {
	bytes := make([]byte, 0, 8*len(numbers))
	for _, n := range numbers {
		bytes = binary.LittleEndian.AppendUint64(bytes, c.bits(n))
	}
	kept, _ := c.known.LoadOrStore(sha256.Sum256(bytes), slices.Clone(numbers))
	return kept.([]T)
}
