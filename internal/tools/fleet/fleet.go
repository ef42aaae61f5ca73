// Package fleet makes up sensor data for benchmarks and tests.
//
// A series is a pure function of the seed, its index and the time, so any range can be made again
// to check an answer. The bits are equal on every machine: a product that feeds a sum is wrapped in
// float64(), which forbids the compiler to fuse the two.
package fleet

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/model/series"
)

const devicesPerSite = 10

// Fleet is a number of devices that all have the same sensors. It is safe for concurrent use.
// Series are numbered from zero, device after device.
type Fleet struct {
	kind
	devices int
	seed    uint64
}

// New returns a fleet of one of the Kinds. With zero devices it has the kind's usual size.
func New(name string, devices int, seed uint64) (*Fleet, error) {
	i := slices.IndexFunc(kinds, func(k kind) bool { return k.name == name })
	if i < 0 {
		return nil, fmt.Errorf("unknown fleet %q: want one of %s", name, strings.Join(Kinds(), ", "))
	}
	if devices < 0 {
		return nil, fmt.Errorf("a fleet cannot have %d devices", devices)
	}
	if devices == 0 {
		devices = kinds[i].usualDevices
	}
	return &Fleet{kind: kinds[i], devices: devices, seed: seed}, nil
}

// Widened returns a fleet whose devices have so many sensors like these, which report once a second on average.
func (f *Fleet) Widened(fields int) *Fleet {
	wide := *f
	wide.sensors = make([]sensor, fields)
	for i := range wide.sensors {
		wide.sensors[i] = *f.sensor(i)
		wide.sensors[i].name += "_" + string(rune('a'+i/f.Fields()))
	}
	slower := wide.DeviceRate() / float64(fields)
	for i := range wide.sensors {
		wide.sensors[i].period = int64(float64(wide.sensors[i].period)*slower) / millisecond * millisecond
	}
	return &wide
}

// FirstSite returns those of the fleet's devices. Their series keep their numbers.
func (f *Fleet) FirstSite() *Fleet { return &Fleet{f.kind, min(f.devices, devicesPerSite), f.seed} }

// Name returns the fleet's kind, which is also the _measurement of its series.
func (f *Fleet) Name() string { return f.name }

// Devices returns the number of devices.
func (f *Fleet) Devices() int { return f.devices }

// Fields returns the number of series on each device.
func (f *Fleet) Fields() int { return len(f.sensors) }

// Len returns the number of series.
func (f *Fleet) Len() int { return f.devices * len(f.sensors) }

// Series names series i.
func (f *Fleet) Series(i int) series.Series {
	device := i / f.Fields()
	return series.Series{Name: f.sensor(i).name, Device: series.NewDevice(map[string]string{
		"_measurement": f.name,
		"site":         "S" + strconv.Itoa(device/devicesPerSite),
		"turbine":      Turbine(device),
	})}
}

// Turbine returns a device's turbine label, which no other device of its fleet has.
func Turbine(device int) string { return "T" + strconv.Itoa(device) }

// Index returns the number of s, if it is in the fleet.
func (f *Fleet) Index(s series.Series) (int, bool) {
	device, err := strconv.Atoi(strings.TrimPrefix(series.Value(s.Device, "turbine"), "T"))
	field, found := f.Find(s.Name)
	if err != nil || device < 0 || device >= f.devices || !found {
		return 0, false
	}
	i := device*f.Fields() + field
	return i, f.Series(i) == s
}

// Find returns the number of the first device's series with a name.
func (f *Fleet) Find(name string) (int, bool) {
	i := slices.IndexFunc(f.sensors, func(c sensor) bool { return c.name == name })
	return i, i >= 0
}

// Rate returns about how many points series i has in a second.
func (f *Fleet) Rate(i int) float64 {
	s := f.sensor(i)
	return 1e9 / float64(s.period) / float64(max(1, s.keepOneIn))
}

// DeviceRate returns about how many points one device has in a second.
func (f *Fleet) DeviceRate() float64 {
	rate := 0.0
	for i := range f.sensors {
		rate += f.Rate(i)
	}
	return rate
}

// Append appends the points of series i in [start, end), in time order. Nothing exists before 1970.
func (f *Fleet) Append(t []int64, v []float64, i int, start, end int64) ([]int64, []float64) {
	start = max(start, 0)
	key := hash(hash(f.seed, 1), int64(i))
	deviceKey := hash(hash(f.seed, 2), int64(i/f.Fields()))
	timeKey := hash(key, -1)
	if f.oneClock {
		timeKey = hash(deviceKey, -1)
	}
	if !f.outages {
		return f.sensor(i).appendPoints(t, v, key, timeKey, start, end)
	}
	for start < end {
		from, to := nextOutage(deviceKey, start)
		t, v = f.sensor(i).appendPoints(t, v, key, timeKey, start, min(from, end))
		start = to
	}
	return t, v
}

func (f *Fleet) sensor(i int) *sensor { return &f.sensors[i%len(f.sensors)] }

// nextOutage returns the first outage that ends after t. One day in eight has one, of 5 to 90 minutes.
func nextOutage(deviceKey uint64, t int64) (from, to int64) {
	for d := t / day; ; d++ {
		h := hash(deviceKey, d)
		from = d*day + int64(h>>8%(22*3600))*second
		to = from + int64(300+h>>40%5100)*second
		if h%8 == 0 && to > t {
			return from, to
		}
	}
}
