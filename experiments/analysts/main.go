// Analysts loads a made-up fleet for the questions of compare.sh: turbines with power, wind and gearbox.
package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/alecthomas/kong"

	"github.com/shardline/shardline/client"
)

type fleet struct {
	URL         string        `required:"" help:"A node's address."`
	Measurement string        `default:"scada" help:"The table's name."`
	Turbines    int           `default:"40000" help:"In sites of 100."`
	Start       time.Time     `default:"2026-12-28T00:00:00Z" help:"The first point's time."`
	For         time.Duration `default:"168h" help:"The history's length."`
	Every       time.Duration `default:"10m" help:"The time between points."`
}

func main() {
	var f fleet
	kong.Parse(&f).FatalIfErrorf(f.load(context.Background()))
}

func (f *fleet) load(ctx context.Context) error {
	c, err := client.New(client.Config{URLs: []string{f.URL}, RetryFor: 5 * time.Minute})
	if err != nil {
		return err
	}
	defer c.Close()
	var times []int64
	for t := time.Duration(0); t < f.For; t += f.Every {
		times = append(times, f.Start.Add(t).UnixNano())
	}
	w := c.NewBulkWriter(ctx, client.BulkOptions{})
	for i := 0; i < f.Turbines && err == nil; i++ {
		labels := map[string]string{"_measurement": f.Measurement, "site": fmt.Sprint("S", i/100), "turbine": fmt.Sprint("T", i)}
		power, wind, gearbox := readings(uint64(i), len(times))
		err = errors.Join(
			w.Add(client.Series{Name: "power", Labels: labels}, times, power),
			w.Add(client.Series{Name: "wind", Labels: labels}, times, wind),
			w.Add(client.Series{Name: "gearbox", Labels: labels}, times, gearbox))
	}
	if _, failed := w.Close(); err != nil || failed != nil {
		return errors.Join(err, failed)
	}
	return c.Seal(ctx)
}

func readings(seed uint64, n int) (power, wind, gearbox []float64) {
	random, speed := rand.New(rand.NewPCG(seed, 1)), 8.0
	rounded := func(x, steps float64) float64 { return math.Round(x*steps) / steps }
	for range n {
		speed = max(0, speed+(8-speed)/20+random.NormFloat64())
		output := min(3000, 1.8*speed*speed*speed)
		wind, power = append(wind, rounded(speed, 100)), append(power, rounded(output, 10))
		gearbox = append(gearbox, rounded(45+output/120+3*random.NormFloat64(), 100))
	}
	return power, wind, gearbox
}
