package fleet

import "slices"

// mixedSensors returns 60 sensors that make 75 points a second between them, each on its own clock.
// Their faults and coarseness follow public records of a weather station and of a machine tool.
func mixedSensors() []sensor {
	// polled takes the period and the jitter in milliseconds.
	polled := func(name string, period, jitter int64, f format, s signal) sensor {
		return sensor{name: name, signal: s, format: f, period: period * millisecond, jitter: jitter * millisecond, resolution: millisecond}
	}
	bearing := polled("bearing_temp", 1000, 15, oneDecimal, weather(55, 8, 0.05))
	bearing.keepOneIn = 4
	strain := polled("tower_strain", 2000, 5, full, weather(400, 60, 1))
	strain.resolution = 1000
	return slices.Concat(
		// Noisy float32. Power and pitch tie at their limits.
		[]sensor{
			polled("power", 500, 8, single, clipped(weather(1700, 900, 15), 0, 3000)),
			polled("wind_speed", 500, 8, single, clipped(weather(9, 3, 0.3), 0, 40)),
			polled("rotor_speed", 250, 4, single, clipped(weather(11, 2, 0.03), 0, 15)),
			polled("generator_speed", 250, 4, single, weather(1200, 150, 2)),
			polled("torque", 400, 4, single, weather(9000, 2000, 40)),
			polled("reactive_power", 1000, 15, single, weather(0, 80, 2)),
			polled("power_factor", 1000, 15, single, weather(0.95, 0.01, 0.001)),
			polled("grid_frequency", 1000, 15, single, weather(50, 0.03, 0.004)),
		},
		numbered(2, polled("vibration", 200, 4, single, weather(0.8, 0.1, 0.05))),
		numbered(3, polled("pitch", 500, 8, single, clipped(weather(2, 4, 0.05), 0, 90))),
		numbered(3, polled("voltage", 1000, 15, single, weather(690, 3, 0.4))),
		numbered(3, polled("current", 1000, 15, single, weather(1200, 300, 8))),
		numbered(3, polled("blade_load", 800, 8, single, weather(2500, 400, 25))),
		numbered(4, polled("cabinet_temp", 10_000, 60, single, weather(30, 4, 0.05))),

		// Stuck, and with sentinels. The windings' float32 values are the steps of a 12-bit converter.
		numbered(6, polled("winding_temp", 2000, 30, single, sticking(quantized(weather(75, 12, 0.05), 250.0/4095)))),
		[]sensor{
			polled("oil_pressure", 1000, 15, single, sticking(weather(3, 0.3, 0.01))),
			polled("brake_pressure", 1000, 15, single, failing(weather(120, 4, 0.2), 50_000, 3e38)),
			polled("gearbox_temp", 2000, 30, single, failing(weather(60, 6, 0.05), 2000, -9999)),
			polled("coolant_temp", 1250, 15, integer, failing(weather(30, 3, 0.4), 4, 0)),

			// Smooth.
			polled("wind_speed_mean", 1000, 15, single, weather(12, 2, 0)),
			polled("tower_tilt", 1000, 15, single, arc),
			polled("azimuth", 250, 4, twoDecimals, wrapped(counter(16.5), 360)),

			// Decimal, and then coarse: the anemometer has about 30 values and often rests at 0.
			polled("grid_power", 200, 4, oneDecimal, clipped(weather(1700, 900, 15), 0, 3000)),
			polled("wind_direction", 500, 8, oneDecimal, wrapped(weather(220, 60, 3), 360)),
			polled("air_pressure", 3000, 30, oneDecimal, weather(1013, 8, 0.05)),
			polled("air_temp", 3000, 30, oneDecimal, weather(10, 7, 0.04)),
			polled("anemometer", 1000, 15, oneDecimal, clipped(quantized(weather(1, 2, 0.4), 0.34), 0, 40)),
			polled("vane_sector", 1000, 15, integer, wrapped(quantized(weather(10, 4, 0.7), 1), 16)),

			// Counters and states.
			polled("energy", 1000, 15, oneDecimal, counter(0.4)),
			polled("revolutions", 1000, 15, integer, counter(0.2)),
			polled("run_seconds", 1050, 15, integer, meter(1.05)),
			polled("status", 1000, 15, integer, steps(6)),
			polled("power_limit", 1000, 15, integer, steps(3)),
			polled("yaw_angle", 1000, 15, integer, steps(360)),
			polled("brake_on", 1000, 15, integer, steps(2)),
		},
		numbered(6, bearing),
		numbered(2, strain),
	)
}
