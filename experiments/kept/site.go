//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/sampling/reference/awkward"
	"github.com/shardline/shardline/internal/tools/bench"
	"github.com/shardline/shardline/internal/tools/fleet"
)

const (
	sensors, boardTurbines = 10, 20
	// A series has a point each minute, and each second from denseFor before the history's end.
	history, denseFor = 90 * 24 * time.Hour, 26 * time.Hour
)

// site is a running cluster, and what has been written to it.
type site struct {
	*bench.Target
	*command
	sparse, dense   *fleet.Fleet
	now             int64
	digest          *xxhash.Digest
	boards, checked int
}

func newSite(c *command, target *bench.Target) (*site, error) {
	sparse, err := fleet.New("sparse", c.Turbines*sensors, 1)
	dense, failed := fleet.New("walk", c.Turbines*sensors, 1)
	return &site{Target: target, command: c, sparse: sparse, dense: dense, now: c.end.UnixNano(), digest: xxhash.New()}, errors.Join(err, failed)
}

// points returns those of series i from a time until now.
func (s *site) points(i int, from int64) client.Points {
	p := client.Points{Series: client.Series{Name: fmt.Sprint("s", i%sensors), Labels: map[string]string{"turbine": fleet.Turbine(i / sensors)}}}
	denseFrom := s.end.Add(-denseFor).UnixNano()
	if from < denseFrom {
		p.T, p.V = s.sparse.Append(nil, nil, i, max(from, s.end.Add(-history).UnixNano()), denseFrom)
	}
	p.T, p.V = s.dense.Append(p.T, p.V, i, max(from, denseFrom), s.now)
	return p
}

// write sends all points from a time on, so many series in each request.
func (s *site) write(ctx context.Context, from int64, each int) error {
	var group errgroup.Group
	group.SetLimit(4)
	for first := 0; first < s.Turbines*sensors; first += each {
		group.Go(func() error {
			batch := make([]client.Points, each)
			for i := range batch {
				batch[i] = s.points(first+i, from)
			}
			_, err := s.WriteBulk(ctx, batch)
			return err
		})
	}
	return group.Wait()
}

func (s *site) load(ctx context.Context) error {
	if err := errors.Join(s.write(ctx, 0, sensors), s.Seal(ctx)); err != nil {
		return err
	}
	return rig.WaitFinished(ctx, s.Target)
}

// prepare writes a turn's points, ten seconds of them at a time.
func (s *site) prepare(ctx context.Context, p phase) (err error) {
	for end := s.now + int64(p.writes); s.now < end && err == nil; {
		from := s.now
		s.now = min(end, from+int64(10*time.Second))
		err = s.write(ctx, from, s.Turbines*sensors)
	}
	if p.seals && err == nil {
		err = s.Seal(ctx)
	}
	time.Sleep(p.rest)
	return err
}

func (s *site) measure(ctx context.Context, p phase) error {
	var cpu, wall rig.Rounds
	var rounds, calls int64
	borrowed := s.borrowingCalls(ctx)
	for range p.turns {
		err := s.prepare(ctx, p)
		before, failed := rig.CPUTime(s.Target)
		answers, began := make([]*client.Chart, p.boards), time.Now()
		for i := 0; i < p.boards && err == nil; i++ {
			answers[i], err = s.Chart(ctx, s.request(p))
		}
		took := time.Since(began)
		after, failedAfter := rig.CPUTime(s.Target)
		if err := errors.Join(err, failed, failedAfter); err != nil {
			return err
		}
		cpu, wall = append(cpu, (after-before).Seconds()*1e3/float64(p.boards)), append(wall, took.Seconds()*1e3/float64(p.boards))
		for _, got := range answers {
			rounds, calls = rounds+got.Cost.Rounds, calls+got.Cost.Requests
			s.note(got)
		}
		if err := s.check(answers[0]); err != nil {
			return err
		}
	}
	boards := float64(p.turns * p.boards)
	fmt.Printf("| %s | %s | %.1f | %.2f | %.1f | %.1f |\n", p.name, cpu, wall.Median(), float64(rounds)/boards, float64(calls)/boards,
		(s.borrowingCalls(ctx)-borrowed)/boards)
	return nil
}

func (s *site) request(p phase) *client.ChartRequest {
	var names []string
	for _, i := range p.turbines() {
		names = append(names, fleet.Turbine(i))
	}
	start, end := p.span()
	gaps := s.Gaps
	if s.boards++; p.unkept {
		gaps = 24*time.Hour + time.Duration(s.boards)
	}
	return &client.ChartRequest{
		Scope:  client.Scope{Selectors: []string{fmt.Sprintf("{turbine=~%q}", strings.Join(names, "|"))}, Start: client.Nanos(start), End: client.Nanos(end)},
		Method: s.Method, Points: 1500, Grid: true, Gaps: gaps,
	}
}

func (s *site) note(got *client.Chart) {
	for _, line := range got.Lines {
		for _, part := range []any{line.RawPoints, line.T, line.V, line.Gaps} {
			_ = binary.Write(s.digest, binary.LittleEndian, part) // a digest takes all
		}
	}
}

// check holds one line of an answer to the reference.
func (s *site) check(got *client.Chart) error {
	if len(got.Lines) != sensors*boardTurbines {
		return fmt.Errorf("got %d lines", len(got.Lines))
	}
	line := got.Lines[s.checked*37%len(got.Lines)]
	var turbine, sensor int
	if _, err := fmt.Sscanf(line.Labels["turbine"]+line.Name, "T%ds%d", &turbine, &sensor); err != nil {
		return err
	}
	raw := s.points(turbine*sensors+sensor, got.Start)
	t, v := reference.OnGrid(chart.Method(s.Method), raw.T, raw.V, chart.Grid{Start: got.Start, End: got.End, Step: got.Step}, 1500)
	if !awkward.Same(line.T, line.V, t, v) {
		return fmt.Errorf("%v differs from the reference", line.Series)
	}
	s.checked++
	return nil
}

// borrowingCalls returns how many calls the replicas have made, which an answer's Cost leaves out.
func (s *site) borrowingCalls(ctx context.Context) (calls float64) {
	for _, url := range s.Local.URLs() {
		req, _ := http.NewRequestWithContext(ctx, http.MethodGet, url+"/metrics", nil)
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			return math.NaN()
		}
		text, err := io.ReadAll(resp.Body)
		if errors.Join(err, resp.Body.Close()) != nil {
			return math.NaN()
		}
		var own float64
		_, value, _ := strings.Cut(string(text), "\nshardline_query_borrowing_calls_total ")
		_, _ = fmt.Sscan(value, &own) // older programs make none
		calls += own
	}
	return calls
}
