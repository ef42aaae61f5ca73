package lossy

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestALineIsWrittenBeforeWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		w := NewWriter(&out, func(int) { t.Error("lines were dropped") })
		for i := 1; i <= 100; i++ {
			if _, _ = io.WriteString(w, "x\n"); out.Len() != 2*i {
				t.Fatalf("%d lines gave %d bytes", i, out.Len())
			}
		}
	})
}

func TestAStalledReaderCostsOneWaitAndTheNewestLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, extra = 1024, 7
		line := func(i int) string { return fmt.Sprintf("%*d\n", lineBytes-1, i) }
		r, pipe := io.Pipe()
		var w *Writer
		w = NewWriter(pipe, func(dropped int) {
			_, _ = fmt.Fprint(w, "dropped ", dropped)
			_ = pipe.Close()
		})
		began := time.Now()
		var want strings.Builder
		for i := range maxBytes/lineBytes + extra {
			if _, _ = io.WriteString(w, line(i)); i < maxBytes/lineBytes {
				want.WriteString(line(i))
			}
		}
		if waited := time.Since(began); waited != patience {
			t.Errorf("the lines waited %v", waited)
		}
		if got, _ := io.ReadAll(r); string(got) != want.String()+fmt.Sprint("dropped ", extra) {
			t.Errorf("got %d bytes that end in %q", len(got), got[max(0, len(got)-20):])
		}
	})
}
