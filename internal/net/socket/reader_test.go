package socket

import (
	"errors"
	"net/http"
	"os"
	"testing"
	"time"
)

// serveEndless writes until that fails, and reports why.
func serveEndless(t *testing.T, pace *Pace, secure bool) (read func([]byte) (int, error), failed chan error) {
	failed = make(chan error, 1)
	c := serve(t, roomy, func(w http.ResponseWriter, r *http.Request) {
		var err error
		for chunk := make([]byte, 16<<20); err == nil; {
			RequirePace(r.Context(), pace)
			_, err = w.Write(chunk)
		}
		failed <- err
	}, 0, secure)(lastRequest)
	return c.Read, failed
}

func TestAReaderIsCutOffOnlyOnceItStops(t *testing.T) {
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pace := &Pace{Bytes: 1, Within: 4 * time.Second}
			read, failed := serveEndless(t, pace, secure)
			// This is too slow to wake a writer in time, which takes a third of its buffer of 4 MiB.
			piece := make([]byte, 8<<10)
			for began := time.Now(); time.Since(began) < 2*pace.Within; time.Sleep(40 * time.Millisecond) {
				if _, err := read(piece); err != nil || len(failed) > 0 {
					t.Fatalf("a steady reader was cut off after %s: %v", time.Since(began), err)
				}
			}
			select {
			case err := <-failed:
				if !errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("the write failed with %v", err)
				}
			case <-time.After(patience):
				t.Error("a reader that has stopped stays connected")
			}
		})
	}
}

func TestATrickleDoesNotKeepAHigherPace(t *testing.T) {
	pace, p := &Pace{Bytes: 10, Within: 3 * time.Second}, progress{}
	if !p.add(5, 2*time.Second, pace) || !p.add(5, 0, pace) || !p.add(4, 2*time.Second, pace) || p.add(4, time.Second, pace) {
		t.Error("only the last of these should fall short")
	}
}

func TestFilesOfRequestsCountAsConnections(t *testing.T) {
	wantAnswer(t, serve(t, Limits{Open: 8, Kept: 4, HeaderBytes: 1 << 20}, func(w http.ResponseWriter, r *http.Request) {
		for range 2 {
			var frees []func()
			for free := BorrowDescriptor(r.Context()); free != nil && len(frees) < 10; free = BorrowDescriptor(r.Context()) {
				frees = append(frees, free)
			}
			if len(frees) != 3 {
				t.Errorf("one connection got %d descriptors more", len(frees))
			}
			for _, free := range frees {
				free()
			}
		}
		sayOK(w, r)
	}, 0, false)(lastRequest))
}

func TestIdleConnectionsLeaveRoomForFiles(t *testing.T) {
	dial := serve(t, Limits{Open: 8, Kept: 4, HeaderBytes: 1 << 20}, func(w http.ResponseWriter, r *http.Request) {
		if free := BorrowDescriptor(r.Context()); free != nil {
			free()
			sayOK(w, r)
		}
	}, 0, false)
	for range 4 {
		dial("")
	}
	wantAnswer(t, dial(lastRequest))
}
