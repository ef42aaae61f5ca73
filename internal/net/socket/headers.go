package socket

import (
	"net/http"
	"sync"
)

// freeHeaderBytes of each request count as part of its connection.
const freeHeaderBytes = 2 << 10

// longestHeader has room for a look-up's MiB of selectors with every byte escaped.
const longestHeader = 3<<20 + 64<<10

// headers bounds the bytes of all requests' headers together. net/http parses them before any handler can refuse
// them, into several times their size.
type headers struct {
	most int64

	mu    sync.Mutex
	total int64
	held  map[*counted]int64
}

// hold sets a connection's bytes. While all are too many, it closes the connection with the largest unfinished header.
func (h *headers) hold(c *counted, bytes int64) {
	for _, victim := range h.set(c, max(0, bytes-freeHeaderBytes)) {
		_ = victim.Close()
	}
}

func (h *headers) set(c *counted, bytes int64) (victims []*counted) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.total += bytes - h.held[c]
	if bytes == 0 {
		delete(h.held, c)
		return nil
	}
	h.held[c] = bytes
	for h.total > h.most {
		var largest *counted
		for other, size := range h.held {
			if !other.serving.Load() && size > h.held[largest] {
				largest = other
			}
		}
		if largest == nil {
			break
		}
		h.total -= h.held[largest]
		delete(h.held, largest)
		victims = append(victims, largest)
	}
	return victims
}

func headerBytes(r *http.Request) int64 {
	n := len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			n += len(name) + len(value) + len(":\r\n")
		}
	}
	return int64(n)
}
