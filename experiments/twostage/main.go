// Command twostage measures the plainest exact two-stage sampler, which Shardline does not use.
//
// Each shard sends, for its share of each LTTB bucket, the M4 points, the count and the exact sums. The
// query node runs LTTB on those points. It accepts a pick if no corner of any shard's M4 box could beat
// it, and otherwise gathers the bucket's raw points. The result is checked against the reference, and so
// are two samplers that prove nothing.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"slices"

	"github.com/shardline/shardline/experiments/internal/signals"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/sample"
	"github.com/shardline/shardline/internal/sampling/stitch"
)

const points = chart.DefaultPoints

// box is what a shard sends about its share of a bucket.
type box struct {
	m4       []sample.Point
	part     *sample.Part
	from, to int
}

type bucket struct {
	boxes []box
	sum   sample.Sum
}

func main() {
	count := flag.Int("slices", 13, "slices in each series")
	flag.Parse()
	fmt.Println("                                 ---- picks right ----   -- M4, proof, else raw --")
	fmt.Println("signal           points  raw MB   per shard  M4, LTTB   proved  M4 MB  gathered MB")
	for _, name := range signals.Names {
		s, err := signals.Generate(name)
		if err != nil {
			log.Fatal(err)
		}
		shards, err := s.Cut(*count)
		if err != nil {
			log.Fatal(err)
		}
		want, _ := reference.Chart(chart.LTTB, s.T, s.V, signals.Start, signals.End, points)
		buckets, sent := summarize(s, shards)
		picks, proved, gathered := finish(buckets)
		if !slices.Equal(picks, want) {
			log.Fatalf("%s: the two-stage result differs from the reference", name)
		}
		fmt.Printf("%-15s %7d %7.1f %10.1f%% %8.1f%% %7.1f%% %6.2f %12.1f\n", name, len(s.T), megabytes(len(s.T)),
			agreement(perShard(s, shards), want), agreement(m4ThenLTTB(s), want),
			100*float64(proved)/(points-2), float64(sent)/1e6, megabytes(gathered))
	}
}

func megabytes(points int) float64 { return float64(points) * stitch.PointBytes / 1e6 }

// summarize is the shards' stage. The first and last point are buckets of their own.
func summarize(s *signals.Signal, shards []signals.Shard) (buckets []bucket, bytes int) {
	edges := []int{0}
	for i := range points - 1 {
		edges = append(edges, 1+i*(len(s.T)-2)/(points-2))
	}
	edges, buckets = append(edges, len(s.T)), make([]bucket, points)
	for _, shard := range shards {
		part := new(sample.Part)
		part.Reset(shard.Runs, nil, nil, signals.Start, signals.End)
		for k := range buckets {
			from, to := max(edges[k], shard.From)-shard.From, min(edges[k+1], shard.To)-shard.From
			if from >= to {
				continue
			}
			var sum sample.Sum
			part.Sum(&sum, from, to)
			b := box{part.AppendM4(nil, []int{from, to}), part, from, to}
			buckets[k].boxes = append(buckets[k].boxes, b)
			buckets[k].sum.Merge(&sum)
			bytes += len(b.m4)*stitch.PointBytes + len(sum.Append(nil))
		}
	}
	return buckets, bytes
}

// finish is the query node's stage.
func finish(buckets []bucket) (picks []int64, proved, gathered int) {
	anchor := buckets[0].boxes[0].m4[0]
	picks = append(picks, anchor.T)
	for k := 1; k < len(buckets)-1; k++ {
		boxes, next := buckets[k].boxes, &buckets[k+1].sum
		best := boxes[0].m4[0]
		consider := func(p sample.Point) {
			if beats(p, best, anchor, next) {
				best = p
			}
		}
		for _, b := range boxes {
			for _, p := range b.m4 {
				consider(p)
			}
		}
		before := gathered
		for _, b := range boxes {
			if !b.mayBeat(best, anchor, next) {
				continue
			}
			t, v := b.part.AppendPoints(nil, nil, b.from, b.to)
			for i := range t {
				consider(sample.Point{T: t[i], V: v[i]})
			}
			gathered += len(t)
		}
		if gathered == before {
			proved++
		}
		anchor, picks = best, append(picks, best.T)
	}
	return append(picks, buckets[len(buckets)-1].boxes[0].m4[0].T), proved, gathered
}

// beats gives a tie to the earlier point.
func beats(p, q, anchor sample.Point, next *sample.Sum) bool {
	if p.T < q.T {
		return !sample.Larger(q, p, anchor, next)
	}
	return sample.Larger(p, q, anchor, next)
}

// mayBeat reports whether a point that the shard did not send could be picked over best.
func (b *box) mayBeat(best, anchor sample.Point, next *sample.Sum) bool {
	if len(b.m4) == b.to-b.from {
		return false
	}
	byValue := func(p, q sample.Point) int { return cmp.Compare(p.V, q.V) }
	// The points not sent lie strictly between the first and the last.
	for _, t := range []int64{b.m4[0].T + 1, b.m4[len(b.m4)-1].T - 1} {
		for _, v := range []float64{slices.MinFunc(b.m4, byValue).V, slices.MaxFunc(b.m4, byValue).V} {
			if beats(sample.Point{T: t, V: v}, best, anchor, next) {
				return true
			}
		}
	}
	return false
}

// perShard runs LTTB on each shard for its share of the points.
func perShard(s *signals.Signal, shards []signals.Shard) (picks []int64) {
	for _, shard := range shards {
		t, _ := reference.Chart(chart.LTTB, s.T[shard.From:shard.To], s.V[shard.From:shard.To], signals.Start, signals.End, max(3, points/len(shards)))
		picks = append(picks, t...)
	}
	return picks
}

func m4ThenLTTB(s *signals.Signal) []int64 {
	t, v := reference.Chart(chart.M4, s.T, s.V, signals.Start, signals.End, points)
	t, _ = reference.Chart(chart.LTTB, t, v, signals.Start, signals.End, points)
	return t
}

// agreement returns the percentage of the wanted picks that are among those found.
func agreement(got, want []int64) float64 {
	same := 0
	for _, t := range want {
		if _, ok := slices.BinarySearch(got, t); ok {
			same++
		}
	}
	return 100 * float64(same) / float64(len(want))
}
