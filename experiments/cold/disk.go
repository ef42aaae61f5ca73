package main

import (
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

const (
	pageBytes = 4096
	// These follow package paged: its longest read, and how it reads on where misses are close together.
	longestRead = 512 << 10 / pageBytes
	near        = 16 << 10 / pageBytes
	streams     = 4
)

type tally struct{ reads, bytes, edge, mean, whole int }

// disk is a slice.Source that counts what one file reads.
type disk struct {
	*tally
	data   []byte
	cached []bool
	missed [][2]int
}

func (d *disk) pages(from, to int) (a, b int) {
	return from / pageBytes, min((to-1)/pageBytes+1, len(d.cached))
}

func newDisk(data []byte, cost *tally) *disk {
	return &disk{tally: cost, data: slices.Grow(data, vector.Overread), cached: make([]bool, len(data)/pageBytes+1)}
}

func (d *disk) Peek(from int) []byte {
	end := from / pageBytes
	for end < len(d.cached) && d.cached[end] {
		end++
	}
	return d.data[from:max(from, min(end*pageBytes, len(d.data)))]
}

func (d *disk) Ahead(from, to int, _ slice.Kind) { d.read(d.pages(from, to)) }

func (*disk) Price() int { return *price << 10 }

func (*disk) Lasts() bool { return !*churn }

func (d *disk) Read(from, to, limit int, _ slice.Kind) ([]byte, error) {
	a, b := d.pages(from, to)
	if !slices.Contains(d.cached[a:b], false) {
		return d.data[from:to], nil
	}
	if i := slices.IndexFunc(d.missed, func(m [2]int) bool { return m[1] < b && a <= m[1]+near }); i >= 0 {
		_, end := d.pages(from, max(to, limit))
		b = max(b, min(a+2*(d.missed[i][1]-d.missed[i][0]), a+longestRead, end))
		d.missed = slices.Delete(d.missed, i, i+1)
	}
	d.missed = append(d.missed[max(0, len(d.missed)+1-streams):], [2]int{a, b})
	d.read(a, b)
	return d.data[from:to], nil
}

func (d *disk) read(a, b int) {
	for ; a < b; a += longestRead {
		part := d.cached[a:min(b, a+longestRead)]
		if first := slices.Index(part, false); first >= 0 {
			d.reads++
		}
		for k, cached := range part {
			part[k] = true
			if !cached {
				d.bytes += pageBytes
			}
		}
	}
}
