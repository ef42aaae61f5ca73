package derived

import (
	"math"
	"math/rand/v2"

	"github.com/shardline/shardline/internal/sampling/reference"
)

// Turbine makes up the fields of one at 1 Hz, for benchmarks. Its power follows the wind, and one sensor is on a clock of its own. It has an
// outage, and with an odd seed its times are uneven.
func Turbine(seed uint64, start int64, seconds int) map[string]reference.Signal {
	rng, fields := rand.New(rand.NewPCG(seed, 46)), map[string]reference.Signal{}
	var clock, ownClock []int64
	values, wind, heat, outage := [5][]float64{}, 8.0, 50.0, rng.IntN(seconds)
	for i := range seconds {
		if i >= outage && i < outage+seconds/50 {
			continue
		}
		wind += (8-wind)/2000 + rng.NormFloat64()/10
		power := min(3000, 2*math.Pow(max(0, wind-3), 3))
		heat += (40+power/80-heat)/600 + rng.NormFloat64()/50
		ambient := 10 + 8*math.Sin(float64(i)/13751) + rng.NormFloat64()/10
		t := start + int64(i)*1e9
		clock, ownClock = append(clock, t+rng.Int64N(1+20*int64(seed%2))*1e6), append(ownClock, t+4e8+rng.Int64N(20)*1e6)
		for k, x := range [5]float64{wind, power, heat, ambient, ambient} {
			values[k] = append(values[k], math.Round(100*x)/100)
		}
	}
	for k, name := range []string{"wind", "power", "bearing", "ambient"} {
		fields[name] = reference.Signal{T: clock, V: values[k]}
	}
	fields["outside"] = reference.Signal{T: ownClock, V: values[4]}
	return fields
}
