package slice

import (
	"bytes"
	_ "embed"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
)

//go:embed testdata/format5.slice
var pinnedInFormat5 []byte

func saltedFile(salt uint16, fields []field) []byte {
	b := Builder{Format: Version4, Salt: salt}
	for id, f := range fields {
		b.Add(uint32(id), f.t, f.v)
	}
	return b.Finish()
}

func TestFormat5IsFrozen(t *testing.T) {
	fields := fieldsOfFormat4()
	data := saltedFile(0xbeef, fields)
	if *pin {
		if err := os.WriteFile("testdata/format5.slice", data, 0o600); err != nil {
			t.Fatal(err)
		}
		return
	}
	if sharing, err := checkFile(rand.New(rand.NewPCG(1, 2)), pinnedInFormat5, fields); err != nil || sharing != 4 {
		t.Fatalf("%d runs of the pinned file share a clock: %v", sharing, err)
	}
	if !bytes.Equal(data, pinnedInFormat5) {
		t.Error("the same points now give other bytes, so holders of different releases would merge differently")
	}
	checkEveryByte(t, data, footerSize+saltSize)
}

// The files have the same series, times and layout, and differ in one value of each leaf.
func TestNoPartOfAnotherFilePassesForItsOwn(t *testing.T) {
	var files [2][]byte
	for i := range files {
		f := field{make([]int64, 3000), make([]float64, 3000)}
		for k := range f.t {
			f.t[k], f.v[k] = int64(k), float64(k*k%61)
			if k%LeafLen == 0 {
				f.v[k] = float64(30 + i)
			}
		}
		files[i] = saltedFile(uint16(1+i), []field{f, f, f, f, f})
	}
	if len(files[0]) != len(files[1]) {
		t.Fatalf("the files have %d and %d bytes", len(files[0]), len(files[1]))
	}
	want, _ := readAll(files[0])
	other, _ := readAll(files[1])
	if want == other {
		t.Fatal("the files read the same")
	}
	run := openRun(t, files[0], 1)
	bounds := []int{0, len(files[0]), run.file.directory}
	for unit := range run.units() + 1 {
		bounds = append(bounds, uint40(files[0][run.table+unit*offsetSize:]))
	}
	for _, from := range bounds {
		for _, to := range bounds {
			if from >= to {
				continue
			}
			mixed := slices.Concat(files[0][:from], files[1][from:to], files[0][to:])
			got, err := readAll(mixed)
			if err == nil {
				err = openRun(t, mixed, 0).file.CheckSalt(1)
			}
			if !errors.Is(err, ErrDamaged) && got != want {
				t.Fatalf("the bytes [%d, %d) of the other file give %v", from, to, err)
			}
		}
	}
}

func TestRunsKeepTheirSaltsWhenTheyAreCopied(t *testing.T) {
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 5))
		fields := randomDevices(r)
		data := saltedFile(uint16(seed%2), fields)
		for salt := range uint16(2) {
			b := Builder{Format: Version4, Salt: 2 + salt}
			for id, f := range fields {
				if run := openRun(t, data, uint32(id)); r.IntN(3) == 0 {
					b.Add(uint32(id), f.t, f.v)
				} else if err := b.Copy(&run, nil); err != nil {
					t.Fatal(err)
				}
			}
			data = b.Finish()
		}
		_, err := checkFile(r, data, fields)
		run := openRun(t, data, 0)
		alone, failure := run.Extract(len(data))
		size, _ := run.ExtractedBytes()
		if failure == nil {
			_, failure = checkFile(r, alone, fields[:1])
		}
		if err != nil || failure != nil || size != len(alone) {
			t.Fatalf("seed %d: %v; extracted in %d bytes, want %d: %v", seed, err, len(alone), size, failure)
		}
	}
}
