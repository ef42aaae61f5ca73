package membership

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/control"
)

// expects is rosterConfig.expects. It refuses two kinds of process until more is known of them.
func (p *Process) expects(in introduction) error {
	m, t := p.member.Load(), p.Topology()
	switch r := in.Own; {
	case outgrownBy(t, m.id, r.Node): // its groups have two histories, which must not meet
	case in.Site == 0 && r.Addr != m.runs.highest(r.Node).Addr && r.Addr != t.Node(r.Node).Addr: // release 0.5.0 could be of a copy
	default:
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Contains(p.refused, in.Own) {
		p.refused = append(p.refused, in.Own)
	}
	return fmt.Errorf("the node with ID %d is not known to be at %s", in.Own.Node, in.Own.Addr)
}

// outgrownBy reports whether a node that alone admits members has never heard of one.
func outgrownBy(t *cluster.Topology, self, member cluster.NodeID) bool {
	return int(member) > len(t.Nodes) && isAlone(t, self)
}

// askAboutRefused has the seeds say where the members are that expects has refused. A node that runs alone asks those members
// for their topology. If that is newer its disk is old, though no seed has said so, and it stops serving.
func (p *Process) askAboutRefused(ctx context.Context, c *control.Client) {
	p.mu.Lock()
	refused := p.refused
	p.refused = nil
	p.mu.Unlock()
	m := p.member.Load()
	_, site := m.runs.last()
	for _, r := range refused {
		t, asked := c.Topology(), p.otherSeeds()
		if outgrownBy(t, m.id, r.Node) {
			asked = []string{r.Addr}
		}
		for g := range p.sayToAll(ctx, asked, p.question(t, r.Node, false)) {
			if g.err == nil && g.ClusterID == t.ClusterID && sameSite(g.Site, site) {
				if m.runs.learn(g.Highest); g.topology != nil {
					c.Learn(g.topology)
				}
			}
		}
	}
}
