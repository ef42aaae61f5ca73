package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// writeText logs a part as a leader would.
func (r replayed) writeText(from int64, all ...string) *Receipt {
	var b batch.Builder
	for i := range all {
		b.AddText(series.Series{Name: "alarm"}, []int64{from + int64(i)}, all[i:i+1], 0)
	}
	part := b.Split(1)[0].Data
	l, err := r.Lookups(part, nil)
	if err != nil {
		r.t.Fatal(err)
	}
	entry, rest, err := decodeEntry(l.Encode(l.Write(WriteID{Low: r.Applied + 1}, nil), part))
	if err != nil {
		r.t.Fatal(err)
	}
	return r.do(entry, rest).Receipt
}

// sealText returns the strings that the seal was given.
func (r replayed) sealText() (all []string) {
	r.do(&Begin{Seal: true}, nil)
	seal := &Seal{Job: r.Applied}
	err := r.EachUnsealed(seal.Job, nil, func(c Column) error {
		run := manifest.RunInfo{Series: c.Series, Count: uint32(len(c.T)), First: c.T[0], Last: c.T[len(c.T)-1]}
		all, seal.Files = append(all, c.Strings...), append(seal.Files, manifest.Built{Ref: cluster.FileRef{ID: cluster.FileID{Job: seal.Job}}, Runs: []manifest.RunInfo{run}})
		return nil
	})
	if err != nil || r.do(seal, nil).Stale {
		r.t.Fatalf("the seal failed: %v", err)
	}
	return all
}

func TestAFloodOfStringsCountsInTheHeadsAndLeavesWithThem(t *testing.T) {
	r := replayed{New(0), t}
	r.writeText(0, "the first alarm")
	index, flood := r.index.bytes, make([]string, 100)
	for round := range int64(20) {
		for i := range flood {
			flood[i] = fmt.Sprintf("alarm %500d/%500d", round, i)
		}
		r.writeText(1+100*round, flood...)
	}
	full := r.HeadBytes
	if r.writeText(0, "a conflict, which must take no memory"); r.HeadBytes != full || full < 2e6 {
		t.Errorf("the heads count %d bytes, and %d after a conflict", full, r.HeadBytes)
	}
	if sealed := r.sealText(); len(sealed) != 2001 || sealed[2000] != flood[99] || r.HeadBytes != 0 || r.index.bytes != index || len(r.Snapshot()) > 10_000 {
		t.Errorf("%d strings were sealed, and leave %d bytes of heads, %d more of index and a snapshot of %d", len(sealed), r.HeadBytes, r.index.bytes-index, len(r.Snapshot()))
	}
}

func TestTheStringsOfDeletedPointsCountWithTheirTombstones(t *testing.T) {
	r, flood := replayed{New(0), t}, make([]string, 100)
	for i := range flood {
		flood[i] = fmt.Sprintf("alarm %1000d", i)
	}
	r.writeText(0, flood...)
	r.do(&Delete{Checked: r.Applied, Series: []uint32{0}, Sealed: []int64{0}, Newest: 99, Last: 99, Done: true}, nil)
	if r.HeadBytes > 10_000 || r.TombstoneBytes() < 100_000 {
		t.Errorf("the heads count %d bytes, and the tombstones %d", r.HeadBytes, r.TombstoneBytes())
	}
}

func TestTwoStringsOfOneCodeAreToldApart(t *testing.T) {
	const a, b = "4b047ba61b0cca8a", "1efeae6b4edbcd18"
	if spell.Code(a) != spell.Code(b) {
		t.Fatal("the codes that are stored have changed")
	}
	r := replayed{New(0), t}
	for _, c := range []struct {
		from      int64
		all       []string
		conflicts []uint32
	}{
		{0, []string{a}, nil}, {0, []string{b}, []uint32{0}}, {0, []string{a, "RUN", b}, nil},
		{2, []string{a, b}, []uint32{0}}, {2, []string{b, a, a}, []uint32{1}}, {3, []string{b}, nil}, {3, []string{a}, []uint32{0}},
	} {
		if got := r.writeText(c.from, c.all...).Conflicts; !slices.Equal(got, c.conflicts) {
			t.Errorf("%q has the conflicts %v, want %v", c.all, got, c.conflicts)
		}
	}
	if got := r.sealText(); !slices.Equal(got, []string{a, "RUN", b, b, a}) {
		t.Errorf("sealed %q", got)
	}
}
