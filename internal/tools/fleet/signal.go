package fleet

import "math"

// A signal fills out with its values at the ticks from first on. The key tells series apart.
type signal func(key uint64, first int64, out []float64)

// hash is output n of the SplitMix64 generator with the given seed.
func hash(key uint64, n int64) uint64 {
	z := key + uint64(n)*0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// quantiles holds the standard normal distribution, rounded far above the last bits in which machines differ.
var quantiles = func() (q [4096]float32) {
	for i := range q {
		q[i] = float32(math.Round(math.Sqrt2*math.Erfinv(float64(2*i+1)/4096-1)*65536) / 65536)
	}
	return q
}()

// normal turns the low 12 bits of h into a standard normal number.
func normal(h uint64) float64 { return float64(quantiles[h%4096]) }

// The walk is built in blocks of walkTicks. That is 13 time constants, so the values at a block's
// two ends can be drawn independently, and joined by the process's exact bridge.
const (
	walkTicks     = 8192
	walkMean      = 50
	walkDeviation = 5
	walkNoise     = 0.1
	walkDecay     = 0.9983347214509387 // exp(-1/600)
)

// walkBridge[k] is the weight at tick k of a block's end: sinh(k/600) / sinh(walkTicks/600).
var walkBridge = func() (w [walkTicks]float64) {
	power := 1.0
	for k := range w {
		w[k] = 1/power - power
		power = float64(power * walkDecay)
	}
	for k := range w {
		w[k] /= 1/power - power
	}
	return w
}()

// walk is an Ornstein-Uhlenbeck process with a time constant of 600 ticks, plus white noise.
func walk(key uint64, first int64, out []float64) {
	step := walkDeviation * math.Sqrt(1-walkDecay*walkDecay)
	ends := hash(key, -2)
	for len(out) > 0 {
		block, skip := first/walkTicks, int(first%walkTicks)
		n := min(len(out), walkTicks-skip)
		x := walkDeviation * normal(hash(ends, block))
		for k := range walkTicks {
			h := hash(key, block*walkTicks+int64(k))
			if i := k - skip; i >= 0 && i < n {
				out[i] = float64(x) + float64(walkNoise*normal(h>>12))
			}
			x = float64(x*walkDecay) + float64(step*normal(h))
		}
		miss := float64(walkDeviation*normal(hash(ends, block+1))) - x
		for i := range n {
			out[i] += walkMean + float64(miss*walkBridge[skip+i])
		}
		first, out = first+int64(n), out[n:]
	}
}

// swell is random straight lines between knots that lie 1<<shift ticks apart, with a deviation near 1.
func swell(key uint64, tick int64, shift uint) float64 {
	key += uint64(shift) << 56
	a, b := normal(hash(key, tick>>shift)), normal(hash(key, tick>>shift+1))
	return a + float64((b-a)*float64(tick&(1<<shift-1))/float64(int64(1)<<shift))
}

// weather wanders at every scale from 16 ticks to days, with white noise on top. Any one tick is cheap.
func weather(mean, deviation, noise float64) signal {
	const knotTicks = 16
	knot := func(key uint64, tick int64) float64 {
		sum := float64(0.8*swell(key, tick, 17)) + float64(0.7*swell(key, tick, 13)) +
			float64(0.5*swell(key, tick, 10)) + float64(0.25*swell(key, tick, 7)) + float64(0.1*swell(key, tick, 4))
		return mean + float64(deviation*sum)
	}
	return func(key uint64, first int64, out []float64) {
		at := first - first%knotTicks
		from, to := knot(key, at), knot(key, at+knotTicks)
		for i := range out {
			tick := first + int64(i)
			if tick == at+knotTicks {
				at, from, to = tick, to, knot(key, tick+knotTicks)
			}
			out[i] = from + float64((to-from)*float64(tick-at)/knotTicks) + float64(noise*normal(hash(key, tick)))
		}
	}
}

// scaled multiplies a signal by a factor.
func scaled(s signal, factor float64) signal {
	return func(key uint64, first int64, out []float64) {
		s(key, first, out)
		for i := range out {
			out[i] *= factor
		}
	}
}

// clipped limits a signal, as rated power limits a turbine.
func clipped(s signal, low, high float64) signal {
	return func(key uint64, first int64, out []float64) {
		s(key, first, out)
		for i, v := range out {
			out[i] = min(max(v, low), high)
		}
	}
}

// quantized rounds a signal to whole steps, as a converter of few bits does.
func quantized(s signal, step float64) signal {
	return func(key uint64, first int64, out []float64) {
		s(key, first, out)
		for i, v := range out {
			out[i] = math.Floor(v/step+0.5) * step
		}
	}
}

// wrapped takes a signal modulo a full turn, as a compass does.
func wrapped(s signal, turn float64) signal {
	return func(key uint64, first int64, out []float64) {
		s(key, first, out)
		for i, v := range out {
			out[i] = v - float64(turn*math.Floor(v/turn))
		}
	}
}

// sticking freezes a signal for one stretch of 4,096 ticks in sixteen.
func sticking(s signal) signal {
	const shift = 12
	return func(key uint64, first int64, out []float64) {
		for len(out) > 0 {
			stretch := first >> shift
			part := out[:min(int64(len(out)), (stretch+1)<<shift-first)]
			if hash(^key, stretch)%16 == 0 {
				s(key, stretch<<shift, part[:1])
				for i := range part {
					part[i] = part[0]
				}
			} else {
				s(key, first, part)
			}
			first, out = first+int64(len(part)), out[len(part):]
		}
	}
}

// failing replaces one reading in oneIn by a sentinel, as a broken sensor does.
func failing(s signal, oneIn uint64, sentinel float64) signal {
	return func(key uint64, first int64, out []float64) {
		s(key, first, out)
		limit := math.MaxUint64 / oneIn
		for i := range out {
			if hash(^key, first+int64(i)) < limit {
				out[i] = sentinel
			}
		}
	}
}

// steps holds one of several levels, and draws again once in every 1,024 ticks.
func steps(levels uint64) signal {
	return func(key uint64, first int64, out []float64) {
		for i := range out {
			tick := first + int64(i)
			stretch := (tick - int64(hash(key, tick>>10)>>54)) >> 10
			out[i] = float64(hash(^key, stretch) >> 32 * levels >> 32)
		}
	}
}

// counter never falls. It gains perTick on average, at a pace that wanders.
func counter(perTick float64) signal {
	return func(key uint64, first int64, out []float64) {
		for i := range out {
			tick := first + int64(i)
			// A swell changes by under 7.4 between knots, so the three slopes add up to less than 1.
			lead := float64(1024*swell(key, tick, 14)) + float64(8*swell(key, tick, 8)) + float64(0.03*normal(hash(key, tick)))
			out[i] = perTick * (float64(tick) + lead)
		}
	}
}

// ramp climbs by 0.01 a tick, and starts over about every 194 days at 1 Hz.
func ramp(key uint64, first int64, out []float64) {
	for i := range out {
		out[i] = float64((key+uint64(first)+uint64(i))%(1<<24)) / 100
	}
}

func flat(key uint64, _ int64, out []float64) {
	for i := range out {
		out[i] = float64(key%10000) / 100
	}
}

// arc is a noiseless wave of 65,536 ticks, within 0.2% of a sine. Nearly every point is on its bucket's hull.
func arc(key uint64, first int64, out []float64) {
	for i := range out {
		x := float64((key+uint64(first)+uint64(i))%65536)/32768 - 1
		y := float64(4 * x * (1 - math.Abs(x)))
		out[i] = 100 * y * (0.775 + float64(0.225*math.Abs(y)))
	}
}

// randomBits draws from every finite float64.
func randomBits(key uint64, first int64, out []float64) {
	for i := range out {
		h := hash(key, first+int64(i))
		if h>>52&0x7ff == 0x7ff {
			h ^= 1 << 62
		}
		out[i] = math.Float64frombits(h)
	}
}

// meter counts at an even pace, as a running-time meter does.
func meter(perTick float64) signal {
	return func(key uint64, first int64, out []float64) {
		for i := range out {
			out[i] = perTick * float64(first+int64(i)+int64(key>>44))
		}
	}
}
