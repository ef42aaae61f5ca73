package history

import (
	"encoding/json"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

// event is one line of a record, which is JSON lines in zstd.
type event struct {
	Batch *Batch `json:",omitempty"`
	Op    *Op    `json:",omitempty"`
	Fault *Fault `json:",omitempty"`
}

// Recorder writes a record. Many goroutines may use it.
type Recorder struct {
	began time.Time

	mu   sync.Mutex
	file *os.File
	out  *zstd.Encoder
	err  error
}

// Create starts a record.
func Create(path string) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	out, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Recorder{began: time.Now(), file: file, out: out}, nil
}

// Now returns the time on the record's clock, which does not jump when the machine's does.
func (r *Recorder) Now() int64 { return r.began.UnixNano() + int64(time.Since(r.began)) }

// Batch records the body of a write.
func (r *Recorder) Batch(b *Batch) { r.add(event{Batch: b}) }

// Op records a request that has ended.
func (r *Recorder) Op(op *Op) { r.add(event{Op: op}) }

// Fault records a fault that has ended.
func (r *Recorder) Fault(f *Fault) { r.add(event{Fault: f}) }

func (r *Recorder) add(e event) {
	line, err := json.Marshal(e)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		_, err = r.out.Write(append(line, '\n'))
	}
	if r.err == nil {
		r.err = err
	}
}

// Close ends the record, and reports any event that it could not write.
func (r *Recorder) Close() error { return errors.Join(r.err, r.out.Close(), r.file.Close()) }
