// Command summaries counts the blocks that an LTTB search must open under three kinds of block summary.
//
// It flatters all three alike: each knows the true line and the true pick, and a block is opened only if
// its summary cannot show that it holds nothing better.
// Areas are in floating point, with a tolerance for ties.
package main

import (
	"fmt"
	"log"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/tools/fleet"
)

const (
	bucket  = 5184 // 90 days at 1 Hz, to 1,500 points
	buckets = 300
)

func main() {
	fmt.Println("shape    block  opened per bucket: box  sheared  hull   hull points")
	for _, shape := range []string{"walk", "counter", "ramp", "arc", "sentinel"} {
		f, err := fleet.New(shape, 0, 1)
		if err != nil {
			log.Fatal(err)
		}
		_, v := f.Append(nil, nil, 0, 17e17, 17e17+(buckets+3)*bucket*1e9)
		for _, size := range []int{64, 256, 1024} {
			opened, hullPoints := walk(v, size)
			fmt.Printf("%-8s %5d %23.2f %8.2f %5.2f %13.1f\n", shape, size, opened[0], opened[1], opened[2], hullPoints)
		}
	}
}

func walk(v []float64, size int) (opened [3]float64, hullPoints float64) {
	anchor, blocks := 0, 0
	for k := range buckets {
		from, to := 1+k*bucket, 1+(k+1)*bucket
		var sum float64
		for _, x := range v[to : to+bucket] {
			sum += x
		}
		slope := (sum/bucket - v[anchor]) / (float64(to-anchor) + (bucket-1)/2.0)
		a := anchor
		distance := func(i int, y float64) float64 { return math.Abs(y - v[a] - slope*float64(i-a)) }
		for i := from; i < to; i++ {
			if i == from || distance(i, v[i]) > distance(anchor, v[anchor]) {
				anchor = i
			}
		}
		for start := from / size * size; start < to; start += size {
			hull := hullOf(v, start, start+size)
			for kind, bound := range bounds(v, start, start+size, hull, distance) {
				known := kind == 2 && slices.Contains(hull, anchor) && bound <= distance(anchor, v[anchor])
				if holds := start <= anchor && anchor < start+size; !known && (holds || bound > distance(anchor, v[anchor])*(1+1e-12)) {
					opened[kind] += 1.0 / buckets
				}
			}
			hullPoints, blocks = hullPoints+float64(len(hull)), blocks+1
		}
	}
	return opened, hullPoints / float64(blocks)
}

// bounds returns what a box, a box sheared along the chord, and the hull say of the block's distances.
func bounds(v []float64, from, to int, hull []int, distance func(int, float64) float64) (bound [3]float64) {
	last := to - 1
	var below, above float64
	for i := from; i < to; i++ {
		off := v[i] - v[from] - (v[last]-v[from])*float64(i-from)/float64(last-from)
		below, above = min(below, off), max(above, off)
	}
	for _, i := range []int{from, last} {
		bound[0] = max(bound[0], distance(i, slices.Min(v[from:to])), distance(i, slices.Max(v[from:to])))
		bound[1] = max(bound[1], distance(i, v[i]+below), distance(i, v[i]+above))
	}
	for _, i := range hull {
		bound[2] = max(bound[2], distance(i, v[i]))
	}
	return bound
}

func hullOf(v []float64, from, to int) (hull []int) {
	for _, side := range []float64{1, -1} {
		var chain []int
		for c := from; c < to; c++ {
			for n := len(chain); n > 1; n-- {
				a, b := chain[n-2], chain[n-1]
				if side*((v[b]-v[a])*float64(c-a)-(v[c]-v[a])*float64(b-a)) > 0 {
					break
				}
				chain = chain[:n-1]
			}
			chain = append(chain, c)
		}
		hull = append(hull, chain...)
	}
	slices.Sort(hull)
	return slices.Compact(hull)
}
