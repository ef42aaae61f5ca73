package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/store"
)

const (
	catalogueDir      = "backups"
	catalogueSuffix   = ".json"
	catalogueFormat   = 1
	maxCatalogueBytes = 16 << 20
	idLayout          = "20060102T150405.000Z"
	idLength          = len(idLayout + "-0000")
)

var validID = regexp.MustCompile(`^\d{8}T\d{6}\.\d{3}Z-[0-9a-f]{4}$`)

// Catalogue is one backup: the cluster's settings, and an image of each of its groups at one cut.
type Catalogue struct {
	ID        string          `json:"id"`
	ClusterID uint64          `json:"cluster_id,string"`
	Taken     time.Time       `json:"taken"`
	Version   cluster.Version `json:"cluster_version"` // no file has a later format
	Slice     time.Duration   `json:"slice_ns"`
	Retention []Rule          `json:"retention"`
	Groups    []Group         `json:"groups"`
	// FirstGroups is that of cluster.Homes, if the cluster was in the middle of doubling its groups.
	FirstGroups int `json:"first_groups,omitempty"`
	// Line is the cluster's BackupLine, and Remembered says that it has the ID among its OwnBackups.
	Line       uint32 `json:"line,omitempty"`
	Remembered bool   `json:"remembered,omitempty"`
}

// Rule is a cluster.RetentionRule, as a catalogue spells it.
type Rule struct {
	Selector  string `json:"selector"`
	KeepNanos int64  `json:"keep_ns"`
}

// envelope is a catalogue's object. The checksum is the xxhash of the bytes of Backup.
type envelope struct {
	Format   int             `json:"shardline_backup_format"`
	Checksum uint64          `json:"checksum,string"`
	Backup   json.RawMessage `json:"backup"`
}

// CatalogueKey returns the key of a backup's catalogue.
func CatalogueKey(id string) string { return catalogueDir + "/" + id + catalogueSuffix }

// NewID returns an ID that sorts after the given ones, whatever the clock says.
func NewID(now time.Time, random uint64, earlier []string) string {
	now = now.Truncate(time.Millisecond)
	for _, id := range earlier {
		at, _ := time.Parse(idLayout, id[:len(idLayout)]) // one that is no time has no say
		if next := at.Add(time.Millisecond); next.After(now) {
			now = next
		}
	}
	return fmt.Sprintf("%s-%04x", now.UTC().Format(idLayout), uint16(random))
}

// Image returns the object of a group's image.
func (c *Catalogue) Image(group cluster.GroupID) Blob {
	return ImageBlob(c.ClusterID, group, &c.Groups[group])
}

// LineName returns a cluster's ID and its line of backups, as a backups.Summary has them.
func LineName(id uint64, line uint32) string {
	if line == 0 {
		return fmt.Sprintf("%x", id)
	}
	return fmt.Sprintf("%x-%08x", id, line)
}

// NoSuchBackup is the error for an ID that the store does not list.
func NoSuchBackup(id string) error {
	return cluster.Errorf(cluster.BadRequest, "the store has no backup %.60q", id)
}

// Summary describes the backup.
func (c *Catalogue) Summary() backups.Summary {
	s := backups.Summary{ID: c.ID, Cluster: LineName(c.ClusterID, c.Line), Taken: c.Taken, Groups: len(c.Groups), Slice: c.Slice, Remembered: c.Remembered}
	for _, g := range c.Groups {
		s.Series, s.Files, s.Bytes = s.Series+g.Series, s.Files+g.Files, s.Bytes+g.Bytes
	}
	return s
}

// Encode returns the catalogue's object.
func (c *Catalogue) Encode() ([]byte, error) {
	body, err := json.Marshal(c)
	if err != nil {
		return nil, err
	}
	return json.Marshal(envelope{catalogueFormat, xxhash.Sum64(body), body})
}

// DecodeCatalogue checks all that a restore relies on.
func DecodeCatalogue(data []byte) (*Catalogue, error) {
	var outer envelope
	switch err := json.Unmarshal(data, &outer); {
	case err != nil:
		return nil, err
	case outer.Format != catalogueFormat:
		return nil, fmt.Errorf("its format is %d, and this release reads %d", outer.Format, catalogueFormat)
	case xxhash.Sum64(outer.Backup) != outer.Checksum:
		return nil, errors.New("its checksum is wrong")
	}
	c := new(Catalogue)
	switch err := json.Unmarshal(outer.Backup, c); {
	case err != nil:
		return nil, err
	case !validID.MatchString(c.ID):
		return nil, fmt.Errorf("its ID is %.40q", c.ID)
	case c.Slice <= 0 || len(c.Groups) == 0 || len(c.Groups) > placement.MaxGroups || c.FirstGroups < 0 || c.FirstGroups > len(c.Groups):
		return nil, fmt.Errorf("it has %d groups and slices of %v", len(c.Groups), c.Slice)
	}
	for _, g := range c.Groups {
		if g.ImageBytes <= 0 || min(g.Series, g.Files, g.Bytes) < 0 {
			return nil, errors.New("a group has an impossible size")
		}
	}
	for _, r := range c.Retention {
		if r.KeepNanos < 0 {
			return nil, errors.New("a retention rule is negative")
		}
	}
	return c, nil
}

// IDs lists the whole backups in a store, oldest first.
func IDs(ctx context.Context, from store.Store) ([]string, error) {
	objects, err := listBackups(ctx, from)
	return idsIn(objects, catalogueSuffix), err
}

// Has reports whether IDs would list a backup. For one that a listing shows, it does not need the roll.
func Has(ctx context.Context, from store.Store, id string) (bool, error) {
	objects, err := listTwice(ctx, from, catalogueDir)
	if err != nil || slices.Contains(idsIn(objects, catalogueSuffix), id) {
		return err == nil, err
	}
	ids, err := IDs(ctx, from)
	return slices.Contains(ids, id), err
}

// idsIn returns the catalogues or the drafts of a listing that have not been given up.
func idsIn(objects []store.Object, suffix string) []string {
	having := func(suffix string) (ids []string) {
		for _, o := range objects {
			if id, ok := strings.CutSuffix(strings.TrimPrefix(o.Key, catalogueDir+"/"), suffix); ok && validID.MatchString(id) {
				ids = append(ids, id)
			}
		}
		return ids
	}
	void := having(voidSuffix)
	return slices.DeleteFunc(having(suffix), func(id string) bool { return slices.Contains(void, id) })
}

// ReadCatalogue fails with a Damage if the catalogue is missing or wrong.
func ReadCatalogue(ctx context.Context, from store.Store, id string) (*Catalogue, error) {
	return readCatalogue(ctx, from, CatalogueKey(id), id)
}

func readCatalogue(ctx context.Context, from store.Store, key, id string) (*Catalogue, error) {
	data, err := readSmall(ctx, from, key, maxCatalogueBytes)
	if err != nil {
		return nil, err
	}
	c, err := DecodeCatalogue(data)
	if err == nil && c.ID != id {
		err = fmt.Errorf("it holds backup %s", c.ID)
	}
	if err != nil {
		return nil, &Damage{key, "cannot be read: " + err.Error()}
	}
	return c, nil
}

// Summaries describes the backups in a store, oldest first.
func Summaries(ctx context.Context, from store.Store) ([]backups.Summary, error) {
	ids, err := IDs(ctx, from)
	if err != nil {
		return nil, err
	}
	all, _, err := readCatalogues(ctx, from, ids)
	return all, err
}

// readCatalogues gives nil, and a summary with its Damage, for one that cannot be read.
func readCatalogues(ctx context.Context, from store.Store, ids []string) ([]backups.Summary, []*Catalogue, error) {
	all, catalogues := make([]backups.Summary, len(ids)), make([]*Catalogue, len(ids))
	for i, id := range ids {
		switch c, err := ReadCatalogue(ctx, from, id); {
		case IsDamage(err):
			all[i] = backups.Summary{ID: id, Damage: err.Error()}
		case err != nil:
			return nil, nil, err
		default:
			all[i], catalogues[i] = c.Summary(), c
		}
	}
	return all, catalogues, nil
}
