package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/node/local"
)

const (
	// The last recentWeeks have a point an hour. Earlier ones have few, since memory goes by runs and not by points.
	recentWeeks, recentPoints, oldPoints = 13, 168, 2
	requestPoints                        = 500_000
)

// bench is one cluster.
type bench struct {
	*flags
	nodes  *local.Cluster
	client *client.Client
	end    time.Time
	weeks  int
}

func (b *bench) series(i int) client.Series {
	return client.Series{Name: fmt.Sprint("field", i%b.Fields), Labels: map[string]string{"device": fmt.Sprint("d", i/b.Fields)}}
}

// load writes some weeks of all series at a time, oldest first.
func (b *bench) load(ctx context.Context) error {
	random := rand.New(rand.NewPCG(1, 1))
	for left := b.weeks; left > 0; {
		weeks, each := 1, recentPoints
		if left > recentWeeks {
			weeks, each = min(left-recentWeeks, 32), oldPoints
		}
		start, step := b.end.Add(-time.Duration(left)*week).UnixNano(), int64(week)/int64(each)
		var batch []client.Points
		for i := range b.Devices * b.Fields {
			p := client.Points{Series: b.series(i)}
			for k := range int64(weeks * each) {
				t := start + k*step
				if !b.Regular {
					t += random.Int64N(3_000_000) * int64(time.Millisecond)
				}
				p.T, p.V = append(p.T, t), append(p.V, float64(random.IntN(1000)))
			}
			if batch = append(batch, p); len(batch)*weeks*each >= requestPoints || i == b.Devices*b.Fields-1 {
				if _, err := b.client.WriteBulk(ctx, batch); err != nil {
					return err
				}
				batch = nil
			}
		}
		left -= weeks
	}
	return b.client.Seal(ctx)
}

// chart draws so many boards of the last weeks, and checks that they have all their points.
func (b *bench) chart(ctx context.Context, boards, series, weeks int, grid bool) error {
	random := rand.New(rand.NewPCG(2, 2))
	want := int64(min(weeks, recentWeeks)*recentPoints + max(0, weeks-recentWeeks)*oldPoints)
	for range boards {
		req := &client.ChartRequest{Grid: grid, Method: client.M4, Points: 400}
		req.Start, req.End = client.Nanos(b.end.Add(-time.Duration(weeks)*week).UnixNano()), client.Nanos(b.end.UnixNano())
		for first, i := random.IntN(b.Devices*b.Fields), 0; i < series; i++ {
			req.Series = append(req.Series, b.series((first+i)%(b.Devices*b.Fields)))
		}
		chart, err := b.client.Chart(ctx, req)
		if err != nil {
			return err
		}
		for _, line := range chart.Lines {
			if line.RawPoints < want || line.RawPoints > want && !grid { // the grid widens the range
				return fmt.Errorf("%v has %d points, want %d", line.Series, line.RawPoints, want)
			}
		}
	}
	return nil
}
