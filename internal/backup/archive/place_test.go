package archive

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store/ledger"
)

func TestAClusterKeepsItsLineAtItsSiteOrBehindItsNames(t *testing.T) {
	const line = 6
	c := &Catalogue{Head: &ledger.Head{ID: 3, Owners: map[string]ledger.Hex{LineName(1, line): 4}}}
	c.Settle(Place{ClusterID: 1, Line: line, Site: 20, Seeds: []string{"gone:1"}})
	c.Settle(Place{ClusterID: 1, Line: line, Site: 30, Seeds: []string{"a:1", "b:1"}})
	for name, k := range map[string]struct {
		cluster, token, site uint64
		seed                 string
		keeps                bool
	}{
		"moved node by node":               {1, 4, 30, "c:1", true},
		"moved behind its names":           {1, 4, 40, "b:1", true},
		"moved to other names":             {1, 4, 40, "c:1", false},
		"at names that it had before":      {1, 4, 40, "gone:1", false},
		"a late copy behind its names":     {1, 5, 40, "b:1", false},
		"an identical copy, to be refused": {1, 5, 30, "b:1", true},
		"another cluster":                  {2, 4, 30, "b:1", false},
	} {
		topology := &cluster.Topology{ClusterID: k.cluster, StoreTokens: []cluster.StoreToken{{Store: 3, Value: k.token}}}
		if got := c.Locate(topology, k.site, []string{k.seed}); got.Line == line != k.keeps {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
