package fleet

import (
	"math"
	"slices"
)

// mixKinds are the kinds of signal on a device of the mix, each at 1 Hz, and how many sensors have each.
var mixKinds = []struct {
	sensors int
	sensor
}{
	{12, sensor{name: "noisy", signal: weather(50, 5, 0.1), format: twoDecimals}},
	{12, jittered(sensor{name: "noisy_jittered", signal: weather(1200, 300, 8), format: single})},
	{10, sensor{name: "quantised", signal: noisy(drifting(55, 8), 0.04), format: oneDecimal}},
	{4, sensor{name: "calculated", signal: seasonal(0.8, 0.05), format: full}},
	{4, sensor{name: "clamped", signal: clipped(weather(1700, 1300, 15), 0, 3000), format: oneDecimal}},
	{4, jittered(sensor{name: "clamped_jittered", signal: clipped(weather(2, 4, 0.05), 0, 90), format: twoDecimals})},
	{5, sensor{name: "stepped", signal: steps(360), format: integer}},
	{3, irregular(sensor{name: "stepped_irregular", signal: steps(6), format: integer})},
	{3, sensor{name: "counter_steady", signal: meter(1), format: integer}},
	{3, sensor{name: "counter_wobbling", signal: counter(0.4), format: oneDecimal}},
}

// jittered makes each reading up to 20 ms late, in whole microseconds.
func jittered(s sensor) sensor {
	s.jitter = 20 * millisecond
	return s
}

// irregular reports one reading in three, at any millisecond of its first 0.8 s.
func irregular(s sensor) sensor {
	s.jitter, s.resolution, s.keepOneIn = 800*millisecond, millisecond, 3
	return s
}

// mixSensors returns the 60 sensors of a device of the mix.
func mixSensors() (sensors []sensor) {
	for _, k := range mixKinds {
		k.period = second
		sensors = append(sensors, numbered(k.sensors, k.sensor)...)
	}
	return sensors
}

// mixShapes returns a fleet for each kind of signal in the mix, so that each can be measured by itself.
func mixShapes() (shapes []kind) {
	for _, k := range mixKinds {
		shapes = append(shapes, shape("mix_"+k.name, k.sensor))
	}
	return shapes
}

// tenMinuteSensors returns 20 statistics that a turbine reports together every ten minutes.
func tenMinuteSensors() []sensor {
	every := func(name string, f format, s signal) sensor {
		return sensor{name: name, signal: s, format: f, period: 10 * minute}
	}
	return slices.Concat(
		numbered(3, every("power", oneDecimal, clipped(noisy(weather(1400, 900, 0), 300), 0, 3000))),
		numbered(4, every("wind_speed", twoDecimals, clipped(weather(9, 3, 1), 0, 40))),
		numbered(6, every("temperature", oneDecimal, noisy(cycling(wave, 52_596, 40, 12), 1.5))),
		numbered(3, every("rotor_speed", single, weather(11, 2, 0.5))),
		numbered(2, every("energy", integer, counter(230))),
		numbered(2, every("status", integer, steps(6))),
	)
}

// seasonal is a sum of three sines, with periods of hours to days and no noise, as a model would calculate it.
func seasonal(mean, amplitude float64) signal {
	return func(key uint64, first int64, out []float64) {
		for i := range out {
			tick := first + int64(i) + int64(key>>44)
			sum := sine(tick, 604_801) + float64(0.5*sine(tick, 86_400)) + float64(0.1*sine(tick, 20_011))
			out[i] = mean + float64(amplitude*sum)
		}
	}
}

// sine is that of tick/period turns, to a few roundings. math.Sin differs in its last bit between processors.
func sine(tick, period int64) float64 {
	halfTurns := float64(2*(tick%period)) / float64(period)
	sign := 1.0
	if halfTurns >= 1 {
		halfTurns, sign = halfTurns-1, -1
	}
	x := float64(math.Pi * min(halfTurns, 1-halfTurns))
	series := 1.0 // Taylor's, from its last term
	for n := 22.0; n > 0; n -= 2 {
		series = 1 - float64(series*x*x/(n*(n+1)))
	}
	return sign * x * series
}
