package fleet

import "slices"

// unevenSensors returns 20 sensors, each on its own clock, that report from every 10 s to once an hour. Over 90 days a
// series has 100,000 points on average, but the median one has a quarter of that.
func unevenSensors() []sensor {
	every := func(name string, seconds int64, f format, s signal) sensor {
		return sensor{name: name, signal: s, format: f, period: seconds * second, jitter: 400 * millisecond, resolution: millisecond}
	}
	return slices.Concat(
		[]sensor{
			every("power", 10, oneDecimal, clipped(weather(1400, 700, 15), 0, 3000)),
			every("flow", 20, twoDecimals, weather(9, 3, 0.3)),
			every("pressure", 40, single, weather(120, 4, 0.2)),
		},
		numbered(3, every("current", 60, integer, weather(1200, 300, 8))),
		numbered(2, every("voltage", 120, oneDecimal, weather(690, 3, 0.4))),
		numbered(4, every("temperature", 300, oneDecimal, sticking(weather(55, 8, 0.05)))),
		numbered(3, every("level", 600, twoDecimals, walk)),
		numbered(2, every("energy", 900, oneDecimal, counter(40))),
		[]sensor{
			every("humidity", 1800, integer, weather(60, 15, 1)),
			every("battery", 3600, twoDecimals, weather(3.6, 0.1, 0.01)),
			every("status", 3600, integer, steps(6)),
		},
	)
}
