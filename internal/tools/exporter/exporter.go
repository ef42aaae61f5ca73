// Package exporter writes a cluster's raw points to a file, in such a way that one cut short cannot pass for whole.
package exporter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/api/flat"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/render"
)

// Format is a kind of export.
type Format string

// The formats.
const (
	// ArrowZstd is an Arrow stream in one Zstandard frame. Many Arrow readers accept a stream that stops
	// between two batches, but no decompressor accepts a frame without its end and its checksum.
	ArrowZstd Format = "arrow-zstd"
	Arrow     Format = "arrow"
	CSV       Format = "csv"
	Parquet   Format = "parquet"
)

// compressors is how many goroutines it takes to keep up with a cluster.
const compressors = 4

// brokenEnds holds what to append after a failure, so that a reader fails too.
var brokenEnds = map[Format]string{Arrow: flat.Format{Arrow: true}.BrokenEnd(), CSV: flat.Format{}.BrokenEnd()}

// Totals is how much an export has written.
type Totals struct{ Series, Points, Bytes int64 }

type counter struct {
	io.Writer
	bytes atomic.Int64
}

func (c *counter) Write(p []byte) (int, error) {
	n, err := c.Writer.Write(p)
	c.bytes.Add(int64(n))
	return n, err
}

// Write exports a scope to w.
func Write(ctx context.Context, c *client.Client, scope client.Scope, format Format, w io.Writer, progress func(Totals)) (Totals, error) {
	out := &counter{Writer: w}
	totals, err := write(ctx, c, scope, format, out, progress)
	totals.Bytes = out.bytes.Load()
	if err != nil && totals.Bytes > 0 {
		_, _ = io.WriteString(w, brokenEnds[format]) // if this fails, so did the output
	}
	return totals, err
}

func write(ctx context.Context, c *client.Client, scope client.Scope, format Format, out *counter, progress func(Totals)) (Totals, error) {
	var totals Totals
	in, err := c.Export(ctx, scope)
	if err != nil {
		return totals, err
	}
	defer in.Close()
	var sink pointWriter
	switch format {
	case CSV:
		table := render.NewExportCSV(out)
		table.AddColumns(in.HasIntegers, in.HasText)
		sink = table
	case Parquet:
		table, err := newParquetWriter(ctx, out, in)
		if err != nil {
			return totals, err
		}
		defer table.stop()
		sink = table
	default:
		stream, err := newArrowWriter(out, format, in)
		if err != nil {
			return totals, err
		}
		defer stream.stop()
		sink = stream
	}
	for last := (series.Series{}); ; {
		p, err := in.Next()
		if errors.Is(err, io.EOF) {
			return totals, sink.Close()
		} else if err != nil {
			return totals, err // the sink stays open: closing it would mark it whole
		}
		if err := sink.Write(p); err != nil {
			return totals, err
		}
		if s := canonical(p.Series); s != last {
			last = s
			totals.Series++
		}
		totals.Points, totals.Bytes = totals.Points+int64(len(p.T)), out.bytes.Load()
		progress(totals)
	}
}

func canonical(s client.Series) series.Series {
	if s.Type == client.Text {
		s.Name += series.TextMark
	}
	return series.Series{Name: s.Name, Device: series.NewDevice(s.Labels)}
}

type pointWriter interface {
	Write(client.Points) error
	Close() error
}

type arrowWriter struct {
	stream *arrowio.ExportWriter
	frame  *zstd.Encoder
}

func newArrowWriter(w io.Writer, format Format, in *client.Export) (*arrowWriter, error) {
	a := &arrowWriter{}
	if format == ArrowZstd {
		var err error
		a.frame, err = zstd.NewWriter(w, zstd.WithEncoderCRC(true), zstd.WithConcurrentBlocks(true), zstd.WithEncoderConcurrency(compressors))
		if err != nil {
			return nil, err
		}
		w = a.frame
	}
	header := arrowio.Header{Snapshot: in.Snapshot, Start: in.Start, End: in.End, Types: true, Text: in.HasText}
	a.stream = arrowio.NewExportWriter(arrowio.NewWriter(w, header))
	return a, nil
}

func (a *arrowWriter) Write(p client.Points) error {
	if p.Text != nil {
		return a.stream.WriteText(canonical(p.Series), p.T, p.Text)
	}
	as := series.Float
	if p.Integer {
		as = series.Integer
	}
	return a.stream.WriteTyped(canonical(p.Series), as, p.T, p.V)
}

func (a *arrowWriter) Close() error {
	if err := a.stream.Close(); err != nil || a.frame == nil {
		return err
	}
	return a.frame.Close()
}

// stop waits for the compressors, without ending the frame.
func (a *arrowWriter) stop() {
	if a.frame != nil {
		a.frame.Reset(io.Discard)
	}
}

// ToFile calls write with a file beside path, which takes that name only once it is whole and durable.
// After a failure, an older file at path is untouched.
func ToFile(path string, write func(io.Writer) error) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() { // a pipe or a device must not be replaced
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(file), file.Close())
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	partial, err := os.OpenFile(fmt.Sprintf("%s.%x.partial", path, time.Now().UnixNano()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	err = write(partial)
	if err == nil {
		err = partial.Sync()
	}
	err = errors.Join(err, partial.Close())
	if err == nil {
		err = os.Rename(partial.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(partial.Name()))
	}
	return dir.Sync()
}
