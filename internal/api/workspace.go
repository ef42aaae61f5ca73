package api

import (
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/api/lineproto"
	"github.com/shardline/shardline/internal/format/batch"
)

const (
	// keptWorkspaceBytes is the size of the largest that is kept, since a small request would not account for it.
	keptWorkspaceBytes = 8 << 20
	keptWorkspaceTime  = 5 * time.Second
)

// workspace is the memory that a write request reuses.
type workspace struct {
	builder batch.Builder
	parser  lineproto.Parser
	buffer  []byte
	bytes   int // the most that a request has used
}

// workspaces is a stack of free ones. A sync.Pool would keep one for each core and lose them at each collection,
// so that requests would mostly get cold or new memory.
type workspaces struct {
	most int // bytes in free ones

	mu     sync.Mutex
	free   []*workspace
	bytes  int
	unused int // the bottom of free that nobody has taken since the last expiry
	expiry *time.Timer
}

func (p *workspaces) get() *workspace {
	p.mu.Lock()
	defer p.mu.Unlock()
	n := len(p.free) - 1
	if n < 0 {
		return new(workspace)
	}
	ws := p.free[n]
	p.free[n], p.free = nil, p.free[:n]
	p.unused, p.bytes = min(p.unused, n), p.bytes-ws.bytes
	return ws
}

func (p *workspaces) put(ws *workspace) {
	p.mu.Lock()
	defer p.mu.Unlock()
	ws.bytes = max(ws.bytes, int(ws.builder.Bytes())+cap(ws.buffer))
	if ws.bytes > keptWorkspaceBytes || p.bytes+ws.bytes > p.most {
		return
	}
	ws.builder.Reset()
	p.bytes += ws.bytes
	if p.free = append(p.free, ws); p.expiry == nil {
		p.expiry = time.AfterFunc(keptWorkspaceTime, p.expire)
	}
}

// expire drops the workspaces that nobody has needed lately, so that an idle node is small.
func (p *workspaces) expire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, ws := range p.free[:p.unused] {
		p.bytes -= ws.bytes
	}
	p.free = slices.Delete(p.free, 0, p.unused)
	if p.unused, p.expiry = len(p.free), nil; p.unused > 0 {
		p.expiry = time.AfterFunc(keptWorkspaceTime, p.expire)
	}
}
