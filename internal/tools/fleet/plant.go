package fleet

import "slices"

// plantSensors returns 60 sensors of a process plant that make 75 points a second between them. Two thirds are smooth,
// periodic or ramp-like, so a chart's picks can lie nearly anywhere in their buckets.
func plantSensors() []sensor {
	// A controller scans its own inputs on an exact clock, and polls the others. Periods are in milliseconds.
	scanned := func(name string, period int64, f format, s signal) sensor {
		return sensor{name: name, signal: s, format: f, period: period * millisecond}
	}
	polled := func(name string, period int64, f format, s signal) sensor {
		c := scanned(name, period, f, s)
		c.jitter, c.resolution = 15*millisecond, millisecond
		return c
	}
	return slices.Concat(
		// Smooth: filtered, calculated, or following the day.
		numbered(3, scanned("filtered_temp", 1000, single, drifting(80, 10))),
		numbered(3, polled("filtered_flow", 1000, single, drifting(400, 60))),
		numbered(3, scanned("vessel_temp", 1000, twoDecimals, drifting(120, 15))),
		numbered(3, polled("ambient_temp", 2000, twoDecimals, noisy(cycling(wave, 43_200, 12, 7), 0.01))),
		numbered(2, polled("irradiance", 1000, oneDecimal, clipped(cycling(wave, 86_400, 100, 800), 0, 1000))),
		numbered(2, scanned("efficiency", 2000, full, drifting(0.8, 0.05))),

		// Periodic, from seconds to hours.
		numbered(2, scanned("shaft_angle", 250, oneDecimal, wrapped(counter(16.5), 360))),
		numbered(3, scanned("loop_pressure", 500, single, noisy(cycling(wave, 173.3, 6, 0.4), 0.004))),
		numbered(3, polled("receiver_pressure", 1000, twoDecimals, noisy(cycling(sawtooth, 611.7, 7, 0.5), 0.005))),
		numbered(3, polled("tank_level", 1000, single, noisy(cycling(triangle, 20_011, 50, 35), 0.01))),
		numbered(2, scanned("stroke", 500, twoDecimals, cycling(triangle, 97, 250, 250))),
		numbered(2, scanned("heater_on", 1000, integer, clipped(cycling(wave, 900.5, 0.5, 1000), 0, 1))),

		// Ramps.
		numbered(3, scanned("totalizer", 1000, twoDecimals, counter(1.7))),
		numbered(2, polled("uptime", 1000, integer, meter(1))),
		numbered(2, scanned("batch_seconds", 1000, integer, wrapped(meter(1), 28_800))),
		numbered(2, scanned("setpoint", 1000, single, clipped(cycling(triangle, 50_000, 150, 160), 60, 240))),

		// Noisy.
		numbered(3, scanned("motor_current", 250, oneDecimal, weather(120, 20, 1))),
		numbered(8, polled("line_pressure", 1000, single, weather(6, 0.5, 0.02))),
		numbered(5, scanned("flow", 1000, twoDecimals, weather(40, 6, 0.3))),
		numbered(4, polled("valve_state", 800, integer, steps(3))),
	)
}

// A form is one period of a signal between -1 and 1, for a phase from 0 to 1.
type form func(phase float64) float64

// wave is within 0.2% of a sine.
func wave(phase float64) float64 {
	x := float64(2*phase) - 1
	y := float64(4 * x * (1 - max(x, -x)))
	return y * (0.775 + float64(0.225*max(y, -y)))
}

func triangle(phase float64) float64 { return float64(4*max(phase-0.5, 0.5-phase)) - 1 }
func sawtooth(phase float64) float64 { return float64(2*phase) - 1 }

// cycling repeats a form every so many ticks.
func cycling(f form, ticks, mean, amplitude float64) signal {
	return func(key uint64, first int64, out []float64) {
		for i := range out {
			turns := float64(first+int64(i)+int64(key>>44)) / ticks
			out[i] = mean + float64(amplitude*f(turns-float64(int64(turns))))
		}
	}
}

// drifting wanders over hours and days, with no noise and no corners.
func drifting(mean, deviation float64) signal {
	eased := func(key uint64, tick int64, shift uint) float64 {
		key += uint64(shift) << 56
		a, b := normal(hash(key, tick>>shift)), normal(hash(key, tick>>shift+1))
		x := float64(float64(tick&(1<<shift-1)) / float64(int64(1)<<shift))
		return a + float64((b-a)*x*x*(3-float64(2*x)))
	}
	return func(key uint64, first int64, out []float64) {
		for i := range out {
			tick := first + int64(i)
			sum := float64(0.9*eased(key, tick, 16)) + float64(0.4*eased(key, tick, 13)) + float64(0.05*eased(key, tick, 10))
			out[i] = mean + float64(deviation*sum)
		}
	}
}

// noisy adds white noise to a signal.
func noisy(s signal, noise float64) signal {
	return func(key uint64, first int64, out []float64) {
		s(key, first, out)
		for i := range out {
			out[i] += float64(noise * normal(hash(key, first+int64(i))))
		}
	}
}
