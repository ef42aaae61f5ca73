package archive

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store/ledger"
)

// firstSite is that of a cluster which has never moved as a whole.
const firstSite = 1

// Place is where a cluster runs, and the line of backups that it has there.
type Place struct {
	ClusterID ledger.Hex `json:"cluster_id"`
	Line      uint32     `json:"line,omitempty"`
	Site      ledger.Hex `json:"site"`
	Seeds     []string   `json:"seeds,omitempty"`
}

// Name returns the name of the line.
func (p Place) Name() string { return LineName(uint64(p.ClusterID), p.Line) }

// Locate finds a cluster's line. Nothing tells a copy at another site from a cluster that has moved there, so either
// begins a new line. But one that is still behind the same names goes on with its line, unless another has used that.
func (c *Catalogue) Locate(t *cluster.Topology, site uint64, seeds []string) Place {
	here := Place{ledger.Hex(t.ClusterID), t.BackupLine, ledger.Hex(max(site, firstSite)), seeds}
	if site > firstSite {
		here.Line = uint32(site^site>>32) | 1
	}
	for _, p := range c.Places {
		switch named := slices.ContainsFunc(p.Seeds, func(seed string) bool { return slices.Contains(seeds, seed) }); {
		case p.ClusterID != here.ClusterID:
		case p.Site == here.Site && c.Head.Admits(p.Name(), t):
			here.Line = p.Line
			return here
		case p.Site == here.Site, named && c.Head.Admits(p.Name(), t):
			here.Line = p.Line
		}
	}
	return here
}

// Settle has the next catalogue say where a line's cluster runs.
func (c *Catalogue) Settle(here Place) {
	c.Places = append(slices.DeleteFunc(c.Places, func(p Place) bool { return p.Name() == here.Name() }), here)
}
