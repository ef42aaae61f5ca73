package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/store"
)

const (
	backupDir      = "backups"
	backupSuffix   = ".json"
	maxBackupBytes = 16 << 20
	// The formats differ only in that release 0.5.0 refuses to prune a store that has the second.
	formerFormat, backupFormat = 1, 2
	idLayout                   = "20060102T150405.000Z"
)

var validID = regexp.MustCompile(`^\d{8}T\d{6}\.\d{3}Z-[0-9a-f]{4}$`)

// Backup is one backup: the cluster's settings, and an image of each of its groups at one cut.
type Backup struct {
	ID        string          `json:"id"`
	ClusterID uint64          `json:"cluster_id,string"`
	Taken     time.Time       `json:"taken"`
	Version   cluster.Version `json:"cluster_version"` // no file has a later format
	Slice     time.Duration   `json:"slice_ns"`
	Retention []Rule          `json:"retention"`
	Expiring  bool            `json:"expiring,omitempty"` // none of those rules was suspended
	Groups    []Group         `json:"groups"`
	// Metadata is nil unless the cluster was told something of fields or devices. Read it with Told.
	Metadata *Metadata `json:"metadata,omitempty"`
	// FirstGroups is that of cluster.Homes, if the cluster was in the middle of doubling its groups.
	FirstGroups int `json:"first_groups,omitempty"`
	// Placement says which group has each device, unless they go by hash.
	Placement *cluster.Placement `json:"placement,omitempty"`
	// SuspendedGrants is as in cluster.Topology, and goes by the versions in the registry's image.
	SuspendedGrants uint64 `json:"suspended_grants,omitempty,string"`
	// Line tells a cluster's backups from those of a copy of it.
	Line uint32 `json:"line,omitempty"`
	// Remembered says that a cluster of release 0.5.0 has the ID among its OwnBackups.
	Remembered bool `json:"remembered,omitempty"`
	// Catalogued says that this is a backup only while the catalogue has it. Without, it is one by being in the store.
	Catalogued bool `json:"catalogued,omitempty"`
	// Snapshot is the Clock of its cut, or zero if release 0.6.0 or an earlier one made it.
	Snapshot uint64 `json:"snapshot,string,omitempty"`
	// Renames were unfinished, so some points may be under two names.
	Renames []Rename `json:"renames,omitempty"`
}

// SetVersion gives a backup that is otherwise complete the lowest Version that has all it holds. So a standby that is yet to be
// upgraded can follow its source until that stores something new. Version6 brought nothing that a backup holds.
func (b *Backup) SetVersion() {
	b.Version = cluster.Version5
	if b.Metadata != nil {
		b.Version = cluster.Version7
	}
	for _, g := range b.Groups {
		b.Version = max(b.Version, g.Version)
	}
}

// Rule is a cluster.RetentionRule, as a Backup spells it.
type Rule struct {
	Selector  string `json:"selector"`
	KeepNanos int64  `json:"keep_ns"`
}

// envelope is a Backup's object. The checksum is the xxhash of the bytes of Backup.
type envelope struct {
	Format   int             `json:"shardline_backup_format"`
	Checksum uint64          `json:"checksum,string"`
	Backup   json.RawMessage `json:"backup"`
}

// BackupKey returns the key of a Backup's object.
func BackupKey(id string) string { return backupDir + "/" + id + backupSuffix }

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
func (b *Backup) Image(group cluster.GroupID) Blob {
	return ImageBlob(b.ClusterID, group, &b.Groups[group])
}

// Homes says which of the backup's groups has each device.
func (b *Backup) Homes() cluster.Homes { return b.Shape(0).homes() }

// Rules returns its retention rules.
func (b *Backup) Rules() (rules []cluster.RetentionRule) {
	for _, rule := range b.Retention {
		rules = append(rules, cluster.RetentionRule(rule))
	}
	return rules
}

// LineName returns a cluster's ID and its line of backups, as a backups.Summary has them.
func LineName(id uint64, line uint32) string {
	if line == 0 {
		return fmt.Sprintf("%x", id)
	}
	return fmt.Sprintf("%x-%08x", id, line)
}

// NoSuchBackup is the error for an ID that the store does not have.
func NoSuchBackup(id string) error {
	return cluster.Errorf(cluster.BadRequest, "the store has no backup %.60q", id)
}

// Summary describes the backup.
func (b *Backup) Summary() backups.Summary {
	s := backups.Summary{ID: b.ID, Cluster: LineName(b.ClusterID, b.Line), Taken: b.Taken, Groups: len(b.Groups), Slice: b.Slice}
	for _, g := range b.Groups {
		s.Series, s.Files, s.Bytes = s.Series+g.Series, s.Files+g.Files, s.Bytes+g.Bytes
	}
	return s
}

// format is the former while the cluster can go back to release 0.5.0.
func (b *Backup) format() int {
	if b.Version < cluster.Version5 {
		return formerFormat
	}
	return backupFormat
}

// Encode returns the backup's object.
func (b *Backup) Encode() ([]byte, error) {
	body, err := json.Marshal(b)
	if err != nil {
		return nil, err
	}
	return json.Marshal(envelope{b.format(), xxhash.Sum64(body), body})
}

// Put stores the backup's object.
func (b *Backup) Put(ctx context.Context, to store.Store) error {
	data, err := b.Encode()
	if err != nil {
		return err
	}
	return Blob{BackupKey(b.ID), int64(len(data)), xxhash.Sum64(data)}.Put(ctx, to, store.InMemory(data))
}

// DecodeBackup checks all that a restore relies on.
func DecodeBackup(data []byte) (*Backup, error) {
	var outer envelope
	switch err := json.Unmarshal(data, &outer); {
	case err != nil:
		return nil, err
	case outer.Format != formerFormat && outer.Format != backupFormat:
		return nil, fmt.Errorf("its format is %d, and this release reads up to %d", outer.Format, backupFormat)
	case xxhash.Sum64(outer.Backup) != outer.Checksum:
		return nil, errors.New("its checksum is wrong")
	}
	b := new(Backup)
	switch err := json.Unmarshal(outer.Backup, b); {
	case err != nil:
		return nil, err
	case !validID.MatchString(b.ID):
		return nil, fmt.Errorf("its ID is %.40q", b.ID)
	case b.Slice <= 0 || len(b.Groups) == 0 || len(b.Groups) > placement.MaxGroups || b.FirstGroups < 0 || b.FirstGroups > len(b.Groups):
		return nil, fmt.Errorf("it has %d groups and slices of %v", len(b.Groups), b.Slice)
	case b.Placement != nil && !b.Placement.Fits(len(b.Groups)):
		return nil, errors.New("its placement is malformed")
	}
	for _, g := range b.Groups {
		if g.ImageBytes <= 0 || min(g.Series, g.Files, g.Bytes) < 0 {
			return nil, errors.New("a group has an impossible size")
		}
	}
	for _, r := range b.Retention {
		if r.KeepNanos < 0 {
			return nil, errors.New("a retention rule is negative")
		}
	}
	if err := cmp.Or(b.checkMetadata(), b.checkRenames()); err != nil {
		return nil, err
	}
	return b, nil
}

// ReadBackup fails with a Damage if the backup's object is missing or wrong.
func ReadBackup(ctx context.Context, from store.Store, id string) (*Backup, error) {
	return listing(nil).readBackup(ctx, from, id)
}

func (l listing) readBackup(ctx context.Context, from store.Store, id string) (*Backup, error) {
	if !validID.MatchString(id) {
		return nil, NoSuchBackup(id)
	}
	data, err := l.read(ctx, from, BackupKey(id), maxBackupBytes)
	if err != nil {
		return nil, err
	}
	b, err := DecodeBackup(data)
	if err == nil && b.ID != id {
		err = fmt.Errorf("it holds backup %s", b.ID)
	}
	if err != nil {
		return nil, &Damage{BackupKey(id), "cannot be read: " + err.Error()}
	}
	return b, nil
}
