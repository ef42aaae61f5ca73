package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Order is the order in time in which line protocol loads a history.
type Order string

// The orders. Threaded first stores and seals every other step of time, and then measures the rest.
// Jumbled is like Shuffled, but each request is of one device.
const (
	Oldest   Order = "oldest"
	Newest   Order = "newest"
	Shuffled Order = "shuffled"
	Threaded Order = "threaded"
	Jumbled  Order = "jumbled"
)

// lineRequest is the points of some devices in [start, end).
type lineRequest struct {
	devices    span
	start, end int64
}

// planLines cuts [start, end) into requests of about batchPoints. Each is as thin in time as the fleet
// allows, as live writes are, or is one device's post. The requests of before are sent first, and not measured.
func planLines(o *Options, start, end int64) (before, measured []lineRequest) {
	devices := o.Part.devices(o.Fleet)
	tick := math.Round(1e9 / o.Fleet.Rate(0))
	perTick := float64(devices.len()) * o.Fleet.DeviceRate() * tick / 1e9
	groups := min(devices.len(), max(1, int(math.Round(perTick/float64(o.BatchPoints)))))
	step := int64(tick * max(1, math.Round(float64(o.BatchPoints)/perTick)))
	if o.Traffic == Posts {
		groups, step = devices.len(), int64(o.WriteEvery)
	}
	if o.Lines == Jumbled {
		groups, step = devices.len(), int64(max(tick, float64(o.BatchPoints)/o.Fleet.DeviceRate()*1e9))
	}
	for at := start; at < end; at += step {
		list := &measured
		if o.Lines == Threaded && (at-start)/step%2 == 0 {
			list = &before
		}
		for g := range groups {
			*list = append(*list, lineRequest{devices.piece(g, groups), at, min(at+step, end)})
		}
	}
	switch o.Lines {
	case Newest:
		slices.Reverse(measured)
	case Shuffled, Jumbled:
		rand.New(rand.NewPCG(o.Seed, 0)).Shuffle(len(measured), func(i, j int) {
			measured[i], measured[j] = measured[j], measured[i]
		})
	case Oldest, Threaded:
	}
	return before, measured
}

// sendLines sends requests as fast as the cluster takes them, from the given number of workers.
func (r *run) sendLines(ctx context.Context, requests []lineRequest) error {
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range r.Workers {
		group.Go(func() error {
			w := newLineSender(r.target, r.Fleet, false)
			for i := next.Add(1) - 1; i < int64(len(requests)); i = next.Add(1) - 1 {
				w.render(requests[i])
				written := w.send(ctx, time.Now())
				if written.err != nil {
					return fmt.Errorf("load history: %w", written.err)
				}
				r.log.addWrite(written)
				r.progress(float64(i+1) / float64(len(requests)))
			}
			return nil
		})
	}
	return group.Wait()
}
