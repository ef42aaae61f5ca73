package sides

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/format/side"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/space"
)

// name names the side file of a source, or a version of an era's overview or of a season's almanac.
type name struct {
	group    cluster.GroupID
	source   side.Source
	omitted  omitted
	overview bool
	almanac  bool
	era      int64 // or season
	version  uint64
}

// A trimmed file sorts before the whole one, so if a crash leaves both, the whole one is kept.
const sideName, trimmedName, overviewName = "%d-%d-%x.side", "%d-%d-%x-%d.side", "%d_%d_%d.overview"

const almanacName = "%d+%d+%x.almanac"

func (n name) String() string {
	if n.almanac {
		return fmt.Sprintf(almanacName, n.group, n.era, n.version)
	}
	if n.overview {
		return fmt.Sprintf(overviewName, n.group, n.era, n.version)
	}
	if n.omitted != 0 {
		return fmt.Sprintf(trimmedName, n.group, n.source.Job, n.source.Checksum, n.omitted)
	}
	return fmt.Sprintf(sideName, n.group, n.source.Job, n.source.Checksum)
}

func (n name) whole() name {
	return name{group: n.group, source: n.source, almanac: n.almanac, era: n.era}
}

func parseName(text string) (n name, ok bool) {
	if found, _ := fmt.Sscanf(text, trimmedName, &n.group, &n.source.Job, &n.source.Checksum, &n.omitted); found < 3 {
		format := overviewName
		if strings.Contains(text, "+") {
			format = almanacName
		}
		n = name{overview: format == overviewName, almanac: format == almanacName}
		_, _ = fmt.Sscanf(text, format, &n.group, &n.era, &n.version) // a failure shows below
	}
	return n, n.String() == text
}

func (s *Store) path(n name) string { return s.cfg.FS.PathJoin(s.cfg.Dir, n.String()) }

// list takes on the files that an earlier process left, and removes what it had not finished.
func (s *Store) list() error {
	if err := durable.MkdirAll(s.cfg.FS, s.cfg.Dir); err != nil {
		return err
	}
	names, err := s.cfg.FS.List(s.cfg.Dir)
	slices.Sort(names)
	for _, text := range names {
		n, ok := parseName(text)
		if !ok {
			_ = s.cfg.FS.Remove(s.cfg.FS.PathJoin(s.cfg.Dir, text))
		} else if info, err := s.cfg.FS.Stat(s.path(n)); err == nil {
			if f := s.add(n, info.Size()); n.almanac || n.overview {
				if n.overview {
					f.retain()
				}
				s.found = append(s.found, f)
			}
		}
	}
	return err
}

// add begins to use a file, in place of any earlier one of its source or era. An almanac comes retained.
func (s *Store) add(n name, size int64) *file {
	f := &file{name: n, pages: s.cfg.Pager.Open(s.path(n), size)}
	s.metrics.bytes.Add(float64(size))
	s.mu.Lock()
	defer s.mu.Unlock()
	g := s.groups[n.group]
	if g == nil {
		g = &shelf{sides: map[side.Source]*file{}, overviews: map[int64]*file{}, almanacs: map[int64]*file{}, gathered: map[side.Source]*file{}}
		s.groups[n.group] = g
	}
	if n.almanac {
		f.retain()
	} else if !n.overview {
		if old := g.sides[n.source]; old != nil {
			s.drop(old)
		}
		g.sides[n.source] = f
		delete(s.damaged, n.whole())
		return f
	}
	if old := g.eras(n)[n.era]; old != nil {
		s.drop(old)
	}
	g.eras(n)[n.era] = f
	return f
}

// forget stops using a file, and reports whether it was in use. Readers that have retained it go on.
func (s *Store) forget(f *file) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.drop(f)
}

// drop is forget with s.mu held.
func (s *Store) drop(f *file) bool {
	switch g := s.groups[f.group]; {
	case g.sides[f.source] == f:
		delete(g.sides, f.source)
	case g.eras(f.name)[f.era] == f:
		delete(g.eras(f.name), f.era)
		maps.DeleteFunc(g.gathered, func(_ side.Source, in *file) bool { return in == f })
	default:
		return false
	}
	s.dropped = append(s.dropped, f)
	return true
}

// sweep deletes the files that are no longer used.
func (s *Store) sweep() {
	_ = s.sweeping.Acquire(context.Background(), s.cfg.Runtime) // that context never ends
	defer s.sweeping.Release()
	s.mu.Lock()
	dropped := s.dropped
	s.mu.Unlock()
	for _, f := range dropped {
		s.metrics.bytes.Sub(float64(f.pages.Size()))
		_ = s.cfg.FS.Remove(s.path(f.name)) // if it stays, the next start finds it again
		f.pages.Release()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropped = slices.Delete(s.dropped, 0, len(dropped))
}

// syncBytes is how much of a file is synced at a time, so that the log never waits behind much of it.
const syncBytes = 1 << 20

// write stores a file of about some size, unless the disk is short of space.
func (s *Store) write(ctx context.Context, n name, size int64, fill func(io.Writer) error) (*file, error) {
	if !n.almanac {
		s.sweep() // a damaged file of this name must go first
	}
	release, err := s.cfg.Disk.Take(size, space.Backfill)
	if err != nil {
		return nil, err
	}
	defer release()
	var out syncer
	err = durable.Write(s.cfg.FS, s.path(n), func(f durable.File) error {
		out.file = f
		buffer := bufio.NewWriterSize(&out, int(min(size, syncBytes)))
		if err := fill(buffer); err != nil {
			return err
		}
		return buffer.Flush()
	})
	if err != nil {
		return nil, err
	}
	f := s.add(n, out.written)
	if n.almanac {
		s.use(ctx, f)
		f.release()
	}
	return f, nil
}

type syncer struct {
	file            durable.File
	written, synced int64
}

func (w *syncer) Write(data []byte) (int, error) {
	if w.written-w.synced >= syncBytes {
		if err := w.file.SyncData(); err != nil {
			return 0, err
		}
		w.synced = w.written
	}
	n, err := w.file.Write(data)
	w.written += int64(n)
	return n, err
}
