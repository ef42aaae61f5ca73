package source

import (
	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
)

// page holds the points of an export, by device.
type page struct {
	memory      Memory
	devices     map[series.Device][]client.Points // one item for each field
	bytes, room int

	firstTime    int64
	severalTimes bool
}

func (p *page) reset(room int) {
	p.memory.Give(p.bytes)
	*p = page{memory: p.memory, devices: map[series.Device][]client.Points{}, room: room}
}

// add copies a piece of a series, and reports whether the page is still within its room. One row always is.
func (p *page) add(device series.Device, piece client.Points) (fits bool, _ error) {
	const fieldBytes = 512
	bytes := pointsBytes(piece)
	if p.bytes == 0 {
		p.firstTime = piece.T[0]
	}
	fields := p.devices[device]
	if len(fields) == 0 || MemberOf(fields[len(fields)-1].Series) != MemberOf(piece.Series) {
		fields, bytes = append(fields, client.Points{Series: piece.Series}), bytes+fieldBytes+len(device)
		p.devices[device] = fields
	}
	if err := p.memory.Take(bytes); err != nil {
		return false, err
	}
	own := &fields[len(fields)-1]
	own.T, own.V, own.Text = append(own.T, piece.T...), append(own.V, piece.V...), append(own.Text, piece.Text...)
	p.bytes += bytes
	p.severalTimes = p.severalTimes || len(piece.T) > 1 || piece.T[0] != p.firstTime
	return p.bytes <= p.room || len(p.devices) == 1 && !p.severalTimes, nil
}

// earlyTimes is for a page of one device that has overflowed, and so has several times. It returns the first, and a later one
// before which all of so many fields are likely to fit.
func (p *page) earlyTimes(fields int) (first, later int64) {
	var times []int64
	points := 0
	for _, read := range p.devices {
		for _, field := range read {
			times, points = union(times, field.T), points+len(field.T)
		}
	}
	fitting := int(float64(points) * float64(p.room) / float64(p.bytes) / 2 / float64(fields))
	return times[0], times[max(1, min(fitting, len(times)/2))]
}
