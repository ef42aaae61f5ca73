package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/tools/fleet"
)

const checkedSeries = 200

func remoteWrite() bool { return strings.HasPrefix(*format, "remote") }

// checkSenders reads back one series of each of some senders.
func checkSenders(ctx context.Context, c *cluster, senders []*sender) error {
	for i := 0; i < len(senders); i += 1 + len(senders)/checkedSeries {
		s := senders[i]
		if err := c.check(ctx, s.fleet, s.first*s.fleet.Fields()+i%s.fleet.Fields(), s.start, s.stored); err != nil {
			return err
		}
	}
	return nil
}

// check compares what is stored of a series with the points that were sent, which are those in [start, end).
func (c *cluster) check(ctx context.Context, f *fleet.Fleet, number int, start, end int64) error {
	t, v := f.Append(nil, nil, number, start, end)
	if len(t) == 0 {
		return nil
	}
	if *victoria != "" {
		return c.checkVictoria(ctx, f.Series(number), t, v)
	}
	from := start
	if remoteWrite() {
		from -= 1e6
		for k := range t {
			t[k] -= t[k] % 1e6
		}
	}
	var answer struct {
		Series []struct {
			T []int64   `json:"t"`
			V []float64 `json:"v"`
		} `json:"series"`
	}
	name := f.Series(number).String()
	if err := c.call(ctx, "/api/v1/chart", map[string]any{"series": []string{name}, "start": from, "end": end, "points": len(t) + 3}, &answer); err != nil {
		return err
	}
	if len(answer.Series) != 1 || !slices.Equal(answer.Series[0].T, t) || !slices.Equal(answer.Series[0].V, v) {
		return fmt.Errorf("%s is wrong", name)
	}
	return nil
}
