package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardline/shardline/client"
)

const day = 24 * time.Hour

// The outcomes that are not exact answers.
const wrong, failed = "WRONG", "failed"

// extent is a series, and the times of its first and last point when the run began.
type extent struct {
	client.Series
	first, last int64
}

// survey returns the cluster's series, in a list for each measurement.
func survey(ctx context.Context, c *client.Client) ([][]extent, error) {
	ends, err := c.Aggregate(ctx, &client.AggregateRequest{
		Scope: client.Scope{Selectors: []string{`{_measurement=~".+"}`}}, Functions: []client.Function{client.First, client.Last},
	})
	if err != nil {
		return nil, err
	}
	lists := map[string][]extent{}
	for _, s := range ends.Series {
		lists[measurement(s.Series)] = append(lists[measurement(s.Series)], extent{s.Series, s.FirstT[0], s.LastT[0]})
	}
	var all [][]extent
	for _, name := range slices.Sorted(maps.Keys(lists)) {
		all = append(all, lists[name])
	}
	return all, nil
}

func measurement(s client.Series) string { return s.Labels["_measurement"] }

// user asks for one thing after another.
type user struct {
	*client.Client
	*tally
	all [][]extent
	rng *rand.Rand
}

func newUser(c *client.Client, all [][]extent, t *tally, seed, number uint64) *user {
	return &user{Client: c, tally: t, all: all, rng: rand.New(rand.NewPCG(seed, number))}
}

func oneOf[T any](rng *rand.Rand, all ...T) T { return all[rng.IntN(len(all))] }

// board returns some neighbouring series, a range in which the first has points, and that first series.
func (u *user) board() (client.Scope, client.Series) {
	list := oneOf(u.rng, u.all...)
	from := u.rng.IntN(len(list))
	s, scope := list[from], client.Scope{}
	for i := range min(len(list), oneOf(u.rng, 1, 8, 60, 200)) {
		scope.Series = append(scope.Series, list[(from+i)%len(list)].Series)
	}
	length := int64(oneOf(u.rng, 4*time.Hour, day, day, 2*day, 7*day, 7*day, 30*day, 90*day))
	if s.last-s.first > int64(365*day) {
		length *= oneOf[int64](u.rng, 1, 4, 16)
	}
	end := s.first + u.rng.Int64N(s.last-s.first+1) + u.rng.Int64N(length)
	if u.rng.IntN(2) == 0 && time.Since(time.Unix(0, s.last)) < day {
		end = time.Now().UnixNano()
	}
	scope.Start, scope.End = client.Nanos(end-length), client.Nanos(end)
	return scope, s.Series
}

// look opens a board, and checks one of its series.
func (u *user) look(ctx context.Context) {
	scope, s := u.board()
	if u.rng.IntN(6) == 0 {
		every := oneOf(u.rng, 5*time.Minute, 30*time.Minute, 6*time.Hour, day)
		scope.Series = scope.Series[:1]
		u.note("aggregate", s, scope, u.checkAggregate(ctx, scope, every))
		return
	}
	req := &client.ChartRequest{Scope: scope, Grid: true, Method: oneOf(u.rng, client.LTTBTime, client.M4), Points: oneOf(u.rng, 200, 700, 1500, 1500)}
	req.Gaps = oneOf(u.rng, 0, 0, 2*time.Hour, 2*day)
	req.JSON = u.rng.IntN(12) == 0
	// A replica draws only once it has copies of the newest runs, and the gateway walks until then.
	for range u.rng.IntN(4) {
		if _, err := u.Chart(ctx, req); err != nil {
			u.fail(failed, err)
		}
	}
	var held client.Chart
	for _, what := range []string{"", " refreshed"}[:1+u.rng.IntN(2)] {
		err := u.Refresh(ctx, &held, req)
		if err == nil {
			err = u.checkChart(ctx, req, &held, s)
		}
		u.note(string(req.Method)+what, s, req, err)
	}
}

func (u *user) note(what string, s client.Series, request any, err error) {
	switch _, differs := err.(mismatch); { //nolint:errorlint // it is never wrapped
	case err == nil:
		u.add(fmt.Sprint("exact: ", measurement(s), ", ", what))
	case differs:
		u.fail(wrong, fmt.Errorf("%s of %v: %w\n%+v", what, s, err, request))
	default:
		u.fail(failed, fmt.Errorf("%s of %v: %w", what, s, err))
	}
}

// edit deletes a stretch of a series, or writes a spike into its past.
func (u *user) edit(ctx context.Context) {
	s := oneOf(u.rng, oneOf(u.rng, u.all...)...)
	at := s.first + u.rng.Int64N(s.last-s.first+1)
	var err error
	what := "late points"
	if u.rng.IntN(2) == 0 {
		length := oneOf(u.rng, time.Minute, time.Hour, day)
		what = "deletes"
		_, err = u.Delete(ctx, client.Deletion{Series: []client.Series{s.Series}, Start: client.Nanos(at), End: client.Nanos(at + int64(length))})
	} else {
		_, err = u.WriteBulk(ctx, []client.Points{{Series: s.Series, T: []int64{at}, V: []float64{1e4 * u.rng.NormFloat64()}}})
	}
	if err != nil {
		u.fail(what+" refused", err)
		return
	}
	u.add(what)
}
