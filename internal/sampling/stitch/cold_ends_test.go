package stitch

import (
	"testing"
	"time"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/format/slice/colddisk"
	"github.com/shardline/shardline/internal/sampling/sample"
	"github.com/shardline/shardline/internal/sampling/sift"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// waitingDisk has the summaries at hand. It counts the waits for points, each of which brings all that has been asked for.
type waitingDisk struct {
	*colddisk.Disk
	asked [][2]int
	waits int
}

func (d *waitingDisk) Ahead(from, to int, _ slice.Kind) { d.asked = append(d.asked, [2]int{from, to}) }

func (d *waitingDisk) Read(from, to, limit int, kind slice.Kind) ([]byte, error) {
	if kind != slice.Summary && len(d.Peek(from)) == 0 {
		for _, a := range d.asked {
			d.Disk.Ahead(a[0], a[1], kind)
		}
		d.waits, d.asked = d.waits+1, nil
	}
	return d.Disk.Read(from, to, limit, kind)
}

func TestBothEndsOfALongStretchTakeOneWait(t *testing.T) {
	const day = 86400 * int64(time.Second)
	times, values := noError(fleet.New("jitter", 1, 1)).Append(nil, nil, 0, 0, 7*day)
	var b slice.Builder
	b.Add(1, times, values)
	data := noError(sift.File(t.Context(), b.Finish()))
	disk := &waitingDisk{Disk: colddisk.New(data, 4096)}
	disk.Prompt = true
	var part sample.Part
	part.Reset([]slice.Run{noError(noError(slice.OpenFrom(disk, len(data))).Run(1))}, nil, nil, day, 6*day)
	if want := slice.Search(times, 6*day+1) - slice.Search(times, day); part.Err() != nil || part.Len() != want || disk.waits != 1 {
		t.Errorf("%d points of %d were counted after %d waits, with error %v", part.Len(), want, disk.waits, part.Err())
	}
}
