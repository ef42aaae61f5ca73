package fleet

import (
	"fmt"
	"slices"
)

// kind is a type of device.
type kind struct {
	name         string
	usualDevices int
	sensors      []sensor
	outages      bool
	oneClock     bool // its sensors are read together, and so share their jitter
}

// Kinds lists the names that New takes:
//
//	scada     40 turbines of 60 mixed sensors, 1.25 Hz on average, with outages
//	mix       40 devices of 60 sensors at 1 Hz: noisy, quantised, clamped, stepped, counting and calculated
//	mixed     40 turbines like those, but each sensor has its own clock, and most give float32
//	uneven    600 devices of 20 sensors that report from every 10 s to once an hour
//	plant     40 units of a process plant, whose sensors are mostly smooth, periodic or ramp-like
//	wide      40,000 devices of 60 fields, all at 1.25 Hz
//	lines     like wide, but each line has one timestamp that is up to 20 ms late, in nanoseconds
//	tenminute 10 turbines of 20 statistics of ten minutes, for histories of many years
//	thin      2.4 million devices of one field, at 1.25 Hz
//	fast      one series at 100 Hz
//
// and the Shapes. Each kind of signal in the mix is a shape too, such as mix_clamped.
func Kinds() []string {
	names := make([]string, len(kinds))
	for i, k := range kinds {
		names[i] = k.name
	}
	return names
}

// Shapes lists the kinds that have 200 devices of one field, each kind one shape of signal. The
// first is the noisy walk. All run at 1 Hz, but some report only a part of their readings.
func Shapes() []string { return Kinds()[len(kinds)-len(shapes):] }

var kinds = slices.Concat([]kind{
	{name: "scada", usualDevices: 40, sensors: turbineSensors(), outages: true},
	{name: "mix", usualDevices: 40, sensors: mixSensors(), outages: true},
	{name: "mixed", usualDevices: 40, sensors: mixedSensors(), outages: true},
	{name: "uneven", usualDevices: 600, sensors: unevenSensors(), outages: true},
	{name: "plant", usualDevices: 40, sensors: plantSensors(), outages: true},
	{name: "wide", usualDevices: 40_000, sensors: numbered(60, plainSensor)},
	{name: "lines", usualDevices: 40_000, sensors: numbered(60, lineSensor), oneClock: true},
	{name: "tenminute", usualDevices: 10, sensors: tenMinuteSensors(), outages: true},
	{name: "thin", usualDevices: 2_400_000, sensors: []sensor{plainSensor}},
	{name: "fast", usualDevices: 1, sensors: []sensor{
		{name: "vibration", signal: weather(0, 1, 0.1), format: twoDecimals, period: 10 * millisecond},
	}},
}, shapes)

var plainSensor = sensor{name: "value", signal: weather(50, 5, 0.1), format: twoDecimals, period: 800 * millisecond}

var lineSensor = sensor{
	name: "value", signal: weather(50, 5, 0.1), format: twoDecimals, period: 800 * millisecond,
	jitter: 20 * millisecond, jitterUnit: 1,
}

var shapes = append([]kind{
	shape("walk", sensor{signal: walk, format: twoDecimals}),
	shape("counter", sensor{signal: counter(20), format: integer}),
	shape("ramp", sensor{signal: ramp}),
	shape("flat", sensor{signal: flat}),
	shape("arc", sensor{signal: arc}),
	shape("bits", sensor{signal: randomBits}),
	shape("sentinel", sensor{signal: failing(walk, 1000, 3e38), format: twoDecimals}),
	shape("jitter", sensor{signal: walk, format: twoDecimals, jitter: 20 * millisecond}),
	shape("sparse", sensor{signal: walk, format: twoDecimals, keepOneIn: 60}),
	shape("subnormal", sensor{signal: scaled(walk, 0x1p-1040)}),
}, mixShapes()...)

func shape(name string, s sensor) kind {
	s.name, s.period = "value", second
	return kind{name: name, usualDevices: 200, sensors: []sensor{s}}
}

// numbered returns n copies of a sensor, named name_1 and so on.
func numbered(n int, s sensor) []sensor {
	copies := slices.Repeat([]sensor{s}, n)
	for i := range copies {
		copies[i].name = fmt.Sprintf("%s_%d", s.name, i+1)
	}
	return copies
}

// turbineSensors returns 60 sensors that make 75 points a second between them.
func turbineSensors() []sensor {
	const jitter = 8 * millisecond
	temperature := weather(55, 8, 0.05)
	return slices.Concat(
		[]sensor{
			{name: "power", signal: clipped(weather(1400, 700, 15), 0, 3000), format: oneDecimal, period: second},
			{name: "wind_speed", signal: clipped(weather(9, 3, 0.3), 0, 40), format: twoDecimals, period: second},
			{name: "wind_direction", signal: weather(220, 30, 3), format: oneDecimal, period: second, jitter: jitter},
			{name: "rotor_speed", signal: clipped(weather(11, 2, 0.03), 0, 15), format: twoDecimals, period: 200 * millisecond},
			{name: "generator_speed", signal: weather(1200, 150, 2), format: integer, period: 200 * millisecond},
			{name: "torque", signal: weather(9000, 2000, 40), format: single, period: 500 * millisecond},
			{name: "reactive_power", signal: weather(0, 80, 2), format: single, period: second},
			{name: "power_factor", signal: weather(0.95, 0.01, 0.001), format: full, period: second},
			{name: "grid_frequency", signal: weather(50, 0.03, 0.004), format: twoDecimals, period: second},
			{name: "energy", signal: counter(0.4), format: oneDecimal, period: second},
			{name: "revolutions", signal: counter(0.2), format: integer, period: second},
			{name: "status", signal: steps(6), format: integer, period: second},
			{name: "power_limit", signal: steps(3), format: integer, period: second},
			{name: "yaw_angle", signal: steps(360), format: integer, period: second},
			{name: "oil_pressure", signal: sticking(weather(3, 0.3, 0.01)), format: twoDecimals, period: second},
			{name: "brake_pressure", signal: failing(weather(120, 4, 0.2), 50_000, 3e38), format: single, period: second},
		},
		numbered(3, sensor{name: "vibration", signal: weather(0, 0.1, 0.15), format: twoDecimals, period: 100 * millisecond}),
		numbered(3, sensor{name: "pitch", signal: clipped(weather(3, 4, 0.05), 0, 90), format: oneDecimal, period: 500 * millisecond}),
		numbered(3, sensor{name: "voltage", signal: weather(690, 3, 0.4), format: oneDecimal, period: second}),
		numbered(3, sensor{name: "current", signal: weather(1200, 300, 8), format: integer, period: second, jitter: jitter}),
		numbered(6, sensor{name: "winding_temp", signal: sticking(temperature), format: oneDecimal, period: second}),
		numbered(8, sensor{name: "bearing_temp", signal: temperature, format: oneDecimal, period: second, jitter: jitter, keepOneIn: 8}),
		numbered(12, sensor{name: "cabinet_temp", signal: weather(30, 4, 0.05), format: single, period: 10 * second, jitter: jitter}),
		numbered(6, sensor{name: "tower_strain", signal: weather(400, 60, 1), format: full, period: minute}),
	)
}
