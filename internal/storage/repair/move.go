package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// copyWidth is how many of a group's files move at once. Their takers set the pace, and the order among groups.
	copyWidth = 8
	// copyTimeout allows for a queue of all other groups' files at the receiving node.
	copyTimeout = time.Hour
	// passTime is how long a pass may go on before it looks at the files that have come since.
	passTime = 10 * time.Second
)

// Mover brings a group's files to the nodes where the topology wants them. That both repairs and rebalances.
// Its methods are called one at a time.
type Mover struct {
	Leader
	// settled is the grounds on which every file that was taken from the state lies where it should, or zero.
	// While they hold, only a new file can be misplaced.
	settled grounds
}

// grounds is all that decides where files should be.
type grounds struct {
	layout  *placement.Layout
	lacking uint64 // a hash
}

func (m *Mover) grounds() grounds {
	g := grounds{layout: m.Layout()}
	if g.layout.HeedsLacking() {
		for id, nodes := range m.Lacking.Files(m.Runtime.Now()) {
			g.lacking += (id.Job<<20 + uint64(id.Seq) + 1) * uint64(len(nodes))
		}
	}
	return g
}

// Due reports whether any file may be misplaced.
func (m *Mover) Due() bool { return m.settled != m.grounds() || m.State.HasUnplaced() }

// Move copies the misplaced files, and logs their new holders.
func (m *Mover) Move(ctx context.Context) error {
	now, files := m.grounds(), m.State.TakeUnplaced()
	if m.settled != now {
		files = m.State.Files()
	}
	m.settled = grounds{}
	l := now.layout
	p := pass{Mover: m, layout: l, lacking: m.Lacking.Files(m.Runtime.Now()), answers: map[cluster.NodeID]error{}}
	misplaced, began := p.inOrder(files), m.Runtime.Now()
	var (
		lastErr error
		unmoved []state.FileInfo
	)
	together := p.leavingAllHolders(misplaced)
	for batch := range inBatches(misplaced, together) {
		if lastErr == nil && len(unmoved) == 0 && m.Runtime.Now()-began >= passTime {
			return nil
		}
		holders := make([][]cluster.NodeID, len(batch))
		err := sched.Each(m.Runtime, len(batch), copyWidth, func(i int) (err error) {
			holders[i], err = p.move(ctx, batch[i])
			return err
		})
		if p.outdated() {
			return nil // the next patrol starts again; the copies made so far are not wasted
		}
		lastErr = cmp.Or(err, lastErr)
		holdBack(batch, holders, together)
		var entry state.Move
		for i, f := range batch {
			if moved := *f.Ref; holders[i] != nil {
				moved.Holders = holders[i]
				entry.Files = append(entry.Files, moved)
			} else {
				unmoved = append(unmoved, f)
			}
		}
		if len(entry.Files) > 0 {
			if err := m.Log(ctx, &entry); err != nil {
				return err
			}
		}
	}
	if lastErr == nil && len(unmoved) == 0 { // a file is passed over while the lead is lost, which may be for a moment
		m.settled = now
	}
	return errors.Join(lastErr, m.handOverLost(ctx, l, unmoved))
}

// pass is one run through the misplaced files, under one topology.
type pass struct {
	*Mover
	layout  *placement.Layout
	lacking map[cluster.FileID][]cluster.NodeID

	mu      locks.Mutex[pass]
	answers map[cluster.NodeID]error // to a ping
}

func (p *pass) outdated() bool { return p.Layout().Topology != p.layout.Topology || !p.Leading() }

// inOrder returns the misplaced ones of some files. Those with fewest copies come first. Of those with all their copies,
// the first are those whose window has moved without them, and then the latest, which are charted most.
func (p *pass) inOrder(files []state.FileInfo) (misplaced []state.FileInfo) {
	l, arrived := p.layout, map[int64]int{}
	for _, f := range files {
		switch {
		case !Misplaced(l, f, p.lacking):
			if f.Live && f.Ref.ID.Kind() == cluster.SliceFile {
				arrived[f.Window] = 1
			}
		case len(l.Holders.Of(p.Group, f.Window)) >= l.DurableCopies():
			misplaced = append(misplaced, f)
		}
	}
	slices.SortStableFunc(misplaced, func(a, b state.FileInfo) int {
		ofA, ofB := copiesOf(l, a.Ref, p.lacking), copiesOf(l, b.Ref, p.lacking)
		if ofA != ofB || ofA < cluster.Copies {
			return ofA - ofB
		}
		return cmp.Or(arrived[b.Window]-arrived[a.Window], cmp.Compare(b.Window, a.Window))
	})
	return misplaced
}

// leavingAllHolders returns the slices that are to keep none of their holders. One that is short of copies cannot wait for others.
func (p *pass) leavingAllHolders(files []state.FileInfo) map[cluster.FileID]bool {
	leaving := map[cluster.FileID]bool{}
	for _, f := range files {
		wanted := p.layout.Wanted(f.Ref, f.Window, f.Extent, p.lacking[f.Ref.ID])
		keepsOne := slices.ContainsFunc(wanted, func(n cluster.NodeID) bool { return slices.Contains(f.Ref.Holders, n) })
		isShort := copiesOf(p.layout, f.Ref, p.lacking) < len(wanted)
		if !keepsOne && !isShort && !f.Ref.Offloaded() && f.Ref.ID.Kind() == cluster.SliceFile {
			leaving[f.Ref.ID] = true
		}
	}
	return leaving
}

// move copies a file, and returns its new holders, or nil if it has gained nothing.
func (p *pass) move(ctx context.Context, f state.FileInfo) ([]cluster.NodeID, error) {
	if p.outdated() {
		return nil, nil
	}
	l, source := p.layout, *f.Ref
	source.Holders = p.Lacking.Sources(f.Ref, p.Runtime.Now())
	wanted := l.Wanted(f.Ref, f.Window, f.Extent, p.lacking[f.Ref.ID])
	if f.Ref.Offloaded() { // its holders need no copies
		return wanted, nil
	}
	takers := slices.DeleteFunc(slices.Clone(wanted), func(n cluster.NodeID) bool { return !l.Serves(n) })
	made, err := p.copyFile(ctx, &source, copiesOf(l, f.Ref, p.lacking), takers)
	if err == nil {
		return wanted, nil
	}
	if !p.State.HasFile(f.Ref.ID) { // it was merged away while it waited for its turn, and its holders have deleted it
		return nil, nil
	}
	if holders := withCopies(l, f.Ref, made); len(holders) > l.ActiveCopies(f.Ref) {
		return holders, err
	}
	return nil, err
}

// handOverLost names other holders in place of the draining ones, for those of some files that no member has.
// Such a file can never be copied, and would keep those nodes from leaving.
func (m *Mover) handOverLost(ctx context.Context, l *placement.Layout, files []state.FileInfo) error {
	var (
		lacking  = m.Lacking.Files(m.Runtime.Now())
		draining = func(n cluster.NodeID) bool { return l.Node(n).State == cluster.Draining }
		suspects []cluster.FileRef
		infos    = map[cluster.FileID]state.FileInfo{}
	)
	for _, f := range files {
		if slices.ContainsFunc(f.Ref.Holders, draining) && len(lacking[f.Ref.ID]) >= l.ActiveCopies(f.Ref) {
			suspects, infos[f.Ref.ID] = append(suspects, *f.Ref), f
		}
	}
	for lost := range slices.Chunk(search{m.Runtime, m.Store, l.Topology}.lost(ctx, suspects), moveFiles) {
		for i, ref := range lost {
			f, holders := infos[ref.ID], slices.DeleteFunc(slices.Clone(ref.Holders), draining)
			for _, node := range l.Holders.OfStripe(m.Group, f.Window, l.StripeOf(f.Ref, f.Window, f.Extent)) {
				if len(holders) < len(ref.Holders) && !slices.Contains(holders, node) {
					holders = append(holders, node)
				}
			}
			lost[i].Holders = holders
		}
		if m.Layout().Topology != l.Topology { // a new holder may be leaving too
			return nil
		}
		if err := m.Log(ctx, &state.Move{Files: lost}); err != nil {
			return err
		}
	}
	return nil
}

// withCopies returns a file's live holders, and as many of the nodes that have been given it as it is short of copies.
func withCopies(l *placement.Layout, ref *cluster.FileRef, made []cluster.NodeID) []cluster.NodeID {
	holders := slices.DeleteFunc(slices.Clone(ref.Holders), func(n cluster.NodeID) bool { return !l.Serves(n) })
	for _, node := range made {
		if len(holders) < cluster.Copies && !slices.Contains(holders, node) {
			holders = append(holders, node)
		}
	}
	return holders
}

// copyFile gives the file to all the nodes, and returns those that have it. A node is pinged once a pass, and again after it has
// failed, so that a paused one does not hold up each file.
func (p *pass) copyFile(ctx context.Context, ref *cluster.FileRef, copies int, nodes []cluster.NodeID) (made []cluster.NodeID, failure error) {
	for _, node := range nodes {
		if err := p.ping(ctx, node); err != nil {
			return nil, fmt.Errorf("%s does not answer: %w", p.layout.Name(node), err)
		}
	}
	for _, node := range nodes { // a full one must not keep the others from their copies
		if err := p.copyTo(ctx, node, ref, copies); err != nil {
			p.mu.Lock()
			delete(p.answers, node)
			p.mu.Unlock()
			failure = err
		} else {
			made = append(made, node)
		}
	}
	return made, failure
}

func (p *pass) ping(ctx context.Context, node cluster.NodeID) error {
	p.mu.Lock()
	err, pinged := p.answers[node]
	p.mu.Unlock()
	if !pinged {
		err = p.Ping(ctx, node)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.answers[node] = err
	}
	return err
}

// copyTo gives up as soon as the node is no longer to take copies, as when its disk has stalled.
func (m *Mover) copyTo(ctx context.Context, node cluster.NodeID, ref *cluster.FileRef, copies int) error {
	ctx, cancel := m.Runtime.WithTimeout(ctx, copyTimeout)
	defer cancel()
	m.Runtime.Go(func() {
		defer cancel()
		for m.Layout().Node(node).State == cluster.Active && sched.Sleep(ctx, m.Runtime, time.Second) == nil {
		}
	})
	return m.Store.CopyTo(ctx, node, ref, copies)
}
