// Package lossy keeps a log whose reader has stalled from stalling the program.
package lossy

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// patience is how long a line waits to be taken. Later ones do not wait until the reader has caught up.
	patience = 100 * time.Millisecond
	// maxBytes bounds the lines that a stalled reader has yet to take.
	maxBytes = 1 << 20
)

// Writer passes on lines in order. While its destination keeps up, a line is written before Write returns.
type Writer struct {
	to   io.Writer
	note func(dropped int)

	mu      sync.Mutex
	lines   [][]byte
	bytes   int
	dropped int
	drained chan struct{} // nil unless lines are being written
	behind  bool
}

// NewWriter returns a Writer that calls note, which may write to it, when it has caught up after dropping lines.
func NewWriter(to io.Writer, note func(dropped int)) *Writer { return &Writer{to: to, note: note} }

// Write never fails, as a log has nowhere to report that.
func (w *Writer) Write(line []byte) (int, error) {
	w.await(w.add(line), patience)
	return len(line), nil
}

// Flush waits a while for the lines that are still to be written.
func (w *Writer) Flush(limit time.Duration) {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	w.await(drained, limit)
}

func (w *Writer) await(drained chan struct{}, limit time.Duration) {
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(limit):
		w.mu.Lock()
		defer w.mu.Unlock()
		w.behind = w.behind || w.drained == drained
	}
}

// add queues or drops a line, and returns what to wait for, if anything.
func (w *Writer) add(line []byte) chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.bytes >= maxBytes {
		w.dropped++
		return nil
	}
	w.lines, w.bytes = append(w.lines, bytes.Clone(line)), w.bytes+len(line)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain()
	}
	if w.behind {
		return nil
	}
	return w.drained
}

func (w *Writer) drain() {
	w.mu.Lock()
	for len(w.lines) > 0 {
		line := w.lines[0]
		w.lines[0], w.lines = nil, w.lines[1:]
		w.mu.Unlock()
		_, _ = w.to.Write(line)
		w.mu.Lock()
		w.bytes -= len(line)
	}
	close(w.drained)
	dropped := w.dropped
	w.drained, w.behind, w.dropped = nil, false, 0
	w.mu.Unlock()
	if dropped > 0 {
		w.note(dropped)
	}
}
