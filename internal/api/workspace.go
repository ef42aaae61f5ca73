package api

import (
	"time"

	"github.com/shardline/shardline/internal/api/lineproto"
	reuse "github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/format/batch"
)

// keptWorkspaceBytes is the size of the largest that is kept, since a small request would not account for it.
const keptWorkspaceBytes = 8 << 20

// keptWorkspaceTime outlasts the pause between the ticks on which many senders flush.
const keptWorkspaceTime = 12 * time.Second

// workspace is the memory that a write request reuses.
type workspace struct {
	builder batch.Builder
	parser  lineproto.Parser
	buffer  []byte
	bytes   int // the most that a request has used
}

// workspaces is the free ones.
type workspaces struct{ free *reuse.Pool[*workspace] }

func newWorkspaces(bytes int64) workspaces {
	return workspaces{reuse.NewPool[*workspace](1, int(bytes), keptWorkspaceTime)}
}

func (p workspaces) get() *workspace {
	if ws := p.free.Take(0); ws != nil {
		return ws
	}
	return new(workspace)
}

func (p workspaces) put(ws *workspace) {
	ws.bytes = max(ws.bytes, int(ws.builder.Bytes())+cap(ws.buffer))
	if ws.bytes <= keptWorkspaceBytes {
		ws.builder.Reset()
		p.free.Keep(0, ws, ws.bytes)
	}
}
