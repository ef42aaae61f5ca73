package reader

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// Points calls visit with each run of points of an Arrow export.
func (s *Source) Points(phase string, visit func(*chart.Line, series.Type) error) error {
	return s.read(phase, func(raw io.Reader) error {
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
				err = visit(line, in.Type)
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
