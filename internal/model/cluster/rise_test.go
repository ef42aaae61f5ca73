package cluster

import "testing"

func TestTheRiseFromVersion5MendsWhatTheOlderReleaseLeft(t *testing.T) {
	stale := BackupMark{Source: "former", Backup: "earlier", Snapshot: 7}
	for from, want := range map[Version]struct {
		reached BackupMark
		note    string
	}{Version5: {BackupMark{Source: "source", Backup: "shown"}, ""}, Version6: {stale, "a backup"}} {
		published := &Standby{Source: "source", Shown: Edition{Backup: "shown"}, Reached: stale}
		standby, promoted := &Topology{ClusterVersion: from, Standby: published}, &Topology{ClusterVersion: from, LeftBehind: "a backup"}
		standby.Raise(from + 1)
		promoted.Raise(from + 1)
		if standby.Standby.Reached != want.reached || promoted.LeftBehind != want.note || published.Reached != stale {
			t.Errorf("from version %d the mark is %+v, and the note %q", from, standby.Standby.Reached, promoted.LeftBehind)
		}
	}
}
