package query

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/cluster"
)

// reply answers both kinds of request, with a result for each group or task.
//
// Between nodes it is a replyHeader and then the results' data, each at its aligned offset.
type reply struct {
	backlog      int64
	took, waited time.Duration
	results      []result
	buffers      [][]byte // hold the results' data, and belong to the reply
}

type result struct {
	err  *cluster.Error
	data []byte
}

// aligned returns the first offset from which data of the given size may begin. Long data begins at a
// multiple of 8, so that package stitch can use it in place.
func aligned(offset, size int) int {
	if size < 128 {
		return offset
	}
	return (offset + 7) &^ 7
}

func (r *reply) encode() []byte {
	header, size := replyHeader{Backlog: r.backlog, Took: r.took, Waited: r.waited, Sizes: make([]int, len(r.results))}, 0
	for i, result := range r.results {
		if result.err != nil {
			header.Sizes[i], header.Errors = -1, append(header.Errors, *result.err)
		} else {
			header.Sizes[i], size = len(result.data), aligned(size, len(result.data))+len(result.data)
		}
	}
	var padding [8]byte
	out, _ := header.MarshalMsg(buffers.Get(header.Msgsize() + len(padding) + size)[:0]) // cannot fail
	for _, result := range r.results {
		if result.err == nil {
			out = append(append(out, padding[:aligned(len(out), len(result.data))-len(out)]...), result.data...)
		}
	}
	return out
}

var errShortReply = errors.New("the reply is cut short")

func decodeReply(data []byte) (*reply, error) {
	var header replyHeader
	rest, err := header.UnmarshalMsg(data)
	if err != nil {
		return nil, fmt.Errorf("decode a reply: %w", err)
	}
	r := &reply{
		backlog: header.Backlog, took: header.Took, waited: header.Waited,
		results: make([]result, len(header.Sizes)), buffers: [][]byte{data},
	}
	at := len(data) - len(rest)
	for i, size := range header.Sizes {
		switch at = aligned(at, size); {
		case size < 0 && len(header.Errors) > 0:
			r.results[i].err, header.Errors = &header.Errors[0], header.Errors[1:]
		case size >= 0 && size <= len(data)-at:
			r.results[i].data, at = data[at:at+size:at+size], at+size
		default:
			return nil, errShortReply
		}
	}
	return r, nil
}

func recycle(all [][]byte) {
	for _, b := range all {
		buffers.Put(b)
	}
}

type handler func(ctx context.Context, request []byte) (*reply, error)

// handle lets other nodes call a method.
func (e *Engine) handle(method string, serve handler) {
	h := func(ctx context.Context, request []byte) (*reply, error) {
		arrived := e.rt.Now()
		r, err := serve(ctx, request)
		if err == nil {
			r.took, r.backlog = e.rt.Now()-arrived, e.backlog.Load()
		}
		return r, err
	}
	e.handlers[method] = h
	e.cfg.Net.Handle(method, func(ctx context.Context, _ cluster.NodeID, request []byte) ([]byte, error) {
		r, err := h(ctx, request)
		if err != nil {
			return nil, err
		}
		defer recycle(r.buffers)
		return r.encode(), nil
	})
}

// call returns a node's reply, and the bytes that crossed the network for it. A call to this node skips
// the network and the encoding, and may outlast ctx.
func (e *Engine) call(ctx context.Context, to cluster.NodeID, method string, request []byte) (*reply, int, error) {
	if to == e.cfg.Net.Self() {
		r, err := e.handlers[method](ctx, request)
		return r, 0, err
	}
	data, err := e.cfg.Net.Call(ctx, to, method, request)
	if err != nil {
		return nil, 0, err
	}
	r, err := decodeReply(data)
	return r, len(data), err
}
