package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
)

// patience is how long a viewer waits before it counts a dashboard as failed.
const patience = 20 * time.Second

// mostOpen bounds the dashboards that are open at once, and so the memory of a generator that cannot keep up.
const mostOpen = 8192

var errTooManyOpen = fmt.Errorf("not sent, as the generator had %d dashboards open", mostOpen)

// draw returns a dashboard that is due at the given time.
func (r *run) draw(w *workload, class int, due time.Time) dashboard {
	last := r.loadedUntil
	if r.live() {
		last = due.UnixNano()
	}
	d := w.draw(class, r.origin, last, r.live())
	d.due = due
	return d
}

// arrive opens dashboards at random moments until ctx ends, whether or not earlier ones have been
// answered. It returns when all have been, or when outer ends.
func (r *run) arrive(ctx, outer context.Context, perSecond float64) {
	var open sync.WaitGroup
	w := newWorkload(r.Fleet, r.Classes, r.Uniform)
	for due := time.Now(); perSecond > 0; {
		due = due.Add(time.Duration(w.ExpFloat64() / perSecond * 1e9))
		d := r.draw(w, w.drawClass(), due)
		if !sleepUntil(ctx, due) {
			break
		}
		open.Go(func() { r.open(outer, d) })
	}
	open.Wait()
}

// burst opens a burst of dashboards from now on, and returns when all are answered.
func (r *run) burst(ctx context.Context, size int) {
	var open sync.WaitGroup
	w, began := newWorkload(r.Fleet, r.Classes, r.Uniform), time.Now()
	site := newWorkload(r.Fleet.FirstSite(), r.Classes, r.Uniform)
	for range size {
		from := w
		if w.Float64() < r.BurstAtSite {
			from = site
		}
		d := r.draw(from, w.drawClass(), began.Add(rand.N(r.BurstWithin+1)))
		d.burst = true
		open.Go(func() {
			if sleepUntil(ctx, d.due) {
				r.open(ctx, d)
			}
		})
	}
	open.Wait()
}

// open asks for a dashboard, all panels at once, and logs its wait from when it was due.
func (r *run) open(ctx context.Context, d dashboard) opened {
	result := opened{class: d.class, burst: d.burst, series: d.board.width()}
	result.due = d.due
	defer r.openNow.Add(-1)
	if r.openNow.Add(1) > mostOpen {
		result.done, result.err = d.due.Add(patience), errTooManyOpen
		r.log.addDashboard(result)
		return result
	}
	var last arrival
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, arrivalKey{}, &last), patience)
	defer cancel()
	if r.Clients > 0 {
		ctx = context.WithValue(ctx, clientKey{}, fmt.Sprint("bench-", rand.IntN(r.Clients)))
	}
	checked := r.checker.wants(d.class)
	panels := d.board.panels(r.Panels)
	if r.PanelSeries > 0 {
		panels = d.board.panelsOf(r.PanelSeries)
	}
	costs := make([]client.Cost, len(panels))
	var group errgroup.Group
	for i, panel := range panels {
		group.Go(func() (err error) {
			costs[i], err = r.openPanel(ctx, d, panel, checked, len(panels))
			return err
		})
	}
	result.err = group.Wait()
	result.done = time.Now()
	if at := last.at.Load(); at != nil && result.err == nil {
		result.done = *at
	}
	for _, c := range costs {
		result.cost.add(c)
	}
	r.log.addDashboard(result)
	return result
}

func (r *run) openPanel(ctx context.Context, d dashboard, panel board, checked bool, panels int) (client.Cost, error) {
	req := &client.ChartRequest{Method: client.Method(r.Method), Points: r.Points, Grid: r.Grid, JSON: r.JSON, Arrow: r.Arrow, Discard: !checked}
	panel.name(r.Fleet, req)
	req.Start, req.End = client.Nanos(d.start), client.Nanos(d.end)
	if r.Gaps {
		req.Gaps = time.Duration(r.question(d, r.Method).VisibleGap())
	}
	var claims []claim
	if checked {
		claims = r.claimsOf(d, panel, r.Method)
	}
	answer, err := r.target.client(r.NoRetry).Chart(ctx, req)
	if err != nil {
		return client.Cost{}, err
	}
	defer answer.Release()
	if checked {
		r.checker.keep(claims, answer.Lines, (r.CheckSeries+panels-1)/panels)
	}
	return answer.Cost, nil
}

// question returns a dashboard's request, without its series.
func (r *run) question(d dashboard, method chart.Method) *chart.Request {
	return &chart.Request{Scope: chart.Scope{Start: d.start, End: d.end}, Method: method, Points: r.Points, Grid: r.Grid}
}

// claimsOf returns what an answer must say of each of a panel's series, if it is asked for now.
func (r *run) claimsOf(d dashboard, panel board, method chart.Method) (claims []claim) {
	g := r.question(d, method).Drawn()
	for _, i := range panel.series(r.Fleet) {
		device := i / r.Fleet.Fields()
		c := claim{series: i, method: method, start: g.Start, end: g.End, step: g.Step, origin: r.origin, ackedUntil: r.ackedUntil(device), asked: time.Now()}
		c.holed = r.Traffic == Posts && flaky(device) && c.ackedUntil < c.end
		claims = append(claims, c)
	}
	return claims
}

// ackedUntil returns the time before which a device's points are known to be stored.
func (r *run) ackedUntil(device int) int64 {
	if r.feed != nil {
		if t, ok := r.feed.ackedUntil(device); ok {
			return t
		}
	}
	if own := r.Part.devices(r.Fleet); r.End.IsZero() && (device < own.from || device >= own.to) {
		return r.origin // another generator's progress is not known
	}
	return r.loadedUntil
}
