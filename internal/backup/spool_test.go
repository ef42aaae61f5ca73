package backup

import (
	"bytes"
	"errors"
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// A mapped page past the end of its file gives the same signal as one that the disk cannot read.
func TestAnUnreadablePageFailsOnlyItsStep(t *testing.T) {
	file, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := io.Copy(file, bytes.NewReader(make([]byte, 1<<16))); err != nil {
		t.Fatal(err)
	}
	data, err := unix.Mmap(int(file.Fd()), 0, 1<<20, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(data) }()
	err = catchFaults(func() error {
		t.Errorf("it read %d", data[len(data)-1])
		return nil
	})
	if !errors.Is(err, errSpoolUnreadable) {
		t.Errorf("got %v", err)
	}
}
