package fold_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// habit is how one device reports. Its times are minutes, and ascend within each mode.
type habit func(rng *rand.Rand, device int, report func(mode int, at float64))

// changing reports at each mode's pace, changes its mode about every two hours, and then calls changed.
func changing(paces [2]float64, changed func(rng *rand.Rand, mode int, at float64, report func(int, float64))) habit {
	return func(rng *rand.Rand, _ int, report func(int, float64)) {
		for mode, at := 0, 0.0; at < 1440; {
			step := paces[mode]
			if report(mode, at); rng.Float64()*120 < step {
				mode = 1 - mode
				changed(rng, mode, at, report)
			}
			at += step
		}
	}
}

// lossy reports each ten minutes from a time of its own, and loses a share of its points.
func lossy(minutes, lost float64) habit {
	return func(rng *rand.Rand, _ int, report func(int, float64)) {
		for at := 10 * rng.Float64(); at < minutes; at += 10 {
			if rng.Float64() >= lost {
				report(0, at)
			}
		}
	}
}

// atRandom reports so many times a day, on average.
func atRandom(times float64) habit {
	return func(rng *rand.Rand, _ int, report func(int, float64)) {
		for at := 1440 / times * rng.ExpFloat64(); at < 1440; at += 1440 / times * rng.ExpFloat64() {
			report(0, at)
		}
	}
}

// relayed reports at a steady pace, and each point names the gateway that happened to pass it on.
func relayed(gateways int, pace, jitter float64) habit {
	return func(rng *rand.Rand, _ int, report func(int, float64)) {
		for at := pace * rng.Float64(); at < 1440; at += pace {
			report(rng.IntN(gateways), at+jitter*pace*rng.Float64())
		}
	}
}

// rotating reports each minute in the next of its modes. With some chance it is then down for up to an hour.
func rotating(modes int, failing float64) habit {
	return func(rng *rand.Rand, _ int, report func(int, float64)) {
		for i, at := 0, rng.Float64(); at < 1440; i, at = i+1, at+1 {
			if report(i%modes, at+0.01*rng.Float64()); rng.Float64() < failing {
				at += 10 + 50*rng.Float64()
			}
		}
	}
}

// closing reports as each turn begins, and a moment before the next.
func closing(rng *rand.Rand, _ int, report func(int, float64)) {
	for mode, at := 0, 0.0; at < 1440; mode = 1 - mode {
		report(mode, at)
		at += 1 + 59*rng.Float64()
		report(mode, at-1e-9/6)
	}
}

// polled is read by a collector that wakes at random, and looks at its clock for each device.
func polled(rng *rand.Rand, device int, report func(int, float64)) {
	atRandom(1000)(rand.New(rand.NewPCG(1, 11)), device, func(_ int, at float64) {
		if rng.IntN(8) > 0 {
			report(0, at+float64(device)*1e-6/60)
		}
	})
}

// inARing is one of ten devices, of which a collector reads one each six seconds. The first is down for an hour.
func inARing(_ *rand.Rand, device int, report func(int, float64)) {
	for at := range 1440 {
		if device > 0 || at/60 != 7 {
			report(0, float64(at)+float64(device)/10)
		}
	}
}

// turns goes round its modes, and stays in each for a number of points between two bounds.
type turns struct {
	points       [][2]int
	pace, jitter float64
	both         bool // the last point of a turn is in the next mode too
}

func (u turns) habit(rng *rand.Rand, _ int, report func(int, float64)) {
	if u.both {
		report(1, 0)
	}
	for mode, at := 0, 0.0; at < 1440; {
		for range u.points[mode][0] + rng.IntN(u.points[mode][1]-u.points[mode][0]+1) {
			report(mode, at+u.jitter*u.pace*rng.Float64())
			at += u.pace
		}
		if mode = (mode + 1) % len(u.points); u.both {
			report(mode, at-u.pace)
		}
	}
}

// nightly reports each half hour of a year, in another mode for 8 to 16 hours of each day.
func nightly(_ *rand.Rand, _ int, report func(int, float64)) {
	for i := range 48 * 365 {
		mode := 0
		if math.Abs(float64(i%48-24)) >= 12-4*math.Cos(float64(i)/48/365*2*math.Pi) {
			mode = 1
		}
		report(mode, 30*float64(i))
	}
}

// scanned looks at its value each minute, on the minute, and reports it if it has changed.
func scanned(changes float64) habit {
	return func(rng *rand.Rand, _ int, report func(int, float64)) {
		for at := range 1440 {
			if rng.Float64() < changes {
				report(0, float64(at))
			}
		}
	}
}

// meddled is a few devices on one clock, whose histories are erased and written again in spans of every length.
type meddled struct {
	*rand.Rand
	now    int
	ticks  [][]uint8 // of each device: bit 0 for a point on the tick, and three more for late ones after it
	jitter []bool
}

const meddledTick = 25e6

func (m *meddled) length(least, most int) int {
	return int(float64(least) * math.Pow(float64(most)/float64(least), m.Float64()))
}

func (m *meddled) span() (from, to int) {
	from = []int{m.now - m.length(4, m.now), m.IntN(m.now)}[m.IntN(3)/2]
	return from, min(m.now, from+[]int{1, m.length(1, 400), m.length(1, 1600)}[m.IntN(3)])
}

func (m *meddled) meddle(ticks []uint8) {
	from, to := m.span()
	fill := func(from, to int, late bool) {
		for k := from; k < min(to, m.now); k++ {
			if late {
				ticks[k] |= 2 << m.IntN(3)
			} else {
				ticks[k] |= 1
			}
		}
	}
	switch r := m.IntN(100); {
	case r < 20:
		for range 1 + m.IntN(20) {
			at, _ := m.span()
			at = []int{at, from}[m.IntN(2)]
			fill(at, at+1, m.IntN(4) > 0)
		}
	case r < 24:
		fill(from, from+12000, m.IntN(2) == 0)
	case r < 50:
		clear(ticks[from:to])
	case r < 75:
		clear(ticks[from:to])
		fill(from, to, false)
	case r < 85:
		clear(ticks[from:to])
		fill(from, (from+to)/2, false)
	case r < 88:
		clear(ticks[m.now-m.length(1, 300):])
	}
}

// step lets some time pass, and returns a range of ticks.
func (m *meddled) step() (first, last int) {
	const passed = 18
	m.now += passed
	from, to := m.span()
	together, last := m.IntN(6) == 0, []int{m.now, m.now - m.IntN(24000)}[m.IntN(2)]
	first = max(0, last-m.length(10, 4000))
	for d := range m.ticks {
		m.ticks[d] = append(m.ticks[d], slices.Repeat([]uint8{1}, m.now-len(m.ticks[d]))...)
		if m.meddle(m.ticks[d]); together && m.IntN(4) > 0 {
			clear(m.ticks[d][from:to])
		}
	}
	return first, last
}

func (m *meddled) points(first, last int) (all []fold.Series) {
	for d := range m.ticks {
		s := fold.Series{Series: series.Series{Name: "a", Device: series.NewDevice(map[string]string{"id": strconv.Itoa(d), "team": "a"})}}
		for k := first; k < last; k++ {
			for bit := range 4 {
				after := int64(bit) * meddledTick / 5
				if bit == 0 && m.jitter[d] {
					after = int64(uint64(k) * uint64(k) * 0x9e3779b97f4a7c15 >> 20 % (meddledTick / 2))
				}
				if m.ticks[d][k]>>bit&1 != 0 {
					s.T = append(s.T, int64(k)*meddledTick+after)
				}
			}
		}
		if slices.Sort(s.T); len(s.T) > 0 {
			s.T = slices.Compact(s.T)
			s.V = slices.Repeat([]float64{1}, len(s.T))
			all = append(all, s)
		}
	}
	return all
}

// plant has outages and changes of mode at random. Its times are means, in minutes.
type plant struct {
	modes          int
	pace, up, down float64
	dwell          float64
	together       bool    // all devices change their modes at once
	late           float64 // the share of the devices that start at any time of the day
	phased         bool    // each has a clock of its own
	spread         float64 // of the logarithm of the steps
}

func (p plant) habit(rng *rand.Rand, _ int, report func(int, float64)) {
	up, mode, at, switches := rng.Float64()*(p.up+p.down) >= p.down, 0, 0.0, rng
	if p.together {
		switches = rand.New(rand.NewPCG(1, 10))
	}
	if rng.Float64() < p.late {
		at = p.pace * math.Floor(rng.Float64()*1400/p.pace)
	}
	if p.phased {
		at += p.pace * rng.Float64()
	}
	for at < 1440 {
		step := p.pace * math.Exp(p.spread*rng.NormFloat64())
		if p.down > 0 && rng.Float64()*map[bool]float64{true: p.up, false: p.down}[up] < step {
			up = !up
		}
		if p.modes > 1 && switches.Float64()*p.dwell < step {
			mode = (mode + 1 + switches.IntN(p.modes-1)) % p.modes
		}
		if up {
			report(mode, at+min(step, 1)*rng.Float64()/60)
		}
		at += step
	}
}

// inUse reports each minute of some sessions, each in any mode.
func inUse(modes int, idle float64) habit {
	return func(rng *rand.Rand, _ int, report func(int, float64)) {
		for at := idle * rng.ExpFloat64(); at < 1440; at += idle * rng.ExpFloat64() {
			for mode, end := rng.IntN(modes), at+20+40*rng.Float64(); at < end; at++ {
				report(mode, at)
			}
		}
	}
}

// restarting reports each minute, but is silent for three to ten whenever its mode changes.
func restarting(modes int, dwell float64) habit {
	return func(rng *rand.Rand, _ int, report func(int, float64)) {
		for mode, at := 0, 0.0; at < 1440; at++ {
			if report(mode, at); rng.Float64()*dwell < 1 {
				mode, at = (mode+1+rng.IntN(modes-1))%modes, at+3+7*rng.Float64()
			}
		}
	}
}

// blipping has two more modes, each for one point in every so many.
func blipping(rng *rand.Rand, _ int, report func(int, float64)) {
	every := 10 + rng.IntN(200)
	for at := range 1440 {
		report(map[int]int{0: 1, every / 2: 2}[at%every], float64(at))
	}
}

func differentPaces(rng *rand.Rand, device int, report func(int, float64)) {
	pace := []float64{1, 60, 15, 360}[device%4]
	for at := rng.Float64() * pace; at < 1440; at += pace {
		if rng.IntN(20) > 0 {
			report(0, at)
		}
	}
}

func onChangeAndEachQuarter(rng *rand.Rand, _ int, report func(int, float64)) {
	for at := 15 * rng.Float64(); at < 1440; at += 15 {
		report(0, at)
		for moving := rng.IntN(8) == 0; moving; moving = rng.IntN(30) > 0 {
			at += 0.2
			report(0, at)
		}
	}
}

func threeOnWaking(rng *rand.Rand, _ int, report func(int, float64)) {
	for at := 15 * rng.Float64(); at < 1440; at += 15 {
		for k := range 3 {
			report(0, at+float64(k)/60)
		}
	}
}
