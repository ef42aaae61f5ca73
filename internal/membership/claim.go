package membership

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/cluster"
)

// claim is a process that wants a member's place, and what others have said of that. It does no I/O.
type claim struct {
	self      run // as for next
	last      run // of its directory; zero if that is empty
	highest   run // that its directory knows of the member
	site      uint64
	topology  *cluster.Topology
	saved     bool // topology is the directory's own
	seeds     []string
	lastSeeds []string // of its directory
	answers   []greeting
}

// moves reports whether the directory needs others to let it in. One that has run at this address does not.
func (c *claim) moves() bool { return c.last.Addr != c.self.Addr }

// seedsAtHome reports whether the seeds still point to where the directory last saw its cluster.
func (c *claim) seedsAtHome() bool {
	same := len(c.seeds) == 0 || slices.ContainsFunc(c.seeds, func(addr string) bool { return slices.Contains(c.lastSeeds, addr) })
	return c.saved && (same || slices.ContainsFunc(c.topology.Nodes, func(n cluster.Node) bool {
		return n.Addr == c.self.Addr && n.ID == c.self.Node || slices.Contains(c.seeds, n.Addr)
	}))
}

// onlySeed reports whether the seeds say nothing, as they all lead to this process.
func (c *claim) onlySeed() bool {
	return len(c.seeds) == c.count(func(g greeting) bool { return c.isSeed(g) && g.Process == c.self.Process })
}

func (c *claim) isSeed(g greeting) bool { return slices.Contains(c.seeds, g.addr) }

// settled reports whether another process has a member's place in this cluster.
func (c *claim) settled(g greeting) bool {
	return g.ClusterID == c.topology.ClusterID && g.ID != 0 && g.Process != c.self.Process
}

func (c *claim) count(so func(greeting) bool) (n int) {
	for _, g := range c.answers {
		if so(g) {
			n++
		}
	}
	return n
}

// latestSite returns the latest in which one of the chosen processes has settled, or zero. No directory goes back to an earlier site.
func (c *claim) latestSite(chosen func(greeting) bool) (site uint64) {
	for _, g := range c.answers {
		if c.settled(g) && chosen(g) {
			if theirs := cmp.Or(g.Site, c.site, firstSite); theirs >= c.site {
				site = max(site, theirs)
			}
		}
	}
	return site
}

// offeredSite returns the one that the process would join, or zero, and whether its seeds lead there.
func (c *claim) offeredSite() (site uint64, said bool) {
	if site := c.latestSite(c.isSeed); site != 0 {
		return site, true
	}
	site = c.latestSite(func(g greeting) bool { return c.site == 0 || sameSite(g.Site, c.site) })
	return site, site != 0 && c.site != 0 && c.seedsAtHome()
}

// heeded returns the answers that are about this cluster, and not about a copy of it. Without a site, the seeds' are.
func (c *claim) heeded(site uint64) []greeting {
	return slices.DeleteFunc(slices.Clone(c.answers), func(g greeting) bool {
		if g.ClusterID != c.topology.ClusterID || g.Process == c.self.Process {
			return true
		}
		return !sameSite(g.Site, cmp.Or(site, c.site)) && (g.ID != 0 || !c.isSeed(g))
	})
}

// leads returns where to ask after the seeds: at the member's addresses, and at the control group's.
func (c *claim) leads() (addrs []string) {
	from := func(t *cluster.Topology) {
		for _, id := range append(t.Control.Members(), c.self.Node) {
			addrs = append(addrs, t.Node(id).Addr)
		}
	}
	site, said := c.offeredSite()
	if said || !c.moves() || c.seedsAtHome() || c.saved && c.onlySeed() {
		from(c.topology)
		addrs = append(addrs, c.highest.Addr)
	}
	for _, g := range c.heeded(site) {
		if !c.settled(g) {
			continue
		}
		if g.topology != nil {
			from(g.topology)
		}
		for _, r := range append(g.Control, g.Highest) {
			addrs = append(addrs, r.Addr)
		}
	}
	return addrs
}

// verdict is what becomes of a claim. With no run, holder or heir, the process waits.
type verdict struct {
	run      run
	site     uint64
	holder   string // where another process answers as the member
	mayYield bool   // the holder may be about to stop
	heir     run    // has taken the place at another address
	waitFor  string
}

func (c *claim) judge() verdict {
	site, said := c.offeredSite()
	heeded, highest := c.heeded(site), higher(c.last, c.highest)
	for _, g := range heeded {
		highest = higher(highest, g.Highest)
	}
	own, ok := next(c.self, c.last, highest)
	if !ok {
		return verdict{heir: highest}
	}
	for _, g := range heeded {
		// One whose place this directory has taken, as the cluster has recorded, has yet to hear that it must stop.
		replaced := c.last.comparePlaces(g.Highest) > 0 && c.last.Addr != g.Highest.Addr
		if g.ID == c.self.Node && (!replaced || g.AtWork || c.topology.Node(g.ID).Addr != c.last.Addr) {
			return verdict{holder: g.addr, mayYield: replaced}
		}
	}
	// A copy that the member has outlived must not displace it on one node's word: several could, and all have old disks.
	stale := c.last != run{} && highest != c.last && highest.Addr != c.self.Addr
	switch {
	case !c.moves():
		return verdict{run: own, site: cmp.Or(site, c.site, firstSite)}
	case said && !stale, site != 0 && c.majorityAmong(heeded):
		return verdict{run: own, site: site}
	case said:
		return verdict{waitFor: "most of the control group to answer, as its member has run since this directory was copied"}
	case c.foundsSite():
		return verdict{run: own, site: c.newSite()}
	}
	return verdict{waitFor: fmt.Sprintf("a seed that runs, or for most seeds to start (--seed %q); "+
		"if other nodes run, put their present addresses in --seed, and only if all are lost make this one its only seed", strings.Join(c.seeds, ","))}
}

func (c *claim) newSite() uint64 {
	site := max(uint64(max(c.self.Started, 0)), c.site+1, firstSite+1)
	for _, g := range c.answers {
		site = max(site, g.Site+1)
	}
	return site
}

// majorityAmong reports whether most of the control group has settled, or all of it but this member.
func (c *claim) majorityAmong(heeded []greeting) bool {
	t := c.topology
	for _, g := range heeded {
		if g.topology != nil && g.topology.Version > t.Version {
			t = g.topology
		}
	}
	silent := slices.DeleteFunc(slices.Clone(t.Control.Replicas), func(id cluster.NodeID) bool {
		return slices.ContainsFunc(heeded, func(g greeting) bool { return g.ID == id })
	})
	return 2*len(silent) < len(t.Control.Replicas) || slices.Equal(silent, []cluster.NodeID{c.self.Node})
}

// foundsSite reports whether the cluster has moved as a whole, and this process is the one to number its new site. Most seeds
// then answer, and none has a place to offer. If two found one all the same, the earlier follows the later.
func (c *claim) foundsSite() bool {
	waits := func(g greeting) bool { return c.isSeed(g) && g.ClusterID == c.topology.ClusterID && g.Moving }
	answered := c.count(func(g greeting) bool { return c.isSeed(g) && (g.ClusterID == 0 || waits(g) || c.settled(g)) })
	if c.count(waits) == 0 {
		return len(c.topology.Nodes) == 1 && answered == len(c.seeds)
	}
	isSeed := c.count(func(g greeting) bool { return waits(g) && g.Process == c.self.Process }) > 0
	return 2*answered > len(c.seeds) && isSeed && c.count(func(g greeting) bool { return waits(g) && g.Process < c.self.Process }) == 0
}
