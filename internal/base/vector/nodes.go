package vector

import (
	"encoding/binary"
	"math"
)

const (
	// PageNodes is the most nodes that NodeIndex takes.
	PageNodes = 32
	// NodeSize is the length of a node, whose fields docs/internals/slice-format.md lists.
	NodeSize = 20
)

// NodeIndex is what the nodes of a pyramid's page say together.
type NodeIndex struct {
	// SumT and SumV hold, for each node, the sums of the earlier ones, added in any order.
	SumT, SumV [PageNodes + 1]float64
	Largest    float64               // the greatest magnitude of a node's sum of values
	Starts     [PageNodes + 1]uint16 // how many candidates the earlier nodes have
	Slack      uint16                // the greatest, as stored
}

// Build reads n nodes, and reports whether each has a candidate. It may load Overread bytes after them.
func (x *NodeIndex) Build(nodes []byte, n int) bool {
	if tier != Portable && n == PageNodes {
		_ = nodes[PageNodes*NodeSize+Overread-1]
		return indexAsm(x, &nodes[0])
	}
	var t, v float64
	var start, bad int
	var slack uint16
	var largest uint64
	le := binary.LittleEndian
	for k := range min(n, PageNodes) {
		node := (*[NodeSize]byte)(nodes[k*NodeSize:])
		sum, end := le.Uint64(node[:]), int(le.Uint16(node[18:]))
		t, v = t+float64(math.Float32frombits(le.Uint32(node[8:]))), v+math.Float64frombits(sum)
		bad, start = bad|(end-start-1), end
		slack, largest = max(slack, le.Uint16(node[12:])), max(largest, sum<<1)
		x.Starts[k+1], x.SumT[k+1], x.SumV[k+1] = uint16(end), t, v
	}
	x.Slack, x.Largest = slack, math.Float64frombits(largest>>1)
	return bad >= 0
}
