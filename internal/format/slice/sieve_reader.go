package slice

import (
	"sort"

	"github.com/shardline/shardline/internal/base/vector"
)

const (
	sieveSlots = 2
	// A sieve ends with a row for each page, of its offset and first time, and then the offset of the rows.
	sieveRow = 12
)

func (s *Sieve) pages(n int) int     { return (n-1)>>(s.BlockBits+blockBits) + 1 }
func (s *Sieve) tableSize(n int) int { return s.pages(n)*sieveRow + 4 }

// sieveCache holds a Reader's last pages of a sieve.
type sieveCache struct {
	keys  [sieveSlots]int // one more than the offset of the sieve, plus the page's index
	pages [sieveSlots]SievePage
	last  *SievePage
}

// rows returns the sieve's table. It is not checked yet.
func (r *Reader) rows(s *Sieve) ([]byte, error) {
	return r.run.file.bytes(s.to-s.tableSize(r.run.n), s.to, 0, Summary)
}

// SievePage returns a page of one of the run's sieves.
func (r *Reader) SievePage(s *Sieve, index int) (*SievePage, error) {
	if c, slot := r.sieve, uint(index)%sieveSlots; c != nil && c.keys[slot] == s.from+index+1 {
		return &c.pages[slot], nil
	}
	return r.decodeSievePage(s, index)
}

func (r *Reader) decodeSievePage(s *Sieve, index int) (*SievePage, error) {
	if r.sieve == nil {
		r.sieve = new(sieveCache)
	}
	slot := index % sieveSlots
	p := &r.sieve.pages[slot]
	follows := r.sieve.last != nil && r.sieve.last.index+1 == index
	r.sieve.keys[slot], r.sieve.last = 0, nil
	rows, err := r.rows(s)
	if err != nil {
		return nil, err
	}
	from, to := s.from+int(le.Uint32(rows[index*sieveRow:])), s.from+int(le.Uint32(rows[(index+1)*sieveRow:]))
	if from+crcSize >= to || to > s.to {
		return nil, damaged("sieve's table", s.to)
	}
	p.bits, p.index, p.first = s.BlockBits, index, index*s.PageLen()
	p.n = min(s.PageLen(), r.run.n-p.first)
	c := cursor{end: to - from - crcSize}
	c.b, err = r.run.file.bytes(from, to, s.to, Summary)
	if err != nil {
		return nil, err
	}
	if !follows {
		vector.Prefetch(c.b[:to-from])
	}
	c.ahead = c.b[to-from : min(2*(to-from), s.to-from, len(c.b))] // the next page is about as long
	if !p.decode(&c, s.Arcs) || !checksumOK(c.b[:to-from], s.seed(r.run.key, index)) {
		return nil, damaged("sieve's page", from)
	}
	r.sieve.keys[slot], r.sieve.last = s.from+index+1, p
	return p, nil
}

// MarkRank sets m to the place after the run's first i points.
func (r *Reader) MarkRank(m *Mark, s *Sieve, i int) error {
	p, err := r.SievePage(s, max(i-1, 0)>>((s.BlockBits+blockBits)%64))
	if err == nil {
		p.MarkRank(m, i)
	}
	return err
}

// MarkTime sets m to a time that is later than the run's first point, and not later than its last.
func (r *Reader) MarkTime(m *Mark, s *Sieve, t int64) error {
	if c := r.sieve; c != nil && c.last != nil && c.last.MarkTime(m, t) {
		return nil
	}
	rows, err := r.rows(s)
	if err != nil {
		return err
	}
	p, err := r.SievePage(s, sort.Search(s.pages(r.run.n)-1, func(page int) bool { return int64(le.Uint64(rows[(page+1)*sieveRow+4:])) >= t }))
	if err == nil && !p.MarkTime(m, t) {
		return damaged("sieve's table", s.to)
	}
	return err
}

// HasLeaf reports whether opening a leaf will probably not wait.
func (r *Reader) HasLeaf(index int) bool {
	return r.run.file.src == nil || len(r.toPrefetch(unitID{index: index})) > 0
}
