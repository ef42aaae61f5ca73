package home

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/storage/state"
)

func TestAKeptRecordCountsOnlyWholeAndForItsOwnCheckpoint(t *testing.T) {
	files := Uptimes{FS: vfs.NewMem(), Dir: "uptimes"}
	open := func() *barKeeper { return &barKeeper{State: state.New(0), files: files, path: files.path(0)} }
	k := open()
	apply := func(e state.Entry, rest []byte) { k.Apply(k.Applied+1, 1, state.Encode(e, rest)) }
	erase := func(name string) {
		barred := state.Barred{Extent: state.DeleteExtent([]string{name}, nil, 0, 9), Onsets: []state.Onset{{Moment: state.Moment{Node: 1}}}}
		apply(&state.Bar{}, state.Statement([]state.Barred{barred}))
	}
	restart := func(what string, checkpoint []byte, taken bool) {
		next := open()
		if err := next.Restore(k.Applied, checkpoint); err != nil || next.LacksBars() == taken || len(next.BarredSince(0, ever)) == 0 {
			t.Errorf("%s gave %v and %+v", what, err, next.BarredSince(0, ever))
		}
	}
	erase("a")
	restart("its own record", k.Snapshot(), true)
	erase("b")
	restart("an outdated one", k.State.Snapshot(), false)

	var file keptBars
	checkpoint := k.Snapshot()
	files.load(k.path, &file)
	for i := range file.Record {
		file.Record[i] ^= 1
		if err := files.save(k.path, file); err != nil {
			t.Fatal(err)
		}
		restart("a damaged one", checkpoint, false)
		file.Record[i] ^= 1
	}

	apply(&state.ShareBars{Checked: k.Applied}, nil)
	k.Snapshot()
	if _, err := files.FS.Stat(k.path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the file outlasts the upgrade: %v", err)
	}
}
