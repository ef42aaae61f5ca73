// Package sides keeps the side files of a node's home replicas, which hold the levels of the grid.
//
// Each slice file with long runs gets one, which a holder of the slice builds and every replica of its group keeps. An
// overview gathers the coarse levels of many, and an almanac has levels that span many offloaded ones. So a chart finds
// all of a series' levels, and its head, on one node.
//
// None of this is replicated state. A slice never changes, so what was built from it cannot be stale; a file that is
// lost or damaged is made again, and charts meanwhile go to the slices.
package sides

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/side"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/storage/paged"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/state"
)

// Home is what a Store needs of a home.Service.
type Home interface {
	LocalFiles(group cluster.GroupID, unless uint64) (state.FileList, bool)
	LocalStats(group cluster.GroupID) state.Counters
	Leads(group cluster.GroupID) error
}

// Slices is what a Store needs of a holder.Store.
type Slices interface {
	Read(ctx context.Context, refs []cluster.FileRef, f func(files []*slice.File) error) error
}

// Config is what a Store runs on.
type Config struct {
	Runtime    sched.Runtime
	Net        rpc.Network
	FS         vfs.FS
	Dir        string
	Log        *slog.Logger
	Metrics    prometheus.Registerer
	Topology   func() *cluster.Topology
	Home       Home
	Slices     Slices
	Pager      *paged.Pager
	Disk       *space.Disk
	Peers      *liveness.Table
	Background *pace.Budget
	Cores      int
	Rule       levels.Rule
	Lull       time.Duration // a backfill has ended when it has brought no points for so long
}

// Store is one node's side files.
type Store struct {
	cfg          Config
	metrics      *metrics
	building     sched.Slots
	buildingIdle sched.Slots     // in place of that while the node serves no queries; the other cores are for live writes
	buildingFar  sched.Semaphore // from offloaded slices
	sweeping     sched.Semaphore
	awaited      atomic.Pointer[cluster.FileID] // see buildFar
	backfilledAt time.Duration                  // when a backfill last brought points, in any group; belongs to Run
	damage       atomic.Bool                    // since Run last looked
	// Only the goroutine of Run uses this.
	nextGather time.Duration
	found      []*file // the overviews and almanacs that Open found, retained

	mu      locks.RWMutex[Store]
	groups  map[cluster.GroupID]*shelf
	lacking map[cluster.GroupID]int               // side files, as Run last counted them
	seasons map[cluster.GroupID]map[int64]*season // likewise
	offers  map[name][]byte                       // built here for another node to fetch
	damaged map[name]bool                         // side files and almanacs, until they are made again
	dropped []*file                               // no longer used, and still on disk
}

// shelf is the files of one group.
type shelf struct {
	sides     map[side.Source]*file
	overviews map[int64]*file       // by era
	almanacs  map[int64]*file       // by season
	gathered  map[side.Source]*file // the overview or almanac that has a source
}

// file is a side file or an overview on disk.
type file struct {
	name
	pages   *paged.File
	table   atomic.Pointer[side.Table] // nil until it is read
	weighed omitted                    // levels that it could do without, and that trim has looked at; belongs to Run
	used    bool                       // an overview is in its shelf's gathered
}

// Open lists the directory, and answers other nodes from then on.
func Open(cfg Config) (*Store, error) {
	s := &Store{
		cfg: cfg, building: sched.NewSlots(1), buildingIdle: sched.NewSlots(max(1, cfg.Cores/2)), buildingFar: sched.NewSemaphore(1),
		sweeping: sched.NewSemaphore(1), seasons: map[cluster.GroupID]map[int64]*season{},
		groups: map[cluster.GroupID]*shelf{}, lacking: map[cluster.GroupID]int{}, offers: map[name][]byte{}, damaged: map[name]bool{}, metrics: newMetrics(cfg.Metrics),
	}
	if err := s.list(); err != nil {
		return nil, fmt.Errorf("list %s: %w", cfg.Dir, err)
	}
	haveMethod.Handle(cfg.Net, s.serveHave)
	lackingMethod.Handle(cfg.Net, s.serveLacking)
	buildMethod.Handle(cfg.Net, s.serveBuild)
	fetchMethod.Handle(cfg.Net, s.serveFetch)
	return s, nil
}

func sourceOf(ref *cluster.FileRef) side.Source {
	return side.Source{Job: ref.ID.Job, Checksum: ref.Checksum}
}

// Fewest returns how many points a run of a slice needs, besides what the Rule asks, if this node is to have a level of
// it. If the node lacks the level that is math.MaxInt64.
func (s *Store) Fewest(ref *cluster.FileRef, level levels.Level) int64 {
	s.mu.RLock()
	source, f := s.groups[ref.ID.Group].find(ref, level)
	s.mu.RUnlock()
	switch {
	case f == nil:
		return math.MaxInt64
	case source != sourceOf(ref):
		return s.cfg.Rule.FewestThinned(level, s.cfg.Topology().SliceNanos*ref.Windows())
	}
	return 0
}

// hasAll reports whether this node has all the levels of a slice that are wanted.
func (s *Store) hasAll(ref *cluster.FileRef) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	g, source := s.groups[ref.ID.Group], sourceOf(ref)
	f, spare := g.side(source), unwanted(ref)
	if f != nil && g.gathered[source] != nil {
		spare |= coarse
	}
	return f != nil && f.omitted&^spare == 0
}

// named returns the side file or almanac of a name, or nil.
func (s *Store) named(n name) *file {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if f := cmp.Or(s.groups[n.group].side(n.source), s.groups[n.group].almanac(n.era)); f != nil && f.name == n {
		return f
	}
	return nil
}

// Rule says which runs have which levels.
func (s *Store) Rule() levels.Rule { return s.cfg.Rule }

func (g *shelf) side(source side.Source) *file {
	if g == nil {
		return nil
	}
	return g.sides[source]
}

func (g *shelf) almanac(season int64) *file {
	if g == nil {
		return nil
	}
	return g.almanacs[season]
}

// eras returns the overviews or the almanacs, whichever a name belongs to.
func (g *shelf) eras(n name) map[int64]*file {
	if n.almanac {
		return g.almanacs
	}
	return g.overviews
}

// fileOf returns the best file for a level of a source, or nil.
func (g *shelf) fileOf(source side.Source, level levels.Level) *file {
	if g != nil && level.Coarse() && g.gathered[source] != nil {
		return g.gathered[source]
	}
	if f := g.side(source); f != nil && !f.omitted.has(level) {
		return f
	}
	return nil
}

// Reader reads levels for one task. Its zero value is ready, and reuse avoids allocation.
type Reader struct {
	scanner side.Scanner
	sources []side.Source
	files   []*file
	order   []int // of those, by source
}

// Bytes returns the memory that the Reader keeps.
func (r *Reader) Bytes() int { return r.scanner.Bytes() }

// Read visits a series' pages from first to last, of one level, in each of some slices of one group. It leaves out what
// it cannot read. The task is parked while it waits for the disk.
func (s *Store) Read(ctx context.Context, task paged.Task, r *Reader, refs []*cluster.FileRef, series uint32, level levels.Level, first, last int64,
	visit func(ref int, page int64, data []byte),
) {
	r.sources, r.files, r.order = r.sources[:0], r.files[:0], r.order[:0]
	s.mu.RLock()
	for i, ref := range refs {
		source, f := s.groups[ref.ID.Group].find(ref, level)
		r.sources, r.files, r.order = append(r.sources, source), append(r.files, f), append(r.order, i)
	}
	for _, f := range r.files {
		f.retain()
	}
	s.mu.RUnlock()
	session := s.cfg.Pager.Begin(ctx, task)
	defer func() {
		session.End()
		for _, f := range r.files {
			f.release()
		}
		clear(r.files)
	}()
	slices.SortFunc(r.order, func(a, b int) int { return side.CompareSources(r.sources[a], r.sources[b]) })
	r.order = slices.CompactFunc(r.order, func(a, b int) bool { return r.sources[a] == r.sources[b] })
	overviews := make([]*file, 0, 4) // that have been read; any other file has one slice
	for _, i := range r.order {
		f := r.files[i]
		if f == nil || slices.Contains(overviews, f) {
			continue
		}
		if f.overview {
			overviews = append(overviews, f)
		}
		from, to := f.key(level, series, first), f.key(level, series, last)
		_ = s.scan(session, &r.scanner, f, from, to, func(key side.Key, source side.Source, data []byte) {
			at, asked := slices.BinarySearchFunc(r.order, source, func(i int, source side.Source) int { return side.CompareSources(r.sources[i], source) })
			if asked && r.files[r.order[at]] == f {
				visit(r.order[at], first+key.Page-from.Page, data)
			}
		})
	}
}

func (f *file) key(level levels.Level, series uint32, page int64) side.Key {
	if f.almanac {
		return almanacKey(level, series, page)
	}
	return side.Key{Section: uint8(level), Series: series, Page: page}
}

func (f *file) retain() {
	if f != nil {
		f.pages.Retain()
	}
}

func (f *file) release() {
	if f != nil {
		f.pages.Release()
	}
}

// scan reads a file that the caller has retained, and gives it up if it is damaged.
func (s *Store) scan(session *paged.Session, scanner *side.Scanner, f *file, first, last side.Key, visit func(side.Key, side.Source, []byte)) error {
	table, err := s.tableOf(session, f)
	if err != nil || last.Series < table.Least || first.Series > table.Most {
		return err
	}
	return s.doubt(f, scanner.Scan(table, f.reader(session), first, last, func(key side.Key, source int, data []byte) {
		visit(key, table.Sources[source], data)
	}))
}

func (f *file) reader(session *paged.Session) side.ReadAt {
	return func(dst []byte, offset int64) error { return session.ReadSummary(f.pages, dst, offset) }
}

func (s *Store) tableOf(session *paged.Session, f *file) (*side.Table, error) {
	if table := f.table.Load(); table != nil {
		return table, nil
	}
	table, err := side.Open(f.reader(session), int64(f.pages.Size()))
	if err != nil {
		return nil, s.doubt(f, err)
	}
	f.table.Store(table)
	return table, nil
}

// doubt returns the error of a read. If that blames the file, it is no longer used, and will be made again.
func (s *Store) doubt(f *file, err error) error {
	if !errors.Is(err, side.ErrDamaged) && !errors.Is(err, paged.ErrUnreadable) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.drop(f) {
		if !f.overview {
			s.damaged[f.whole()] = true
		}
		s.cfg.Log.Warn("replacing a damaged side file", "file", f.name, "error", err)
		s.metrics.damaged.Inc()
		s.damage.Store(true)
	}
	return err
}

func (s *Store) wasDamaged(n name) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.damaged[n.whole()]
}
