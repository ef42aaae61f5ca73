package consensus_test

import (
	"context"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/consensus"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

func (r *rig) survivors(g *group, ids ...cluster.NodeID) consensus.Survivors {
	all := consensus.Survivors{}
	for _, id := range ids {
		r.Must(r.on(id, time.Second, func(_ context.Context, n *node) (err error) {
			all[id], err = n.Standing(g.id)
			return err
		}))
	}
	return all
}

// supersede takes the first step of an override, and returns its term.
func (r *rig) supersede(g *group, ids ...cluster.NodeID) uint64 {
	term := r.survivors(g, ids...).NextTerm(0)
	for _, id := range ids {
		r.Must(r.supersedeAt(id, g, term))
	}
	return term
}

func (r *rig) supersedeAt(id cluster.NodeID, g *group, term uint64) error {
	return r.on(id, time.Second, func(_ context.Context, n *node) error {
		_, err := n.Supersede(g.id, term)
		return err
	})
}

func (r *rig) crown(id cluster.NodeID, g *group, term, minIndex uint64) error {
	return r.on(id, time.Second, func(ctx context.Context, n *node) error {
		return n.Override(ctx, g.id, consensus.Succession{Term: term, MinIndex: minIndex})
	})
}

// The heir's term reaches the other two, which are a majority of the old membership.
func TestOldMembershipCommitsNothingAfterAnOverride(t *testing.T) {
	for _, restart := range []bool{false, true} {
		scenario(t, 3, three, func(r *rig, g *group) {
			r.commit(g)
			r.isolate(1)
			term := r.supersede(g, 2, 3)
			if restart {
				r.restart(2, r.machine(2).Disk)
			}
			r.Network.Heal()
			for range 30 {
				r.Sleep(100 * time.Millisecond)
				if r.propose(r.leader(g), g, 10, 10*time.Millisecond) == nil {
					r.World.Failf("the old membership has committed an entry")
				}
			}
			all := r.survivors(g, three...)
			if !all.Interrupted() || all.CanElect(true) {
				r.World.Failf("the group does not seem to wait for an heir: %+v", all)
			}
			r.Must(r.crown(3, g, term, 0))
			r.recover(g)
		})
	}
}

func TestOldMembershipOfOneVoterCommitsNothing(t *testing.T) {
	scenario(t, 1, three[:1], func(r *rig, g *group) {
		term := r.supersede(g, 1)
		r.Sleep(time.Second)
		if r.propose(1, g, 10, time.Second) == nil {
			r.World.Failf("the old membership has committed an entry")
		}
		r.Must(r.crown(1, g, term, 0))
		r.commit(g)
	})
}

func TestOnlyTheLatestOverrideFindsAnHeir(t *testing.T) {
	scenario(t, 3, three, func(r *rig, g *group) {
		r.commit(g)
		r.Await(time.Second, r.settled)
		r.isolate(1)
		first := r.supersede(g, 2, 3)
		if r.supersedeAt(2, g, first) == nil {
			r.World.Failf("a replica has agreed to two overrides in one term")
		}
		second := r.supersede(g, 2, 3)
		if r.crown(2, g, first, 0) == nil {
			r.World.Failf("an override that was overtaken has an heir")
		}
		r.Must(r.crown(3, g, second, 0))
		if r.crown(3, g, second, 0) == nil {
			r.World.Failf("an override has restarted its group twice")
		}
		r.recover(g)
	})
}

func TestHeirGivesALostNodeNoPlace(t *testing.T) {
	scenario(t, 3, []cluster.NodeID{3, 1, 2}, func(r *rig, g *group) {
		r.commit(g)
		succession := consensus.Succession{Term: r.supersede(g, 3), Lost: []cluster.NodeID{1, 2}}
		r.Must(r.on(3, time.Second, func(ctx context.Context, n *node) error { return n.Override(ctx, g.id, succession) }))
		r.Sleep(10 * time.Second)
		r.isolate(1, 2)
		r.Must(r.propose(3, g, 10, time.Second))
	})
}

func TestWhichSurvivorsCanElect(t *testing.T) {
	at := raftlog.Position{Term: 3, Index: 9}
	sound := consensus.Standing{Term: 3, Last: at, Members: raftlog.Members{Index: 1, Voters: three}}
	but := func(change func(*consensus.Standing)) consensus.Standing {
		s := sound
		change(&s)
		return s
	}
	silent := but(func(s *consensus.Standing) { s.Silent = true })
	for name, c := range map[string]struct {
		all  consensus.Survivors
		want bool
	}{
		"two of three":         {consensus.Survivors{1: sound, 2: sound}, true},
		"one of three":         {consensus.Survivors{1: sound}, false},
		"one has restarted":    {consensus.Survivors{1: sound, 2: silent}, false},
		"all have restarted":   {consensus.Survivors{1: silent, 2: silent, 3: silent}, true},
		"a learner is no vote": {consensus.Survivors{1: sound, 4: sound}, false},
		"only the lost node had reached MinLast": {consensus.Survivors{1: sound, 2: but(func(s *consensus.Standing) {
			s.MinLast = raftlog.Position{Term: 3, Index: 10}
		})}, false},
		"a change needs the lost node": {consensus.Survivors{1: sound, 2: but(func(s *consensus.Standing) {
			s.Pending = []raftlog.Members{{Index: 9, Voters: []cluster.NodeID{2, 3}}}
		})}, false},
		"a sole heir has restarted": {consensus.Survivors{1: but(func(s *consensus.Standing) {
			s.Silent, s.Members.Voters = true, three[:1]
		})}, false},
		"one has another history": {consensus.Survivors{1: sound, 2: but(func(s *consensus.Standing) { s.Diverged = true })}, false},
	} {
		if got := c.all.CanElect(len(c.all) == 3); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
