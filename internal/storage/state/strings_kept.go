package state

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/storage/head"
)

// unsealedStrings are the long ones of the points that are in no file.
type unsealedStrings struct {
	inHeads, buried keptStrings
	sortedAt        uint64 // the strings of later tombstones are still in inHeads
}

// keptStrings has the string of each of some points: by its code, unless another string came first with that.
type keptStrings struct {
	book  spell.Book
	twins map[pointAt]string
}

// pointAt names a point. Only a buried one has a tombstone, as its time may have been written and erased again.
type pointAt struct {
	series    uint32
	t         int64
	tombstone uint64
}

func (k *keptStrings) bytes() int64 { return k.book.Bytes() + int64(len(k.twins))*spell.MaxBytes }

// keep returns the code to store.
func (k *keptStrings) keep(at pointAt, s string) float64 {
	code := spell.Code(s)
	k.keepCoded(at, code, s)
	return code
}

func (k *keptStrings) keepCoded(at pointAt, code float64, s string) {
	delete(k.twins, at)
	if known, err := k.book.String(code); err != nil {
		k.book.Add(s)
	} else if known != s {
		if k.twins == nil {
			k.twins = map[pointAt]string{}
		}
		k.twins[at] = s
	}
}

func (k *keptStrings) of(at pointAt, code float64) (string, error) {
	if twin, ok := k.twins[at]; ok {
		return twin, nil
	}
	return k.book.String(code)
}

// spell fills in the Strings of a column of a head, if it is of text.
func (k *keptStrings) spell(c *Column, r *record) error {
	err := c.spell(r, &k.book)
	for i := 0; i < len(c.Strings) && len(k.twins) > 0; i++ {
		c.Strings[i] = cmp.Or(k.twins[pointAt{series: r.id, t: c.T[i]}], c.Strings[i])
	}
	return err
}

// sortStrings must follow whatever takes points out of heads or tombstones.
func (s *State) sortStrings() {
	old := s.strings
	if old.inHeads.bytes()+old.buried.bytes() == 0 {
		return
	}
	s.strings = unsealedStrings{}
	all := head.WrittenBy(math.MaxUint64)
	move := func(from *keptStrings, was pointAt, to *keptStrings, at pointAt, code float64) {
		if !spell.IsLong(code) {
			return
		}
		if one, err := from.of(was, code); err == nil {
			to.keepCoded(at, code, one)
		}
	}
	for r := range s.eachSeries {
		if !series.IsText(r.name) {
			continue
		}
		if !r.head.Empty() {
			for i, code := range all.Of(&r.head).V {
				at := pointAt{series: r.id, t: all.T[i]}
				move(&old.inHeads, at, &s.strings.inHeads, at, code)
			}
		}
		for _, t := range r.tombstones {
			for i := 0; t.Unsealed != nil && i < len(t.Unsealed.V); i++ {
				at := pointAt{r.id, t.Unsealed.T[i], t.Index}
				from, was := &old.buried, at
				if t.Index > old.sortedAt {
					from, was.tombstone = &old.inHeads, 0
				}
				move(from, was, &s.strings.buried, at, t.Unsealed.V[i])
			}
		}
	}
	s.strings.sortedAt = s.Applied
	s.HeadBytes += s.strings.inHeads.bytes() - old.inHeads.bytes()
}

func (u *unsealedStrings) storeIn(header *storedState) {
	header.Strings, header.BuriedStrings = slices.Sorted(slices.Values(u.inHeads.book.All())), slices.Sorted(slices.Values(u.buried.book.All()))
	for _, twins := range [...]map[pointAt]string{u.inHeads.twins, u.buried.twins} {
		for at, s := range twins {
			header.Twins = append(header.Twins, storedTwin{at.series, at.t, s, at.tombstone})
		}
	}
	slices.SortFunc(header.Twins, func(a, b storedTwin) int {
		return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.T, b.T), cmp.Compare(a.Tombstone, b.Tombstone))
	})
}

func stringsIn(header *storedState, applied uint64) unsealedStrings {
	u := unsealedStrings{keptStrings{book: *spell.Of(header.Strings)}, keptStrings{book: *spell.Of(header.BuriedStrings)}, applied}
	for _, twin := range header.Twins {
		in := &u.inHeads
		if twin.Tombstone != 0 {
			in = &u.buried
		}
		in.keep(pointAt{twin.Series, twin.T, twin.Tombstone}, twin.String)
	}
	return u
}
