package state

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/shardline/shardline/internal/replication/audit"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// hash is what an Audit would give, from the bytes of a snapshot.
func (s *State) hash() uint64 { return audit.Add(0, s.encode(s.freeze(true))[len(snapshotMagic)+1:]) }

// thawing freezes a state before some of its entries, and encodes it a few entries later.
type thawing struct {
	snapshot func() []byte
	want     []byte
}

func (th *thawing) check(t testing.TB, s *State) {
	if s.Applied%7 != 0 {
		return
	}
	if th.snapshot != nil && !bytes.Equal(th.snapshot(), th.want) {
		t.Fatalf("the entries up to %d have changed a frozen state", s.Applied)
	}
	th.want, th.snapshot = s.Snapshot(), s.Freeze()
}

// mustStayFrozen returns a check that a small state, frozen now, still has the same bytes.
func mustStayFrozen(s *State) (check func()) {
	if s.SeriesCount() > 32 || s.FileCount() > 16 || s.Stats().HeadBytes > 4<<10 || s.Stats().Applied > 200 {
		return func() {}
	}
	want, snapshot := s.Snapshot(), s.Freeze()
	return func() {
		if !bytes.Equal(snapshot(), want) {
			panic("an entry has changed a frozen state")
		}
	}
}

// The first posts of a mixed fleet bring new series, rows and points for the heads themselves.
func TestWritesGoOnBetweenTheStepsOfACheckpointOrAnAudit(t *testing.T) {
	f, err := fleet.New("mixed", 60, 1)
	if err != nil {
		t.Fatal(err)
	}
	g := &largeGroup{s: New(0), fleet: f, at: 1.8e18, took: map[string][]float64{}}
	s := g.s
	s.CodeRows(0)
	for round := range 6 {
		g.post(time.Second)
		want, hash, frozen := s.Snapshot(), s.hash(), s.freeze(false)
		g.apply(Encode(&Audit{}, nil))
		index, data, steps := s.Applied, frozen.appendHeader(append([]byte(snapshotMagic), snapshotVersion), 0), 0
		for more := true; more; steps++ {
			s.Hash()
			switch data, more = s.appendSeries(data, frozen); {
			case steps == 3 && round%2 == 1:
				g.seal()
			case steps >= round/2:
				g.post(300 * time.Millisecond)
			}
		}
		for s.Hash() {
		}
		if got, ok := s.HashAt(index); !ok || got != hash || !bytes.Equal(data, want) {
			t.Fatalf("round %d: the hash is %x, want %x; the bytes are equal: %v", round, got, hash, bytes.Equal(data, want))
		}
		if round%2 == 0 && steps < 8 || len(s.freezer.open) > 0 {
			t.Fatalf("round %d took %d steps, and left %d states frozen", round, steps, len(s.freezer.open))
		}
	}
}

// With the race detector, this also shows that nothing is shared.
func TestACopyIsOfItsIndexWhateverIsAppliedMeanwhile(t *testing.T) {
	f, err := fleet.New("mixed", 30, 1)
	if err != nil {
		t.Fatal(err)
	}
	run := func(applied func(*State)) {
		g := &largeGroup{s: New(0), fleet: f, at: 1.8e18, took: map[string][]float64{}, applied: applied}
		g.post(2 * time.Second)
		g.seal()
		g.spare()
		g.round()
	}
	snapshots := map[uint64][]byte{}
	run(func(s *State) { snapshots[s.Applied] = s.Snapshot() })
	var copiers sync.WaitGroup
	defer copiers.Wait()
	run(func(s *State) {
		copiers.Go(func() {
			s.Hash()
			data, index := s.EncodeCopy(1)
			if data, err := s2.Decode(nil, data[len(copyPrefix(1, 0)):]); err != nil || !bytes.Equal(data, snapshots[index]) {
				t.Errorf("the copy at %d differs from the state there: %v", index, err)
			}
		})
	})
}

func TestAFrozenStateSharesItsSparedValues(t *testing.T) {
	f, err := fleet.New("lines", 100, 1)
	if err != nil {
		t.Fatal(err)
	}
	g := &largeGroup{s: New(0), fleet: f, at: 1.8e18}
	g.post(time.Second)
	g.spare()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	g.s.Freeze()
	runtime.ReadMemStats(&after)
	if bytes := after.TotalAlloc - before.TotalAlloc; bytes > 8*uint64(g.s.SeriesCount()) {
		t.Errorf("freezing %d series takes %d bytes", g.s.SeriesCount(), bytes)
	}
}

func TestALargeCopyIsOneBlock(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var data []byte
	for len(data) < 5<<19 {
		data = append(data, byte(rng.Uint32()))
		data = append(data, data[max(0, len(data)-rng.IntN(40)):]...)
	}
	if got, err := s2.Decode(nil, appendCompressed(nil, data)); err != nil || !bytes.Equal(got, data) {
		t.Errorf("%d bytes came back as %d others: %v", len(data), len(got), err)
	}
}
