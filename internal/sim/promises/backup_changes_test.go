package promises

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/node"
)

// changeSlices spoils each slice in the store, and keeps its size.
func (r *rig) changeSlices() {
	files, changed := r.storedFiles(), false
	for _, name := range r.backups.Files() {
		if data := []byte(files[name]); strings.HasSuffix(name, ".slice") {
			data[len(data)/2]++
			r.storeFile(name, string(data))
			changed = true
		}
	}
	if !changed {
		r.World.Failf("the store has no slices")
	}
}

func TestABackupMendsTheChangedLeftoversOfAFailedOne(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		for range 20 {
			r.writeSome()
		}
		r.Must(r.on(r.Any(), time.Minute, func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) }))
		r.writeSome()
		failing := true
		r.bendStores(bentStore{lost: func(key string) bool { return failing && strings.HasSuffix(key, ".image") }}, r.Machines...)
		if _, err := r.try(r.Any(), backups.Request{Action: backups.Create}); err == nil {
			r.World.Failf("a backup without images succeeded")
		}
		failing = false
		r.changeSlices()
		r.mustBackUp()
		r.mustHaveProblems(backups.Verify, 0)
	})
}

func TestBackupsReadEachUploadBackOnce(t *testing.T) {
	t.Parallel()
	onThreeNodes(t, func(r *rig) {
		var read []string
		r.bendStores(bentStore{get: func(_ context.Context, key string) error {
			if strings.HasSuffix(key, ".slice") {
				read = append(read, key)
			}
			return nil
		}}, r.Machines...)
		_, file := r.sealedBackup()
		read = nil
		for range 3 {
			if result := r.mustBackUp(); result.Files > 0 {
				r.World.Failf("%d sound files were uploaded again", result.Files)
			}
			_, err := r.try(r.Any(), backups.Request{Action: backups.Prune, Keep: 1})
			r.Must(err)
		}
		slices.Sort(read)
		if !slices.Contains(read, keyOf(file)) || len(slices.Compact(slices.Clone(read))) < len(read) {
			r.World.Failf("three backups read %q, want %s among them, and none twice", read, file)
		}
	})
}
