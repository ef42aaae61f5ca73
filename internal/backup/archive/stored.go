package archive

import (
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
)

//go:generate go tool msgp -file stored.go -o stored_gen.go -io=false -tests=false
//msgp:vartuple Image Series File Group DeleteID

// Image is one group at one log index. Its points are those of its files' runs, less each series' expired and
// deleted ones. An image says nothing of indexes or holders, so that of a group that has not changed is stored once.
type Image struct {
	Series    []Series          // by ID
	Files     []File            // by window, and then by ID
	DeleteIDs []DeleteID        // that the group owned, oldest first
	SpentIDs  []uint64          // the High of still older ones
	Registry  [][]registry.Item // by registry.Space
	// Spared are the values that outlast their expired points. Due take their places once the backup's rules have
	// expired all that is due at the time that it was taken, as a standby's do.
	Spared, Due []retention.Spared
	// Lost has the records of lost spans, also of series that have no points left. Read it with Backup.LostIn.
	Lost []retention.Lost
}

// DeleteID is a delete that a repeat must not apply again.
type DeleteID struct {
	High, Low, Digest uint64 // hashes of the ID and of the request
	Start, End        int64
	Finished          bool
	Series, Points    int64
}

// Series is a series that may have points.
type Series struct {
	ID       uint32
	Name     series.Series
	KeepFrom int64          // earlier points have expired
	Hidden   manifest.Holes // these have been deleted
	Type     uint8          // a series.Type
}

// File is a slice file, with those of its runs that have points left.
type File struct {
	Ref    cluster.FileRef // without holders
	Window int64
	Runs   []manifest.RunInfo
	// Whole says that all its points count and lie in Window, so that a cluster can use it as it is.
	Whole  bool
	Upload Upload
}

// Upload is in the keys of the objects that an attempt at a backup adds. Its upper half is their generation, and the
// rest is random but for beforeRise. Up to release 0.5.0 all of it was random.
type Upload uint64

// Group names a group's image, and says how much that lists.
type Group struct {
	ImageBytes    int64  `json:"image_bytes"`
	ImageChecksum uint64 `json:"image_checksum,string"`
	Series        int64  `json:"series"`
	Files         int64  `json:"files"`
	Bytes         int64  `json:"bytes"`
	ImageUpload   Upload `json:"image_upload,string"`
	IDsChecksum   uint64 `json:"ids_checksum,string,omitempty"` // of its IDs of deletes, or zero if that is unknown
	// RegistryIndex is that of the last change to its tokens, boards and trail, which may be after the snapshot.
	RegistryIndex uint64 `json:"registry_index,string,omitempty"`
	// Checked is a Catalogue.Time, or zero. Those of its files that were last modified before then were found sound.
	Checked int64 `json:"checked_ns,string,omitempty"`
	// Version is the cluster version that its contents need, or zero if that is below cluster.Version7.
	Version cluster.Version `json:"cluster_version,omitempty"`
	// HoldsExpiry says that some of its points may be older than their retention, and have yet to get their statistics.
	HoldsExpiry bool `json:"holds_expiry,omitempty"`
	// RecordsLost says that its image has all its lost spans, as it does from cluster.Version8 on.
	RecordsLost bool `json:"records_lost,omitempty"`
}
