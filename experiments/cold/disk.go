package main

import (
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

// streams follows package paged, as do the sizes of reads below.
const streams = 4

type tally struct{ reads, bytes, waits, chain, edge, mean, whole int }

// A page's states.
const (
	absent = iota
	coming
	cached
)

// disk is a slice.Source that counts what one file reads, and how often it is waited for.
type disk struct {
	*tally
	data   []byte
	page   int
	states []byte
	missed [][2]int
}

func (d *disk) pages(from, to int) (a, b int) {
	return from / d.page, min((to-1)/d.page+1, len(d.states))
}

func newDisk(data []byte, cost *tally) *disk {
	page := min(max(*price<<10/16, 4<<10), 16<<10)
	return &disk{tally: cost, data: slices.Grow(data, vector.Overread), page: page, states: make([]byte, len(data)/page+1)}
}

func (d *disk) Peek(from int) []byte {
	end := from / d.page
	for end < len(d.states) && d.states[end] == cached {
		end++
	}
	return d.data[from:max(from, min(end*d.page, len(d.data)))]
}

func (d *disk) Ahead(from, to int, _ slice.Kind) { d.read(d.pages(from, to)) }

func (*disk) Price() int { return *price << 10 }

func (*disk) Lasts() bool { return !*churn }

func (d *disk) Read(from, to, limit int, _ slice.Kind) ([]byte, error) {
	a, b := d.pages(from, to)
	if slices.Min(d.states[a:max(b, a+1)]) == cached {
		return d.data[from:to], nil
	}
	if slices.Contains(d.states[a:b], absent) {
		if i := slices.IndexFunc(d.missed, func(m [2]int) bool { return m[1] < b && a <= m[1]+d.Price()/2/d.page }); i >= 0 {
			_, end := d.pages(from, max(to, limit))
			b = max(b, min(a+2*(d.missed[i][1]-d.missed[i][0]), a+d.longest(), end))
			d.missed = slices.Delete(d.missed, i, i+1)
		}
		d.missed = append(d.missed[max(0, len(d.missed)+1-streams):], [2]int{a, b})
		d.read(a, b)
	}
	d.waits++
	d.arrive()
	return d.data[from:to], nil
}

func (d *disk) arrive() {
	for k, state := range d.states {
		if state == coming {
			d.states[k] = cached
		}
	}
}

func (d *disk) longest() int { return 16 * d.Price() / d.page }

func (d *disk) read(a, b int) {
	for ; a < b; a += d.longest() {
		part := d.states[a:min(b, a+d.longest())]
		if slices.Contains(part, absent) {
			d.reads++
		}
		for k, state := range part {
			if state == absent {
				part[k], d.bytes = coming, d.bytes+d.page
			}
		}
	}
}
