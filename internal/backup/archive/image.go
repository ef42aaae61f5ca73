package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/registry"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/storage/store"
)

// imageMagic, which ends in the format's version, is followed by the Image in MessagePack.
const imageMagic = "SLBI\x01"

// Encode returns the image's object, and its entry in a Backup.
func (m *Image) Encode() ([]byte, Group) {
	data, _ := m.MarshalMsg([]byte(imageMagic)) // no field can fail to encode
	g := Group{ImageBytes: int64(len(data)), ImageChecksum: xxhash.Sum64(data), Series: int64(len(m.Series)), Files: int64(len(m.Files))}
	ids, _ := (&Image{DeleteIDs: m.DeleteIDs, SpentIDs: m.SpentIDs}).MarshalMsg(nil)
	g.IDsChecksum = xxhash.Sum64(ids)
	for i := range m.Files {
		g.Bytes += m.Files[i].Ref.Size
	}
	for _, it := range slices.Concat(m.Registry...) {
		g.RegistryIndex = max(g.RegistryIndex, it.Version)
	}
	if len(m.Lost) > 0 || slices.ContainsFunc(m.Files, func(f File) bool { return f.Ref.Salt != 0 }) {
		g.Version = cluster.Version8
	} else if m.needsVersion7() {
		g.Version = cluster.Version7
	}
	return data, g
}

// needsVersion7 reports whether the image has wide or new slices, stale markers, spared values, records of revoked tokens or rules.
func (m *Image) needsVersion7() bool {
	hasMarkers := slices.ContainsFunc(m.Series, func(s Series) bool { return series.IsStale(s.Name.Name) })
	hasRevocations := len(m.Registry) > int(registry.Grants) && slices.ContainsFunc(m.Registry[registry.Grants], registry.Item.IsRevocation)
	return m.HasWideSlices() || m.HasNewSlices() || hasMarkers || len(m.Spared)+len(m.Due) > 0 || hasRevocations || m.HasRules()
}

// HasRules reports whether the image has the table of rules.
func (m *Image) HasRules() bool { return len(m.Registry) > int(registry.Rules) }

// HasWideSlices reports whether any file's span has several windows.
func (m *Image) HasWideSlices() bool {
	return slices.ContainsFunc(m.Files, func(f File) bool { return f.Ref.Span != 0 })
}

// HasNewSlices reports whether any file is of a version that release 0.6.1 cannot read.
func (m *Image) HasNewSlices() bool {
	return slices.ContainsFunc(m.Files, func(f File) bool { return f.Ref.Format != 0 })
}

// Shape is the layout of the cluster that an image is from.
type Shape struct {
	Group       cluster.GroupID
	Groups      int
	SliceNanos  int64
	FirstGroups int                // as in Backup
	Placement   *cluster.Placement // likewise
}

func (s Shape) homes() cluster.Homes {
	return cluster.Homes{First: cmp.Or(s.FirstGroups, s.Groups), Count: s.Groups, Placed: s.Placement}
}

// Shape returns the shape of one of the backup's images.
func (b *Backup) Shape(group cluster.GroupID) Shape {
	return Shape{group, len(b.Groups), int64(b.Slice), b.FirstGroups, b.Placement}
}

// ReadImage fails with a Damage if the image is missing or wrong.
func ReadImage(ctx context.Context, from store.Store, blob Blob, shape Shape) (*Image, error) {
	data, err := blob.Read(ctx, from)
	if err != nil {
		return nil, err
	}
	m, err := DecodeImage(data, shape)
	if err != nil {
		return nil, &Damage{blob.Key, "cannot be read: " + err.Error()}
	}
	return m, nil
}

// DecodeImage checks all that a restore puts in a group's log.
func DecodeImage(data []byte, shape Shape) (*Image, error) {
	body, ok := bytes.CutPrefix(data, []byte(imageMagic))
	if !ok {
		return nil, errors.New("it is no image, or is from a later release")
	}
	// Skipping first shows that every list is as long as it says, before any is given memory.
	if _, err := msgp.Skip(body); err != nil {
		return nil, err
	}
	m := new(Image)
	if _, err := m.UnmarshalMsg(body); err != nil {
		return nil, err
	}
	names := make(map[series.Series]bool, len(m.Series))
	for i := range m.Series {
		s := &m.Series[i]
		if i > 0 && s.ID <= m.Series[i-1].ID || names[s.Name] || !s.sound(shape) {
			return nil, fmt.Errorf("series %d is malformed", s.ID)
		}
		names[s.Name] = true
	}
	for _, one := range slices.Concat(m.Spared, m.Due) {
		if !(&Series{Name: one.Series}).sound(shape) || !soundValue(one) {
			return nil, fmt.Errorf("the spared value of %.200v is malformed", one.Series)
		}
	}
	if err := m.checkLost(shape); err != nil {
		return nil, err
	}
	ids := make(map[cluster.FileID]bool, len(m.Files))
	for i := range m.Files {
		f := &m.Files[i]
		if ids[f.Ref.ID] || !m.soundFile(f, shape) {
			return nil, fmt.Errorf("file %v is malformed", f.Ref.ID)
		}
		ids[f.Ref.ID] = true
	}
	return m, nil
}

func soundValue(of retention.Spared) bool {
	v := of.Value
	if series.IsText(of.Series.Name) {
		return v.Has && spell.Check(v.Text) == nil && v.V == spell.Code(v.Text)
	}
	return v.Has && v.Text == "" && !math.IsNaN(v.V) && !math.IsInf(v.V, 0)
}

func soundName(s series.Series) bool {
	return s.Name != "" && series.NewDevice(maps.Collect(series.Labels(s.Device))) == s.Device
}

func (s *Series) sound(shape Shape) bool {
	if !soundName(s.Name) || series.Type(s.Type) > series.Integer || shape.homes().Of(s.Name.Device) != shape.Group {
		return false
	}
	for i, h := range s.Hidden {
		if h.First > h.Last || i > 0 && h.File == s.Hidden[i-1].File && h.First <= s.Hidden[i-1].Last {
			return false
		}
	}
	return true
}

func (m *Image) soundFile(f *File, shape Shape) bool {
	next := uint64(0)
	for _, run := range f.Runs {
		rest := m.SeriesOf(&run)
		if len(rest) == 0 || uint64(run.Series) < next || run.Count == 0 || run.First > run.Last {
			return false
		}
		next = uint64(run.Series) + uint64(run.More) + 1
	}
	return len(f.Runs) > 0 && f.Ref.Size > 0 && f.Ref.ID.Group == shape.Group && (!f.Whole || f.InSpan(shape.SliceNanos))
}

// InSpan reports whether all of a file's runs lie in its span, if windows have that length.
func (f *File) InSpan(sliceNanos int64) bool {
	span := f.Ref.SpanAt(f.Window)
	if !slices.Contains([]uint8{0, 4, 16, cluster.WidestSpan}, f.Ref.Span) || span.Pivot() != f.Window {
		return false
	}
	for _, run := range f.Runs {
		if !span.Has(cluster.WindowOf(run.First, sliceNanos)) || !span.Has(cluster.WindowOf(run.Last, sliceNanos)) {
			return false
		}
	}
	return true
}

// SeriesOf returns the series that share a run, or none if the image lacks any of them.
func (m *Image) SeriesOf(run *manifest.RunInfo) []Series {
	from, _ := slices.BinarySearchFunc(m.Series, run.Series, func(s Series, id uint32) int { return cmp.Compare(s.ID, id) })
	rest := m.Series[from:]
	if int(run.More) >= len(rest) || rest[0].ID != run.Series || rest[run.More].ID-run.Series != run.More {
		return nil
	}
	return rest[:run.More+1]
}

// Integers returns the ascending IDs of the series of that type that have runs in some files.
func (m *Image) Integers(files []*File) []uint32 {
	ids := map[uint32]bool{}
	for _, f := range files {
		for i := range f.Runs {
			for _, s := range m.SeriesOf(&f.Runs[i]) {
				if series.Type(s.Type) == series.Integer {
					ids[s.ID] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(ids))
}

// Describe says which points a file has, for an operator who has lost it.
func (m *Image) Describe(f *File) string {
	first, last, count := int64(math.MaxInt64), int64(math.MinInt64), 0
	for _, run := range f.Runs {
		first, last, count = min(first, run.First), max(last, run.Last), count+int(run.More)+1
	}
	format := func(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }
	return fmt.Sprintf("it has points from %s to %s of %d series, such as %s", format(first), format(last), count, m.SeriesOf(&f.Runs[0])[0].Name)
}
