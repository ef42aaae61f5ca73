package lineproto

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/format/batch"
)

// The race detector and bounds checks do not see the scanner's loads, so its text lies against pages that fault.
func TestTheScannerStaysInsideItsText(t *testing.T) {
	page := os.Getpagesize()
	pages, err := unix.Mmap(-1, 0, 3*page, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(pages) }()
	buffer := pages[page : 2*page : 2*page]
	if err := unix.Mprotect(buffer, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	longest := strings.Repeat("k", startBytes-1) + "=-1234567890.123456789 1700000000000000000\r\n"
	for _, line := range []string{"m a=1 5\n", "m " + longest, "m,k=" + strings.Repeat("v", 150) + " " + longest} {
		body := strings.Repeat(line, page/len(line))
		for size := len(body) - len(line) - scanAfter; size <= len(body); size++ {
			for _, text := range [][]byte{buffer[:size:size], buffer[page-size:]} {
				var (
					p Parser
					b batch.Builder
				)
				copy(text, body)
				p.Reset(&b, new(batch.Report), Options{})
				p.Parse(text, false)
				if b.Points() != size/len(line) {
					t.Fatalf("%d bytes of %q gave %d points", size, line, b.Points())
				}
			}
		}
	}
}
