package labels

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
)

//go:generate go tool msgp -file copy.go -o copy_gen.go -io=false -tests=false -unexported
//msgp:vartuple listsRequest wantedList listsReply copiedList

// copyLabels is the number from which a reply takes no more lists.
const copyLabels = 64 << 10

type listsRequest struct{ Wanted []wantedList }

type wantedList struct {
	Group int
	Index uint64 // that it must reach
}

// listsReply has those that the scout has among the first Seen.
type listsReply struct {
	Seen  int
	Lists []copiedList
}

type copiedList struct {
	Group        int
	Floor, Index uint64
	Hashes       []uint32
	TooMany      bool
}

var listsMethod = rpc.NewMethod[listsRequest, listsReply]("query.Lists")

// RefreshFromScouts is Refresh in a few calls. A rush makes all gateways busy at once, and they must not each connect to every group.
func (d *Directory) RefreshFromScouts(labeled cluster.Cut, scouts []cluster.NodeID) {
	if slices.Contains(scouts, d.cfg.Net.Self()) {
		d.RefreshAsScout(labeled)
		return
	}
	d.refresh(func(old []*labelList, keep func(int, *labelList)) {
		var wanted []wantedList
		for g, index := range labeled {
			if current(old, labeled, g) == nil {
				wanted = append(wanted, wantedList{g, index})
			}
		}
		for scouts := d.cfg.Rank(scouts); len(scouts) > 0 && len(wanted) > 0; scouts = scouts[1:] {
			wanted = d.copyFrom(scouts[0], wanted, keep)
		}
	})
}

// copyFrom returns the lists that it did not get.
func (d *Directory) copyFrom(scout cluster.NodeID, wanted []wantedList, keep func(int, *labelList)) []wantedList {
	got := map[int]bool{}
	for rest := wanted; len(rest) > 0; {
		ctx, cancel := d.cfg.Runtime.WithTimeout(context.Background(), fetchTimeout)
		reply, err := listsMethod.Call(ctx, d.cfg.Net, scout, &listsRequest{rest})
		if cancel(); err != nil || reply.Seen < 1 || reply.Seen > len(rest) {
			break
		}
		for _, l := range reply.Lists {
			keep(l.Group, &labelList{l.Floor, l.Index, l.Hashes, l.TooMany})
			got[l.Group] = true
		}
		rest = rest[reply.Seen:]
	}
	return slices.DeleteFunc(wanted, func(w wantedList) bool { return got[w.Group] })
}

func (d *Directory) serveLists(ctx context.Context, req *listsRequest) (*listsReply, error) {
	topo := d.cfg.Topology()
	labeled := make(cluster.Cut, len(topo.Groups))
	for _, w := range req.Wanted {
		if w.Group >= 0 && w.Group < len(labeled) {
			labeled[w.Group] = w.Index
		}
	}
	d.freshen(ctx, topo, labeled)
	d.mu.Lock()
	lists := d.lists
	d.mu.Unlock()
	reply := new(listsReply)
	for labels := 0; reply.Seen < len(req.Wanted) && labels < copyLabels; reply.Seen++ {
		if w := req.Wanted[reply.Seen]; w.Group >= 0 && w.Group < len(lists) && lists[w.Group] != nil && lists[w.Group].index >= w.Index {
			l := lists[w.Group]
			reply.Lists, labels = append(reply.Lists, copiedList{w.Group, l.floor, l.index, l.hashes, l.tooMany}), labels+len(l.hashes)
		}
	}
	return reply, nil
}
