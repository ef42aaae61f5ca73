package demo

import (
	"math"
	"math/rand/v2"
	"time"
)

// Lengths of time, in seconds.
const (
	minute = 60
	hour   = 60 * minute
	day    = 24 * hour
)

// dice are seeded random numbers.
type dice struct{ *rand.Rand }

func newDice(kind byte, number int) dice {
	return dice{rand.New(rand.NewPCG(uint64(kind), uint64(number)))}
}

func (d dice) noise(deviation float64) float64 { return deviation * d.NormFloat64() }

// onceIn is true about once in so many calls.
func (d dice) onceIn(calls int) bool { return d.IntN(calls) == 0 }

// wander returns the next value of a signal that strays from 0 by about deviation, and forgets its past in so many seconds.
func (d dice) wander(value, deviation, seconds float64) float64 {
	return follow(value, 0, seconds) + d.noise(deviation*math.Sqrt(2/seconds))
}

// follow returns the next value of a signal that lags so many seconds behind its target.
func follow(value, target, seconds float64) float64 { return value + (target-value)/seconds }

func cycle(second, period int64) float64 {
	return math.Sin(2 * math.Pi * float64(second%period) / float64(period))
}

// weather is what all devices of a site share.
type weather struct {
	dice
	site                int
	age                 int64 // seconds since the start
	gusts, veer, warmth float64

	wind, direction, temperature float64 // in m/s, degrees and °C
	curtailed                    bool    // the grid takes only a part of the power
}

func newWeather(site int) *weather { return &weather{dice: newDice('w', site), site: site} }

func (w *weather) step(second int64) {
	w.age++
	w.gusts, w.veer, w.warmth = w.wander(w.gusts, 0.6, 15*minute), w.wander(w.veer, 25, 6*hour), w.wander(w.warmth, 1, 6*hour)
	front := w.age + int64(len(sites)-w.site)*10*minute // it reaches the north first
	w.wind = max(0, 8+3.4*cycle(front, 23*hour)+2.8*cycle(front, 5*hour)+w.gusts)
	w.direction = 220 + w.veer
	w.temperature = 5 + 5*cycle(second+15*hour, day) + 2*float64(w.site) + w.warmth
	w.curtailed = w.site == 0 && (w.age+100*minute)%(16*hour) < 25*minute
}

// mast measures the weather, by a clock of its own.
type mast struct {
	dice
}

func newMast(site int) mast { return mast{newDice('m', site)} }

func (m mast) step(w *weather, r *report) {
	const delay = 250 * time.Millisecond
	r.numberAfter(delay, "wind_speed", max(0, w.wind+m.noise(0.3)), 2)
	r.numberAfter(delay, "wind_direction", w.direction+m.noise(3), 1)
	if !r.every(10) {
		return
	}
	r.numberAfter(delay, "air_temp", w.temperature, 1)
	if w.temperature < 0.5 {
		r.text("quality", "icing")
	} else {
		r.text("quality", "good")
	}
}
