package exporter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/arrowio"
)

// parquetWriter writes a row for each point, with a column for each label. Parquet needs its columns before its rows, and
// the last series may bring a new label, so the points wait in a temporary file.
type parquetWriter struct {
	*arrowWriter
	ctx      context.Context
	out      io.Writer
	spool    *os.File
	packer   *s2.Writer
	labels   map[string]bool
	integers bool
}

func newParquetWriter(ctx context.Context, out io.Writer, in *client.Export) (*parquetWriter, error) {
	spool, err := os.CreateTemp("", "shardline-export-")
	if err != nil {
		return nil, err
	}
	removed := os.Remove(spool.Name()) // the open file outlives its name
	packer := s2.NewWriter(spool, s2.WriterConcurrency(1))
	stream, err := newArrowWriter(packer, Arrow, in)
	err = errors.Join(removed, err)
	if err != nil {
		return nil, errors.Join(err, spool.Close())
	}
	return &parquetWriter{arrowWriter: stream, ctx: ctx, out: out, spool: spool, packer: packer, labels: map[string]bool{}}, nil
}

func (p *parquetWriter) Write(points client.Points) error {
	for name := range points.Labels {
		p.labels[name] = true
	}
	p.integers = p.integers || points.Integer
	return p.arrowWriter.Write(points)
}

func (p *parquetWriter) stop() {
	_ = p.spool.Close() // it holds nothing to keep
}

func (p *parquetWriter) Close() error {
	if err := errors.Join(p.arrowWriter.Close(), p.packer.Close()); err != nil {
		return err
	}
	if _, err := p.spool.Seek(0, io.SeekStart); err != nil {
		return err
	}
	in, err := arrowio.NewReader(s2.NewReader(p.spool))
	if err != nil {
		return err
	}
	in.Header.Types = p.integers || in.Header.Text
	table := newFlatTable(p.out, slices.Sorted(maps.Keys(p.labels)), in.Header)
	for p.ctx.Err() == nil {
		line, err := in.Next()
		if errors.Is(err, io.EOF) {
			return table.close()
		} else if err != nil {
			return fmt.Errorf("the temporary file: %w", err)
		}
		if err := table.add(line, in.Type.String()); err != nil {
			return err
		}
	}
	return p.ctx.Err()
}
