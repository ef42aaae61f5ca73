package cluster

// Standby is how a cluster follows another's backups.
type Standby struct {
	URL, Region, Addressing string // of the store
	Source                  string // the name of the cluster whose backups count
	Tokens                  bool   // its named tokens count too

	Stage   StandbyStage
	Shown   Edition // what queries see; it has no Backup until the first is whole
	Settled bool    // the cluster also has its boards, tokens, trail and IDs of deletes
	Round   *Round  // nil while the groups have just that; replace it rather than change it
	Epoch   uint64  // of the only attempt at a round that may still succeed
	Clock   int64   // the time that retention counts back from; it goes back only with a reset
	Trouble string  // why the latest attempt failed

	Reached BackupMark `msg:",omitzero"` // read it with LastShown
	// Overridden says that the control group may have forgotten a promotion, and later changes of rules.
	Overridden bool `msg:",omitempty"`
}

// BackupMark is a backup's place in the history of the cluster that made it.
type BackupMark struct {
	Source, Backup string
	Snapshot       uint64 // the Clock of its cut, or zero if that is unknown
}

// IsZero is for the encoder.
func (m BackupMark) IsZero() bool { return m == BackupMark{} }

// LastShown returns the last backup that was shown. No earlier one of its source may follow.
func (sb *Standby) LastShown() BackupMark {
	if sb.Shown.Backup != "" && sb.Shown.Backup != sb.Reached.Backup { // it was shown before Version6
		return BackupMark{Source: sb.Source, Backup: sb.Shown.Backup}
	}
	return sb.Reached
}

// ShowsSource is false from an order to follow another cluster, or to go back, until a round has carried that out.
func (sb *Standby) ShowsSource() bool { return sb.LastShown().Source == sb.Source }

// Lockout says that groups may be refusing clients' points, since a restore or a standby is about to begin.
type Lockout struct {
	ID   uint64
	Over bool // all that is left is to let them in again
}

// StandbyStage is how far a promotion has come.
type StandbyStage uint8

// The stages, in their order.
const (
	Following  StandbyStage = iota
	CatchingUp              // with the newest backup, if that can be read
	Retreating              // to the last whole one
	Releasing               // the groups for clients' writes
)

// Edition is a backup as a standby shows it: without the points that its rules had expired at Clock.
type Edition struct {
	Backup               string
	Taken, Clock         int64 // Unix nanoseconds
	Retention, Suspended []RetentionRule
}

// HeldClock is the earliest Clock. An edition has it if its backup has points that must not expire yet.
const HeldClock = 1

// Expires reports whether the edition lacks all points that were due to expire when its backup was taken.
func (e *Edition) Expires() bool { return len(e.Retention) > 0 && e.Clock != HeldClock }

// Round takes a standby's groups from one edition to the next.
type Round struct {
	Goal Edition
	// Cut and Generation are a snapshot of the edition before, which queries read meanwhile.
	Cut        Cut
	Generation uint64
	// Strayed says that the groups may have points of neither edition.
	Strayed bool
	// Metadata is that of the snapshot. The topology's own is already the goal's.
	Metadata *Metadata `msg:",omitempty"`
}

// StandbyRound returns the round that is under way, if any.
func (t *Topology) StandbyRound() *Round {
	if t.Standby == nil {
		return nil
	}
	return t.Standby.Round
}

// StandbyEpoch changes before a round writes anything. It is zero unless the cluster is a standby.
func (t *Topology) StandbyEpoch() uint64 {
	if t.Standby == nil {
		return 0
	}
	return t.Standby.Epoch
}

// StandbyClock is zero unless retention counts back from it, in place of the nodes' clocks.
func (t *Topology) StandbyClock() int64 {
	if t.Standby == nil {
		return 0
	}
	return t.Standby.Clock
}

// DoubtStandby readies an unpublished topology for an override, whose heirs may lack any part of a round. A standby then
// shows nothing until it has compared all its own points with a backup. The cut takes it past any epochs that were lost.
func (t *Topology) DoubtStandby(cut Cut) {
	if sb := t.Standby; sb != nil {
		if sb.Stage == Releasing && sb.Shown.Backup != "" { // clients may have written, so it is too late to compare
			t.LeaveBehind("any points of backup " + sb.Shown.Backup + " that an override has given up")
		}
		sb.Reached = sb.LastShown()
		sb.Shown, sb.Settled, sb.Round, sb.Epoch = Edition{}, false, nil, max(sb.Epoch+1, cut.Clock())
	}
}

// ErrStandbyOverridden refuses a standby's snapshot from before an override, as the heirs may lack a part of its backup.
var ErrStandbyOverridden = Errorf(SnapshotExpired, "snapshot: an override has since restarted some of this standby's groups")

// LeaveBehind adds to what a promotion says that it lacks, in an unpublished topology.
func (t *Topology) LeaveBehind(what string) {
	if t.LeftBehind != "" {
		what += "; and " + t.LeftBehind
	}
	t.LeftBehind = what
}

// StandbyRefusal is the answer to a change that only the followed cluster may make.
func StandbyRefusal(code Code) error {
	return Errorf(code, "this cluster is a standby: send changes to the cluster that it follows, or run `shardline standby promote`")
}

// dropStaleFields mends an unpublished topology from before Version6. A node of release 0.6.0 could clear no field of
// a topology that had one which it did not know, and kept those that it did not know as they were.
func (t *Topology) dropStaleFields() {
	if t.Standby == nil {
		t.LeftBehind = ""
		return
	}
	sb := *t.Standby
	sb.Reached = sb.LastShown()
	t.Standby = &sb
}
