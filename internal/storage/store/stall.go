package store

import (
	"fmt"
	"io"
	"time"
)

// answerPatience is how long a server may send nothing in the middle of an answer. The library bounds only the wait for its header.
const answerPatience = 30 * time.Second

// watchedBody fails a read that gets nothing for too long.
type watchedBody struct {
	io.ReadCloser
	patience time.Duration
}

func (b watchedBody) Read(p []byte) (int, error) {
	watch := time.AfterFunc(b.patience, func() { _ = b.Close() }) // which ends the read
	n, err := b.ReadCloser.Read(p)
	if !watch.Stop() {
		return n, fmt.Errorf("the server's answer has stalled for %v", b.patience)
	}
	return n, err
}
