package backup

import (
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/storage/store/ledger"
)

func TestABackupIsChosenOnlyIfItsClusterIsCertain(t *testing.T) {
	live, fresh := asker{own: []string{archive.LineName('p', 0)}}, asker{own: []string{archive.LineName('n', 0)}, empty: true, replacing: true}
	for _, c := range []struct {
		asker       asker
		store, want string // an ID begins with its cluster, or with ? if it cannot be read
	}{
		{live, "p1 s2 p3 s4", "p3"},
		{live, "?1 p2 s3", "p2"},
		{live, "p1 ?2", ""},
		{live, "s1 s2", ""},
		{asker{restoredFrom: "p1"}, "p1 p2", "p2"},
		{asker{restoredFrom: "p1"}, "p1 s2", ""},
		{asker{empty: true}, "p1 p2", "p2"},
		{asker{empty: true}, "p1 s2", ""},
		{fresh, "p1 p2", "p2"},
		{fresh, "p1 s2", ""},
		{fresh, "p1 n2", ""},
		{fresh, "?1 s2", ""},
	} {
		var all []archive.Entry
		for id := range strings.FieldsSeq(c.store) {
			b := archive.Entry{ID: id, ClusterID: ledger.Hex(id[0])}
			if id[0] == '?' {
				b.Unknown = true
			}
			all = append(all, b)
		}
		if id, ok := c.asker.choose(all); ok != (c.want != "") || ok && id != c.want {
			t.Errorf("%+v took %q (%v) of %s, want %q", c.asker, id, ok, c.store, c.want)
		}
	}
}
