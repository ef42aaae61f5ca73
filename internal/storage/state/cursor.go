package state

import (
	"unsafe"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// cursor finds the series of a part's columns, in turn. On a device with a roster it reads only one of their records.
type cursor struct {
	device  *device
	roster  *roster  // the device's
	place   int      // of the series at hand, if there is a roster
	devices int      // of the part, up to that one
	names   []uint32 // the numbers of the part's names, or zero

	warmer
}

// find returns nil for an unknown series.
func (c *cursor) find(x *index, col *batch.Column) *record {
	if col.Numbered {
		return c.findID(x, col.Series)
	}
	if c.device == nil || c.devices != col.Devices {
		c.devices, c.roster = col.Devices, nil
		if c.move(x, col.Device); c.device == nil {
			return nil
		}
	}
	if c.roster == nil && !c.enter(true) {
		c.place = x.place(c.device, unsafe.String(unsafe.SliceData(col.Name), len(col.Name))) // only compared
	} else {
		c.place = int(*c.roster.slot(c.number(x, col.NameIndex, col.Name))) - 1
	}
	if c.place < 0 {
		return nil
	}
	return c.device.series[c.place]
}

// number returns that of one of the part's names, or zero if no series has it.
func (c *cursor) number(x *index, nameIndex int, name []byte) uint32 {
	if nameIndex >= len(c.names) {
		c.names = append(c.names, make([]uint32, max(64, nameIndex+1))...)
	}
	if c.names[nameIndex] == 0 {
		c.names[nameIndex] = x.byName[string(name)].number
	}
	return c.names[nameIndex]
}

func (c *cursor) findID(x *index, id uint32) *record {
	if c.roster != nil {
		if c.place = c.roster.placeOf(id); c.place >= 0 {
			return c.device.series[c.place]
		}
	}
	r := x.byID(id)
	if c.device, c.roster = nil, nil; r != nil {
		c.moveTo(r)
	}
	return r
}

// moveTo makes a series the one at hand. It leaves a small device unread.
func (c *cursor) moveTo(r *record) {
	if c.device, c.roster = r.device, nil; r.head.Joined() && c.enter(false) {
		c.place = c.roster.placeOf(r.id)
	}
}

// enter reports whether the device has a roster.
func (c *cursor) enter(byName bool) bool {
	if c.roster = c.device.roster; c.roster != nil {
		warmRoster(c.device, byName)
	}
	return c.roster != nil
}

// id returns that of the series at hand.
func (c *cursor) id(r *record) uint32 {
	if c.roster != nil {
		return c.roster.ids[c.place]
	}
	return r.id
}

// kind returns the type of the series at hand.
func (c *cursor) kind(r *record) series.Type {
	if c.roster != nil {
		return c.roster.kinds.at(c.place)
	}
	return r.kind
}

func (c *cursor) move(x *index, key []byte) {
	from := c.device
	if from != nil {
		c.device = from.next.Load()
		if c.device != nil && c.device.key == string(key) {
			return
		}
	}
	c.device = x.devices[string(key)]
	if from != nil {
		from.next.Store(c.device)
	}
}
