package state

import (
	"bytes"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

// NewSeries describes those of a part.
type NewSeries struct {
	Count int
	// Under Write.Fair they all have room if the index has more than Ahead places left.
	Ahead int
	// Fitting of them have room by what they really take, and NoRoom is the Write.NoRoom that refuses the others. That keeps
	// the index within its limit only if no other part adds a series meanwhile.
	Fitting int
	NoRoom  []uint32
}

// NewSeries prices those of a part for an index of limit bytes, as if each came in a part of its own.
func (s *State) NewSeries(part []byte, limit int64) NewSeries {
	s.mu.RLock()
	defer s.mu.RUnlock()
	var (
		found        NewSeries
		left         = limit - s.promisedBytes()
		prices       = seriesPrices{index: &s.index}
		reader       = batch.Scan(part)
		at           cursor
		own, refused int   // the series of the device at hand
		worst        int64 // the price of one of them, as a new device and without its name
	)
	defer reader.Close()
	for reader.Next() {
		known := at.find(&s.index, &reader.Column) != nil
		if reader.NewDevice {
			worst = seriesBytes + runReserve + deviceCost(len(reader.Device), bytes.Count(reader.Device, []byte{0xff})/2)
			if own, refused = 0, 0; at.device != nil {
				own = len(at.device.series)
			}
		}
		if known {
			continue
		}
		found.Ahead = max(found.Ahead, found.Count+own+refused)
		if found.Count++; int64(own) < left/(worst+nameCost(len(reader.Name))) {
			left -= prices.add(reader, own == 0)
			found.Fitting, own = found.Fitting+1, own+1
			continue
		}
		refused++
		for i := range reader.T {
			found.NoRoom = append(found.NoRoom, reader.Ordinal+uint32(i))
		}
	}
	return found
}

// seriesPrices charges each name and label of a part once, as index.add does.
type seriesPrices struct {
	index  *index
	names  []bool // by batch.Column.NameIndex
	labels map[uint32]bool
}

// add returns what the reader's series adds to the index, with its runReserve.
func (p *seriesPrices) add(reader *batch.Reader, newDevice bool) int64 {
	if p.names == nil {
		p.names, p.labels = make([]bool, reader.Names()), map[uint32]bool{}
	}
	cost := int64(seriesBytes + runReserve)
	if !p.names[reader.NameIndex] && p.index.byName[string(reader.Name)].number == 0 {
		cost += nameCost(len(reader.Name))
	}
	p.names[reader.NameIndex] = true
	if !newDevice {
		return cost
	}
	for name, value := range series.Labels(series.Device(reader.Device)) {
		hash := series.Label{Name: name, Value: value}.Hash()
		if cost += postingBytes; !p.labels[hash] && p.index.byLabel[hash].count == 0 {
			cost, p.labels[hash] = cost+labelBytes, true
		}
	}
	return cost + deviceCost(len(reader.Device), 0)
}
