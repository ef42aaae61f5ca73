package slice

import (
	"bytes"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
)

var pin = flag.Bool("pin", false, "write the slices in testdata, which must not change once they are released")

//go:embed testdata/format4.slice
var pinnedInFormat4 []byte

// fieldsOfFormat4 have every form that the version adds, and need no function whose rounding varies by processor.
func fieldsOfFormat4() []field {
	r := rand.New(rand.NewPCG(5, 6))
	fields := device(r, "nanojitter", 4, 1100)
	for i := range int64(1100) { // it passes 2, where the exponent changes
		fields[1].v[i] = 1.9 + float64(i*i*i)/0x3p30
	}
	fields[2] = fields[2].keep(func(i int) bool { return i > 40 })
	fields[3] = fields[3].keep(func(i int) bool { return i%100 != 7 && (i < 600 || i > 800) }).with(300)
	return append(fields, device(r, "jittered", 1, 300)...)
}

func TestFormat4IsFrozen(t *testing.T) {
	fields := fieldsOfFormat4()
	data := fileOf(Version4, fields)
	if *pin {
		if err := os.WriteFile("testdata/format4.slice", data, 0o600); err != nil {
			t.Fatal(err)
		}
		return
	}
	if sharing, err := checkFile(rand.New(rand.NewPCG(1, 2)), pinnedInFormat4, fields); err != nil || sharing != 4 {
		t.Fatalf("%d runs of the pinned file share a clock: %v", sharing, err)
	}
	if !bytes.Equal(data, pinnedInFormat4) {
		t.Error("the same points now give other bytes, so holders of different releases would merge differently")
	}
	if run := openRun(t, data, 1); run.table-run.from > 2*run.n {
		t.Errorf("the calculated run takes %d bytes", run.table-run.from)
	}
}

func TestEveryByteOfFormat4IsChecked(t *testing.T) {
	checkEveryByte(t, slices.Clone(pinnedInFormat4), footerSize)
}

// Each way of reading a clock has a check of its own, which no other may stand in for.
func TestEachWayOfReadingFindsADamagedClock(t *testing.T) {
	ways := map[string]func(Run, field) error{
		"points": func(run Run, want field) error {
			times, _, err := run.AppendPoints(nil, nil, 0, run.n)
			if err == nil && !slices.Equal(times, want.t) {
				return errors.New("other times")
			}
			return err
		},
		"outlines": func(run Run, want field) error {
			reader := run.reader()
			for k := range unitsAt(0, run.n) {
				times, _, err := reader.Leaf(k)
				if err != nil {
					return err
				}
				if !slices.Equal(times, want.t[k*LeafLen:][:len(times)]) {
					return errors.New("other times")
				}
			}
			return nil
		},
		"fields": checkFields,
	}
	data, fields := slices.Clone(pinnedInFormat4), fieldsOfFormat4()
	for id, want := range fields[:4] {
		run := openRun(t, data, uint32(id))
		for i := run.clock.from; i < run.clock.to; i += 3 {
			data[i] ^= 1 << (i % 8)
			for name, read := range ways {
				if err := read(run, want); err != nil && !errors.Is(err, ErrDamaged) {
					t.Fatalf("damage at byte %d gives the %s of series %d: %v", i, name, id, err)
				}
			}
			data[i] ^= 1 << (i % 8)
		}
	}
}

func TestAWholeBlockInTheWrongPlaceIsDamage(t *testing.T) {
	for id := range uint32(4) {
		data := slices.Clone(pinnedInFormat4)
		run := openRun(t, data, id)
		clock := data[run.clock.from:run.clock.to]
		reader := run.reader()
		if _, err := reader.leafTimes(0); err != nil {
			t.Fatal(err)
		}
		size := reader.named.size
		if _, err := reader.leafTimes(1); err != nil {
			t.Fatal(err)
		}
		copy(clock, clock[reader.named.offset:][:size])
		reader.Reset(&run)
		_, _, leafErr := reader.Leaf(0)
		if _, _, err := run.AppendPoints(nil, nil, 0, LeafLen); !errors.Is(err, ErrDamaged) || !errors.Is(leafErr, ErrDamaged) {
			t.Errorf("series %d gives %v and %v", id, err, leafErr)
		}
	}
}

// readInTurn reads a run in the two ways that stream its leaves, and writes some of what it gets.
func readInTurn(r *Reader, to io.Writer) error {
	n := min(r.run.n, 8*LeafLen)
	times, values, err := r.AppendPoints(nil, nil, 0, n)
	if err == nil {
		_, _ = fmt.Fprint(to, times[n/2], math.Float64bits(values[n/2]))
	}
	t, v := newRings()
	stop, fieldsErr := r.Fields(0, unitsAt(0, n), t, v)
	if fieldsErr == nil && stop > 0 {
		_, _ = fmt.Fprint(to, t.At(stop-1).Number(0))
	}
	return errors.Join(err, fieldsErr)
}
