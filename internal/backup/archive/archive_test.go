package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/store"
)

var oneGroup = Shape{Groups: 1, SliceNanos: 100}

func someImage() *Image {
	device, file := series.NewDevice(map[string]string{"turbine": "T7"}), cluster.FileID{Job: 9}
	return &Image{
		Series: []Series{
			{ID: 3, Name: series.Series{Name: "a", Device: device}, KeepFrom: math.MinInt64},
			{ID: 4, Name: series.Series{Name: "b", Device: device}, KeepFrom: 5, Hidden: manifest.Holes{{File: file, First: 7, Last: 8}}},
		},
		Files: []File{
			{Ref: cluster.FileRef{ID: file, Size: 60, Checksum: 1}, Runs: []manifest.RunInfo{{Series: 3, More: 1, Count: 9, Last: 90}}},
			{Ref: cluster.FileRef{ID: cluster.FileID{Job: 11}, Size: 60}, Window: 1, Whole: true, Runs: []manifest.RunInfo{{Series: 4, Count: 1, First: 100, Last: 100}}},
		},
	}
}

func someBackup() *Backup {
	_, entry := someImage().Encode()
	taken := time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	return &Backup{
		ID: NewID(taken, 7, nil), ClusterID: math.MaxUint64, Taken: taken, Version: 2, Slice: 100,
		Retention: []Rule{{`{a="<b>"}`, 5}}, Groups: []Group{entry},
	}
}

func TestEveryDamagedBackupIsRefusedOrUnchanged(t *testing.T) {
	want := someBackup()
	data, _ := want.Encode()
	if got, err := DecodeBackup(data); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	for bit := range 8 * len(data) {
		damaged := slices.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		for _, wrong := range [][]byte{damaged, data[:bit/8]} {
			if got, err := DecodeBackup(wrong); err == nil && !reflect.DeepEqual(got, want) {
				t.Fatalf("%s was read as %+v", wrong, got)
			}
		}
	}
}

func TestMalformedImagesAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Image){
		"nothing":                 nil,
		"IDs out of order":        func(m *Image) { m.Series[1].ID = 2 },
		"a name twice":            func(m *Image) { m.Series[1].Name = m.Series[0].Name },
		"labels that are not":     func(m *Image) { m.Series[0].Name.Device = "turbine" },
		"an unknown series":       func(m *Image) { m.Files[0].Runs[0].More = 2 },
		"a run twice":             func(m *Image) { m.Files[1].Runs = append(m.Files[1].Runs, m.Files[1].Runs...) },
		"a run in another window": func(m *Image) { m.Files[1].Window = 2 },
		"a file twice":            func(m *Image) { m.Files = append(m.Files, m.Files[1]) },
		"another group's file":    func(m *Image) { m.Files[0].Ref.ID.Group = 1 },
	} {
		m := someImage()
		if spoil != nil {
			spoil(m)
		}
		data, _ := m.Encode()
		if _, err := DecodeImage(data, oneGroup); (err == nil) != (spoil == nil) {
			t.Errorf("with %s wrong: %v", name, err)
		}
	}
}

// The checksum is made right, or the fuzzer would never get past it.
func FuzzBackup(f *testing.F) {
	body, _ := json.Marshal(someBackup())
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		_, _ = DecodeBackup(body)
		head, _ := json.Marshal(envelope{backupFormat, xxhash.Sum64(body), []byte("0")})
		c, err := DecodeBackup(slices.Concat(head[:len(head)-2], body, []byte("}")))
		if err != nil {
			return
		}
		if key := c.Image(0).Key; !dataKey.MatchString(key) || c.Summary().ID != c.ID || NewID(time.Time{}, 0, []string{c.ID}) == "" {
			t.Fatalf("%s names the object %s", body, key)
		}
	})
}

func FuzzImage(f *testing.F) {
	data, _ := someImage().Encode()
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := DecodeImage(data, oneGroup)
		if err != nil {
			return
		}
		for i := range m.Files {
			if key := SliceBlob(1, &m.Files[i].Ref, m.Files[i].Upload).Key; !dataKey.MatchString(key) || m.Describe(&m.Files[i]) == "" {
				t.Fatalf("an image names the object %s", key)
			}
		}
		again, _ := m.Encode()
		if _, err := DecodeImage(again, oneGroup); err != nil {
			t.Fatal(err)
		}
	})
}

func TestWrongBytesNeverPassWhole(t *testing.T) {
	right := []byte("0123456789")
	blob := Blob{"key", 10, xxhash.Sum64(right)}
	for _, data := range []string{"", "012345678", "0123456780", "01234567890"} {
		if got, err := io.ReadAll(blob.Checked(bytes.NewReader([]byte(data)))); !IsDamage(err) || len(got) >= len(right) {
			t.Errorf("%q gave %q, %v", data, got, err)
		}
	}
}

func TestNewIDComesLastWhateverTheClockSays(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 500, time.UTC)
	earlier := []string{NewID(now.Add(time.Hour), 0xffff, nil), NewID(now, 0xffff, nil)}
	for _, others := range [][]string{earlier, earlier[1:]} {
		if id := NewID(now, 0, others); id <= slices.Max(others) || !validID.MatchString(id) {
			t.Errorf("%s follows %s", id, others)
		}
	}
}

func TestOutdated(t *testing.T) {
	day := func(n int) time.Time { return time.Unix(int64(n)*86400, 0) }
	catalogue := &Catalogue{contents: contents{Backups: []Entry{
		{ID: "unread"}, {ID: "other", ClusterID: 2, Taken: day(0)}, {ID: "other line", ClusterID: 1, Line: 1, Taken: day(0)},
		{ID: "1", ClusterID: 1, Taken: day(1)}, {ID: "5", ClusterID: 1, Taken: day(5)}, {ID: "6", ClusterID: 1, Taken: day(6)}, {ID: "7", ClusterID: 2, Taken: day(7)},
	}}}
	for _, c := range []struct {
		keep, days int
		want       []string
	}{{1, 0, []string{"1", "5"}}, {2, 0, []string{"1"}}, {0, 1, []string{"1"}}, {3, 1, nil}, {1, 5, nil}} {
		var got []string
		for _, b := range (Policy{ClusterID: 1, Keep: c.keep, Within: time.Duration(c.days) * 24 * time.Hour}).choose(catalogue) {
			got = append(got, b.ID)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("keeping %d and %d days drops %q, want %q", c.keep, c.days, got, c.want)
		}
	}
}

// writeOnce replaces no object.
type writeOnce struct{ store.Store }

func (s writeOnce) Put(ctx context.Context, key string, size int64, body store.Body) error {
	return s.Create(ctx, key, size, body)
}

func TestAnUploadMayBeRepeatedInAStoreThatReplacesNothing(t *testing.T) {
	s, right := newShelf(t), []byte("0123456789")
	s.put("wrong", []byte("9876543210"))
	for _, key := range []string{"right", "right", "wrong"} {
		if err := (Blob{key, 10, xxhash.Sum64(right)}).Put(t.Context(), writeOnce{s}, store.InMemory(right)); (err == nil) != (key == "right") {
			t.Errorf("storing %s gave %v", key, err)
		}
	}
}
