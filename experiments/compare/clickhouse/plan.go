package main

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/tools/bench"
)

const points = chart.DefaultPoints

// oneThread suits queries that already run side by side: it cuts their CPU time severalfold.
const oneThread = "SETTINGS max_threads = 1, optimize_move_to_prewhere = 0, use_query_condition_cache = 0"

// plan is a way to ask ClickHouse for a dashboard.
type plan struct {
	name     string
	pieces   int // queries that share the series
	settings string
	// read, if set, returns the columns, table and range of a query that needs no sampling.
	read func(start, end int64) string
}

// plansFor returns the plan with the shortest wait, and then any that may use less CPU.
func plansFor(class bench.Class) []plan {
	grouped := plan{name: "16 GROUP BYs", pieces: parallel, settings: oneThread}
	single := plan{name: "a query a series", pieces: rig.Series, settings: oneThread}
	switch length := time.Duration(class.Range); {
	case length <= time.Hour:
		return []plan{grouped, {name: "one GROUP BY", pieces: 1}}
	case length <= 24*time.Hour:
		return []plan{grouped}
	case length <= 14*24*time.Hour:
		return []plan{single, grouped}
	}
	return []plan{single}
}

func (p plan) queries(board []int, start, end int64) []string {
	sample := fmt.Sprintf("largestTriangleThreeBuckets(%d)(ts, value) FROM points "+
		"WHERE ts >= fromUnixTimestamp64Nano(%d) AND ts < fromUnixTimestamp64Nano(%d)", points, start, end)
	queries := make([]string, p.pieces)
	for i := range queries {
		var series []string
		for _, s := range board[len(board)*i/p.pieces : len(board)*(i+1)/p.pieces] {
			series = append(series, strconv.Itoa(s))
		}
		switch {
		case p.read != nil:
			queries[i] = fmt.Sprintf("SELECT series, %s AND series IN (%s) %s", p.read(start, end), strings.Join(series, ","), p.settings)
		case len(series) == 1:
			queries[i] = fmt.Sprintf("SELECT %s AND series = %s %s", sample, series[0], p.settings)
		default:
			queries[i] = fmt.Sprintf("SELECT series, %s AND series IN (%s) GROUP BY series %s", sample, strings.Join(series, ","), p.settings)
		}
	}
	return queries
}
