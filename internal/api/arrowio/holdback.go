package arrowio

import "io"

// holdback keeps the latest byte from its writer. The end marker is optional to Arrow's libraries, so a stream that
// stops between two batches reads as whole. One whose sender dies while it is a byte short does not.
type holdback struct {
	to   io.Writer
	held []byte
}

func (h *holdback) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	if err := h.release(); err != nil {
		return 0, err
	}
	last := len(p) - 1
	if n, err := h.to.Write(p[:last]); err != nil {
		return n, err
	}
	h.held = append(h.held, p[last])
	return len(p), nil
}

func (h *holdback) release() error {
	if len(h.held) == 0 {
		return nil
	}
	_, err := h.to.Write(h.held)
	h.held = h.held[:0]
	return err
}

// HoldBack returns a writer whose stream is never between two batches until release is called.
func HoldBack(w io.Writer) (_ io.Writer, release func() error) {
	held := &holdback{to: w}
	return held, held.release
}
