package loader

import (
	"context"
	"maps"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// Arrow restores the series of an export, once it has been read whole.
func (j *Job) Arrow(ctx context.Context, source *reader.Source) error {
	if err := source.Points(reader.Checking, func(*chart.Line, series.Type) error { return nil }); err != nil {
		return err
	}
	j.Report.Unit = "point"
	s, place := j.newSender(ctx), 0
	var last series.Series
	var p *piece
	return s.close(source.Points(reader.Loading, func(line *chart.Line, as series.Type) error {
		of, t, v := line.Series, line.T, line.V
		if line.Text != nil {
			of = of.Text()
		}
		for i := range t {
			if p == nil || i == 0 && (of != last || p.Integer != (as == series.Integer)) {
				p, last = s.newPiece(line.Series.Name, maps.Collect(series.Labels(of.Device)), len(t)), of
				p.Integer = as == series.Integer
			}
			if place++; line.Text != nil {
				s.addText(p, t[i], line.Text[i], place)
			} else {
				s.add(p, t[i], v[i], place)
			}
		}
		if !s.full() {
			return nil
		}
		p = nil
		return s.flush()
	}))
}
