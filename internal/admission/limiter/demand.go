package limiter

import (
	"math"
	"time"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/base/tuning"
)

// modesty says in which ways a client has lately asked for far less than another. The greater goes first, so no choice
// of names gets a flood ahead of a modest address.
type modesty uint8

const (
	byName modesty = 1 << iota
	byAddress
)

// demands is the demand of each address, and of each name at one.
type demands struct{ addresses, names demand }

func (d *demands) add(client string, work, now time.Duration) {
	d.addresses.add(admission.Address(client), work, now)
	d.names.add(client, work, now)
}

func (d *demands) modesty(client string, work, now time.Duration) (m modesty) {
	if d.addresses.modest(admission.Address(client), work, now) {
		m |= byAddress
	}
	if d.names.modest(client, work, now) {
		m |= byName
	}
	return m
}

func (d *demands) modest(client string, work, now time.Duration) bool {
	return d.modesty(client, work, now) != 0
}

// demand is the work that clients have asked for in this period and the one before, whether they got it or not.
type demand struct {
	ends    time.Duration
	periods [2]struct {
		asked       map[string]time.Duration
		most, total time.Duration
	}
}

func (d *demand) roll(now time.Duration) {
	for i := 0; i < len(d.periods) && now >= d.ends; i++ {
		d.periods[1], d.ends = d.periods[0], d.ends+tuning.Calm
		d.periods[0].asked, d.periods[0].most, d.periods[0].total = map[string]time.Duration{}, 0, 0
	}
	if now >= d.ends {
		d.ends = now + tuning.Calm
	}
}

func (d *demand) add(client string, work, now time.Duration) {
	d.roll(now)
	d.periods[0].asked[client] += work
	d.periods[0].total += work
	d.periods[0].most = max(d.periods[0].most, d.periods[0].asked[client])
}

// alone reports whether no other client has asked for anything.
func (d *demand) alone(client string, now time.Duration) bool {
	d.roll(now)
	a, b := &d.periods[0], &d.periods[1]
	return a.asked[client]+b.asked[client] == a.total+b.total
}

// modest reports whether a client has asked for far less than the most demanding one: under half as much if that one
// makes up all demand, and less the more it is one among many, where such differences arise by chance. Each of many
// gateways sees only a few requests of a flood, so the most counts less its standard deviation, in requests of some work.
func (d *demand) modest(client string, work, now time.Duration) bool {
	d.roll(now)
	a, b := &d.periods[0], &d.periods[1]
	most := float64(a.most + b.most)
	share := most / float64(a.total+b.total+1)
	return float64(a.asked[client]+b.asked[client]) < (most-math.Sqrt(most*float64(work)*(1-share)))/2*share
}
