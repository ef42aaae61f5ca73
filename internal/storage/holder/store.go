// Package holder keeps a node's slice files, and copies, checks and repairs them.
//
// Files never change, so any copy is as good as another. A node that needs one pulls it and checks its checksum,
// unless it has merged the same bytes from its own files.
package holder

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/admission/burst"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/net/scatter"
	"github.com/shardline/shardline/internal/storage/paged"
	"github.com/shardline/shardline/internal/storage/remote"
	"github.com/shardline/shardline/internal/storage/space"
)

// Config is what a Store runs on.
type Config struct {
	Runtime    sched.Runtime
	Net        rpc.Network
	Scatter    *scatter.Dispatcher
	FS         vfs.FS
	Dir        string
	Space      *space.Disk
	Log        *slog.Logger
	Metrics    prometheus.Registerer
	Remote     *remote.Client // may be nil if no slice is offloaded
	Turns      *gate.Cores    // may be nil
	Background *pace.Budget   // nil gives it one of its own
}

// Store is the slice files of one node.
type Store struct {
	// Detour, if set before the first look-up, returns a network that also calls by way of a group's members.
	Detour func(cluster.GroupID) rpc.Network
	// Restored, if set before the first repair, reports whether the node has all the files that it needs to be ready.
	Restored func() bool

	cfg    Config
	pager  *paged.Pager
	writes writes

	merging                      sched.Slots
	mergingLong                  sched.Slots     // one fewer, so that short merges go on
	mergingRemote, findingRemote sched.Semaphore // apart, so that a slow store holds up no other work
	finding                      sched.Slots     // of many times
	repairing, recalling         *burst.Gate
	pulling                      sched.Semaphore
	steady                       sched.Semaphore // see steadyFile
	enqueued                     sched.Signal
	found                        sched.Signal // damage
	findings                     atomic.Uint64
	lastCopies                   atomic.Int32 // files with no second copy that are being restored
	scrubRate                    atomic.Int64 // bytes a second, in this pass

	fetchedBytes prometheus.Counter
	damagedFiles prometheus.Counter
	mergeCopies  *prometheus.CounterVec

	mu        locks.Mutex[Store]
	copies    map[cluster.FileID]*localCopy
	byGroup   map[cluster.GroupID]map[*localCopy]struct{} // the same
	busy      map[cluster.FileID]chan struct{}            // being fetched or deleted; closed when that ends
	offers    map[cluster.FileID][]byte                   // built here, and not yet pulled by their holders
	merged    []merged
	ownMerges map[jobID]chan struct{}          // closed when each ends
	syncing   map[cluster.FileID]time.Duration // since when
	remotes   *simplelru.LRU[remoteName, *cached]
	sources   map[cluster.NodeID]int // how many files are being pulled from each

	queue     []*localCopy // to be checked
	unchecked int
	changes   uint64        // to what stampFile should have
	outageTil time.Duration // until then, a read error in the queue proves nothing

	unfetched    map[cluster.FileID]failures // forgotten at unfetchedTil
	unfetchedTil time.Duration
	refused      map[cluster.GroupID]struct{} // a file, for lack of space
}

// localCopy is a file on this node's disk.
type localCopy struct {
	id       cluster.FileID
	checksum uint64
	size     int64
	promises uint64  // counts the times that another node was told that this copy exists
	cached   *cached // nil until it is read

	damaged   bool
	kept      bool          // see Keep
	checked   bool          // this node has written it, or read all of it and synced it, and it has had the same stamp since
	checkedAt time.Duration // when that last began, or beforeStart
	stamp     *stamp
	queued    chan struct{} // closed when the check that it waits for has ended, or nil
}

// is reports whether the copy is named for the file. IDs recur, as in a directory that another cluster has used.
func (c *localCopy) is(ref *cluster.FileRef) bool {
	return c.checksum == ref.Checksum && c.size == ref.Size
}

// serves reports whether c, which may be nil, is a copy of the file with no known damage.
func (c *localCopy) serves(ref *cluster.FileRef) bool { return c != nil && !c.damaged && c.is(ref) }

const (
	nameFormat = "%d-%d-%d-%x." // and the kind
	// statWidth keeps a disk busy while a start looks at files whose inodes are not cached.
	statWidth = 32
)

// Open lists the files in cfg.Dir and starts answering other nodes.
func Open(cfg Config) (*Store, error) {
	if cfg.Background == nil {
		cfg.Background = pace.New(cfg.Runtime, nil, nil)
	}
	s := &Store{
		cfg:           cfg,
		pager:         paged.New(cfg.Runtime, cfg.FS, cfg.Metrics),
		merging:       sched.NewSlots(2),
		mergingLong:   sched.NewSlots(1),
		finding:       sched.NewSlots(2),
		mergingRemote: sched.NewSemaphore(2), findingRemote: sched.NewSemaphore(2), remotes: newRemotes(),
		pulling:   sched.NewSemaphore(mostPulls),
		sources:   map[cluster.NodeID]int{},
		steady:    sched.NewSemaphore(steadyWrites),
		enqueued:  sched.NewSignal(),
		found:     sched.NewSignal(),
		copies:    map[cluster.FileID]*localCopy{},
		byGroup:   map[cluster.GroupID]map[*localCopy]struct{}{},
		busy:      map[cluster.FileID]chan struct{}{},
		offers:    map[cluster.FileID][]byte{},
		ownMerges: map[jobID]chan struct{}{},
		refused:   map[cluster.GroupID]struct{}{},
		syncing:   map[cluster.FileID]time.Duration{},
	}
	s.repairing, s.recalling = burst.New(cfg.Runtime, s.rest), burst.New(cfg.Runtime, s.rest)
	s.cfg.FS = watchedFS{cfg.FS, &s.writes}
	if err := s.list(); err != nil {
		return nil, fmt.Errorf("list slice files in %s: %w", cfg.Dir, err)
	}
	s.registerMetrics()
	cfg.Net.Handle(chunkMethod, s.serveChunk)
	pullMethod.Handle(cfg.Net, s.servePull)
	checkMethod.Handle(cfg.Net, s.serveCheck)
	findMethod.Handle(cfg.Net, s.serveFind)
	ranksMethod.Handle(cfg.Net, s.serveRanks)
	timesAtMethod.Handle(cfg.Net, s.serveTimesAt)
	pointsMethod.Handle(cfg.Net, s.servePoints)
	timesMethod.Handle(cfg.Net, s.serveTimes)
	stringsMethod.Handle(cfg.Net, s.serveStrings)
	mergeMethod.Handle(cfg.Net, s.serveMerge)
	return s, nil
}

func (s *Store) list() error {
	fs := s.cfg.FS
	if err := durable.MkdirAll(fs, s.cfg.Dir); err != nil {
		return err
	}
	// A process that was killed may have renamed a file without syncing the directory.
	if err := durable.SyncDir(fs, s.cfg.Dir); err != nil {
		return err
	}
	names, err := fs.List(s.cfg.Dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	var listed []*localCopy
	for _, name := range names {
		path := fs.PathJoin(s.cfg.Dir, name)
		if strings.HasSuffix(name, durable.AsideSuffix) {
			if err := fs.Remove(path); err != nil {
				return err
			}
			continue
		}
		c := &localCopy{stamp: new(stamp)}
		if _, err := fmt.Sscanf(name, nameFormat, &c.id.Group, &c.id.Job, &c.id.Seq, &c.checksum); err != nil || s.path(c) != path {
			continue
		}
		listed = append(listed, c)
	}
	stamps := s.readStamps()
	_ = sched.Each(s.cfg.Runtime, len(listed), 1+min(len(listed)/1000, statWidth), func(i int) error {
		c := listed[i]
		if info, err := fs.Stat(s.path(c)); err == nil { // or its check finds out what is wrong
			c.size = info.Size()
			if same := stamps[stampOf(c.checksum, info)]; same != nil {
				c.checked, c.checkedAt, c.stamp = true, beforeStart, same
			}
		}
		return nil
	})
	for _, c := range listed {
		s.enter(c)
	}
	return nil
}

func (s *Store) path(c *localCopy) string {
	return s.cfg.FS.PathJoin(s.cfg.Dir, fmt.Sprintf(nameFormat, c.id.Group, c.id.Job, c.id.Seq, c.checksum)+string(c.id.Kind()))
}

func (s *Store) registerMetrics() {
	with := promauto.With(s.cfg.Metrics)
	s.fetchedBytes = with.NewCounter(prometheus.CounterOpts{
		Name: "shardline_slice_stored_bytes_total", Help: "Bytes of slice files written to this node's disk.",
	})
	s.damagedFiles = with.NewCounter(prometheus.CounterOpts{
		Name: "shardline_slice_damaged_total", Help: "Slice files on this node that were found damaged.",
	})
	s.mergeCopies = with.NewCounterVec(prometheus.CounterOpts{
		Name: "shardline_merge_copies_total", Help: "Holders of this leader's merges without tiers, by how they got the new files.",
	}, []string{"how"})
	for _, how := range []string{mergedCopy, differedCopy, pulledCopy} {
		s.mergeCopies.WithLabelValues(how)
	}
	gauge := func(name, help string, of func(*localCopy) int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			s.mu.Lock()
			defer s.mu.Unlock()
			var sum int64
			for _, c := range s.copies {
				sum += of(c)
			}
			return float64(sum)
		})
	}
	gauge("shardline_slice_files", "Slice files on this node.", func(*localCopy) int64 { return 1 })
	gauge("shardline_slice_bytes", "Bytes of slice files on this node.", func(c *localCopy) int64 { return c.size })
}

// Has reports whether a copy of the file is here, with no known damage.
func (s *Store) Has(id cluster.FileID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.copies[id]
	return c != nil && !c.damaged
}

// holds is Has for the very file that ref describes.
func (s *Store) holds(ref *cluster.FileRef) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.copies[ref.ID].serves(ref)
}

// enter and strike need s.mu.
func (s *Store) enter(c *localCopy) {
	s.strike(c.id)
	s.changes++
	if !c.checked {
		s.unchecked++
		s.enqueue(c)
	}
	if s.byGroup[c.id.Group] == nil {
		s.byGroup[c.id.Group] = map[*localCopy]struct{}{}
	}
	s.copies[c.id], s.byGroup[c.id.Group][c] = c, struct{}{}
}

func (s *Store) strike(id cluster.FileID) {
	c := s.copies[id]
	if c == nil {
		return
	}
	if !c.checked {
		s.unchecked--
	}
	c.uncache()
	delete(s.copies, id)
	delete(s.byGroup[id.Group], c)
	if len(s.byGroup[id.Group]) == 0 {
		delete(s.byGroup, id.Group)
	}
}

// Groups returns those that have files here, in order.
func (s *Store) Groups() []cluster.GroupID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.byGroup))
}

// Users returns the groups that have files here, or have been refused one, in order.
func (s *Store) Users() []cluster.GroupID {
	groups := s.Groups()
	s.mu.Lock()
	defer s.mu.Unlock()
	groups = slices.AppendSeq(groups, maps.Keys(s.refused))
	slices.Sort(groups)
	return slices.Compact(groups)
}

// List returns a group's files that are here, and the checksums of the sound ones.
func (s *Store) List(group cluster.GroupID) (l manifest.Listing, checksums []uint64) {
	var sound []*localCopy
	s.mu.Lock()
	for c := range s.byGroup[group] {
		if c.damaged {
			l.Damaged = append(l.Damaged, c.id)
		} else {
			sound = append(sound, c)
		}
	}
	s.mu.Unlock() // every read needs it
	slices.SortFunc(l.Damaged, cluster.CompareFileIDs)
	slices.SortFunc(sound, compareCopies)
	for _, c := range sound {
		l.Sound, checksums = append(l.Sound, c.id), append(checksums, c.checksum)
	}
	return l, checksums
}

// DamagedGroups returns those that have a damaged copy here, in order.
func (s *Store) DamagedGroups() (groups []cluster.GroupID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, c := range s.copies {
		if c.damaged {
			groups = append(groups, id.Group)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

func compareCopies(a, b *localCopy) int { return cluster.CompareFileIDs(a.id, b.id) }

func (s *Store) sortedCopies() []*localCopy {
	s.mu.Lock()
	all := slices.AppendSeq(make([]*localCopy, 0, len(s.copies)), maps.Values(s.copies))
	s.mu.Unlock()
	slices.SortFunc(all, compareCopies)
	return all
}
