package importer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// importArrow restores an export.
func (j *job) importArrow(ctx context.Context) error {
	if err := j.refuseTableOptions(); err != nil {
		return err
	}
	if j.Database != "" {
		return errors.New("an Arrow stream carries its own labels, so --db does not apply")
	}
	if err := j.readArrow(checking, func(*chart.Line) error { return nil }); err != nil {
		return err
	}
	j.report.Unit = "point"
	s, place := j.newSender(ctx), 0
	return s.close(j.readArrow(loading, func(line *chart.Line) error {
		if len(line.T) == 0 {
			return nil
		}
		p := s.newPiece(line.Series.Name, maps.Collect(series.Labels(line.Series.Device)), len(line.T))
		for i, t := range line.T {
			place++
			s.add(p, t, line.V[i], place)
		}
		if s.full() {
			return s.flush()
		}
		return nil
	}))
}

func (j *job) readArrow(phase string, visit func(*chart.Line) error) error {
	return j.source.read(phase, func(raw io.Reader) error {
		r := bufio.NewReader(raw)
		if magic, _ := r.Peek(6); string(magic) == "ARROW1" {
			return errors.New("this is an Arrow random-access (Feather) file, and import reads the stream that export writes: save the table as Parquet")
		}
		in, err := arrowio.NewReader(r)
		if err == nil && in.Header.Chart {
			return errors.New("this is a chart, which holds only a sample of its series: use `shardline export` to copy points")
		}
		for err == nil {
			var line *chart.Line
			line, err = in.Next()
			if err == nil {
				err = visit(line)
			}
		}
		if !errors.Is(err, io.EOF) {
			return err
		}
		// A compressed file's checksum comes after the stream's end.
		extra, err := io.Copy(io.Discard, r)
		if err == nil && extra > 0 {
			return fmt.Errorf("%d bytes follow the end of the Arrow stream: import each export by itself", extra)
		}
		return err
	})
}
