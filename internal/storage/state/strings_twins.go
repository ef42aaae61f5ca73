package state

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/model/spell"
)

// A sender can make two strings of one code. Both must come back as they were written, also after a transfer or a restore
// has brought them into the heads together.

type pointAt struct {
	series uint32
	t      int64
}

func (u *unsealedStrings) headBytes() int64 {
	return u.inHeads.Bytes() + int64(len(u.twins))*spell.MaxBytes
}

// keep takes the string of a new point.
func (u *unsealedStrings) keep(at pointAt, code float64, from *spell.Book) {
	own, _ := from.String(code) // a part has the strings of its points, and those that clash in it are not stored
	if known, err := u.inHeads.String(code); err != nil {
		u.inHeads.Add(own)
	} else if known != own {
		u.addTwin(at, own)
	}
}

func (u *unsealedStrings) addTwin(at pointAt, s string) {
	if u.twins == nil {
		u.twins = map[pointAt]string{}
	}
	u.twins[at] = s
}

// spell is Column.spell for points of a head.
func (u *unsealedStrings) spell(c *Column, r *record) error {
	err := c.spell(r, &u.inHeads)
	for i := 0; i < len(c.Strings) && len(u.twins) > 0; i++ {
		c.Strings[i] = cmp.Or(u.twins[pointAt{r.id, c.T[i]}], c.Strings[i])
	}
	return err
}

func (u *unsealedStrings) storeIn(header *storedState) {
	header.Strings, header.BuriedStrings = u.inHeads.All(), u.buried.All()
	for at, s := range u.twins {
		header.Twins = append(header.Twins, storedTwin{at.series, at.t, s})
	}
	slices.SortFunc(header.Twins, func(a, b storedTwin) int { return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.T, b.T)) })
}

func stringsIn(header *storedState) unsealedStrings {
	u := unsealedStrings{inHeads: *spell.Of(header.Strings), buried: *spell.Of(header.BuriedStrings)}
	for _, twin := range header.Twins {
		u.addTwin(pointAt{twin.Series, twin.T}, twin.String)
	}
	return u
}
