// Package demo simulates wind farms, second by second, for the demo and the manual's recipes.
//
// Unlike a fleet's, its signals depend on each other and on their past. The same start gives the same points.
package demo

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/client"
)

var sites = []string{"north", "south"}

// Farms are two sites, each with a mast and half of the turbines.
type Farms struct {
	devices []*device
	next    int64 // the Unix second that is to be simulated
}

// New returns farms whose first points are at start.
func New(turbines int, start time.Time) *Farms {
	f := &Farms{next: start.Unix()}
	add := func(measurement string, site int, label, name string, m machine) {
		labels := map[string]string{"_measurement": measurement, "site": sites[site], label: name}
		f.devices = append(f.devices, &device{labels: labels, weather: newWeather(site), machine: m})
	}
	for i := range turbines {
		add("scada", i*len(sites)/turbines, "turbine", fmt.Sprint("T", i+1), newTurbine(i+1))
	}
	for site := range min(turbines, len(sites)) {
		add("met", site, "mast", fmt.Sprint("M", site+1), newMast(site))
	}
	return f
}

// Store takes the points of one device. It is called from several goroutines.
type Store func(context.Context, []client.Points) (client.WriteResult, error)

// Advance simulates the whole seconds before end, and returns how many points it stored. Those of a failed call are lost.
func (f *Farms) Advance(ctx context.Context, end time.Time, store Store) (int64, error) {
	from, to := f.next, end.Unix()
	if to <= from {
		return 0, nil
	}
	f.next = to
	var stored atomic.Int64
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0)+1, 8))
	for _, d := range f.devices {
		group.Go(func() error {
			batch := d.run(from, to)
			if _, err := store(ctx, batch); err != nil {
				return err
			}
			for _, points := range batch {
				stored.Add(int64(len(points.T)))
			}
			return nil
		})
	}
	err := group.Wait()
	return stored.Load(), err
}

// A machine lives through one second of weather, and reports its readings.
type machine interface {
	step(w *weather, r *report)
}

// Each device works out its site's weather for itself, so that devices can run side by side.
type device struct {
	labels  map[string]string
	weather *weather
	machine machine
}

func (d *device) run(from, to int64) []client.Points {
	r := report{labels: d.labels}
	for r.second = from; r.second < to; r.second++ {
		d.weather.step(r.second)
		d.machine.step(d.weather, &r)
	}
	return r.batch
}

// report gathers one device's readings.
type report struct {
	labels map[string]string
	second int64
	batch  []client.Points
}

func (r *report) every(seconds int64) bool { return r.second%seconds == 0 }

func (r *report) number(name string, value float64, decimals int) {
	r.numberAfter(0, name, value, decimals)
}

func (r *report) numberAfter(delay time.Duration, name string, value float64, decimals int) {
	points, scale := r.stamp(name, delay), math.Pow10(decimals)
	points.V = append(points.V, math.Floor(float64(value*scale)+0.5)/scale)
}

func (r *report) text(name, value string) {
	points := r.stamp(name, 0)
	points.Text = append(points.Text, value)
}

// stamp adds a time to a field, and returns its points.
func (r *report) stamp(name string, delay time.Duration) *client.Points {
	i := 0
	for i < len(r.batch) && r.batch[i].Name != name {
		i++
	}
	if i == len(r.batch) {
		r.batch = append(r.batch, client.Points{Series: client.Series{Name: name, Labels: r.labels}})
	}
	r.batch[i].T = append(r.batch[i].T, r.second*1e9+int64(delay))
	return &r.batch[i]
}
