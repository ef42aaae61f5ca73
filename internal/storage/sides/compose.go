package sides

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/format/side"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/storage/paged"
)

// batchBytes is about how many bytes are sorted at a time.
const batchBytes = 1 << 20

var errLevelGone = errors.New("a level of the slice is no longer on this node")

// composition is a file in the making, whose pages come from others.
type composition struct {
	*Store
	sources  []side.Source
	thinsFor int64   // if not zero, it thins one slice, whose span lasts so long
	from     []*file // for each source, at the level in hand
	inputs   []*file // those, each once
	step     func() error
	session  *paged.Session
	scanner  side.Scanner
	pile     pile
}

func (s *Store) salts() bool { return s.cfg.Topology().Has(cluster.Version8) }

// compose writes a file with the levels of some sorted sources, from whichever of the group's files have them.
func (s *Store) compose(ctx context.Context, out io.Writer, group cluster.GroupID, sources []side.Source, omit func(levels.Level) bool) error {
	c := composition{Store: s, sources: sources}
	return c.write(ctx, side.NewWriter(out, sources, s.salts()), group, omit)
}

func (c *composition) write(ctx context.Context, w *side.Writer, group cluster.GroupID, omit func(levels.Level) bool) error {
	c.step = c.cfg.Background.Stepper(ctx, pace.Summary)
	for level := range levels.NumLevels {
		if omit(level) {
			continue
		}
		err := c.retain(group, level)
		if err == nil {
			c.session = c.cfg.Pager.Begin(ctx, paged.Chore{Born: c.cfg.Runtime.Now()})
			err = c.copyLevel(w, level)
			c.session.End()
		}
		for _, f := range c.inputs {
			f.release()
		}
		if err != nil {
			return err
		}
	}
	_, err := w.Close()
	return err
}

// retain finds the inputs for a level, which the caller must release, also after an error.
func (c *composition) retain(group cluster.GroupID, level levels.Level) error {
	c.mu.RLock()
	defer c.mu.RUnlock()
	c.from, c.inputs = c.from[:0], c.inputs[:0]
	taken := map[*file]bool{}
	for _, source := range c.sources {
		f := c.groups[group].fileOf(source, level)
		if f == nil {
			return errLevelGone
		}
		if !taken[f] {
			f.retain()
			c.inputs, taken[f] = append(c.inputs, f), true
		}
		c.from = append(c.from, f)
	}
	return nil
}

func (c *composition) copyLevel(w *side.Writer, level levels.Level) error {
	least, most := uint32(math.MaxUint32), uint32(0)
	for _, f := range c.inputs {
		table, err := c.tableOf(c.session, f)
		if err != nil {
			return err
		}
		least, most = min(least, table.Least), max(most, table.Most)
	}
	// A batch of series grows or shrinks until it has about batchBytes.
	for first, batch := uint64(least), uint64(8); first <= uint64(most); {
		last := min(first+batch-1, uint64(most))
		if err := c.collect(level, uint32(first), uint32(last)); err != nil {
			return err
		}
		first, batch = last+1, max(1, min(2*batch, batch*batchBytes/uint64(len(c.pile.data)+1)))
		slices.SortStableFunc(c.pile.pages, func(a, b page) int { return side.CompareKeys(a.Key, b.Key) })
		if c.thinsFor != 0 && level.Kind() != levels.Sums { // of which the usual rule leaves few
			c.pile.keepLong(level, c.cfg.Rule.FewestThinned(level, c.thinsFor))
		}
		c.pile.moveTo(w)
	}
	return nil
}

func (c *composition) collect(level levels.Level, first, last uint32) error {
	from, to := side.Key{Section: uint8(level), Series: first, Page: math.MinInt64}, side.Key{Section: uint8(level), Series: last, Page: math.MaxInt64}
	for _, f := range c.inputs {
		err := c.scan(c.session, &c.scanner, f, from, to, func(key side.Key, source side.Source, data []byte) {
			if i, ok := slices.BinarySearchFunc(c.sources, source, side.CompareSources); ok && c.from[i] == f {
				c.pile.add(key, i, data)
			}
		})
		if err != nil {
			return err
		}
	}
	return c.step()
}
