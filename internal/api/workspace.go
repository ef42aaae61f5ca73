package api

import (
	"sync"
	"time"

	"github.com/shardline/shardline/internal/api/lineproto"
	"github.com/shardline/shardline/internal/storage/batch"
)

const (
	keptWorkspaces = 8
	// keptWorkspaceBytes is the size of the largest that is kept, since a small request would not account for it.
	keptWorkspaceBytes = 8 << 20
	keptWorkspaceTime  = 5 * time.Second
)

// workspace is the memory that a write request reuses.
type workspace struct {
	builder batch.Builder
	parser  lineproto.Parser
	buffer  []byte
}

// workspaces is a stack of free ones. A sync.Pool would keep one for each core and lose them at each collection,
// so that requests would mostly get cold or new memory.
type workspaces struct {
	mu     sync.Mutex
	free   []*workspace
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
	return ws
}

func (p *workspaces) put(ws *workspace) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.free) == keptWorkspaces || ws.builder.Bytes()+int64(cap(ws.buffer)) > keptWorkspaceBytes {
		return
	}
	ws.builder.Reset()
	if p.free = append(p.free, ws); p.expiry == nil {
		p.expiry = time.AfterFunc(keptWorkspaceTime, p.expire)
	}
}

// expire drops all free workspaces, so that an idle node is small, and one burst does not size them for good.
func (p *workspaces) expire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free, p.expiry = nil, nil
}
