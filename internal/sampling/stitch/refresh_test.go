package stitch

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
)

func freshLine(spec *Spec, all columns) (l chart.Line) {
	raw, _ := reference.Clip(all.t, all.v, spec.Start, spec.End)
	l.T, l.V = reference.Chart(spec.Method, all.t, all.v, spec.Start, spec.End, spec.Points)
	l.RawPoints = int64(len(raw))
	if spec.GapNanos > 0 {
		l.Gaps = reference.Gaps(all.t, all.v, spec.Start, spec.End, spec.GapNanos)
	}
	return l
}

// earlierPoints returns points that differ from the given ones only as a Change allows.
func earlierPoints(rng *rand.Rand, now columns) (then, later columns, unchangedBefore int64) {
	n := now.len()
	gone, same := rng.IntN(2)*rng.IntN(1+n>>rng.IntN(8)), n-1-rng.IntN(1+(n-1)>>rng.IntN(8))
	kept, end := rng.IntN(3), max(1, n-rng.IntN(2)*rng.IntN(n-same+1))
	then, later = now.slice(0, same), now.slice(min(gone, end-1), end)
	then = columns{slices.Clone(then.t), slices.Clone(then.v)}
	for i := same; i < n; i++ {
		if rng.IntN(2) < kept {
			then.t, then.v = append(then.t, now.t[i]), append(then.v, now.v[rng.IntN(n)])
		}
	}
	return then, later, now.t[same]
}

// bursts returns noise in bursts with many empty cells between them, and a request for it.
func bursts(rng *rand.Rand) (c columns, req *chart.Request) {
	const cell, cells = 16, 60
	for at := int64(0); at < cells; at += 1 + rng.Int64N(2)*rng.Int64N(2*sureCells) {
		for t := at * cell; t < (at+1)*cell; t += 1 + rng.Int64N(2) {
			c.t, c.v = append(c.t, t), append(c.v, rng.NormFloat64()*math.Exp(2*rng.NormFloat64()))
		}
	}
	return c, &chart.Request{Scope: chart.Scope{End: cell * cells}, Points: cells + 3, GapNanos: cell}
}

// laterRange returns a range that mostly follows the held one.
func laterRange(rng *rand.Rand, held *Spec) *Spec {
	spec, span := *held, uint64(held.End-held.Start)
	shift := rng.Uint64N(1 + span>>(1+rng.IntN(8)))
	if width := span / uint64(spec.Points); spec.Method == chart.M4 && width > 0 && rng.IntN(8) > 0 {
		shift -= shift % width
	}
	if rng.IntN(16) == 0 {
		shift = -shift
	}
	spec.Start, spec.End = spec.Start+int64(shift), spec.End+int64(shift)+int64(rng.IntN(8)/7*rng.IntN(100))
	if spec.Start >= spec.End {
		return held
	}
	return &spec
}

func TestRefreshEqualsAFreshChart(t *testing.T) {
	var w Worker
	patched := map[string]int{}
	for seed := range uint64(30_000) {
		rng := rand.New(rand.NewPCG(seed, 2))
		var all columns
		all.t, all.v = awkward.Series(rng, 2+rng.IntN(1<<(3+rng.IntN(7))))
		req := awkward.Request(rng, all.t)
		if seed%3 == 0 {
			all, req = bursts(rng)
		}
		then, now, unchangedBefore := earlierPoints(rng, all)
		old := &Spec{Method: chart.LTTBTime, Start: req.Start, End: req.End, Points: max(4, req.Points), GapNanos: req.GapNanos, MaxGaps: math.MaxInt32}
		if span := uint64(old.End - old.Start); req.Method == chart.M4 && span > uint64(old.Points) {
			old.Method, old.End = chart.M4, old.End-int64(span%uint64(old.Points))
		}
		held, spec := freshLine(old, then), laterRange(rng, old)
		if !spec.Follows(&chart.Basis{Start: old.Start, End: old.End, Method: old.Method, Points: old.Points, GapNanos: old.GapNanos}) {
			continue
		}
		line := chart.HeldLine{RawPoints: held.RawPoints <= int64(old.Points), Marks: compact.AppendMarks(nil, held.T)}
		if seed%2 == 0 { // any marks will do
			line.Marks = slices.DeleteFunc(slices.Clone(held.T), func(t int64) bool {
				return t != held.T[0] && t != held.T[len(held.T)-1] && rng.IntN(3) == 0
			})
		}

		var stored []shard
		for i, longest := 0, 1+rng.IntN(1+now.len()>>rng.IntN(6)); i < now.len(); {
			j := min(now.len(), i+1+rng.IntN(longest))
			stored, i = append(stored, newShard(t, now.t[i:j], now.v[i:j], rng.IntN(3), rng)), j
		}
		if seed%5 == 0 { // holes that the held line has too
			before := now
			now.t, now.v = punch(t, rng, stored, now.t, now.v)
			then = withoutTimes(then, withoutTimes(before, now.t).t)
			held = freshLine(old, then)
			line = chart.HeldLine{RawPoints: held.RawPoints <= int64(old.Points), Marks: compact.AppendMarks(nil, held.T)}
		}
		lying := seed%16 == 1 && len(line.Marks) > 0 // which must do no other harm
		if lying {
			for i := range line.Marks {
				line.Marks[i] = min(old.End-1, line.Marks[i]+int64(rng.Uint64N(1+uint64(old.End-old.Start)>>8)))
			}
			line.Marks, line.RawPoints = slices.Compact(slices.Sorted(slices.Values(line.Marks))), rng.IntN(2) == 0
			line.Marks = slices.DeleteFunc(line.Marks, func(t int64) bool { return t < old.Start })
		}
		shards, pieces := clipShards(stored, spec)
		change, ok := spec.ChangeOf(&line, unchangedBefore)
		if !ok || len(pieces) == 0 {
			continue
		}
		job := new(Refresh)
		job.Start(spec, pieces, change)
		drive(t, &w, job, spec, shards)
		var got chart.Line
		if !job.Result(&got, new(chart.Patch), nil, nil) || lying {
			continue
		}
		got = reference.Patched(held, got)
		if want := freshLine(spec, now); !awkward.Same(got.T, got.V, want.T, want.V) || got.RawPoints != want.RawPoints || !slices.Equal(got.Gaps, want.Gaps) {
			t.Fatalf("seed %d, from %+v to %+v:\n got %+v\nwant %+v\nheld %+v", seed, old, spec, got, want, held)
		}
		kind := string(spec.Method)
		if spec.Method != chart.M4 && line.RawPoints {
			kind = "raw"
		}
		patched[kind]++
		if job.further != nil {
			patched[kind+", front across pieces"]++
		}
		if job.tail.phase == walking || job.tail.shape == allRaw && len(job.tail.pieces) > 1 {
			patched[kind+", tail across pieces"]++
		}
	}
	t.Log(patched)
	for _, kind := range []string{"lttb-time, front across pieces", "lttb-time, tail across pieces", "m4, front across pieces", "raw, tail across pieces"} {
		if patched[kind] < 100 {
			t.Errorf("only %d patches of the kind %q were checked", patched[kind], kind)
		}
	}
}

func withoutTimes(c columns, times []int64) (rest columns) {
	for i, t := range c.t {
		if _, found := slices.BinarySearch(times, t); !found {
			rest.t, rest.v = append(rest.t, t), append(rest.v, c.v[i])
		}
	}
	return rest
}
