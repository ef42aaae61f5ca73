package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/storage/store"
	"github.com/shardline/shardline/internal/storage/store/ledger"
)

// voidSuffix marks an ID that a prune of release 0.5.0 or earlier has given up.
const voidSuffix = ".void"

// Ledger returns a store's catalogues. They lie beside the backups, since a full disk may have no space for another directory.
func Ledger(in store.Store) ledger.Ledger { return ledger.Ledger{Store: in, Dir: backupDir} }

// IsCatalogue reports whether a key is that of one.
func IsCatalogue(key string) bool { return path.Ext(key) == path.Ext(Ledger(nil).Key(0)) }

// contents is the state in that ledger.
type contents struct {
	Backups []Entry `json:"backups"` // by ID
	// Swept has, for each cluster, the number of the catalogue that began its present generation. A blank one begins a
	// generation for all.
	Swept map[ledger.Hex]uint64 `json:"swept,omitempty"`
	// Dropped has the backups that were not Catalogued, so that none comes back if its object is still there.
	Dropped []string `json:"dropped,omitempty"`
	// Closed has, for each cluster, the ID up to which a prune has dropped all backups that are not in Backups.
	Closed map[ledger.Hex]string `json:"closed,omitempty"`
	// Places says where the cluster of each line ran when it last added a backup.
	Places []Place `json:"places,omitempty"`
}

// Entry is what a catalogue says of a backup. That is enough to drop it when its own object cannot be read.
type Entry struct {
	ID        string     `json:"id"`
	ClusterID ledger.Hex `json:"cluster_id"`
	Line      uint32     `json:"line,omitempty"`
	Taken     time.Time  `json:"taken"`
	// Former says that it has the format of release 0.5.0, which drops a backup by deleting its object.
	Former bool `json:"former,omitempty"`
	// Unknown says that only the ID is known, since it is in no catalogue and its object cannot be read.
	Unknown bool `json:"-"`
}

func (b *Backup) entry() Entry {
	return Entry{b.ID, ledger.Hex(b.ClusterID), b.Line, b.Taken, b.format() == formerFormat, false}
}

// Name returns the name of the cluster that made the backup, or "" if that is unknown.
func (e Entry) Name() string {
	if e.Unknown {
		return ""
	}
	return LineName(uint64(e.ClusterID), e.Line)
}

// Catalogue is a store's latest catalogue, with the backups that earlier releases have added beside it.
type Catalogue struct {
	Head *ledger.Head
	// Time is one that the store's clock had reached when this was read, in nanoseconds since 1970. It is at least 1.
	Time int64
	contents

	store    store.Store
	listed   listing            // of backupDir
	read     map[string]*Backup // nil for those that are damaged
	damage   map[string]*Damage
	stranded []*Backup // are in the store, but were dropped or never entered
}

// Open reads a store's catalogue.
func Open(ctx context.Context, in store.Store) (*Catalogue, error) {
	objects, err := in.List(ctx, backupDir)
	if err != nil {
		return nil, err
	}
	c := &Catalogue{Time: 1, store: in, listed: byKey(objects), read: map[string]*Backup{}, damage: map[string]*Damage{}}
	highest := Ledger(in).Highest(objects)
	if stored := c.listed[Ledger(in).Key(highest)].Modified; stored.Unix() > 0 {
		c.Time = stored.UnixNano()
	}
	if c.Head, err = Ledger(in).Read(ctx, highest); err != nil {
		return nil, err
	}
	if c.Head.State != nil {
		if err := json.Unmarshal(c.Head.State, &c.contents); err != nil {
			return nil, fmt.Errorf("%s: %w", c.Key(), err)
		}
	}
	if err := c.forgetDeleted(ctx); err != nil {
		return nil, err
	}
	for _, o := range objects {
		if id, ok := strings.CutSuffix(path.Base(o.Key), backupSuffix); ok && o.Key == BackupKey(id) {
			if err := c.Consider(ctx, id); err != nil {
				return nil, err
			}
		}
	}
	return c, nil
}

// forgetDeleted leaves out the backups that were dropped by deleting their objects: by an earlier release, or by a
// prune that had space only for blank catalogues.
func (c *Catalogue) forgetDeleted(ctx context.Context) error {
	blank := c.Head.Blank == c.Head.Number && c.Head.Damage == ""
	for _, e := range c.Backups {
		if _, listed := c.listed[BackupKey(e.ID)]; blank || e.Former && !listed {
			if _, err := c.Backup(ctx, e.ID); err != nil && !IsDamage(err) {
				return err
			}
		}
	}
	c.Backups = slices.DeleteFunc(c.Backups, func(e Entry) bool { return c.isMissing(e.ID) })
	return nil
}

func (c *Catalogue) isMissing(id string) bool {
	return c.damage[id] != nil && c.damage[id].What == isMissing
}

func (c *Catalogue) find(id string) (int, bool) {
	return slices.BinarySearchFunc(c.Backups, id, func(e Entry, id string) int { return strings.Compare(e.ID, id) })
}

// Has reports whether an ID is that of a backup.
func (c *Catalogue) Has(id string) bool {
	_, has := c.find(id)
	return has
}

// Consider adds a backup that an earlier release has stored. If the latest catalogue is damaged, or there is none, any backup will do.
func (c *Catalogue) Consider(ctx context.Context, id string) error {
	at, has := c.find(id)
	if _, void := c.listed[backupDir+"/"+id+voidSuffix]; has || void || !validID.MatchString(id) {
		return nil
	}
	b, err := c.Backup(ctx, id)
	switch dropped := slices.Contains(c.Dropped, id); {
	case err != nil && !IsDamage(err):
		return err
	case err != nil && (dropped || c.isMissing(id)):
	case err != nil:
		c.Backups = slices.Insert(c.Backups, at, Entry{ID: id, Unknown: true})
	case dropped || c.Head.Damage == "" && c.Head.State != nil && (b.Catalogued || id <= c.Closed[ledger.Hex(b.ClusterID)]):
		c.stranded = append(c.stranded, b)
	default:
		c.Backups = slices.Insert(c.Backups, at, b.entry())
	}
	return nil
}

// Strays returns the backups whose objects are in the store, though the catalogue lacks them. They may be on their way
// in or out, or the store may have lost a catalogue.
func (c *Catalogue) Strays() (ids []string) {
	for _, b := range c.stranded {
		if b.Catalogued && !slices.Contains(ids, b.ID) {
			ids = append(ids, b.ID)
		}
	}
	return ids
}

// NewestUnlisted returns the last ID in the store that may be of a line's backup which the catalogue lacks, or "".
func (c *Catalogue) NewestUnlisted(name string) (id string) {
	for _, b := range c.stranded {
		if b.Catalogued && b.entry().Name() == name {
			id = max(id, b.ID)
		}
	}
	for _, e := range c.Backups {
		if e.Unknown {
			id = max(id, e.ID)
		}
	}
	return id
}

// Reclaim has the next catalogue name a cluster's strays, in place of one that the store has lost.
func (c *Catalogue) Reclaim(clusterID uint64) {
	for _, id := range c.Strays() {
		if at, has := c.find(id); !has && c.read[id].ClusterID == clusterID {
			c.Backups = slices.Insert(c.Backups, at, c.read[id].entry())
		}
	}
}

// Backup reads a backup's object, once.
func (c *Catalogue) Backup(ctx context.Context, id string) (*Backup, error) {
	if _, known := c.read[id]; !known {
		b, err := c.listed.readBackup(ctx, c.store, id)
		if err != nil && !IsDamage(err) {
			return nil, err
		}
		c.read[id], c.damage[id] = b, AsDamage(err)
	}
	if damage := c.damage[id]; damage != nil {
		return nil, damage
	}
	return c.read[id], nil
}

// Summaries describes some of the backups.
func (c *Catalogue) Summaries(ctx context.Context, entries []Entry) ([]backups.Summary, error) {
	all := make([]backups.Summary, len(entries))
	for i, e := range entries {
		switch b, err := c.Backup(ctx, e.ID); {
		case IsDamage(err):
			all[i] = backups.Summary{ID: e.ID, Cluster: e.Name(), Taken: e.Taken, Damage: err.Error()}
		case err != nil:
			return nil, err
		default:
			all[i] = b.Summary()
		}
	}
	return all, nil
}

// Key returns the key of the catalogue, which is never deleted.
func (c *Catalogue) Key() string { return Ledger(c.store).Key(c.Head.Number) }

// Generation returns a cluster's present one.
func (c *Catalogue) Generation(clusterID uint64) uint64 {
	return max(c.Swept[ledger.Hex(clusterID)], c.Head.Blank)
}

// NewID returns an ID that sorts after those of all backups.
func (c *Catalogue) NewID(now time.Time, random uint64) string {
	var earlier []string
	for _, e := range c.Backups {
		earlier = append(earlier, e.ID)
	}
	return NewID(now, random, earlier)
}

// IDsOf returns a cluster's backups, oldest first.
func (c *Catalogue) IDsOf(clusterID uint64) (ids []string) {
	for _, e := range c.Backups {
		if uint64(e.ClusterID) == clusterID {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

// Base returns the backup whose objects a new one may share, or "". That is the line's newest, or else the cluster's.
func (c *Catalogue) Base(clusterID uint64, line uint32) (id string) {
	for _, e := range slices.Backward(c.Backups) {
		if uint64(e.ClusterID) == clusterID && e.Line == line {
			return e.ID
		} else if uint64(e.ClusterID) == clusterID && id == "" {
			id = e.ID
		}
	}
	return id
}

// next returns the contents for the next catalogue.
func (c *Catalogue) next() contents {
	next := contents{Backups: slices.Clone(c.Backups), Swept: map[ledger.Hex]uint64{}, Dropped: slices.Clone(c.Dropped), Places: c.Places}
	next.Backups = slices.DeleteFunc(next.Backups, func(e Entry) bool { return e.Unknown })
	next.Closed = map[ledger.Hex]string{}
	maps.Copy(next.Swept, c.Swept)
	maps.Copy(next.Closed, c.Closed)
	return next
}

// Change calls try with the latest catalogue, until that does not fail with ledger.ErrOvertaken.
func Change(ctx context.Context, in store.Store, try func(*Catalogue) error) error {
	for {
		c, err := Open(ctx, in)
		if err == nil {
			err = try(c)
		}
		if !errors.Is(err, ledger.ErrOvertaken) {
			return err
		}
	}
}

// Claim adds a catalogue that changes nothing but the owner's token.
func (c *Catalogue) Claim(ctx context.Context, by ledger.Owner) error {
	head, err := by.Append(ctx, c.Head, c.next())
	if err == nil {
		c.Head = head
	}
	return err
}

// ErrSwept says that a prune has overtaken a backup, whose objects may be dead.
var ErrSwept = errors.New("a prune has overtaken the backup")

// Keeps reports whether the objects of an upload and those of a base are all still alive.
func (c *Catalogue) Keeps(clusterID uint64, upload Upload, base string) bool {
	return c.Generation(clusterID) == upload.generation() && (base == "" || c.Has(base))
}

// Add enters a backup, which has stored its own object, and shares those of an upload's generation and of a base.
func (c *Catalogue) Add(ctx context.Context, by ledger.Owner, b *Backup, upload Upload, base string) error {
	if c.Has(b.ID) {
		return nil
	}
	if !c.Keeps(b.ClusterID, upload, base) {
		return ErrSwept
	}
	next := c.next()
	next.Backups = append(next.Backups, b.entry())
	slices.SortFunc(next.Backups, func(a, b Entry) int { return strings.Compare(a.ID, b.ID) })
	_, err := by.Append(ctx, c.Head, next)
	return err
}

// Exists reports whether a store is known to have been used for backups. Release 0.5.0 left a roll in place of catalogues.
func Exists(ctx context.Context, in store.Store) bool {
	return slices.ContainsFunc([]string{Ledger(in).Key(0), backupDir + "/roll"}, func(key string) bool {
		_, err := store.ReadSmall(ctx, in, key, 0)
		return err == nil
	})
}

// FindInside returns a directory in a store that its listing shows to be a store of backups, or "".
func FindInside(ctx context.Context, in store.Store) string {
	objects, _ := in.List(ctx, "") // any part of a listing will do
	for _, o := range objects {
		if dir, found := strings.CutSuffix(o.Key, "/"+Ledger(in).Key(0)); found {
			return strings.TrimPrefix(dir, "/")
		}
	}
	return ""
}

// Sees reports whether a store has a key. Release 0.5.0 names only the beginning of one.
func Sees(ctx context.Context, in store.Store, key string) (bool, error) {
	if _, err := store.ReadSmall(ctx, in, key, 0); err == nil {
		return true, nil
	}
	objects, err := in.List(ctx, path.Dir(key))
	return slices.ContainsFunc(objects, func(o store.Object) bool { return strings.HasPrefix(o.Key, key) }), err
}
