package demo

import (
	"math"
	"time"
)

const (
	ratedPower     = 3000 // kW
	curtailedPower = 1200
	cutInWind      = 3 // m/s
	ratedWind      = 12
)

// These turbines each have a flaw for the user to find.
const (
	misScaledTurbine = 2 // its oil pressure is in kPa, and not in bar
	wornTurbine      = 3 // its bearing runs hot and shakes, and it trips often
	weakTurbine      = 6 // it makes a fifth too little below its rated power
)

// The bits of a status word.
const (
	producingBit = 1 << iota
	curtailedBit
	faultBit
	serviceBit
)

type mode struct {
	name   string
	status int
}

var (
	running   = mode{"RUN", producingBit}
	curtailed = mode{"CURTAILED", producingBit | curtailedBit}
	idle      = mode{"IDLE", 0}
	starting  = mode{"START", 0}
	faulted   = mode{"FAULT", faultBit}
	serviced  = mode{"SERVICE", serviceBit}
)

const noAlarm = "none"

// stops are what halts a turbine, about once in so many seconds, for one to two times its length.
var stops = []struct {
	mode           mode
	alarm          string
	onceIn, length int
}{
	{faulted, "Grid dip", 12 * hour, 2},
	{faulted, "Pitch fault", day, 6 * minute},
	{faulted, "Converter too hot", 2 * day, 15 * minute},
	{serviced, noAlarm, 5 * day, hour},
}

// state is what a turbine reports only when it changes.
type state struct {
	mode  mode
	alarm string
}

type turbine struct {
	dice
	number int
	state
	sent    state
	wait    int // seconds until the mode may change
	shaking int // seconds that are left of a burst of vibration

	eddies, rotorWind, meanWind   float64
	power, rotor, pitch           float64
	energy, bearingHeat, coilHeat float64
}

func newTurbine(number int) *turbine {
	return &turbine{
		dice: newDice('t', number), number: number, state: state{running, noAlarm},
		rotorWind: 9, meanWind: 9, power: 1200, rotor: 11, energy: 1e5 * float64(number), bearingHeat: 35, coilHeat: 50,
	}
}

func (t *turbine) step(w *weather, r *report) {
	t.eddies = t.wander(t.eddies, 0.05, 40)
	wind := w.wind * (1 + t.eddies)
	t.rotorWind, t.meanWind = follow(t.rotorWind, wind, 4), follow(t.meanWind, wind, 5*minute)
	t.control(w)
	t.turn()
	t.reportChanges(r)
	t.reportSensors(w, wind, r)
}

// control chooses the mode.
func (t *turbine) control(w *weather) {
	if t.wait--; t.wait > 0 {
		return
	}
	switch {
	case t.mode == serviced: // its controller restarts, and the counter with it
		t.mode, t.wait, t.energy = starting, minute, 0
	case t.mode == faulted, t.mode == idle && t.meanWind > cutInWind+0.5:
		t.state, t.wait = state{starting, noAlarm}, minute
	case t.mode == idle, t.meanWind < cutInWind:
		t.mode = idle
	default:
		t.mode = running
		if w.curtailed {
			t.mode = curtailed
		}
		t.stopByChance()
	}
}

func (t *turbine) stopByChance() {
	for _, stop := range stops {
		if t.number == wornTurbine {
			stop.onceIn /= 4
		}
		if t.onceIn(stop.onceIn) {
			t.state, t.wait = state{stop.mode, stop.alarm}, stop.length+t.IntN(stop.length)
		}
	}
}

// turn works out what follows from the wind and the mode.
func (t *turbine) turn() {
	power, rotor, pitch := 0.0, 0.0, 88.0
	if t.mode.status&producingBit != 0 {
		cube := func(x float64) float64 { return x * x * x }
		offered := max(0, ratedPower*(cube(t.rotorWind)-cube(cutInWind))/(cube(ratedWind)-cube(cutInWind)))
		if t.number == weakTurbine {
			offered *= 0.8
		}
		power = min(offered, ratedPower)
		if t.mode == curtailed {
			power = min(offered, curtailedPower)
		}
		rotor, pitch = min(1.25*t.rotorWind, 14), math.Sqrt(offered-power)/5
		power *= 1 + t.noise(0.01)
	}
	t.power, t.rotor, t.pitch = min(power, t.power+100), follow(t.rotor, rotor, 10), follow(t.pitch, pitch, 4)
	t.energy += t.power / hour
	load, friction := t.power/ratedPower, 1+0.01*float64(t.number%5)
	if t.number == wornTurbine {
		friction = 1.3
		if t.shaking--; t.onceIn(2 * hour) {
			t.shaking = 2 + t.IntN(12)
		}
	}
	t.bearingHeat = follow(t.bearingHeat, friction*(10+1.5*t.rotor+20*load), 20*minute)
	t.coilHeat = follow(t.coilHeat, 20+70*load, 10*minute)
}

func (t *turbine) reportChanges(r *report) {
	if t.mode != t.sent.mode {
		r.text("mode", t.mode.name)
		r.number("status", float64(t.mode.status), 0)
	}
	if flag := t.mode.status & producingBit; flag != t.sent.mode.status&producingBit || t.sent == (state{}) {
		r.number("running", float64(flag), 0)
	}
	if t.alarm != t.sent.alarm {
		r.text("alarm", t.alarm)
	}
	t.sent = t.state
}

func (t *turbine) reportSensors(w *weather, wind float64, r *report) {
	r.number("power", t.power, 1)
	r.number("wind_speed", max(0, wind+t.noise(0.1)), 2)
	r.number("rotor_speed", t.rotor, 2)
	r.number("pitch", t.pitch, 1)
	r.number("energy", t.energy, 1)
	level := 0.02 + 0.008*t.rotor
	if t.shaking > 0 {
		level *= 4
	}
	for delay := time.Duration(0); delay < time.Second; delay += 100 * time.Millisecond {
		r.numberAfter(delay, "vibration", level+t.noise(0.006), 3)
	}
	if r.every(5) { // these are polled, so their times are never those of the power
		delay := time.Duration(300+t.IntN(20)) * time.Millisecond
		r.numberAfter(delay, "bearing_temp", w.temperature+t.bearingHeat+t.noise(0.05), 1)
		r.numberAfter(delay, "winding_temp", w.temperature+t.coilHeat+t.noise(0.1), 1)
		pressure := 2 + 0.1*t.rotor + t.noise(0.02)
		if t.number == misScaledTurbine {
			r.numberAfter(delay, "oil_pressure", 100*pressure, 0)
		} else {
			r.numberAfter(delay, "oil_pressure", pressure, 2)
		}
	}
	if r.every(minute) {
		r.number("ambient_temp", w.temperature+0.5+t.noise(0.1), 1)
	}
}
