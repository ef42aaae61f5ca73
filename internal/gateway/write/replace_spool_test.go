package write

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/space"
)

func TestASpoolGivesBackItsPartsOrSaysThatTheyAreLost(t *testing.T) {
	dir, random := t.TempDir(), rand.NewChaCha8([32]byte{})
	s := &spoolFile{Spool: Spool{FS: vfs.Default, Dir: dir}}
	defer s.drop()
	var sent []sentPart
	var want [][]byte
	for i := range 50 {
		data := make([]byte, 1+rand.New(random).IntN(10_000))
		_, _ = random.Read(data)
		sent, want = append(sent, s.add(1, batch.Part{Points: i, Data: data})), append(want, data)
	}
	if names, err := vfs.Default.List(dir); err != nil || len(names) > 0 {
		t.Errorf("a crash would leave %v: %v", names, err)
	}
	for i := range sent {
		if got, err := s.load(sent[i]); err != nil || got.Points != i || !bytes.Equal(got.Data, want[i]) {
			t.Fatalf("part %d came back as another: %v", i, err)
		}
	}
	if _, err := s.file.WriteAt([]byte{^want[0][0]}, 0); err != nil {
		t.Fatal(err)
	}
	if _, err := s.load(sent[0]); !errors.Is(err, home.ErrStepsLost) {
		t.Errorf("a damaged part gave %v", err)
	}
	s.Space = space.NewDisk(vfs.Default, dir, "full", 1<<60, prometheus.NewRegistry())
	s.add(1, batch.Part{Data: want[0]})
	if _, err := s.load(sent[1]); !errors.Is(err, home.ErrStepsLost) || s.file != nil {
		t.Errorf("on a full disk the file was kept, and a part gave %v", err)
	}
}
