package wire

import (
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
)

// Reply answers both kinds of request, with a result for each group or task.
//
// Between nodes it is a replyHeader and then the results' data, each at its aligned offset.
type Reply struct {
	Load     liveness.Load
	Took     time.Duration // from the request's arrival
	Waited   time.Duration // the part of that spent waiting for a core
	Used     time.Duration // on cores, summed
	DiskUsed time.Duration
	Fetched  int64 // the bytes of the calls that the node made for it
	Upkeep   int64 // see rpc.Meter
	Results  []Result
	Buffers  [][]byte // hold the results' data, and belong to the reply

	// These too are summed over its goroutines: their waits for a core, for the disk, and the part of Used without a core.
	Queued, Parked, Stolen time.Duration
}

// Waits divides Took by what the request's goroutines waited for. own is how long its work takes all of the node's cores.
// That much of its time is no queue, though the goroutines wait for each other then.
func (r *Reply) Waits(own time.Duration) chart.Waits {
	queued := max(r.Queued, r.Waited) // release 0.6.1 has only the second
	w := chart.Waits{Queue: queued, Cores: r.Used - r.Stolen, Stolen: r.Stolen, Disk: r.Parked}.Within(r.Took)
	behindItself := min(w.Queue, max(0, own-w.Cores-w.Stolen))
	w.Queue, w.Cores = w.Queue-behindItself, w.Cores+behindItself
	w.Replica = r.Took - w.Total()
	return w
}

// Result is the outcome of one group or task.
type Result struct {
	Err  *cluster.Error
	Data []byte
}

// Aligned returns the first offset from which data of the given size may begin. Long data begins at a
// multiple of 8, so that package stitch can use it in place.
func Aligned(offset, size int) int {
	if size < 128 {
		return offset
	}
	return (offset + 7) &^ 7
}

func (r *Reply) encode() []byte {
	header := replyHeader{
		Backlog: r.Load.Work, Disk: r.Load.Disk, Cold: r.Load.Cold, Classes: r.Load.Classes, Fetched: r.Fetched, Upkeep: r.Upkeep,
		Took: r.Took, Waited: r.Waited, Used: r.Used, DiskUsed: r.DiskUsed, Sizes: make([]int, len(r.Results)),
		Queued: r.Queued, Parked: r.Parked, Stolen: r.Stolen, Cores: r.Load.Cores, StolenShare: r.Load.Stolen,
	}
	size := 0
	for i, one := range r.Results {
		if one.Err != nil {
			header.Sizes[i], header.Errors = -1, append(header.Errors, *one.Err)
		} else {
			header.Sizes[i], size = len(one.Data), Aligned(size, len(one.Data))+len(one.Data)
		}
	}
	var padding [8]byte
	out, _ := header.MarshalMsg(buffers.Get(header.Msgsize() + len(padding) + size)[:0]) // cannot fail
	for _, one := range r.Results {
		if one.Err == nil {
			out = append(append(out, padding[:Aligned(len(out), len(one.Data))-len(out)]...), one.Data...)
		}
	}
	return out
}

var errShortReply = errors.New("the reply is cut short")

func decodeReply(data []byte) (*Reply, error) {
	var header replyHeader
	rest, err := header.UnmarshalMsg(data)
	if err != nil {
		return nil, fmt.Errorf("decode a reply: %w", err)
	}
	r := &Reply{
		Load: liveness.Load{Work: header.Backlog, Disk: header.Disk, Cold: header.Cold, Classes: header.Classes, Cores: header.Cores, Stolen: header.StolenShare},
		Took: header.Took, Waited: header.Waited, Used: header.Used, DiskUsed: header.DiskUsed, Fetched: header.Fetched, Upkeep: header.Upkeep,
		Results: make([]Result, len(header.Sizes)), Buffers: [][]byte{data},
		Queued: header.Queued, Parked: header.Parked, Stolen: header.Stolen,
	}
	at := len(data) - len(rest)
	for i, size := range header.Sizes {
		at = Aligned(at, size)
		switch {
		case size < 0 && len(header.Errors) > 0:
			r.Results[i].Err, header.Errors = &header.Errors[0], header.Errors[1:]
		case size >= 0 && size <= len(data)-at:
			r.Results[i].Data, at = data[at:at+size:at+size], at+size
		default:
			return nil, errShortReply
		}
	}
	return r, nil
}

// Recycle gives buffers back to their pool.
func Recycle(all [][]byte) {
	for _, b := range all {
		buffers.Put(b)
	}
}
