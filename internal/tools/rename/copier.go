package rename

import (
	"io"
	"slices"

	"github.com/shardline/shardline/client"
)

// copier gathers the rows of an export into large batches.
type copier struct {
	send    func([]client.Points) error
	points  int64 // so far
	markers int64 // how many of those are stale markers
	last    int64 // the time of the latest

	batch []client.Points
	size  int // in points, with strings by their length
}

// copy sends the export's points, up to so many.
func (c *copier) copy(in *client.Export, limit int64) error {
	for c.points < limit {
		p, err := in.Next()
		if err == io.EOF { //nolint:errorlint // a wrapped one is a broken connection
			break
		} else if err != nil {
			return err
		}
		if c.add(&p, int(min(int64(len(p.T)), limit-c.points))); c.size >= client.DefaultBatchPoints {
			if err := c.flush(); err != nil {
				return err
			}
		}
	}
	return c.flush()
}

// add copies the first n points of a row.
func (c *copier) add(p *client.Points, n int) {
	const pointBytes = 16
	row := client.Points{Series: p.Series, Integer: p.Integer, T: slices.Clone(p.T[:n])}
	if p.Text != nil {
		row.Text = slices.Clone(p.Text[:n])
	} else {
		row.V = slices.Clone(p.V[:n])
	}
	if p.Type == client.Stale {
		c.markers += int64(n)
	}
	for _, s := range row.Text {
		c.size += len(s) / pointBytes
	}
	c.batch, c.size, c.points, c.last = append(c.batch, row), c.size+n, c.points+int64(n), row.T[n-1]
}

func (c *copier) flush() error {
	batch := c.batch
	if c.batch, c.size = nil, 0; len(batch) == 0 {
		return nil
	}
	return c.send(batch)
}
