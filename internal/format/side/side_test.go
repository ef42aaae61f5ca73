package side

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

type page struct {
	Key
	source int
	data   string
}

func drawPages(rng *rand.Rand, n int) []page {
	pages := make([]page, n)
	for i := range pages {
		key := Key{uint8(rng.IntN(3) * 100), uint32(rng.IntN(50)) << (rng.IntN(2) * 26), rng.Int64N(9) - 4}
		pages[i] = page{key, rng.IntN(2), string(bytes.Repeat([]byte{byte(i)}, rng.IntN(1<<rng.IntN(14))))}
	}
	slices.SortFunc(pages, func(a, b page) int { return CompareKeys(a.Key, b.Key) })
	return pages
}

var twoSources = []Source{{1, 2}, {3, 4}}

func fileOf(pages []page) []byte {
	var file bytes.Buffer
	w := NewWriter(&file, twoSources, len(pages)%2 == 0)
	for _, p := range pages {
		w.Add(p.Key, p.source, []byte(p.data))
	}
	if size, err := w.Close(); err != nil || size != int64(file.Len()) {
		panic("the writer miscounted")
	}
	return file.Bytes()
}

func scan(file []byte, first, last Key) (pages []page, reads int, _ error) {
	read := func(dst []byte, offset int64) error {
		reads++
		copy(dst, file[offset:][:len(dst):len(file)-int(offset)])
		return nil
	}
	t, err := Open(read, int64(len(file)))
	if err == nil {
		err = new(Scanner).Scan(t, read, first, last, func(key Key, source int, data []byte) {
			pages = append(pages, page{key, source, string(data)})
		})
	}
	return pages, reads, err
}

var least, most = Key{Page: math.MinInt64}, Key{math.MaxUint8, math.MaxUint32, math.MaxInt64}

func TestScansFindTheirPagesInFewReads(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, n := range []int{0, 1, 30, 5000} {
		pages := drawPages(rng, n)
		file := fileOf(pages)
		if got, _, err := scan(file, least, most); err != nil || !slices.Equal(got, pages) {
			t.Fatalf("%d pages: got %d back, %v", n, len(got), err)
		}
		for _, p := range drawPages(rng, 300) {
			first, last := p.Key, Key{p.Section, p.Series, p.Page + rng.Int64N(4)}
			want := slices.DeleteFunc(slices.Clone(pages), func(p page) bool { return CompareKeys(p.Key, first) < 0 || CompareKeys(p.Key, last) > 0 })
			if got, reads, err := scan(file, first, last); err != nil || !slices.Equal(got, want) || reads > 5 {
				t.Fatalf("%d pages, %v to %v: got %d in %d reads, %v; want %d", n, first, last, len(got), reads, err, len(want))
			}
		}
	}
}

func TestEveryDamageIsNoticed(t *testing.T) {
	file := fileOf(drawPages(rand.New(rand.NewPCG(2, 2)), 12))
	for i := range file {
		file[i] ^= 0x10
		if _, _, err := scan(file, least, most); !errors.Is(err, ErrDamaged) {
			t.Fatalf("byte %d of %d: got %v", i, len(file), err)
		}
		file[i] ^= 0x10
		if _, _, err := scan(file[:i], least, most); !errors.Is(err, ErrDamaged) {
			t.Fatalf("cut at %d of %d: got %v", i, len(file), err)
		}
	}
}

func TestFooterNamesSourcesAndSeries(t *testing.T) {
	file := fileOf([]page{{Key: Key{1, 9, 0}}, {Key: Key{2, 5, 0}}})
	table, err := Open(func(dst []byte, offset int64) error { copy(dst, file[offset:]); return nil }, int64(len(file)))
	if err != nil || !reflect.DeepEqual(table.Sources, twoSources) || table.Least != 5 || table.Most != 9 {
		t.Fatalf("got %+v, %v", table, err)
	}
}

func FuzzFile(f *testing.F) {
	f.Add(fileOf(drawPages(rand.New(rand.NewPCG(3, 3)), 5)))
	f.Fuzz(func(t *testing.T, file []byte) {
		if _, _, err := scan(file, least, most); err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
		// Checksums would keep all but the seeds from this.
		scanBlock(file, Key{}, 2, least, most, func(_ Key, source int, _ []byte) {
			if source > 1 {
				t.Fatalf("got source %d of 2", source)
			}
		})
	})
}

func TestAnotherFilesBlockIsDamage(t *testing.T) {
	var files [2]bytes.Buffer
	for i := range files {
		w := NewWriter(&files[i], []Source{{Job: 1, Checksum: uint64(i)}}, true)
		w.Add(Key{}, 0, []byte{byte(i)})
		if _, err := w.Close(); err != nil {
			t.Fatal(err)
		}
	}
	data := files[0].Bytes()
	read := func(dst []byte, offset int64) error { copy(dst, data[offset:]); return nil }
	table, err := Open(read, int64(len(data)))
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range []error{nil, ErrDamaged} {
		copy(data, files[i].Bytes()[:table.blocksEnd])
		if err := new(Scanner).Scan(table, read, Key{}, Key{}, func(Key, int, []byte) {}); !errors.Is(err, want) {
			t.Errorf("the block of file %d gives %v", i, err)
		}
	}
}
