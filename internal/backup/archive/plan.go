package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
	"github.com/shardline/shardline/internal/storage/store/ledger"
)

// Policy says which backups a prune drops: the one that it names, or else those of its own line that are outdated.
type Policy struct {
	Backup string
	Keep   int
	Within time.Duration
	// Unlisted, if set, is an ID of the present time. It also drops the cluster's backups up to that which the catalogue
	// lacks. Only earlier releases have such, and until then any of their files may be needed by one.
	Unlisted string

	ClusterID uint64
	Line      uint32
	// InUse are backups that somebody is known to be reading, and Adding says that a new one is known to be under way.
	// They only save work: a prune is as safe without them.
	InUse  []string
	Adding bool
}

// outdated reports whether the backup at i, of one line's from oldest to newest, is neither among the newest that
// stay nor within some time of the newest. So the newest always stays.
func (p Policy) outdated(line []Entry, i int, timeOf func(Entry) time.Time) bool {
	return len(line)-i > max(p.Keep, 1) && (p.Within == 0 || timeOf(line[len(line)-1]).Sub(timeOf(line[i])) > p.Within)
}

// owns reports whether a stray is the pruning cluster's to sweep. Only of its own line does it know whether a catalogue is lost.
func (p Policy) owns(b *Backup) bool {
	return b.ClusterID == p.ClusterID && (b.Line == p.Line || !b.Catalogued)
}

func (p Policy) choose(c *Catalogue) (dropped []Entry) {
	if p.Backup != "" {
		return slices.DeleteFunc(slices.Clone(c.Backups), func(e Entry) bool { return e.ID != p.Backup })
	}
	if p.Keep == 0 && p.Within == 0 {
		return nil
	}
	taken := func(e Entry) time.Time { return e.Taken }
	stored := func(e Entry) time.Time { // Taken is one node's word, so the store's clock must agree
		if o, listed := c.listed[BackupKey(e.ID)]; listed {
			return o.Modified
		}
		return e.Taken
	}
	line := slices.DeleteFunc(slices.Clone(c.Backups), func(e Entry) bool { return e.Name() != LineName(p.ClusterID, p.Line) })
	for i, e := range line {
		if p.outdated(line, i, taken) && p.outdated(line, i, stored) && !slices.Contains(p.InUse, e.ID) {
			dropped = append(dropped, e)
		}
	}
	return dropped
}

// Plan is what a prune will do.
type Plan struct {
	Dropped []backups.Summary
	Garbage []store.Object // these are dead once the catalogue has changed
	Notes   []string

	catalogue *Catalogue
	clusterID uint64   // whose objects go
	sweeps    bool     // it ends their generation
	spent     []string // the keys of backups that are dropped, or can no longer be entered
	unlisted  string   // as in Policy
	held      int64    // the bytes that stay for want of that
}

// makePlan checks that the backups which would stay are whole, as far as their images and the sizes of their files show,
// and finds what they do not need. It writes nothing. sound gathers the keys that the plans of one prune have read.
func makePlan(ctx context.Context, c *Catalogue, policy Policy, sound map[string]bool) (*Plan, error) {
	if err := c.Consider(ctx, policy.Backup); err != nil {
		return nil, err
	}
	p, going := &Plan{catalogue: c, clusterID: policy.ClusterID, unlisted: policy.Unlisted}, policy.choose(c)
	if policy.Backup != "" && len(going) == 0 {
		if found, err := p.resume(ctx, policy.Backup); found || err != nil {
			return p, err
		}
		stray := slices.IndexFunc(c.stranded, func(b *Backup) bool { return b.ID == policy.Backup })
		if stray < 0 {
			return nil, NoSuchBackup(policy.Backup)
		}
		going = []Entry{c.stranded[stray].entry()}
		p.sweeps = true // or it could yet enter the catalogue
	}
	if policy.Backup != "" && !going[0].Unknown {
		p.clusterID = uint64(going[0].ClusterID)
	}
	p.sweeps = p.sweeps || !policy.Adding || p.clusterID != policy.ClusterID
	objects, err := listData(ctx, c.store, clusterDir(p.clusterID))
	if err == nil {
		p.Dropped, err = c.Summaries(ctx, going)
	}
	if err != nil {
		return nil, err
	}
	listed := byKey(objects)
	kept, dropsFlawed := newInspector(c.store, listed), false
	for _, e := range going {
		p.spent = append(p.spent, BackupKey(e.ID))
	}
	if policy.Backup != "" {
		f, err := newInspector(c.store, listed).inspect(ctx, c, policy.Backup)
		if err != nil {
			return nil, err
		}
		dropsFlawed = f.what != ""
	}
	known, err := p.checkKept(ctx, kept, p.staying(p.clusterID, policy.owns), dropsFlawed)
	if err != nil || !known {
		return p, err
	}
	if len(going) > 0 && !dropsFlawed {
		err = p.checkSuccessor(ctx, going, sound)
	}
	if policy.Backup != "" && cluster.Is(err, cluster.BadRequest) && IsDamage(c.readFiles(ctx, policy.Backup, sound, func(Blob) bool { return true })) {
		err = nil
	}
	if err != nil {
		return nil, err
	}
	p.Garbage = slices.DeleteFunc(objects, func(o store.Object) bool {
		if !dataKey.MatchString(o.Key) || kept.needed[o.Key] {
			return true
		}
		_, upload := splitKey(o.Key)
		if policy.Unlisted == "" && c.mayBeUnlisted(p.clusterID, upload) {
			p.held += o.Size
			return true
		}
		return !p.sweeps && !c.hasEnded(p.clusterID, upload)
	})
	if p.held > 0 {
		if p.clusterID != policy.ClusterID && len(slices.DeleteFunc(c.IDsOf(p.clusterID), p.drops)) == 0 {
			return nil, p.refuseToHold("no later prune could reach that cluster's files")
		}
		p.Notes = append(p.Notes, p.whatIsHeld()+".")
	}
	return p, p.addLeftovers(ctx, policy)
}

// hasEnded reports whether an upload is of a past generation, or of an earlier release, whose uploads are all random.
func (c *Catalogue) hasEnded(clusterID uint64, upload Upload) bool {
	return upload.generation() < c.Generation(clusterID) || upload.generation() > c.Head.Number
}

// mayBeUnlisted reports whether a backup that no listing shows may need an upload's objects.
func (c *Catalogue) mayBeUnlisted(clusterID uint64, upload Upload) bool {
	return c.Closed[ledger.Hex(clusterID)] == "" && (upload.generation() > c.Head.Number || upload&beforeRise != 0)
}

func (p *Plan) whatIsHeld() string {
	return fmt.Sprintf("%s from before the upgrade can go only with --unlisted, since releases up to 0.5.0 kept no sure record of their backups. "+
		"If `backup list` shows all that you need, prune once with that flag", humanize.IBytes(uint64(p.held)))
}

func (p *Plan) refuseToHold(since string) error {
	return cluster.Errorf(cluster.BadRequest, "nothing was changed, since %s. %s", since, p.whatIsHeld())
}

func (p *Plan) drops(id string) bool {
	return slices.ContainsFunc(p.Dropped, func(b backups.Summary) bool { return b.ID == id })
}

// staying returns the backups that may need a cluster's files afterwards. Its strays are among them, but for those that
// go, since the store may have lost their catalogue.
func (p *Plan) staying(clusterID uint64, goes func(stray *Backup) bool) (entries []Entry) {
	for _, e := range p.catalogue.Backups {
		if e.Unknown || uint64(e.ClusterID) == clusterID {
			entries = append(entries, e)
		}
	}
	for _, b := range p.catalogue.stranded {
		if b.ClusterID == clusterID && !goes(b) {
			entries = append(entries, b.entry())
		}
	}
	return slices.DeleteFunc(entries, func(e Entry) bool { return p.drops(e.ID) })
}

// checkKept reports whether it is known what the backups that stay need. It refuses to drop a backup in favour of
// one that is not whole, or to guess. A backup that is named and is not whole itself may always go, or two such backups
// would keep each other for ever.
func (p *Plan) checkKept(ctx context.Context, kept *inspector, staying []Entry, dropsFlawed bool) (known bool, _ error) {
	known = true
	for _, e := range staying {
		f, err := kept.inspect(ctx, p.catalogue, e.ID)
		if err != nil {
			return false, err
		}
		if f.what == "" {
			continue
		}
		succeeds := p.catalogue.Has(e.ID) &&
			slices.ContainsFunc(p.Dropped, func(b backups.Summary) bool { return b.Cluster == e.Name() })
		if !dropsFlawed && (f.unread || succeeds) {
			return false, refuseToKeep(e.ID, f.what)
		}
		p.Notes = append(p.Notes, fmt.Sprintf("Backup %s is not whole: %s.", e.ID, f.what))
		known = known && !f.unread
	}
	if !known {
		p.Notes = append(p.Notes, "No space was freed, since it is unknown what such a backup needs.")
	}
	return known, nil
}

func refuseToKeep(id, flaw string) error {
	return cluster.Errorf(cluster.BadRequest, "nothing was changed, since backup %[1]s, which would stay, is not whole: %s. "+
		"Mend it with `backup --recheck`, or drop it with `backup prune --backup %[1]s`", id, flaw)
}

// successor returns the backup that stays in place of one: the next of its line, or else the one before, or else its
// cluster's newest. It is "" if the cluster has no other.
func (p *Plan) successor(of Entry) (id string) {
	inLine := false
	for _, e := range p.catalogue.Backups {
		switch {
		case p.drops(e.ID) || e.ClusterID != of.ClusterID:
		case e.Line == of.Line && e.ID > of.ID:
			return e.ID
		case e.Line == of.Line || !inLine:
			id, inLine = e.ID, e.Line == of.Line
		}
	}
	return id
}

// checkSuccessor sees to it that a good backup stays, if any of the outdated ones is good. Sizes cannot show that. So it
// reads the files of their successor, but for those that all the outdated ones need too.
func (p *Plan) checkSuccessor(ctx context.Context, outdated []Entry, sound map[string]bool) error {
	c, id := p.catalogue, p.successor(outdated[len(outdated)-1])
	if id == "" {
		return nil
	}
	users := map[string]int{}
	for _, e := range outdated {
		err := c.eachFile(ctx, e.ID, func(file Blob) error { users[file.Key]++; return nil })
		if err != nil && !IsDamage(err) {
			return err
		}
	}
	err := c.readFiles(ctx, id, sound, func(file Blob) bool { return users[file.Key] < len(outdated) })
	if IsDamage(err) {
		return refuseToKeep(id, err.Error())
	}
	return err
}

// addLeftovers adds what attempts have left beside their data, and says what stays.
func (p *Plan) addLeftovers(ctx context.Context, policy Policy) error {
	c, own := p.catalogue, LineName(policy.ClusterID, policy.Line)
	if i := slices.IndexFunc(c.Backups, func(e Entry) bool { return e.Name() != own }); i >= 0 && policy.Backup == "" {
		p.Notes = append(p.Notes, fmt.Sprintf("The backups of other clusters, such as %s, stay. Drop one that is no longer needed with --backup.", c.Backups[i].Name()))
	}
	if !p.sweeps {
		p.Notes = append(p.Notes, "A backup is under way, so the files that were uploaded since the last prune stay until the next.")
		return nil
	}
	for _, b := range c.stranded {
		if b.ClusterID == p.clusterID && policy.owns(b) {
			p.spent = append(p.spent, BackupKey(b.ID))
		}
	}
	parts, err := c.store.List(ctx, store.Incoming)
	p.Garbage = append(p.Garbage, slices.DeleteFunc(parts, func(o store.Object) bool { return !store.IsUnfinished(o.Key) })...)
	return err
}
